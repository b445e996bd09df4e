package history

import (
	"slices"
	"strings"
	"testing"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/longtest"
)

// search plays every story that begins with a write and has so many events more, shortest first.
func search(r rules, events int) (story []string, played int) {
	w := &world{rules: r}
	w.save(0, undated)
	for depth := 0; depth <= events && story == nil; depth++ {
		played = 0
		story = w.explore(depth, &played)
	}
	return story, played
}

const shortStories, longStories = 5, 7

func TestEverySmallHistoryEndsWithTheLatestWriteOnTopAndNoneLost(t *testing.T) {
	events := shortStories
	if longtest.Wanted() {
		events = longStories
	}
	story, played := search(trueRules, events)
	if t.Logf("%d stories", played); story != nil {
		t.Errorf("write, %s", strings.Join(story, ", "))
	}
}

func deciding(decide func(Facts) Decision) rules { return rules{decide, Fates, Replace} }

// changingFates plants a bug that turns one of the owner's fates into another.
func changingFates(from, to Fate) rules {
	return deciding(func(f Facts) Decision {
		d := Decide(f)
		for version, fate := range d.Fates {
			if fate == from {
				d.Fates[version] = to
			}
		}
		return d
	})
}

func TestTheSearchCatchesPlantedBugs(t *testing.T) {
	for name, r := range map[string]rules{
		"the list of writes is ignored": deciding(func(f Facts) Decision {
			f.List = nil
			return Decide(f)
		}),
		"numbers stand in for times": deciding(func(f Facts) Decision {
			f.Saved = slices.Clone(f.Saved)
			for n := range f.Saved {
				f.Saved[n].At = 0
			}
			return Decide(f)
		}),
		"a write that is signed again counts as new": deciding(func(f Facts) Decision {
			d := Decide(f)
			if d.Again {
				d.Top.At += 1000 * d.Top.At
			}
			return d
		}),
		"a write that is signed again follows all others": deciding(func(f Facts) Decision {
			d := Decide(f)
			for _, s := range f.Saved {
				d.Undone = append(d.Undone, s.Commit)
			}
			return d
		}),
		"a displaced version is let go":    changingFates(Displaced, Spent),
		"what a repeat replaced is let go": {Decide, Fates, func(c, parent *item.Commit, _ bool) { Replace(c, parent, false) }},
		"only the last replaced body stays": {Decide, Fates, func(c, parent *item.Commit, mayRepeat bool) {
			if Replace(c, parent, mayRepeat); mayRepeat {
				c.KeepFrom = parent.Version
			}
		}},
		"a holder lets go of all below the highest": {Decide, func(commits []*item.Commit) map[item.Version]Fate {
			fates := Fates(commits)
			for version := range fates {
				fates[version] = Spent
			}
			return fates
		}, Replace},
	} {
		if story, _ := search(r, longStories); story == nil {
			t.Errorf("%s: not caught", name)
		} else {
			t.Logf("%s: write, %s", name, strings.Join(story, ", "))
		}
	}
}

// fork returns two versions that do not know of each other. By their times the lower is the later.
func fork(trust Trust) (lower, higher Saved) {
	return Saved{Commit: &item.Commit{Version: 1, Line: 1, Mark: 1}, Timing: Timing{2, trust}},
		Saved{Commit: &item.Commit{Version: 2, Line: 2, Mark: 2}, Timing: Timing{1, trust}}
}

func TestOnlyBetterTimesReopenARuling(t *testing.T) {
	lower, higher := fork(WallClock)
	lower.At = 0
	rulings := Decide(Facts{Saved: []Saved{lower, higher}}).Rulings
	for trust, reopens := range map[Trust]bool{OwnClock: false, WallClock: false, Measured: true} {
		lower, higher := fork(trust)
		if d := Decide(Facts{Saved: []Saved{lower, higher}, Rulings: rulings}); d.Again != reopens {
			t.Errorf("with trust %d the decision is %+v", trust, d)
		}
	}
	lower, higher = fork(Measured)
	if rulings.Close(higher.Version); Decide(Facts{Saved: []Saved{lower, higher}, Rulings: rulings}).Again {
		t.Error("a write came back on top of one that a client made in the knowledge of it")
	}
}

func TestAWriteUnderARevokedKeyIsNeverTheLater(t *testing.T) {
	lower, higher := fork(Measured)
	if lower.Revoked = true; Decide(Facts{Saved: []Saved{lower, higher}}).Again {
		t.Error("it came back on top")
	}
	lower.Revoked, higher.Revoked, higher.At = false, true, 3
	if !Decide(Facts{Saved: []Saved{lower, higher}}).Again {
		t.Error("it stayed on top")
	}
}

func TestVersionNumbers(t *testing.T) {
	const today = 1_800_000_000
	for _, clock := range []int64{-5, 0, today, 1 << 40} {
		first := NextVersion(0, false, clock, 0)
		if second := NextVersion(first, false, clock, 0); first == 0 || second <= first {
			t.Errorf("at %d the versions are %d and %d", clock, first, second)
		}
	}
	v := NextVersion(0, false, today, 12345)
	for n := range uint64(10_000) {
		v = NextVersion(v, true, today, n*7919)
	}
	if ahead := int64(v>>item.VersionRandomBits) - today; ahead != 0 {
		t.Errorf("quick edits have run %d s ahead of the clock", ahead)
	}
	if v := NextVersion(item.MaxVersion, true, 0, 0); v != 0 {
		t.Errorf("above the highest version comes %d", v)
	}
}
