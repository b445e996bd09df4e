package store

import (
	"errors"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A retired entry is no part of the catalog that devices compare. A base keeps those for good. Any other device keeps
// one until the bases have confirmed it, and then forgets it. The log has no word of which are retired, since that follows from the rule.

// Rule reports whether a version is retired.
type Rule func(owner item.DeviceID, name string, key item.Key, version item.Version) bool

// SetRule judges the versions that come from now on. Rejudge does so for one that is listed.
func (c *catalog) SetRule(rule Rule) { c.rule = rule }

// HasRule reports whether any name may be retired.
func (c *catalog) HasRule() bool { return c.rule != nil }

// IsNews reports whether an entry is one of those that devices compare.
func (c *catalog) IsNews(i Index) bool {
	e := c.Entry(i)
	return e.Version > 0 && !e.is(retired) && !c.IsStowed(i) && !c.IsChunk(i)
}

// IsRetired reports whether an entry has a version, and that is retired.
func (c *catalog) IsRetired(i Index) bool {
	e := c.Entry(i)
	return e.is(retired) && e.Version > 0
}

// Retired counts such entries.
func (c *catalog) Retired() int { return c.retired - c.forgotten }

// IsForgotten reports whether an entry has been dropped since the start.
func (c *catalog) IsForgotten(i Index) bool { return c.Entry(i).isForgotten() }

func (e *Entry) isForgotten() bool { return e.is(retired) && e.Version == 0 }

// Rejudge applies the rule to an entry, and reports whether that has changed it.
func (c *catalog) Rejudge(i Index) (changed bool) {
	e := c.Entry(i)
	if c.rule == nil || e.Version == 0 || c.rule(e.OwnerID, c.Name(i), e.Key, e.Version) == e.is(retired) {
		return false
	}
	c.toggleRetired(i)
	return true
}

func (c *catalog) toggleRetired(i Index) {
	c.Stow(i, false)
	e := c.edit(i)
	e.set(retired, !e.is(retired))
	by := -1
	if e.is(retired) {
		by = 1
	}
	if e.is(retired) && errors.Is(c.refusal, ErrCatalogFull) && c.count < MaxEntries && c.items() <= c.limits.items {
		c.refusal = nil
	}
	if c.retired += by; e.Deleted {
		c.deleted -= by
	}
	c.sums[e.OwnerID] ^= PageChange(e.Key, 0, e.Version)
}

func (c *catalog) covers(r *row) bool {
	return c.rule != nil && c.rule(item.IDOf(string(r.owner)), string(r.name), r.key, r.version)
}

// Forget drops a retired entry of which no body is left. The next log leaves it out, and the start after that frees its memory.
func (s *Store) Forget(i Index) {
	if !s.IsRetired(i) || s.Entry(i).held != 0 {
		return
	}
	s.forgetMissing(i, 0, item.MaxVersion)
	s.forget(i)
	s.markUnlogged(i)
}

func (s *Store) forget(i Index) {
	e := s.edit(i)
	if e.isProved() {
		s.proofs.drop(i)
	}
	e.Version, e.Size, e.Packed, e.Deleted = 0, 0, 0, false
	s.setType(i, nil)
	s.setPlace(i, item.Place{})
	s.forgotten, s.forgottenNameBytes, s.stillLogged = s.forgotten+1, s.forgottenNameBytes+len(s.Name(i)), s.stillLogged+1
}

// replayForgotten keeps a start from asking the bases again about what the log has yet to be rid of.
func (s *Store) replayForgotten(r *wire.Reader) {
	if i, known := s.Find(item.Key(r.Fixed(8))); known && r.OK() && s.IsNews(i) {
		s.toggleRetired(i)
		s.forget(i)
	}
}

// recall is for a forgotten entry that gets a version again. It is news unless the rule then says otherwise.
func (c *catalog) recall(i Index) {
	e := c.edit(i)
	e.set(retired, false)
	c.retired, c.forgotten, c.forgottenNameBytes = c.retired-1, c.forgotten-1, c.forgottenNameBytes-len(c.Name(i))
	c.markRewritten(i) // the log may have left it out
}

// logIsOutworn reports whether enough of the log's entries are forgotten to be worth writing it afresh.
func (s *Store) logIsOutworn() bool {
	const part = 16
	return s.stillLogged > (s.count-s.forgotten)/part
}
