package air

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
)

func TestListsTakeAtMostATenthOfTheAirHoweverManyTellThem(t *testing.T) {
	const length, listBytes = 10 * time.Minute, 300
	for _, bitsPerSecond := range []int{250_000, rate, 11_000_000} {
		for _, neighbours := range []int{0, 15, 200} {
			s, spent := New(0, 1, bitsPerSecond, false, seeded(1)), 0
			s.Measure(bitsPerSecond, neighbours)
			for now := time.Duration(0); now < length; now += tick {
				for s.Allowance(now) > 0 {
					s.Spend(listBytes)
					spent += listBytes
				}
			}
			share := float64(8*spent*(neighbours+1)) / length.Seconds() / float64(bitsPerSecond)
			if share > 0.1 || share < 0.005 || neighbours >= 15 && share < 0.05 {
				t.Errorf("at %d bit/s, %d devices would take %.3f of the air", bitsPerSecond, neighbours+1, share)
			}
		}
	}
}

func TestAnAllowanceCannotBeHoardedAndADebtMustBePaid(t *testing.T) {
	s := New(0, 1, rate, false, seeded(1))
	saved := s.Allowance(time.Hour)
	if saved < wire.MaxFrameBytes || saved > 2*wire.MaxFrameBytes {
		t.Errorf("an hour's silence allows %d bytes", saved)
	}
	s.Spend(saved + 100_000)
	if soon, later := s.Allowance(time.Hour+time.Second), s.Allowance(2*time.Hour); soon >= 0 || later != saved {
		t.Errorf("a debt leaves %d bytes after a second, and %d after an hour", soon, later)
	}
}

// Bug 3081.
func TestNoAnswersKeepADeviceFromItsOwnTalk(t *testing.T) {
	s := New(0, 1, rate, false, seeded(1))
	s.Measure(rate, 55)
	var last time.Duration
	turns := 0
	for now := tick; now < time.Minute; now += tick {
		s.HeardTalk(now, tick/2, 0, false)
		if s.Talked(now, s.FrameTime()); now >= s.TalkAt() {
			s.TakeTalkTurn(now)
			last, turns = now, turns+1
		}
		if now > last+longestSilence {
			t.Fatalf("at %v it has been silent since %v", now, last)
		}
	}
	if turns > 200 {
		t.Errorf("it had %d turns, as if answers were free", turns)
	}
}
