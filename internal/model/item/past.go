package item

import "strings"

const (
	deletionsBytes = 12
	// refusedBytes go beyond maxExtraBytes, into the room that the item's name leaves.
	refusedBytes = 96
	// A filter that is fuller than this tells too little to be worth its bytes.
	fullest = 0.9
)

// Past sums up writes that were sent before a commit's own, however long ago. The commit can name only the last few,
// so this is what tells a new write from a resent one after a lost disk.
type Past struct {
	Deletions Filter // saved or not
	Refused   Filter
}

// NoPast is that of an item's first write.
func NoPast() Past { return Past{make(Filter, deletionsBytes), make(Filter, refusedBytes)} }

// Through returns p with a commit's past and its own write.
func (p Past) Through(c *Commit) Past {
	its := c.Past()
	if c.Deleted {
		p.Deletions = p.Deletions.With(c.Mark)
	}
	return Past{p.Deletions.Union(its.Deletions), p.Refused.Union(its.Refused)}
}

// Past returns the commit's. With no filter, only an item's first commit tells of its deletions, and only a list with room to spare of its refusals.
func (c *Commit) Past() Past {
	p := NoPast()
	isFirst := c.Parent == 0 && len(c.Ancestry) == 0 && !c.NamesFormat1Writes() && !c.Extra.Has(tagOvertaken) && !c.Extra.Has(TagUndated)
	if value, found := c.Extra.value(tagDeletions); found || isFirst {
		copy(p.Deletions, value)
	} else {
		p.Deletions = nil
	}
	if value, found := c.Extra.value(tagRefused); found || len(c.Overtaken()) < MaxOvertaken {
		copy(p.Refused, value)
	} else {
		p.Refused = nil
	}
	for _, mark := range c.Overtaken() {
		p.Refused = p.Refused.With(mark)
	}
	return p
}

// SumsUpRefused reports whether the commit has a filter for refused writes that it does not name.
func (c *Commit) SumsUpRefused() bool { return c.Extra.Has(tagRefused) }

// SetPast is called once, when the commit has its name, its descent and what it has overtaken. It adds only what those do not tell.
func (c *Commit) SetPast(p Past) {
	implied := c.Past()
	switch fill := p.Deletions.fill(); {
	case fill == implied.Deletions.fill():
	case fill == 0:
		c.Extra = c.Extra.With(tagDeletions, "")
	case fill < fullest:
		c.Extra = c.Extra.With(tagDeletions, string(p.Deletions))
	case implied.Deletions != nil:
		c.Extra = c.Extra.With(tagDeletions, strings.Repeat("\xff", deletionsBytes))
	}
	if fill := p.Refused.fill(); fill != implied.Refused.fill() && fill < fullest && len(c.Name)+2+refusedBytes+4*MaxPassed <= MaxNameBytes {
		c.Extra = c.Extra.With(tagRefused, string(p.Refused))
	}
}

// hasRoomForExtra reports whether the further fields leave the commit within MaxHeadBytes.
func (c *Commit) hasRoomForExtra() bool {
	if len(c.Extra) <= maxExtraBytes {
		return true
	}
	rest := len(c.Extra.without(tagRefused))
	return rest <= maxExtraBytes && len(c.Extra)-rest <= min(2+refusedBytes, MaxNameBytes-len(c.Name))
}
