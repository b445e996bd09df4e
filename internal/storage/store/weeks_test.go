package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/longtest"
)

// unsignedDeletion has a real one's size. The store leaves signatures to its caller.
func unsignedDeletion(owner, name string, v item.Version) Listing {
	return ListingOf(&item.Sealed{Commit: item.Commit{Owner: owner, Name: name, Version: v, Deleted: true, Mark: 1, Parent: v - 1, Passed: []uint32{1, 2}}}, 0)
}

func TestDeletedNamesMakeRoomForItemsAndAreNotForgotten(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	d := newDisk(1)
	s := open(t, d)
	all := manyListings(MaxItems + 2)
	for _, l := range all[:MaxItems] {
		must(s.Learn(l))
	}
	wantFull := func(l Listing) {
		t.Helper()
		if _, err := s.Learn(l); !errors.Is(err, ErrCatalogFull) {
			t.Fatalf("an item beyond the limit got %v", err)
		}
	}
	wantFull(all[MaxItems])
	must(s.Learn(unsignedDeletion("other", "never listed", 2)))
	must(s.Learn(unsignedDeletion("other", all[0].Name, 2)))
	must(s.Learn(all[MaxItems]))
	ok(t, s.Close())
	s = open(t, d)
	if wantFull(all[MaxItems+1]); s.Len() != MaxItems+2 || s.Tombstone(must(s.Learn(all[0]))) == nil {
		t.Errorf("after a start there are %d entries, and the first is %+v", s.Len(), s.Entry(0))
	}
}

// playTwoWeeks gives a catalog the news of an incident, so many changes at a time. One in a hundred deletes an item and adds another.
// After each shift of 12 hours the device restarts, and atStart is told how long that took.
func playTwoWeeks(t testing.TB, items, changes int, every time.Duration, atStart func(s *Store, written int64, took time.Duration)) {
	const shift, shifts = 12 * time.Hour, 28
	d, random := newDisk(1), rand.New(rand.NewPCG(1, 2))
	s, live := open(t, d), make([]Index, items)
	versionAt := func(now time.Duration) item.Version {
		return item.Version(noon.Add(now).Unix())<<item.VersionRandomBits | item.Version(random.IntN(1<<item.VersionRandomBits))
	}
	add := func(now time.Duration) Index {
		name := fmt.Sprintf("block-%03d/victim-%06d", s.Len()%256, s.Len())
		return must(s.Learn(Listing{Owner: fmt.Sprint("d", random.IntN(3200)), Name: name, Type: "application/json", Place: item.PlaceAt(1, 2), Version: versionAt(now), Size: 2000, SavedAt: now}))
	}
	for at := range live {
		live[at] = add(0)
	}
	for now := time.Duration(0); now <= shifts*shift; now += every {
		for range changes {
			at := random.IntN(items)
			if i, next := live[at], max(versionAt(now), s.Entry(live[at]).Version+1); random.IntN(100) > 0 {
				s.Raise(i, next, 1, 2000, now)
			} else {
				must(s.Learn(unsignedDeletion(s.Owner(i), s.Name(i), next)))
				live[at] = add(now)
			}
		}
		if s.Tick(now, noon.Add(now)); now%shift == 0 {
			ok(t, s.Close())
			entries, sum, began := s.Len(), s.Sum(item.IDOf("d7")), time.Now()
			s = must(Open(d, self, noon.Add(now), 1))
			if atStart(s, d.BytesWritten(), time.Since(began)); s.Len() != entries || s.items() != items || s.Sum(item.IDOf("d7")) != sum || len(s.Problems()) > 0 {
				t.Fatalf("after %v, a start found %d entries of %d, with %d items and the problems %q", now, s.Len(), entries, s.items(), s.Problems())
			}
		}
	}
}

func TestOverTwoWeeksTheLogGrowsWithNamesAndNotWithEdits(t *testing.T) {
	t.Parallel()
	const items, itemBytes, deletionBytes = 2000, 120, 360
	playTwoWeeks(t, items, 100, 10*time.Minute, func(s *Store, _ int64, _ time.Duration) {
		if s.log.bytes > 2*(items*itemBytes+s.deleted*deletionBytes)+slackBytes {
			t.Fatalf("after %v and %d deletions, the log has %d bytes", s.Epoch(), s.deleted, s.log.bytes)
		}
	})
}

// BenchmarkTwoWeeks plays a whole incident: 200,000 items and 30 writes a second.
func BenchmarkTwoWeeks(b *testing.B) {
	for b.Loop() {
		playTwoWeeks(b, 200_000, 300, flushEvery, func(s *Store, written int64, took time.Duration) {
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			before := memory.HeapAlloc
			again := must(Open(s.fs, self, s.clock.wall, 1))
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.Logf("hour %3.0f: %6d deleted, %3d MB of heap, %3d MB of log, %4d MB written, a start of %v",
				s.Epoch().Hours(), again.deleted, (memory.HeapAlloc-before)/1e6, s.log.bytes/1e6, written/1e6, took.Round(time.Millisecond))
		})
	}
}

// Bug 1285.
func TestARevocationGivesAFullCatalogRoomThatOutlastsAStart(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	d := newDisk(1)
	s := open(t, d)
	nth := func(n int) Listing { return Listing{Owner: fmt.Sprint(n % MaxOwners), Name: fmt.Sprint(n), Version: 1} }
	for n := range MaxItems {
		must(s.Learn(nth(n)))
	}
	real := Listing{Owner: "newcomer", Name: "note", Version: 1}
	if _, err := s.Learn(real); !errors.Is(err, ErrCatalogFull) {
		t.Fatalf("before a revocation, one too many got %v", err)
	}
	s.SetWitness(Witness{Keys: 1, Text: []byte("list")})
	if must(s.Learn(real)); len(s.Problems()) > 0 {
		t.Errorf("it still tells of %q", s.Problems())
	}
	ok(t, s.Close())
	s = open(t, d)
	if i, known := s.Find(item.KeyOf(real.Owner, real.Name)); !known || s.Owner(i) != real.Owner || len(s.Problems()) > 0 {
		t.Fatalf("after a start the item is known: %v, with problems %q", known, s.Problems())
	}
	for n := range RoomPerRevokedKey - 1 {
		must(s.Learn(nth(MaxItems + n)))
	}
	if _, err := s.Learn(nth(MaxEntries)); !errors.Is(err, ErrCatalogFull) {
		t.Errorf("beyond that room, an item got %v", err)
	}
}
