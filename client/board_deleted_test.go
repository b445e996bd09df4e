package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/longtest"
)

// reuse is an ID that ada uses again and again, and whose victims bo marks.
type reuse struct {
	t       *testing.T
	ada, bo *client.Client
}

const reusedName = "records/victim/7"

func newReuse(t *testing.T) reuse {
	longtest.Slow(t)
	t.Parallel()
	crew := crewtest.New()
	t.Cleanup(crew.Close)
	return reuse{t, must(client.New(client.Config{URL: crew.Add("ada", 0).URL})), must(client.New(client.Config{URL: crew.Add("bo", 0).URL}))}
}

func (r reuse) told(written client.Written, err error) uint64 {
	for giveUp := time.Now().Add(2 * time.Minute); must(r.bo.Entry(r.t.Context(), "ada", reusedName)).Version < must(written, err).Version; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(giveUp) {
			r.t.Fatal("bo never heard of it")
		}
	}
	return written.Version
}

func (r reuse) create() uint64 {
	return r.told(r.ada.Put(r.t.Context(), reusedName, []byte("{}"), client.WriteOptions{Wait: time.Minute}))
}

func (r reuse) delete() uint64 {
	return r.told(r.ada.Delete(r.t.Context(), reusedName, client.WriteOptions{Wait: time.Minute}))
}

func (r reuse) mark(label string, about uint64) {
	must(r.bo.Put(r.t.Context(), reusedName+"/@ada/"+label, nil, client.WriteOptions{Wait: time.Minute, Type: fmt.Sprint("text/plain; about=", about)}))
}

func (r reuse) expect(want string) {
	r.t.Helper()
	var statuses []string
	for _, record := range must(r.bo.Board(r.t.Context(), client.Selection{}, time.Minute)).Records {
		statuses = append(statuses, record.Present.Status)
	}
	if slices.Sort(statuses); strings.Join(statuses, " ") != want {
		r.t.Errorf("the board has %v, not %s", statuses, want)
	}
}

// Bug 1338.
func TestOneDeletedVictimsEvacuationHidesNoOtherOfThatID(t *testing.T) {
	r := newReuse(t)
	r.mark("found", r.create())
	r.delete()
	second := r.create()
	r.mark("evacuated", second)
	deletion := r.delete()
	r.expect("evacuated found")
	r.mark("cancelled", second)
	must(r.bo.Delete(t.Context(), reusedName+"/@ada/evacuated", client.WriteOptions{Wait: time.Minute}))
	r.expect("found")
	r.mark("extricated", deletion) // as "cairn mark" does for one who has read the board
	r.expect("extricated")
	r.create()
	r.expect("extricated reported")
}

// Bug 1338.
func TestAVictimThatIsFirstMarkedAfterItsDeletionHasItsOwnRow(t *testing.T) {
	r := newReuse(t)
	r.mark("found", r.create())
	r.delete()
	second := r.create()
	r.delete()
	r.mark("evacuated", second)
	r.expect("evacuated found")
	third := r.create()
	r.delete()
	r.create()
	r.mark("extricated", third)
	r.expect("evacuated extricated found reported")
}

func TestAFoundVictimDoesNotVanishAtADeviceThatHasOnlyItsDeletion(t *testing.T) { // bug 1436
	longtest.Slow(t)
	t.Parallel()
	crew, floors := crewtest.New(), &client.MemoryFloors{}
	t.Cleanup(crew.Close)
	ada, al, bo, bi := crew.Add("ada", 0), crew.Add("al", 0), crew.Add("bo", 0), crew.Add("bi", 0)
	crewtest.AwaitNeighbour(ada, al, bo, bi)
	r := reuse{t, must(client.New(client.Config{URL: ada.URL})), must(client.New(client.Config{URL: bo.URL, Floors: floors}))}
	version := r.create()
	bo.MoveTo(1)
	bi.MoveTo(1)
	r.mark("found", version)
	must(r.ada.Delete(t.Context(), reusedName, client.WriteOptions{Wait: time.Minute}))

	if b := must(r.ada.Board(t.Context(), client.Selection{}, client.NoWait)); len(b.Records) > 0 {
		t.Errorf("one who has seen no follow-up gets %+v", b.Records)
	}
	finder := must(client.New(client.Config{URL: ada.URL, Floors: floors}))
	if b := must(finder.Board(t.Context(), client.Selection{}, client.NoWait)); len(b.Records) != 1 || !b.Records[0].Outdated || !b.Records[0].Open || !b.Behind {
		t.Errorf("its finder gets %+v", b.Records)
	}
}
