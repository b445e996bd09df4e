package store

import (
	"math/rand/v2"
	"testing"
)

func TestMoreGuessesThanAnEntryCanNumberAreAllKept(t *testing.T) {
	const items = 3 * int(rareMeasure)
	d, random := newDisk(1), rand.New(rand.NewPCG(1, 1))
	s := must(must(NewTemplate(manyListings(items))).Open(d, self, noon, 1))
	want := make([]Guess, items)
	for i := range Index(items) {
		want[i] = s.Guess(i)
	}
	for range 10 * items {
		i := Index(random.IntN(items))
		if want[i] = Guess(random.IntN(2 * items)); want[i]%8 == 0 {
			s.Raise(i, s.Entry(i).Version+1, 0, 100, 0)
			want[i] = Measured
		} else {
			s.SetGuess(i, want[i])
		}
	}
	for i := range Index(items) {
		if got := s.Guess(i); got != want[i] {
			t.Fatalf("item %d has the guess %d, want %d", i, got, want[i])
		}
	}
	ok(t, s.Sync())
	d.Crash()
	wantSameCatalog(t, open(t, d), s)
}
