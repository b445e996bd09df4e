package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
)

const to1970 = -1_800_000_000 * time.Second

// restartWithClock switches devices off for a while, and on again with a wall clock that is off by so much.
func (s story) restartWithClock(offBy time.Duration, devices ...int) {
	for _, device := range devices {
		s.Play(device, scenario.Kill)
		s.setClock(device, offBy)
	}
	s.RunFor(5 * time.Second)
	for _, device := range devices {
		s.Play(device, scenario.Start)
	}
}

func TestAgesAreRightSoonAfterAStartWithAWrongClock(t *testing.T) {
	t.Parallel()
	const untouched = 1
	for name, offBy := range map[string]time.Duration{"a day fast": 24 * time.Hour, "a minute slow": -time.Minute, "in 1970": to1970} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(3, 3000, 3000))
			s.Save(owner, note)
			savedAt := s.Now()
			s.RunFor(time.Minute)
			s.restartWithClock(offBy, owner)
			s.RunFor(time.Minute)
			s.expectAge(note, savedAt, owner, backup, colleague)
			s.expectAge(untouched, 0, owner, backup, colleague) // every device guesses that age, but the others guess less
			s.EndTogether()
		})
	}
}

func TestABoardStartsIn1970AgainAndAgain(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	s.Play(newcomer, scenario.Kill, scenario.Wipe)
	s.Save(owner, note)
	savedAt := s.Now()
	for range 20 {
		for _, offBy := range []time.Duration{to1970, 0} {
			s.restartWithClock(offBy, owner)
			s.RunFor(time.Second)
		}
	}
	s.Play(newcomer, scenario.Start)
	s.RunFor(time.Minute)
	s.expectAge(note, savedAt, owner, backup, colleague, newcomer)
	s.expectToRead(s.Save(owner, note), newcomer)
	s.EndTogether()
}

// The visitor has measured only the older ages.
func TestAVisitorsMeasuredAgesCorrectAWholeChainThatGuessed(t *testing.T) {
	t.Parallel()
	const devices, visitor, items = 5, 5, 5
	s := begin(t, crew(devices+1, 3000, 3000, 3000, 3000, 3000))
	savedAt := make([]time.Duration, items)
	for n := range items {
		if n == 2 {
			s.walk(hill, visitor)
		}
		s.Save(owner, n)
		savedAt[n] = s.Now()
		s.RunFor(20 * time.Second)
	}
	s.chain(0, 1, 2, 3, 4)
	s.restartWithClock(3*time.Hour, 0, 1, 2, 3, 4)
	s.RunFor(time.Minute)
	s.Place(visitor, beside(camp, -5))
	s.RunFor(time.Minute)
	for n := range items {
		s.expectAge(n, savedAt[n], owner, backup, visitor)
	}
	s.RunFor(30 * time.Second)
	for n := range items {
		for device := range devices {
			s.Await(s.ReadPatiently(device, n))
			s.expectAge(n, savedAt[n], device)
		}
	}
	s.EndTogether()
}

func TestAGuessedAgeNeverReplacesAMeasuredOne(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	s.Save(owner, note)
	savedAt := s.Now()
	s.Within(10*time.Second, "the colleague has the news", func() bool { return s.knows(colleague, note) == s.knows(owner, note) })
	s.walk(hill, colleague)
	s.restartWithClock(time.Hour, owner, backup, newcomer)
	s.RunFor(time.Minute)
	s.Place(colleague, beside(camp, colleague))
	for range 12 {
		s.RunFor(5 * time.Second)
		s.expectAge(note, savedAt, colleague)
	}
	s.expectAge(note, savedAt, owner, backup, newcomer)
	s.EndTogether()
}

func (s story) expectLowerBound(got core.ReadResult, savedAt time.Duration) {
	s.T.Helper()
	if got.Sealed == nil || !got.AgeAtLeast || got.Age > s.Now()-savedAt+2*time.Second {
		s.T.Errorf("after %v the age is %v, and marked: %+v %s", s.Now()-savedAt, got.Age, got.Caveats, got.Reason)
	}
}

func TestAnAgeThatCannotBeKnownIsALowerBoundUntilOneIsMeasured(t *testing.T) {
	t.Parallel()
	for name, offBy := range map[string]time.Duration{"in 1970": to1970, "a day slow": -24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, crew(3, 3000))
			s.Play(colleague, scenario.Kill, scenario.Wipe)
			s.Save(owner, note)
			savedAt := s.Now()
			s.Play(backup, scenario.Kill)
			s.walk(hill, backup, colleague)
			s.RunFor(20 * time.Minute)
			for _, offBy := range []time.Duration{offBy, 0} {
				s.setClock(backup, offBy)
				s.Play(backup, scenario.Start)
				s.RunFor(5 * time.Second)
				got := s.Get(backup, note).ReadResult
				if s.expectLowerBound(got, savedAt); !got.CheckedAtLeast {
					t.Errorf("it says that it checked %v ago", got.Checked)
				}
				s.Play(backup, scenario.Kill)
			}

			s.Play(backup, scenario.Start)
			s.Play(colleague, scenario.Start)
			s.expectLowerBound(s.Await(s.ReadPatiently(colleague, note)).ReadResult, savedAt)

			s.Place(owner, hill)
			s.RunFor(time.Minute)
			s.expectAge(note, savedAt, backup, colleague)
			for _, device := range []int{backup, colleague} {
				if marks := s.Get(device, note).ReadResult.Caveats; marks != (core.Caveats{}) {
					t.Errorf("beside a measured age, device %d still says %+v", device, marks)
				}
			}
			s.EndTogether()
		})
	}
}

// Each start loses less than ages differ by anyway. Each has a younger version, which the earlier ones have not bent.
func TestSmallErrorsOfManyStartsDoNotAddUp(t *testing.T) {
	t.Parallel()
	const starts = 20
	sc := crew(3, 3000)
	addItems(sc, owner, "later/", starts, 100)
	s := begin(t, sc)
	s.Save(owner, note)
	savedAt := s.Now()
	for n := 1; n <= starts; n++ {
		s.Save(owner, n)
		s.Flush(owner)
		s.restartWithClock(-time.Duration(n)*700*time.Millisecond, owner)
		s.RunFor(4 * time.Second)
		if listed := s.listing(owner, note); !listed.AgeGuessed && (listed.Age-(s.Now()-savedAt)).Abs() > time.Second {
			t.Fatalf("after %d starts and %v, an age of %v is given as measured", n, s.Now()-savedAt, listed.Age)
		}
	}
	s.RunFor(time.Minute)
	s.expectAge(note, savedAt, owner)
}

func TestSmallErrorsDoNotAddUpWhereDevicesStartByTurns(t *testing.T) { // bug 1319
	t.Parallel()
	s := begin(t, crew(2, 3000))
	s.Save(owner, note)
	savedAt := s.Now()
	for n := range 24 {
		device := n % 2
		s.Flush(device)
		s.restartWithClock(-time.Duration(1+n/2)*700*time.Millisecond, device)
		s.RunFor(8 * time.Second)
		listed := s.listing(device, note)
		s.expectRightOrMarked(listed.Age, listed.Caveats, savedAt)
	}
}
