package history

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/item"
)

type versions map[item.Version]bool

// tree is the descent of an item's versions, as far as some commits and a list show it.
type tree struct {
	saved    []Saved // highest first
	entries  map[item.Version]Entry
	signings map[item.Mark]int

	// What has been worked out so far.
	chains map[item.Version]map[item.Mark]item.Version
	pasts  map[item.Version]versions
}

func newTree(saved []Saved, list List) *tree {
	t := &tree{
		saved: slices.Clone(saved), entries: map[item.Version]Entry{}, signings: map[item.Mark]int{},
		chains: map[item.Version]map[item.Mark]item.Version{}, pasts: map[item.Version]versions{},
	}
	slices.SortFunc(t.saved, func(a, b Saved) int { return cmp.Compare(b.Version, a.Version) })
	for _, s := range t.saved { // first, since these are signed
		t.enter(EntryOf(s.Commit))
	}
	for _, e := range list {
		t.enter(e)
	}
	return t
}

func (t *tree) enter(e Entry) {
	if known, found := t.entries[e.Version]; found {
		known.Here = known.Here || e.Here
		t.entries[e.Version] = known
		return
	}
	t.entries[e.Version] = e
	t.signings[e.Mark]++
}

// past returns a version and all that its owner had seen when it signed that.
func (t *tree) past(c Saved) versions {
	past := t.pasts[c.Version]
	if past != nil {
		return past
	}
	past = versions{}
	t.pasts[c.Version] = past
	for _, s := range t.saved {
		if s.Version == c.Version || c.Follows(s.Commit) {
			for v := s.Version; v != 0 && !past[v]; v = t.entries[v].Parent {
				past[v] = true
			}
		}
	}
	return past
}

// firstNumber returns the version that v is, or was signed again from.
func (t *tree) firstNumber(v item.Version) item.Version {
	for e := t.entries[v]; e.Parent != 0 && t.entries[e.Parent].Mark == e.Mark; e = t.entries[v] {
		v = e.Parent
	}
	return v
}

// writes returns those that led to c, each over the last, with the numbers under which they
// were first signed. Repeats that were undone are not among them.
func (t *tree) writes(c Saved) map[item.Mark]item.Version {
	if t.chains[c.Version] == nil {
		chain := map[item.Mark]item.Version{}
		for e, known := t.entries[c.Version]; known; e, known = t.entries[e.Parent] {
			chain[e.Mark] = e.Version
		}
		t.chains[c.Version] = chain
	}
	return t.chains[c.Version]
}

// isRepeat reports whether c's write had been saved before, which c's signer had forgotten.
func (t *tree) isRepeat(c Saved, rulings Rulings) bool {
	mark := MarkOf(c.Commit)
	if t.signings[mark] < 2 {
		return false
	}
	return t.writes(c)[mark] != t.firstNumber(c.Version) || slices.ContainsFunc(t.saved, func(s Saved) bool {
		first := t.writes(s)[mark]
		return first != 0 && !t.past(c)[first] && t.cameFirst(s, c, rulings)
	})
}
