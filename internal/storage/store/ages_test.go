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
		s = must(Open(d, self, noon.Add(off), 1))
		s.NoteBoot("", stops)
		s.Close()
		return must(Open(d, self, noon.Add(off), 1)).Guess(i)
	}
	if stood, ran := guessAfter(time.Second, true), guessAfter(30*24*time.Hour, false); stood <= ran {
		t.Errorf("the guesses are %d and %d", stood, ran)
	}
}

func TestALowerBoundIsMarkedAndNeverTooLong(t *testing.T) {
	const off = time.Hour // each time
	type start struct {
		wrongBy    time.Duration
		boot       string
		clockStops bool
	}
	for name, c := range map[string]struct {
		starts  []start
		atLeast bool
	}{
		"a true clock":                      {[]start{{}, {}}, false},
		"1970":                              {[]start{{wrongBy: -60 * year}}, true},
		"1970, and then set":                {[]start{{wrongBy: -60 * year}, {}}, true},
		"a day slow, and then set":          {[]start{{wrongBy: -24 * time.Hour}, {}}, true},
		"a year slow, and set in two steps": {[]start{{wrongBy: -year}, {wrongBy: -year / 2}, {}}, true},
		"seven years fast":                  {[]start{{wrongBy: 7 * year}}, true},
		"a board without a clock reboots":   {[]start{{-off, "second", true}}, true},
		"only its program starts again":     {[]start{{0, "first", true}}, false},
	} {
		d := newDisk(1)
		s := open(t, d)
		s.NoteBoot("first", false)
		i, wall, age := learnNote(s, "note"), noon, time.Minute
		for _, start := range c.starts {
			s.Close()
			wall, age = wall.Add(off), age+off
			s = must(Open(d, self, wall.Add(start.wrongBy), 1))
			s.NoteBoot(start.boot, start.clockStops)
		}
		savedAt := s.Entry(i).SavedAt
		// Where a clock comes back, the first time off comes back with it.
		if got := s.Epoch() - savedAt; s.AgeAtLeast(i, 1, savedAt) != c.atLeast || got > age || !c.atLeast && got != age {
			t.Errorf("%s: an age of %v is given as %v, with the guess %d", name, age, got, s.Guess(i))
		}
		s.Raise(i, 2, 0, 0, s.Epoch()+time.Second)
		if s.AgeAtLeast(i, 1, savedAt) != c.atLeast || s.AgeAtLeast(i, 2, s.Entry(i).SavedAt) {
			t.Errorf("%s: the mark has not stayed with the older version alone", name)
		}
	}
}

func TestALowerBoundCountsTheTimeOffByAClockThatStaysWrong(t *testing.T) {
	d := newDisk(1)
	s := open(t, d)
	i := learnNote(s, "note")
	for _, wall := range []time.Time{time.Unix(0, 0), time.Unix(60, 0)} {
		s.Close()
		s = must(Open(d, self, wall, 1))
	}
	if age := s.Epoch() - s.Entry(i).SavedAt; age != 2*time.Minute || !s.Guess(i).AtLeast() {
		t.Errorf("the age is %v, with the guess %d", age, s.Guess(i))
	}
}

func TestAVersionThatComesAfterABootIsNotMarked(t *testing.T) {
	d := newDisk(1)
	s := open(t, d)
	i := learnNote(s, "note")
	s.Close()
	s = must(Open(d, self, noon, 1))
	if s.NoteBoot("second", true); s.AgeAtLeast(i, 2, s.Epoch()-time.Second) {
		t.Error("a write that was handed over just before the start has lost its age")
	}
}

func TestAClockThatWasNeverSetTellsNoTimeOff(t *testing.T) {
	d := newDisk(1)
	s := must(Open(d, self, time.Unix(20, 0), 1))
	i := learnNote(s, "note")
	s.Close()
	s = must(Open(d, self, time.Unix(30, 0), 1)) // the next day's boot took longer
	if s.NoteBoot("second", false); !s.Guess(i).AtLeast() {
		t.Errorf("the guess is %d", s.Guess(i))
	}
}

func TestAnOutdatedBodyStaysALowerBoundWhenItsItemsAgeIsCorrected(t *testing.T) {
	for _, count := range []int{1, 2 * maxBounds} {
		d := newDisk(1)
		s := open(t, d)
		restart := func(wall time.Duration) {
			ok(t, s.Close())
			s = must(Open(d, self, noon.Add(wall), 1))
		}
		var old []Body
		for n := range count {
			old = append(old, put(t, s, version(n, 1), Displaced))
		}
		restart(-time.Hour)
		for _, b := range old {
			s.Raise(b.Index, 2, 0, 0, s.Epoch()+time.Second)
		}
		restart(time.Minute)
		s.Redate(func(Index) bool { return true }, time.Hour, Measured)
		for range 2 {
			for _, b := range old {
				if b, held := s.Body(b.Index, 1); !held || !s.AgeAtLeast(b.Index, 1, b.SavedAt) || b.SavedAt > s.Epoch() {
					t.Fatalf("of %d bodies, one has the age %v, marked %v", count, s.Epoch()-b.SavedAt, s.AgeAtLeast(b.Index, 1, b.SavedAt))
				}
			}
			restart(2 * time.Minute)
		}
	}
}
