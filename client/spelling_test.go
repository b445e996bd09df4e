package client_test

import (
	"errors"
	"net/http"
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
