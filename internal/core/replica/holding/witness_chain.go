package holding

import (
	"slices"

	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// An item's witnesses form a chain, in which each names the oldest write of the one after it. A device that pins
// the item without having had the version before fetches that chain, so that it goes wherever the backup goes.

const (
	// maxLinks covers about a thousand writes in 25 KB. What lies further back is unknown.
	maxLinks = 64
	// linkAsks is how often a link is asked for, once at each review.
	linkAsks = 5
	// chainsAtOnce keeps a device that gets many items back from filling the air with questions.
	chainsAtOnce = 8
)

// chain is one that is being fetched.
type chain struct {
	key   item.Key
	asked int // for its missing link
}

// link returns the oldest witness that is a write or names it, or nil.
func (ws *witnesses) link(key item.Key, mark item.Mark) (oldest *item.Commit) {
	for _, c := range ws.of[key] {
		if (uint32(history.MarkOf(c)) == uint32(mark) || c.Passes(mark)) && (oldest == nil || c.Version < oldest.Version) {
			oldest = c
		}
	}
	return oldest
}

// nearestAbove returns a commit, or else the witness in its past that is nearest above a version, if the commit's own lines do not reach so far back.
func (ws *witnesses) nearestAbove(v item.Version, c *item.Commit) *item.Commit {
	for len(c.Ancestry) == item.MaxAncestors && !slices.ContainsFunc(c.Ancestry, func(a item.Ancestor) bool { return a.Last <= v }) {
		earlier := c
		for _, w := range ws.of[c.Key()] {
			if v < w.Version && w.Version < earlier.Version && c.Follows(w) && !ws.revoked(w) {
				earlier = w
			}
		}
		if earlier == c {
			break
		}
		c = earlier
	}
	return c
}

// MissingLink returns the low bits of the oldest write that the chain of the held version names, or 0 if none came before that.
// It is 0 too for a chain that is as long as any is fetched.
func (s *Shelf) MissingLink(key item.Key) item.Mark {
	held := s.HeldOf(key)
	if held.Role != store.Pinned {
		return 0
	}
	for c, links := s.Commit(held), 0; c != nil && len(c.Passed) == item.MaxPassed && links < s.Rows(maxLinks); links++ {
		oldest := item.Mark(c.Passed[item.MaxPassed-1])
		next := s.witnesses.link(key, oldest)
		if next == nil || next.Version >= c.Version {
			return oldest
		}
		c = next
	}
	return 0
}

// Outranked reports whether a witness shows that a write has been saved below the highest version.
func (s *Shelf) Outranked(key item.Key, mark item.Mark) bool {
	return slices.ContainsFunc(s.witnesses.of[key], func(c *item.Commit) bool { return c.Mark == mark && c.Version < s.Highest(key) })
}

// SeekChain has an item's missing witnesses fetched, before any other's.
func (s *Shelf) SeekChain(key item.Key) {
	others := slices.DeleteFunc(s.witnesses.sought, func(c *chain) bool { return c.key == key })
	s.witnesses.sought = slices.Insert(others[:min(len(others), s.witnesses.limit)], 0, &chain{key: key})
	s.reviewBy(s.Now)
}

func (s *Shelf) askForLinks() {
	ws := s.witnesses
	ws.sought = slices.DeleteFunc(ws.sought, func(c *chain) bool { return c.asked >= linkAsks || s.MissingLink(c.key) == 0 })
	for _, c := range ws.sought[:min(len(ws.sought), chainsAtOnce)] {
		s.askForLink(c)
	}
}

func (s *Shelf) askForLink(c *chain) {
	c.asked++
	s.AskAbout(c.key, s.MissingLink(c.key), s.HeldOf(c.key).Partner)
}

// takeWitness keeps one that has been sent, and asks for the next link at once.
func (s *Shelf) takeWitness(w *item.Commit) {
	before := s.MissingLink(w.Key())
	s.witnesses.keep(w)
	c := First(s.witnesses.sought, func(c *chain) bool { return c.key == w.Key() })
	if missing := s.MissingLink(w.Key()); c != nil && missing != 0 && missing != before {
		c.asked = 0
		s.askForLink(c)
	}
}
