package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
)

func TestEachVersionKeepsItsWorstBlurUntilItNoLongerMatters(t *testing.T) {
	const items = 50
	s, random := must(must(NewTemplate(manyListings(items))).Open(newDisk(1), self, noon, 1)), rand.New(rand.NewPCG(1, 1))
	want := map[bodyID]time.Duration{}
	for range 1000 {
		id, by := bodyID{Index(random.IntN(items)), item.Version(1 + random.IntN(3))}, time.Duration(1+random.IntN(1000))*time.Millisecond
		s.NoteBlur(0, s.Entry(id.index).Key, id.version, 0, by)
		want[id] = max(want[id], by)
	}
	check := func() {
		t.Helper()
		for id, by := range want {
			if got := s.Blur(id.index, id.version); got != by {
				t.Fatalf("%v has a blur of %v, want %v", id, got, by)
			}
		}
	}
	check()
	const later = 900 * time.Second
	s.NoteBlur(later, 1, 1, later, time.Second) // of an unknown item, which brings a sweep
	for id, by := range want {
		if id.version != 1 || by <= later/forgottenBlurParts { // only the first is listed
			want[id] = 0
		}
	}
	check()
}
