package client_test

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/knownbug"
)

const composed, decomposed = "M\u00fchle", "Mu\u0308hle"

func TestANameKeepsItsFloorWhenItComesToFindAnotherSpelling(t *testing.T) {
	device := script(t, nil, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(schema.HeaderStoredAs, schema.ItemPath("ada", decomposed))
		version(9)(w, r)
	}, version(5))
	must(device.Get(t.Context(), "ada", composed, client.ReadOptions{}))
	if got, err := device.Get(t.Context(), "ada", composed, client.ReadOptions{}); !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("after version 9 the same read gave %d, %v", got.Version, err)
	}
}

func TestEachSpellingIsFoundUnlessOnlyAnotherMeetsTheFloor(t *testing.T) {
	t.Parallel()
	crew := crewtest.New()
	defer crew.Close()
	ada := crew.Add("ada", 0)
	crewtest.AwaitNeighbour(ada, crew.Add("bo", 0))
	device := must(client.New(client.Config{URL: ada.URL}))
	save := func(name string) client.Written {
		return must(device.Put(t.Context(), name, []byte(name), client.WriteOptions{Wait: schema.MaxWait}))
	}
	lower, higher := save(composed), save(decomposed)
	if lower.Version > higher.Version {
		lower, higher = higher, lower
	}
	for _, written := range []client.Written{lower, higher} {
		got, listed := must(device.Get(t.Context(), "ada", written.Name, client.ReadOptions{})), must(device.Entry(t.Context(), "ada", written.Name))
		if got.Version != written.Version || listed.Version != written.Version || listed.OneHolder {
			t.Errorf("%+q is read as %d and listed as %+v, not %d", written.Name, got.Version, listed, written.Version)
		}
	}
	got, err := device.Get(t.Context(), "ada", lower.Name, client.ReadOptions{Min: higher.Version, Wait: client.NoWait})
	if err != nil || got.Name != higher.Name {
		t.Errorf("with the other spelling's floor it gave %+q, %v", got.Name, err)
	}

	const kelvin = "\u212Aeller"
	save(kelvin)
	if got, err := device.Get(t.Context(), "ada", "Keller", client.ReadOptions{Wait: client.NoWait}); err != nil || got.Name != kelvin {
		t.Errorf("the ASCII form gave %+q, %v", got.Name, err)
	}
	if stored := must(device.StoredName(t.Context(), client.Me, "Keller")); stored != kelvin {
		t.Errorf("it is stored as %+q", stored)
	}
}

func TestAnItemIsReadByItsExactNameAfterThatHasFoundAnotherSpelling(t *testing.T) {
	device := script(t, nil, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(schema.HeaderStoredAs, schema.ItemPath("ada", decomposed))
		version(9)(w, r)
	}, version(5))
	must(device.Get(t.Context(), "ada", composed, client.ReadOptions{}))
	judge := knownbug.Always(t, 1440, "only-older")
	if _, err := device.Get(t.Context(), "ada", composed, client.ReadOptions{}); err != nil {
		judge.Error(err)
	}
}

// Bug 1440.
func TestWhatANameHasFoundHidesNoItemThatIsSpeltJustSo(t *testing.T) {
	t.Parallel()
	crew := crewtest.New()
	defer crew.Close()
	ada := crew.Add("ada", 0)
	crewtest.AwaitNeighbour(ada, crew.Add("bo", 0))
	writer, reader := must(client.New(client.Config{URL: ada.URL})), must(client.New(client.Config{URL: ada.URL}))
	save := func(name string) client.Written {
		return must(writer.Put(t.Context(), "records/victim/"+name, []byte("{}"), client.WriteOptions{Wait: schema.MaxWait}))
	}
	lower, higher := save(composed), save(decomposed)
	if lower.Version > higher.Version {
		lower, higher = higher, lower
	}
	get := func(least uint64) string {
		return must(reader.Get(t.Context(), "ada", lower.Name, client.ReadOptions{Min: least})).Name
	}
	if get(higher.Version) != higher.Name { // as at a device that knows only that one
		t.Fatal("the name has not found the other spelling")
	}

	for page, err := range reader.List(t.Context(), client.Query{}) {
		if must(page, err); len(page.Items) != 2 || len(page.Outdated) > 0 {
			t.Errorf("it lists %d items, and %+q as outdated", len(page.Items), page.Outdated)
		}
	}
	board := must(reader.Board(t.Context(), client.Selection{}, client.NoWait))
	if len(board.Records) != 2 || slices.ContainsFunc(board.Records, func(r client.Record) bool { return r.Fields == nil }) {
		t.Errorf("the board has %+v", board.Records)
	}
	if get(lower.Version) != lower.Name {
		t.Error("a read that gives the listed version gets the other item")
	}
	if get(0) != higher.Name || get(1) != higher.Name {
		t.Error("a read that does not say which it means has gone back")
	}
}
