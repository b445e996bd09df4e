// Package history says what any device can tell of an item's past: which saved versions a commit has outlived,
// and how good the time of one is. It is pure.
package history

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/model/item"
)

// Fate is what becomes of a version below the highest.
type Fate uint8

// The fates.
const (
	Displaced Fate = iota + 1 // written over unseen: it keeps two holders, and readers are told
	Spent                     // it may go
)

// MarkOf names the write that made a commit. One of format 1 goes by its number.
func MarkOf(c *item.Commit) item.Mark { return cmp.Or(c.Mark, item.Mark(c.Version)) }

// Revoked reports whether a version is the write of a key that is known to be revoked.
type Revoked func(*item.Commit) bool

// Outlives reports whether a saved commit leaves nothing of a lower one to keep: it descends from that
// one, or from another signing of the same write, or is such a signing itself.
// A revoked key's may be a finder's, so it costs only a version that it repeats in full.
func Outlives(c, old *item.Commit, revoked Revoked) bool {
	if !saysTheSame(c, old) && revoked(c) {
		return false
	}
	mark := MarkOf(old)
	restoredTwice := c.IsRestored() && old.IsRestored() && c.Digest == old.Digest && item.SameAsOf(c.Type).Version == item.SameAsOf(old.Type).Version
	return c.Version > old.Version && (c.Follows(old) || MarkOf(c) == mark && (saysTheSame(c, old) || !revoked(old)) || Replaces(c, old, revoked) || restoredTwice)
}

// Replaces reports whether a commit names another's write as one that it has taken the place of.
// A finder can give its write the mark of a saved one, so of a revoked key's only the very version counts that was written over.
func Replaces(c, old *item.Commit, revoked Revoked) bool {
	return c.Passes(MarkOf(old)) && (!revoked(old) || c.HasParent(old) || c.IsRestored() && c.Digest == old.Digest)
}

// IsLaterThanRevoked reports whether signatures alone show that a commit was written after a revoked key's, though it does not outlive that.
// It descends from it, as a finder's may too, or is a replacement's new write.
func IsLaterThanRevoked(c, old *item.Commit, revoked Revoked) bool {
	return c.Version > old.Version && revoked(old) && !c.IsRestored() && (c.Follows(old) && !c.Again || c.Supplants && !revoked(c))
}

// saysTheSame compares all that a writer gives. The digest covers only the body, and a deletion has that of an empty one.
func saysTheSame(a, b *item.Commit) bool {
	return a.Digest == b.Digest && a.Deleted == b.Deleted && a.Place == b.Place &&
		item.MediaType(a.Type) == item.MediaType(b.Type) && item.IsUrgent(a.Type) == item.IsUrgent(b.Type)
}

// Fates returns what becomes of each of an item's saved versions but the highest. It rests on signatures alone, so any device may act on it.
func Fates(commits []*item.Commit, revoked Revoked) map[item.Version]Fate {
	commits = slices.SortedFunc(slices.Values(commits), func(a, b *item.Commit) int { return cmp.Compare(b.Version, a.Version) })
	fates := map[item.Version]Fate{}
	for n, old := range commits {
		if slices.ContainsFunc(commits[:n], func(c *item.Commit) bool { return Outlives(c, old, revoked) }) {
			fates[old.Version] = Spent
		} else if n > 0 {
			fates[old.Version] = Displaced
		}
	}
	return fates
}
