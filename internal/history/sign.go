package history

import (
	"slices"

	"example.com/cairn/internal/item"
)

const lowBits item.Version = 1<<item.VersionRandomBits - 1

// NextVersion returns a number above highest, at the clock's second if it can be, or 0 if none is left.
// Its low bits are random, so that an owner does not use a number that it has forgotten. Above one
// that it has just drawn they only count, so that quick edits do not run ahead of the clock.
func NextVersion(highest item.Version, justDrawn bool, unixSeconds int64, random uint64) item.Version {
	second := max(item.Version(min(max(unixSeconds, 0), item.LatestClockSecond)), highest>>item.VersionRandomBits)
	next := second<<item.VersionRandomBits | item.Version(random)&lowBits
	switch {
	case justDrawn && second == highest>>item.VersionRandomBits:
		next = highest + 1
	case next <= highest:
		next += lowBits + 1
	}
	if next > item.MaxVersion {
		return 0
	}
	return next
}

// Replace records in c, which has its Line, that it replaces parent. With a decision's Keep, it
// asks for parent to stay, and all that stays for parent's sake.
func Replace(c, parent *item.Commit, keep bool) {
	c.Parent = parent.Version
	if keep {
		if c.KeepFrom = parent.KeepFrom; c.KeepFrom == 0 {
			c.KeepFrom = parent.Version
		}
	}
	follow(c, parent)
}

// BringBack records in c that its owner has seen old, though it is not here. That is no parent, or the item's list would lack its writes.
func BringBack(c, old *item.Commit) { follow(c, old) }

// SignAgain records in c, which has its Line, that it is the write that a decision puts back on top.
func SignAgain(c *item.Commit, d Decision) {
	c.Mark, c.Parent, c.KeepFrom, c.Again = MarkOf(d.Top.Commit), d.Top.Version, d.Top.KeepFrom, true
	c.Restore, c.Unvouched, c.Supplants = d.Top.Restore, d.Top.Revoked, d.Top.Supplants
	follow(c, append([]*item.Commit{d.Top.Commit}, d.Undone...)...)
}

// follow names in c the lines of other commits, then those that they name, for as long as it has room.
func follow(c *item.Commit, others ...*item.Commit) {
	var lines []item.Ancestor
	for _, o := range others {
		lines = append(lines, item.Ancestor{Line: o.Line, Last: o.Version})
	}
	for _, o := range others {
		lines = append(lines, o.Ancestry...)
	}
	for _, a := range lines {
		switch at := slices.IndexFunc(c.Ancestry, func(named item.Ancestor) bool { return named.Line == a.Line }); {
		case at >= 0:
			c.Ancestry[at].Last = max(c.Ancestry[at].Last, a.Last)
		case a.Line != c.Line && len(c.Ancestry) < item.MaxAncestors:
			c.Ancestry = append(c.Ancestry, a)
		}
	}
}
