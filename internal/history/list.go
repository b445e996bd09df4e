// Package history decides which of an item's saved versions belongs on top, and
// which must be kept. It is pure: custody gathers the facts and acts on the answer.
package history

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/item"
)

// Entry is what is remembered of a saved version once its body has gone.
type Entry struct {
	Version, Parent item.Version
	Mark            item.Mark
	Here            bool // the disk that has this list signed it for a client. That is never passed on
}

// EntryOf returns a commit's entry.
func EntryOf(c *item.Commit) Entry {
	return Entry{Version: c.Version, Parent: c.Parent, Mark: MarkOf(c)}
}

// MarkOf names the write that made a commit. One of format 1 goes by its number.
func MarkOf(c *item.Commit) item.Mark { return cmp.Or(c.Mark, item.Mark(c.Version)) }

// List is an item's writes as far as a device knows them, lowest version first.
type List []Entry

// Search returns where a version's entry is, or would be.
func (l List) Search(v item.Version) (at int, found bool) {
	return slices.BinarySearchFunc(l, v, func(e Entry, v item.Version) int { return cmp.Compare(e.Version, v) })
}

// With returns the list with an entry, and whether that was new. Like append, it may reuse l.
func (l List) With(e Entry) (_ List, added bool) {
	at, found := l.Search(e.Version)
	if found || e.Parent >= e.Version {
		return l, false
	}
	return slices.Insert(l, at, e), true
}

// Names reports whether a write has been saved.
func (l List) Names(mark item.Mark) bool {
	return slices.ContainsFunc(l, func(e Entry) bool { return e.Mark == mark })
}

// Repeats reports whether a write has been saved more than once.
func (l List) Repeats(mark item.Mark) bool {
	at := slices.IndexFunc(l, func(e Entry) bool { return e.Mark == mark })
	return at >= 0 && l[at+1:].Names(mark)
}

// Gap returns the newest of a version and its ancestors that has no entry, or 0.
func (l List) Gap(v item.Version) item.Version {
	for v != 0 {
		at, found := len(l)-1, len(l) > 0 && l[len(l)-1].Version == v // as in any history without a fork
		if !found {
			if at, found = l.Search(v); !found {
				break
			}
		}
		v, l = l[at].Parent, l[:at]
	}
	return v
}
