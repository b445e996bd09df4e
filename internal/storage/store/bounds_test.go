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

func TestACopyThatIsAheadOfTheLogKnowsWhetherItsAgeIsALowerBound(t *testing.T) { // bug 1453
	for _, age := range []time.Duration{time.Minute, time.Duration(noon.Unix()+60) * time.Second} { // one is from before 1970
		for _, guess := range []Guess{Measured, BlindGuess(1)} {
			d, sealed := newDisk(1), version(0, 1)
			s := open(t, d)
			log := must(d.ReadFile(logName))
			i := must(s.Learn(ListingOf(sealed, -age)))
			s.SetGuess(i, guess)
			ok(t, s.Put(Body{Index: i, Version: sealed.Version}, sealed))
			ok(t, s.Close())
			ok(t, d.WriteFile(logName, log))
			s = open(t, d)
			if b, _ := s.Held(i); b.SavedAt != -age || b.AtLeast != guess.AtLeast() || age < longestAge && s.Guess(i).AtLeast() != guess.AtLeast() {
				t.Errorf("with the guess %d it is %+v, and has the guess %d", guess, b, s.Guess(i))
			}
		}
	}
}
