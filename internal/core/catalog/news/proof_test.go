package news

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// stuckShift has two devices at work, the first of which hears only the second. No backlog reaches those who come back.
func stuckShift(t *testing.T, current []store.Listing, handsOver bool) *air {
	a := settled(t, 2, current, nil)
	a.loss, a.lostOps = 0.05, []byte{opPiece}
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return min(from, to) == 0 && max(from, to) > 1 || kind == wire.Notices && (to > 1 || from > 1 && !handsOver)
	}
	return a
}

func (a *air) workersDoubt() bool { return a.devices[0].InDoubt() || a.devices[1].InDoubt() }

func TestACrewWithNothingNewCausesNoDoubtHoweverLateItsBacklog(t *testing.T) {
	old, current := shift()
	a := stuckShift(t, current, true)
	crew := a.comeBack(6, old)
	a.within(10*time.Second, "all are known to have nothing new", func() bool {
		return !slices.ContainsFunc(crew, func(d *device) bool { return !d.order.copied })
	})
	if listed := a.opBytes[opSheet]; listed > 3*len(old)*listedBytes/2 {
		t.Errorf("the crew listed %d bytes for %d versions", listed, len(old))
	}
	for end := a.now + 2*time.Minute; a.now < end; a.runFor(time.Second) {
		if a.workersDoubt() {
			t.Fatalf("those at work are in doubt at %v", a.now)
		}
	}
}

// alikeTo returns an item that is in no catalog, though the top of its key is that of one in the catalog of hours later.
func alikeTo(current []store.Listing) store.Listing {
	tops := map[item.Key]bool{}
	for _, l := range current {
		tops[item.KeyOf(l.Owner, l.Name)>>(64-8*shortKey)] = true
	}
	for l, n := listing(0, 0), 0; ; n++ {
		if l.Name = fmt.Sprint("alike/", n); tops[item.KeyOf(l.Owner, l.Name)>>(64-8*shortKey)] {
			return l
		}
	}
}

func TestWhatOnlyAReturningDeviceHasIsHandedOverOrDoubted(t *testing.T) {
	old, current := shift()
	for name, own := range map[string]store.Listing{"an edit": listing(3, 7000), "an item": listing(30_000, 5), "an alike key": alikeTo(current), "a later write": listing(3, 50_000)} {
		for _, handsOver := range []bool{true, false} {
			t.Run(fmt.Sprint(name, handsOver), func(t *testing.T) {
				a := stuckShift(t, current, handsOver)
				a.comeBack(2, old)
				if name == "a later write" {
					a.runFor(20 * time.Second)
					own.SavedAt = a.now
					a.announce(2, own)
				} else {
					a.comeBack(1, append(slices.Clone(old), own))
				}
				a.runFor(time.Minute - time.Second)
				for at, d := range a.devices[:2] {
					_, version := d.find(item.KeyOf(own.Owner, own.Name))
					if (version == own.Version) != handsOver || d.Doubts(owner.DeviceID) == handsOver {
						t.Errorf("device %d has the version: %v, and doubts its owner: %v", at, version == own.Version, d.Doubts(owner.DeviceID))
					}
				}
			})
		}
	}
}

// Each of two mates has all that the other has, which says nothing of those at work.
func TestNoDeviceIsCopiedOnTheWordOfOneThatHasNoMore(t *testing.T) {
	old, current := shift()
	a := stuckShift(t, current, false)
	crew := a.comeBack(2, append(old, listing(3, 7000)))
	a.within(5*time.Second, "the proof has begun", crew[0].pages.proof.active)
	w := wire.Writer{opVerdicts}
	w.Fixed(crew[1].order.mass, massBytes)
	w.Fixed(0, 4)
	for _, s := range crew[0].pages.proof.open {
		w.Fixed(s.sum, 8)
		w.Byte(1)
	}
	crew[0].hear(a.now, crew[1].self, wire.Pages, w)
	if a.runFor(30 * time.Second); crew[0].order.copied || crew[1].order.copied {
		t.Error("a state says that its catalog is copied")
	}
}

// The second island lacks an edit that the first has confirmed.
func TestAProofEndsWithTheIslandThatGaveIt(t *testing.T) {
	old, current := shift()
	edit := listing(3, 7000)
	a := newAir(t, 1, append(slices.Clone(current), edit), current, append(old, edit), current)
	island, walker := 0, a.devices[2]
	a.lostOps, a.blocked = []byte{opPiece}, func(from, to int, kind wire.Kind) bool {
		pair := [2]int{min(from, to), max(from, to)}
		return pair != [2]int{island, 2} && pair != [2]int{1, 3} || kind == wire.Notices
	}
	a.within(10*time.Second, "the walker has nothing new", func() bool { return walker.order.copied })
	island = -1
	a.runFor(3 * time.Minute) // so that its claims on the first have lapsed
	island = 1
	for range 4 {
		if a.runFor(time.Minute - time.Second); !a.devices[1].InDoubt() {
			t.Fatalf("at %v the second island is in no doubt", a.now)
		}
	}
}

// The last of a row went off after the one before it, which so cannot tell that its latest versions are known.
func TestAMateHasALevelDeviceJudgeWhatItLacksItself(t *testing.T) {
	old, current := shift()
	for name, own := range map[string][]store.Listing{"nothing new": nil, "an edit": {listing(3, 7000)}} {
		a := stuckShift(t, current, false)
		stuck := a.blocked
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return stuck(from, to, kind) || inChain(from, to, kind) || a.asksAgain(from, kind)
		}
		a.start(old[:5900])
		last := a.start(slices.Concat(old, own))
		if a.runFor(25 * time.Second); last.order.copied != (own == nil) {
			t.Errorf("with %s, its state says that it is copied: %v", name, last.order.copied)
		}
	}
}

// Bug 1810. The device that has given the verdicts leaves, and its mate stays.
func TestAProofOutlastsItsAnchorWhileItsIslandAnswers(t *testing.T) {
	old, current := shift()
	a := stuckShift(t, current, true)
	gone, stuck := false, a.blocked
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return stuck(from, to, kind) || a.asksAgain(from, kind) || gone && min(from, to) == 1 && max(from, to) == 3
	}
	mate, d := a.start(old), a.start(old)
	a.within(10*time.Second, "both have nothing new", func() bool { return mate.order.copied && d.order.copied })
	if gone = true; d.pages.proof.anchor != a.devices[1].self {
		t.Fatal("its anchor is the mate")
	}
	for n := range 90 {
		a.read(d, keyOf(listing(n, 0)), time.Second)
	}
	if !d.order.copied || d.Links.Link(d.pages.proof.anchor) != nil {
		t.Errorf("its state says that it is copied: %v, or the link is still up", d.order.copied)
	}
}
