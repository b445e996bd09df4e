package stories

import (
	"testing"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/sim"
)

// repeater is a kind of client, named by what its repeats say beside their key.
type repeater string

const (
	based   repeater = "based"   // the time since the first try, and the version that the item had then, as Cairn's clients do
	dated   repeater = "dated"   // only that time
	naming  repeater = "naming"  // only that version, so that they can be sent again unchanged
	undated repeater = "undated" // nothing
)

func forEachRepeater(t *testing.T, tell func(*testing.T, repeater)) {
	for _, r := range []repeater{based, dated, naming, undated} {
		t.Run(string(r), func(t *testing.T) { tell(t, r) })
	}
}

func (s story) repeat(r repeater, first *sim.Call) *sim.Call {
	repeat := s.Repeat(first)
	if r != based && r != naming {
		repeat.WriteRequest.SentOver = 0
	}
	if r == undated || r == naming {
		repeat.WriteRequest.RepeatAfter = 0
	}
	return repeat
}

// repeatForgotten repeats a write to an owner that knows neither it nor any later one. That cannot refuse one that
// names its base. A dated one is saved only if running clocks have measured the age of the item's version.
func (s story) repeatForgotten(r repeater, first *sim.Call) *sim.Call {
	s.T.Helper()
	switch r {
	case based, naming:
		return s.Expect(s.repeat(r, first), record.Saved)
	case dated:
		return s.Expect(s.repeat(r, first), record.Saved, record.Unconfirmed)
	}
	return s.repeatInVain(r, first)
}

// repeatInVain repeats a write whose key its owner has lost. It must be neither saved nor called "not saved".
func (s story) repeatInVain(r repeater, first *sim.Call) *sim.Call {
	s.T.Helper()
	repeat := s.Await(s.repeat(r, first))
	if r == undated && needsDate(repeat) {
		return repeat
	}
	return s.Expect(repeat, record.Unconfirmed)
}

func needsDate(c *sim.Call) bool { return c.WriteResult.Outcome == writing.NeedsDate }
