package store

import (
	"testing"
	"time"
)

func learnNote(s *Store, name string) Index {
	return must(s.Learn(Listing{Owner: self.Device, Name: name, Version: 1, SavedAt: s.Epoch() - time.Minute}))
}

func TestNoRunOfWrongClocksOverflowsDeviceTime(t *testing.T) {
	for name, wrong := range map[string]time.Time{"1970": time.Unix(0, 0), "nine years slow": noon.Add(-9 * year), "far ahead": noon.AddDate(1000, 0, 0)} {
		d := newDisk(1)
		for start := range 200 {
			wall := noon
			if start%2 == 1 {
				wall = wrong
			}
			s := must(Open(d, self, wall, 1))
			learnNote(s, "first")
			if age := s.Epoch() - s.Entry(0).SavedAt; s.Epoch() < 0 || s.Epoch() > latestEpoch || age < time.Minute || age > longestOff {
				t.Fatalf("%s, start %d: the epoch is %v, and an age %v", name, start, s.Epoch(), age)
			}
			if err := s.Close(); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestAFolderWhoseTimeHasOverflowedKeepsItsYoungAges(t *testing.T) {
	d := newDisk(1)
	s := open(t, d)
	old := learnNote(s, "old")
	s.epoch = -250 * year // as six starts in 1970 left it
	young := learnNote(s, "young")
	s.Tick(s.epoch, noon)
	s.Close()
	s = must(Open(d, self, noon.Add(time.Minute), 1))
	if age := s.Epoch() - s.Entry(young).SavedAt; s.Epoch() != 0 || age != 2*time.Minute {
		t.Errorf("the epoch is %v, and the age %v", s.Epoch(), age)
	}
	if s.Guess(old) <= s.Guess(young) {
		t.Errorf("an age of centuries has the guess %d, and a sound one %d", s.Guess(old), s.Guess(young))
	}
}

func TestAGuessGrowsWithEachStartUntilTheAgeIsMeasured(t *testing.T) {
	d := newDisk(1)
	s := open(t, d)
	restart := func(wall time.Duration) {
		s.Close()
		s = must(Open(d, self, noon.Add(wall), 1))
	}
	first := learnNote(s, "first")
	restart(time.Second)
	second := learnNote(s, "second")
	if s.Guess(first) != 1000 || s.Guess(second) != Measured {
		t.Errorf("the guesses are %d and %d", s.Guess(first), s.Guess(second))
	}
	restart(3 * time.Second)
	if s.Guess(first) != 3000 || s.Guess(second) != 2000 {
		t.Errorf("after another start, the guesses are %d and %d", s.Guess(first), s.Guess(second))
	}
	s.Redate(func(i Index) bool { return i == first }, -time.Hour, Measured)
	restart(4 * time.Second)
	if at := s.Entry(first).SavedAt; s.Guess(first) != 1000 || s.Guess(second) != 3000 || at != -61*time.Minute {
		t.Errorf("after a correction, the guesses are %d and %d, and the time %v", s.Guess(first), s.Guess(second), at)
	}
	if restart(-time.Hour); s.Guess(first) < blindGuess {
		t.Errorf("a clock that was set back leaves the guess at %d", s.Guess(first))
	}
}

func TestAClockThatMayHaveStoodStillLosesToOneThatRan(t *testing.T) {
	guessAfter := func(off time.Duration, stops bool) Guess {
		d := newDisk(1)
		s := open(t, d)
		i := learnNote(s, "note")
		s.Close()
		if s = must(Open(d, self, noon.Add(off), 1)); stops {
			s.DistrustTimeOff()
		}
		s.Close()
		return must(Open(d, self, noon.Add(off), 1)).Guess(i)
	}
	if stood, ran := guessAfter(time.Second, true), guessAfter(30*24*time.Hour, false); stood <= ran {
		t.Errorf("the guesses are %d and %d", stood, ran)
	}
}
