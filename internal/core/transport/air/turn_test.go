package air

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const worthy Grade = 100

func TestAGroupHasOneVoiceAndLeavesLittleAirEmpty(t *testing.T) {
	for seed := range uint64(10) {
		c := newChannel(seed, slices.Repeat([]Grade{worthy}, 12)...).meet()
		var used float64
		for _, share := range c.shares(30 * time.Second) {
			used += share
		}
		pieces := len(c.speakers)
		if changes := len(slices.Compact(c.speakers)); changes > pieces/10 || used < 0.85 {
			t.Errorf("on seed %d, %d pieces took %.0f%% of the air, and the voice changed %d times", seed, pieces, 100*used, changes)
		}
	}
}

func TestEachClassGetsItsShare(t *testing.T) {
	write, pressed := WriteGrade(150), News-1
	for name, c := range map[string]struct {
		grades []Grade
		least  []float64
	}{
		"the worthier copy goes first":        {[]Grade{worthy, worthy + 2*Octave}, []float64{0, 0.8}},
		"a copy beside writes":                {[]Grade{worthy, write}, []float64{0.0078, 0.7}},
		"an urgent item goes before copies":   {[]Grade{worthy, Urgent}, []float64{0, 0.75}},
		"an urgent item goes before a repair": {[]Grade{Urgent, pressed}, []float64{0.8, 0}},
		"a copy beside a repair":              {[]Grade{worthy, pressed}, []float64{0.0078, 0.8}},
		"the earlier deadline goes first":     {[]Grade{dueRepair, dueRepair + 1}, []float64{0, 0.8}},
		"all beside a pressed repair":         {[]Grade{worthy, write, pressed}, []float64{0.0078, 0.0875, 0.55}},
		"a note waits for nothing":            {[]Grade{pressed, write, worthy, Note}, []float64{0, 0, 0, 0.85}},
		"idle filling takes what is left":     {[]Grade{Idle / 2}, []float64{0.8}},
	} {
		for seed := range uint64(5) {
			ch := newChannel(seed, c.grades...).meet()
			if at := slices.Index(c.grades, pressed); at >= 0 {
				ch.stations[at].State([]Need{ch.overdue(pressed, 100_000)})
			}
			shares := ch.shares(64 * time.Second)
			for n, least := range c.least {
				if shares[n] < least {
					t.Errorf("%s: on seed %d, grades %v got %.2f of the air", name, seed, c.grades, shares)
				}
			}
		}
	}
}

func TestNoCopyOrWriteIsQueuedInTheWindowOfABusyChannel(t *testing.T) {
	for _, grade := range []Grade{worthy, Urgent, Write, Note} {
		c := newChannel(1, grade)
		s := c.stations[0]
		c.run(10 * time.Second)
		windows := 0
		for range 2000 {
			quiet, left := s.Quiet(c.now), s.left
			if c.run(s.frameTime); quiet && s.left != left && left != 0 {
				t.Fatalf("a piece of grade %d was queued in a window", grade)
			} else if quiet {
				windows++
			}
		}
		if windows < 100 {
			t.Errorf("only %d of 2000 moments were in a window", windows)
		}
	}
}

func TestNoBulkIsEvenSentInAHushHoweverLatelyItBegan(t *testing.T) {
	for _, grade := range []Grade{worthy, Urgent, Repair, News - 1, Write, Note} {
		for seed := range uint64(20) {
			c := newChannel(seed, grade)
			s, hushes := c.stations[0], 0
			for range 2000 {
				into, sent := c.now-s.clock.hushBegan(c.now), s.sent
				hush := into > s.frameTime && into < s.clock.window
				if c.run(s.frameTime); hush && s.sent != sent {
					t.Fatalf("on seed %d, a piece of grade %d left the radio %v into a hush", seed, grade, into)
				} else if hush {
					hushes++
				}
			}
			if hushes < 25 {
				t.Errorf("only %d of 2000 moments were in a hush", hushes)
			}
		}
	}
}

func TestThePriceIsTheGradeOfWhatWaitsAndEndsWithIt(t *testing.T) {
	c := newChannel(1, worthy, 0).meet()
	listener := c.stations[1]
	if c.run(10 * time.Second); listener.Price(c.now) != worthy || listener.Spare(c.now) || !listener.Busy(c.now) {
		t.Errorf("beside a sender: %s", listener.Describe(c.now))
	}
	c.stations[0].grade = 0
	if c.run(5 * time.Second); listener.Price(c.now) != 0 || !listener.Spare(c.now) || listener.Busy(c.now) {
		t.Errorf("after it: %s", listener.Describe(c.now))
	}
}

func TestABacklogHasAPriceUnlessItGivesWay(t *testing.T) { // bug 765
	for next, want := range map[Grade]Grade{News: Urgent, Idle + Octave: 0} {
		c := newChannel(1, 0)
		s, now := c.stations[0], c.now
		for ; now < c.now+10*time.Second; now += tick {
			s.Heard(now, 99, Label{Grade: News, Next: next, Ending: true}, 1)
		}
		if got := s.Price(now); got != want {
			t.Errorf("a backlog that ranks as %d has the price %d, want %d", next, got, want)
		}
	}
}

func TestUrgentItemsGetATenthOfTheAir(t *testing.T) {
	const length = 5 * time.Minute
	c := newChannel(1, 0)
	s := c.stations[0]
	for end := c.now + length; c.now < end; c.run(s.frameTime) {
		if s.grade = 0; s.UrgentRoom(c.now) {
			s.grade = Urgent
		}
	}
	if share := float64(time.Duration(s.sent)*s.frameTime) / float64(length); share < 0.09 || share > 0.11 {
		t.Errorf("they got %.3f of it", share)
	}
}

// Bug 860. The pauses between a neighbour's answers are not the pace of its frames.
func TestACopyFollowsSoonAfterNewsThatCameInBursts(t *testing.T) {
	s, now := New(0, 1, 400_000, false, rand.New(rand.NewPCG(1, 1))), time.Minute
	for range 4 {
		now += 900 * time.Millisecond
		s.Heard(now, 2, Label{Grade: News, Next: News, Ending: true}, 1)
	}
	if until, _ := s.outranked(now, worthy, false); until > now+s.Period()/4 {
		t.Errorf("on idle air a copy waits %v after the last frame of news", until-now)
	}
}

func TestASlowSpeakerLeavesNoLongDrawInARush(t *testing.T) { // bug 161
	const rivals = 100
	s := newChannel(1, worthy).stations[0]
	now := time.Minute
	s.turn.silenced = speaker{Label: Label{Grade: worthy}, at: now, pace: 10 * s.frameTime}
	s.Rush(now + time.Second)
	for range 50 {
		s.turn.waitFrom = 0
		if wait := s.myMoment(now, worthy, rivals) - now; wait > rivals*s.frameTime/2 {
			t.Fatalf("it waits for %v", wait)
		}
	}
}
