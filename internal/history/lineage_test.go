package history

import (
	"testing"
	"time"

	"example.com/cairn/internal/item"
)

func savedOver(version, parent item.Version, at time.Duration, trust Trust) Saved {
	return Saved{Commit: &item.Commit{Version: version, Parent: parent, Mark: item.Mark(1000 + version), Line: uint32(version)}, Timing: Timing{at, trust}}
}

func TestARulingHoldsForWhatTheEarlierVersionReplaced(t *testing.T) {
	// Running clocks showed that 30 came after 20. Then the owner's clock jumped, and a holder shows 10, which 20 replaced.
	d := Decide(Facts{
		Saved:   []Saved{savedOver(30, 0, -time.Hour, OwnClock), savedOver(10, 0, -time.Minute, Measured)},
		List:    List{{Version: 10, Mark: 1010}, {Version: 20, Parent: 10, Mark: 1020}, {Version: 30, Mark: 1030, Here: true}},
		Rulings: Rulings{{Earlier: 20, Later: 30}: 2 * Measured},
		News:    News{Version: 30},
	})
	expectStays(t, d)
}

func TestAWriteIsNoOlderThanWhatItReplaced(t *testing.T) {
	// A changed clock has aged 30. Its parent is known to be later than the fork, 10.
	d := Decide(Facts{
		Saved: []Saved{savedOver(30, 20, -time.Hour, SetBack), savedOver(20, 0, -time.Second, Measured), savedOver(10, 0, -time.Minute, WallClock)},
		List:  List{{Version: 10, Mark: 1010}, {Version: 20, Mark: 1020, Here: true}, {Version: 30, Parent: 20, Mark: 1030, Here: true}},
		News:  News{Version: 30},
	})
	expectStays(t, d)
}

func TestADiskKnowsTheOrderOfItsOwnWrites(t *testing.T) {
	// It wrote 10, took the forgotten 20 for later, and wrote 30 over that. A changed clock has aged 30.
	d := Decide(Facts{
		Saved: []Saved{savedOver(30, 20, -time.Hour, OwnClock), savedOver(10, 0, -time.Minute, Measured)},
		List:  List{{Version: 10, Mark: 1010, Here: true}, {Version: 20, Mark: 1020}, {Version: 30, Parent: 20, Mark: 1030, Here: true}},
		News:  News{Version: 30},
	})
	expectStays(t, d)
}

func expectStays(t *testing.T, d Decision) {
	t.Helper()
	if d.Open {
		t.Error("nothing is decided")
	} else if d.Again {
		t.Errorf("version %d is put on top", d.Top.Version)
	}
}

func TestAWorseTimeMakesNoRealWriteOfARepeat(t *testing.T) {
	// 20 repeats the write of 10, and good times showed that it came after 30. A holder now shows it with a bent one.
	repeat := savedOver(20, 0, -time.Hour, SetBack)
	repeat.Mark = 1010
	expectStays(t, Decide(Facts{
		Saved:   []Saved{savedOver(30, 10, -time.Minute, Measured), repeat},
		List:    List{{Version: 10, Mark: 1010}, {Version: 20, Mark: 1010, Here: true}, {Version: 30, Parent: 10, Mark: 1030}},
		Rulings: Rulings{{Earlier: 30, Later: 20}: Measured + WallClock},
		News:    News{Version: 30},
	}))
}

func TestADecisionToSignAgainLeavesARuling(t *testing.T) {
	d := Decide(Facts{Saved: []Saved{savedOver(20, 0, -time.Minute, Measured), savedOver(10, 0, -time.Second, Measured)}, News: News{Version: 20}})
	if !d.Again || d.Rulings[Order{Earlier: 20, Later: 10}] != 2*Measured {
		t.Errorf("again: %v, rulings: %v", d.Again, d.Rulings)
	}
}
