package news

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// filtersUntil walks a catalog of so many ranges, and returns how many filters it takes until done says so of one.
func filtersUntil(ranges int, found, done func(at int) bool) (filters int) {
	var p pass
	for at := 1; !done(at); at = p.depth + 1 {
		p.advance(bound{version: item.Version(ranges - at)}, found(at))
		filters++
	}
	return filters
}

func TestFiltersTurnBackSoonAfterTheirLastFind(t *testing.T) {
	const ranges, backlog = 170, 5
	tops := 0
	secondTop := func(at int) bool { tops += b2i(at == 1); return tops == 2 }
	if filters := filtersUntil(ranges, func(at int) bool { return at <= backlog }, secondTop); filters != backlog+barrenFilters {
		t.Errorf("the second pass began after %d filters", filters)
	}
}

func TestFiltersReachTheOldestVersionsWhateverTheyFindOnTheWay(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		finds := rapid.SliceOfN(rapid.Bool(), 1, 200).Draw(rt, "finds")
		last := func(at int) bool { return at == len(finds) }
		if filters := filtersUntil(len(finds), func(at int) bool { return finds[at-1] }, last); filters > len(finds)*len(finds) {
			rt.Errorf("it took %d filters", filters)
		}
		if filters := filtersUntil(len(finds), func(at int) bool { return at == 1 }, last); filters > 3*len(finds) {
			rt.Errorf("with only fresh news on the way it took %d filters", filters)
		}
	})
}

func TestBothEndsOfAStalledBacklogAskForRoomUntilItHasCome(t *testing.T) {
	a, all := settled(t, 2, catalogOf(10), nil), catalogOf(1000)
	a.blocked = func(_, _ int, kind wire.Kind) bool { return kind == wire.Notices }
	for _, l := range all {
		a.announce(0, l)
	}
	asking := func() (devices int) {
		for _, d := range a.devices {
			frames, _ := d.Owed(a.now)
			devices += b2i(frames >= backlogFrames)
		}
		return devices
	}
	a.within(20*time.Second, "both ask for room", func() bool { return asking() == 2 })
	a.blocked = func(int, int, wire.Kind) bool { return false }
	a.converge(15*time.Second, all)
	if a.runFor(feedingLasts); asking() > 0 {
		t.Error("room is still asked for")
	}
}
