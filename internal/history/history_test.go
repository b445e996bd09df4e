package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/longtest"
)

// search plays every story that begins with a write and has so many events more, shortest first.
func search(r rules, trouble string, events int) (story []string, played int) {
	w := &world{rules: r, extras: troubles[trouble]}
	w.now = time.Second
	w.save(w.newWrite(), Undated)
	w.owner.topSince = w.now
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
	for trouble := range troubles {
		t.Run(trouble, func(t *testing.T) {
			t.Parallel()
			story, played := search(trueRules, trouble, events)
			if t.Logf("%d stories", played); story != nil {
				t.Errorf("write, %s", strings.Join(story, ", "))
			}
		})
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
		expectCaught(t, name, r, "wrong times")
	}
}

func expectCaught(t *testing.T, bug string, r rules, trouble string) {
	if story, _ := search(r, trouble, longStories); story == nil {
		t.Errorf("%s: not caught", bug)
	} else {
		t.Logf("%s: write, %s", bug, strings.Join(story, ", "))
	}
}

// hiding plants a bug that changes the facts about a write.
func hiding(change func(*Facts, *Write)) rules {
	return deciding(func(f Facts) Decision {
		if f.Write != nil {
			w := *f.Write
			f.Write = &w
			change(&f, &w)
		}
		return Decide(f)
	})
}

func TestTheSearchCatchesPlantedBugsInTheVerdictsOnWrites(t *testing.T) {
	const news, unconfirmed = "news and conditions", "unconfirmed writes"
	expectCaught(t, "the island is not asked", hiding(func(_ *Facts, w *Write) { w.Asked = true }), news)
	expectCaught(t, "a write that was put off is forgotten", hiding(func(_ *Facts, w *Write) {
		if w.Stage == PutOff {
			w.Stage = Fresh
		}
	}), unconfirmed)
	expectCaught(t, "a dropped write passes later ones", hiding(func(f *Facts, w *Write) { w.Over = f.News.Version }), unconfirmed)
	expectCaught(t, "an overtaken write is given up", hiding(func(f *Facts, _ *Write) { f.Run.Signed = 0 }), unconfirmed)
	expectCaught(t, "only the last start is doubted", hiding(func(f *Facts, _ *Write) { f.Run.FirstBegan = f.Run.Began }), "days and restarts")
	expectCaught(t, "a dated repeat is numbered by the clock", deciding(func(f Facts) Decision {
		d := Decide(f)
		d.NumberAt = f.Run.Now
		return d
	}), news)
	expectCaught(t, "a time that was set back counts as long ago", deciding(func(f Facts) Decision {
		f.Saved = slices.Clone(f.Saved)
		for n, s := range f.Saved {
			if s.Trust == SetBack {
				f.Saved[n].At = -1
			}
		}
		return Decide(f)
	}), "clocks set back")
}

// fork returns two versions that do not know of each other. By their times the lower is the later.
func fork(trust Trust) (lower, higher Saved) {
	return Saved{Commit: &item.Commit{Version: 1, Line: 1, Mark: 1}, Timing: Timing{2, trust}},
		Saved{Commit: &item.Commit{Version: 2, Line: 2, Mark: 2}, Timing: Timing{1, trust}}
}

func decideFork(lower, higher Saved, rulings Rulings) Decision {
	return Decide(Facts{Saved: []Saved{lower, higher}, Rulings: rulings, News: News{Version: higher.Version}, Run: Run{Began: 10}})
}

func TestOnlyBetterTimesReopenARuling(t *testing.T) {
	lower, higher := fork(WallClock)
	lower.At = 0
	rulings := decideFork(lower, higher, nil).Rulings
	for trust, reopens := range map[Trust]bool{OwnClock: false, WallClock: false, Measured: true} {
		lower, higher := fork(trust)
		if d := decideFork(lower, higher, rulings); d.Again != reopens {
			t.Errorf("with trust %d the decision is %+v", trust, d)
		}
	}
	lower, higher = fork(Measured)
	if rulings.Close(higher.Version); decideFork(lower, higher, rulings).Again {
		t.Error("a write came back on top of one that a client made in the knowledge of it")
	}
}

func TestAWriteUnderARevokedKeyIsNeverTheLater(t *testing.T) {
	lower, higher := fork(Measured)
	if lower.Revoked = true; decideFork(lower, higher, nil).Again {
		t.Error("it came back on top")
	}
	lower.Revoked, higher.Revoked, higher.At = false, true, 3
	if !decideFork(lower, higher, nil).Again {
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

// Seed 32519730 of the search: the repeat came too soon for times to tell, and a clock that was put right gave it the lower number.
func TestAQuickRepeatUnderALowerNumberIsFoundOut(t *testing.T) {
	at := func(ms time.Duration) Timing { return Timing{ms * time.Millisecond, Measured} }
	original := Saved{Commit: &item.Commit{Version: 9, Line: 1, Mark: 1}, Timing: at(0)}
	edit := Saved{Commit: &item.Commit{Version: 2, Line: 2, Mark: 2}, Timing: at(800)}
	repeat := Saved{Commit: &item.Commit{Version: 3, Parent: 2, KeepFrom: 2, Line: 2, Mark: 1}, Timing: at(1700)}
	list := List{{Version: 2, Mark: 2, Here: true}, {Version: 3, Parent: 2, Mark: 1, Here: true}}
	if d := Decide(Facts{Saved: []Saved{original, edit, repeat}, List: list, News: News{Version: 9}}); d.Top.Version != edit.Version {
		t.Errorf("version %d belongs on top", d.Top.Version)
	}
}
