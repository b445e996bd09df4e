package air

import (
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
	write, pressed := WriteGrade(150), RepairGrade(0)
	for name, c := range map[string]struct {
		grades []Grade
		least  []float64
	}{
		"the worthier copy goes first":       {[]Grade{worthy, worthy + 2*Octave}, []float64{0, 0.8}},
		"a copy beside writes":               {[]Grade{worthy, write}, []float64{0.5 / copiesEvery, 0.7}},
		"an urgent item goes before copies":  {[]Grade{worthy, Urgent}, []float64{0, 0.75}},
		"a repair goes before an urgent one": {[]Grade{Urgent, Repair}, []float64{0, 0.8}},
		"all beside a pressed repair":        {[]Grade{worthy, write, pressed}, []float64{0.5 / copiesEvery, 0.7 / writesEvery, 0.55}},
		"a note waits for nothing":           {[]Grade{pressed, write, worthy, Note}, []float64{0, 0, 0, 0.85}},
		"idle filling takes what is left":    {[]Grade{Idle / 2}, []float64{0.8}},
	} {
		for seed := range uint64(5) {
			shares := newChannel(seed, c.grades...).meet().shares(64 * time.Second)
			for n, least := range c.least {
				if shares[n] < least {
					t.Errorf("%s: on seed %d, grades %v got %.2f of the air", name, seed, c.grades, shares)
				}
			}
		}
	}
}

func TestNoBulkIsQueuedInTheWindowOfABusyChannel(t *testing.T) {
	for _, grade := range []Grade{worthy, Repair, Write, Pressed, Note} {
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
