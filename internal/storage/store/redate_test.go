package store

import (
	"testing"
	"time"
)

func TestACorrectionMovesAnOlderBodyOnlyIfThisDevicesClockBentIt(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		brought Guess         // with the newer version
		off     time.Duration // at a start after that, if any
		moves   bool
	}{
		"another's clock": {GuessFor(day), 0, false}, "another's, and a start here": {GuessFor(day), time.Second, false}, "its own": {Measured, day, true},
	} {
		d := newDisk(1)
		s := open(t, d)
		old := put(t, s, version(1, 1), Copy)
		s.Raise(old.Index, 2, 0, 100, s.Epoch())
		if s.SetGuess(old.Index, c.brought); c.off > 0 {
			ok(t, s.Close())
			s = must(Open(d, self, noon.Add(c.off), 1))
		}
		s.Redate(func(Index) bool { return true }, day, Measured)
		if b, held := s.Body(old.Index, 1); !held || (b.SavedAt != old.SavedAt) != c.moves {
			t.Errorf("%s: the older body's time has gone from %v to %v", name, old.SavedAt, b.SavedAt)
		}
	}
}

// Ages with the same guess are corrected together.
func TestABodyAheadOfTheLogSharesItsGuessWithNoOlderAge(t *testing.T) {
	d := newDisk(1)
	s := open(t, d)
	s.guessed = 0 // as in a folder from before there were guesses
	older := learnNote(s, "older")
	ok(t, s.Close())
	s = must(Open(d, self, noon.Add(time.Hour), 1))
	log := must(d.ReadFile(logName))
	sealed := version(1, 1)
	put(t, s, sealed, Pinned)
	ok(t, s.Close())
	ok(t, d.WriteFile(logName, log))

	s = must(Open(d, self, noon.Add(2*time.Hour), 1))
	if i, known := s.Find(sealed.Key()); !known || s.Guess(i) == s.Guess(older) {
		t.Errorf("it is known: %v; both have the guess %d", known, s.Guess(older))
	}
}

// The log has no record of its own for the guess that counts every start of the folder.
func TestAMovedAgeOutlastsAStartWhateverItsGuess(t *testing.T) { // bug 2400
	for _, held := range []bool{false, true} {
		for _, less := range []Guess{0, 1} {
			d := newDisk(1)
			s := open(t, d)
			i := learnNote(s, "note")
			if held {
				i = put(t, s, version(1, 1), Pinned).Index
			}
			ok(t, s.Close())
			s = must(Open(d, self, noon.Add(time.Hour), 1))
			s.Redate(func(Index) bool { return true }, -time.Minute, s.guessed-less)
			savedAt, guess := s.Entry(i).SavedAt, s.Guess(i)
			ok(t, s.Close())
			s = must(Open(d, self, noon.Add(time.Hour+time.Second), 1))
			if at := s.Entry(i).SavedAt; at != savedAt || s.Guess(i) != guess+1000 {
				t.Errorf("held %v: the time has gone from %v to %v, and the guess from %d to %d", held, savedAt, at, guess, s.Guess(i))
			}
		}
	}
}
