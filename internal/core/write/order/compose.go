package order

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

// Signing is what an owner knows when a neighbour has agreed to take a write.
type Signing struct {
	Highest item.Version  // that the owner or that neighbour knows of
	Last    item.Ancestor // the item's last version that this run has signed
	Wall    time.Time     // the neighbour's clock
	Sent    time.Time     // when the write was queued, by the slower of that clock and the owner's as they are now
	Random  uint64
}

// Compose returns the number, mark and descent of a write's commit. Parents are the commits that it replaces, the
// latest first: none if it goes beside the tip, or the tip's is not at hand.
func Compose(run Run, w Write, s Signing, parents ...*item.Commit) item.Commit {
	t := w.Ticket
	from, over := t.From, max(s.Highest, s.Last.Last)
	switch {
	case t.Restore:
		from = max(from, againFrom(s.Highest))
	case !t.IsNewIn(run) && w.Queued && t.Kind == First && t.Base == 0: // only its number can put it above a past that the disk never knew
		from = max(from, repeatFrom(s.Highest), clockNumber(s.Sent.Add(-lag))&^1)
	case !t.IsNewIn(run):
		from = max(from, repeatFrom(s.Highest))
	case t.Unset:
		from = max(from, newFrom(over, over == s.Last.Last && over != 0, s.Wall))
	default:
		from = max(from, newFrom(over, over == s.Last.Last && over != 0, time.Time{}))
	}
	c := s.commit(from, w.Mark, parents)
	if t.Kind == Undated || t.Kind == Unchecked {
		c.Extra = c.Extra.With(item.TagUndated, "")
	}
	return c
}

// Again returns the header under which a saved write goes on top once more.
func Again(old *item.Commit, s Signing) item.Commit {
	s.Last = item.Ancestor{} // what this run has signed meanwhile is not in its past
	c := s.commit(againFrom(s.Highest), history.MarkOf(old), []*item.Commit{old})
	c.Again, c.Restore, c.Unvouched, c.Supplants, c.Extra = true, old.Restore, old.Unvouched, old.Supplants, old.KnownExtra()
	return c
}

// commit has version 0 if no number is left.
func (s Signing) commit(from item.Version, mark item.Mark, parents []*item.Commit) item.Commit {
	c := item.Commit{Version: draw(from, s.Random), Mark: mark}
	c.Line = history.LineFrom(c.Version, uint32(s.Random>>32))
	if len(parents) > 0 {
		// A line never outlasts a run, since a disk that is put back would go on with it from the middle.
		if c.Parent = parents[0].Version; c.Parent == s.Last.Last && parents[0].Line == s.Last.Line {
			c.Line, c.Version = s.Last.Line, draw(from, history.OffsetOn(s.Last.Line, from))
		}
	}
	Follow(&c, parents...)
	return c
}

// Follow names in c the lines of other commits, then those that they name, for as long as it has room.
func Follow(c *item.Commit, others ...*item.Commit) {
	var lines []item.Ancestor
	for _, o := range others {
		lines = append(lines, item.Ancestor{Line: o.Line, Last: o.Version})
	}
	for _, o := range others {
		lines = append(lines, o.Ancestry...)
	}
	followLines(c, lines)
}

func followLines(c *item.Commit, lines []item.Ancestor) {
	for _, a := range lines {
		switch at := slices.IndexFunc(c.Ancestry, func(named item.Ancestor) bool { return named.Line == a.Line }); {
		case at >= 0:
			c.Ancestry[at].Last = max(c.Ancestry[at].Last, a.Last)
		case a.Line != c.Line && len(c.Ancestry) < item.MaxAncestors:
			c.Ancestry = append(c.Ancestry, a)
		}
	}
}

// FollowPast names in c what another commit has replaced, but not that one. An old disk's version then stays below both.
func FollowPast(c, beside *item.Commit) {
	if beside.Parent != 0 {
		Follow(c, &item.Commit{Line: beside.Line, Version: beside.Parent})
	}
	followLines(c, beside.Ancestry)
}

// PassPast does the same for writes, so that their repeats are still known. Like Pass, it comes last.
func PassPast(c, beside *item.Commit) {
	for _, low := range beside.Passed {
		if low != uint32(c.Mark) {
			c.Pass(item.Mark(low))
		}
	}
}

// Pass names in c the writes of its parents, then those that they name. It takes what room is left, so it comes last.
func Pass(c *item.Commit, parents ...*item.Commit) {
	for _, p := range parents {
		if mark := history.MarkOf(p); mark != c.Mark {
			c.Pass(mark)
		}
	}
	for _, p := range parents {
		for _, low := range p.Passed {
			c.Pass(item.Mark(low))
		}
	}
}
