package store

import (
	"testing"
	"time"
)

func TestALowerBoundMarksOnlyItsOwnBodyOnceOutdated(t *testing.T) {
	d := newDisk(1)
	s := open(t, d)
	measured, bounded := put(t, s, version(1, 1), Copy), put(t, s, version(2, 1), Copy)
	s.SetGuess(bounded.Index, BlindGuess(1))
	for _, b := range []Body{measured, bounded} {
		s.Raise(b.Index, 2, 0, 100, s.Epoch())
	}
	for _, when := range []string{"at once", "after a restart"} {
		if s.AgeAtLeast(measured.Index, 1, measured.SavedAt) || !s.AgeAtLeast(bounded.Index, 1, bounded.SavedAt) {
			t.Errorf("%s, the mark is not on that body alone", when)
		}
		ok(t, s.Close())
		s = must(Open(d, self, noon.Add(time.Minute), 1))
	}
}
