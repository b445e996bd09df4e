package core

import (
	"cmp"
	"errors"
	"slices"

	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

const (
	// maxMissing is how many of the items that a crew lacks are named.
	maxMissing = 10
	// The bytes that are read back each second, with a small body counted as a larger one, check a full budget in about a minute.
	checkedPerTick, leastRead = 1_000_000, 10_000
)

// Tally counts items and their bytes.
type Tally struct {
	Items int
	Bytes int64
}

func (t *Tally) add(bytes int32) { t.Items, t.Bytes = t.Items+1, t.Bytes+int64(bytes) }

// Readiness says how much of a selection could be read if the crew were cut off now.
type Readiness struct {
	Coverage
	All, Held Tally
	InCrew    Tally // on this device, or on a member that has just answered CallRoll
	Unplaced  int   // items that an area leaves out only because they have no place
	Crew      []Member
	Missing   []Listed // the first few that the crew lacks, the nearest first
}

// Ready is false for an empty selection, so that a mistyped name does not send a crew off.
// With no link to a base it goes by what the island knows, as any island does, and is Behind even so.
func (r Readiness) Ready() bool {
	return r.Level && (r.Sites == ReachWhole || r.Sites == ReachApart) && r.All.Items > 0 && r.InCrew == r.All
}

// Readiness sums up the selected items.
func (n *Node) Readiness(clock Clock, s Selection) Readiness {
	n.at(clock)
	return n.readiness(s.Canonical(), true)
}

func (n *Node) readiness(s Selection, withCrew bool) Readiness {
	items := n.selected(s)
	r := Readiness{Coverage: n.coverage(scopeOf(s)), Unplaced: n.unplaced(n.withPrefix(s.Prefix, nil), s, n.exists, nil)}
	entries := n.entries(items)
	r.Level = r.Level && !slices.ContainsFunc(items, n.lacksNews)
	members, inCrew := n.plans.book.Count(n.now, s, entries)
	if withCrew {
		r.Crew = n.describeCrew(members)
	}
	var missing []store.Index
	for at, i := range items {
		size := n.store.Entry(i).Size
		if r.All.add(size); entries[at].Held {
			r.Held.add(size)
		}
		if entries[at].Held || withCrew && inCrew[at] {
			r.InCrew.add(size)
		} else {
			missing = append(missing, i)
		}
	}
	if s.Near.Known {
		slices.SortStableFunc(missing, func(a, b store.Index) int {
			return cmp.Compare(s.Distance(n.placeFor(s, a)), s.Distance(n.placeFor(s, b)))
		})
	}
	for _, i := range missing[:min(len(missing), maxMissing)] {
		r.Missing = append(r.Missing, n.listed(i))
	}
	return r
}

func (n *Node) exists(i store.Index) bool {
	return n.isShown(i) && !n.store.Entry(i).Deleted
}

// selected returns the items of a canonical selection, by name.
func (n *Node) selected(s Selection) (items []store.Index) {
	for _, i := range n.withPrefix(s.Prefix, nil) {
		if n.exists(i) && n.selects(s, i) {
			items = append(items, i)
		}
	}
	return items
}

// unplaced counts the wanted items that may lie in a selection's area, for all that anybody can tell.
func (n *Node) unplaced(among nameIndex, s Selection, wanted func(store.Index) bool, walk *stride) (count int) {
	if !s.Near.Known {
		return 0
	}
	anywhere := Selection{Prefix: s.Prefix, Owner: s.Owner}
	for _, i := range among {
		if walk.step(); !n.placeFor(s, i).Known && n.exists(i) && n.selects(anywhere, i) && wanted(i) {
			count++
		}
	}
	return count
}

func (n *Node) entries(items []store.Index) []plan.Entry {
	entries := make([]plan.Entry, len(items))
	for at, i := range items {
		e := n.store.Entry(i)
		entries[at] = plan.Entry{Key: e.Key, Version: e.Version, Held: n.canServe(i)}
	}
	return entries
}

// canServe reads a body once after a start, since a power cut may have torn it.
func (n *Node) canServe(i store.Index) bool {
	if !n.plans.read.has(i) {
		n.plans.read.set(i, n.readsCurrent(i))
	}
	held, _ := n.store.Held(i)
	return n.plans.read.has(i) && n.holdsCurrent(i) && !n.withholds(i) && n.chunks.Verify(held, chunks.ThisRun, store.Awaited) == chunks.Verified
}

// Unchecked returns the selected bodies that Readiness would have to read. A driver can Check them one at a time first, and serve others between.
func (n *Node) Unchecked(s Selection) []store.Index {
	return slices.DeleteFunc(n.selected(s.Canonical()), func(i store.Index) bool { return n.plans.read.has(i) || !n.holdsCurrent(i) })
}

// UncheckedOfPlans is Unchecked for Plans.
func (n *Node) UncheckedOfPlans() (items []store.Index) {
	for b := range n.store.Bodies() {
		if i := b.Index; (n.plans.kept.has(i) || n.plans.expected.has(i)) && !n.plans.read.has(i) && n.holdsCurrent(i) {
			items = append(items, i)
		}
	}
	return items
}

// Check reads one of those.
func (n *Node) Check(clock Clock, i store.Index) {
	n.at(clock)
	n.checkSoon(i)
}

// checkSoon does the reading of canServe, and reports whether it has. A slow card goes on with it, to be asked again.
func (n *Node) checkSoon(i store.Index) (checked bool) {
	if !n.plans.read.has(i) && n.holdsCurrent(i) {
		_, err := n.store.GetSoon(i, n.store.Entry(i).Version) // the store drops a damaged body, which is then fetched again
		if err != nil {
			return !errors.Is(err, disk.ErrSlow)
		}
		n.plans.read.set(i, true)
	}
	n.canServe(i)
	return true
}

// checkLater has a planned copy from before the start read, so that a torn one is fetched again though nobody asks for it.
func (n *Node) checkLater(i store.Index) {
	if held, holds := n.store.Held(i); holds && held.Role == store.Copy && held.Since <= n.startedAt && !n.plans.read.has(i) {
		n.holdings.unchecked = append(n.holdings.unchecked, i)
	}
}

func (n *Node) checkPlannedCopies() {
	h := &n.holdings
	for bytes := 0; len(h.unchecked) > 0 && bytes < checkedPerTick; h.unchecked = h.unchecked[1:] {
		bytes += max(int(n.store.Entry(h.unchecked[0]).Size), leastRead)
		if !n.checkSoon(h.unchecked[0]) {
			return
		}
	}
}

// followRemount checks the planned copies of this mounting, and all of them again after the next: a card that drops off the bus loses what a power cut would.
func (n *Node) followRemount() {
	if n.checkPlannedCopies(); n.remounts == n.store.Remounts() {
		return
	}
	n.remounts, n.plans.read = n.store.Remounts(), nil
	n.chunks.VerifyAll()
	for _, b := range slices.Collect(n.store.Bodies()) {
		if (n.plans.kept.has(b.Index) || n.plans.expected.has(b.Index)) && !n.checkSoon(b.Index) {
			n.holdings.unchecked = append(n.holdings.unchecked, b.Index)
		}
	}
}
