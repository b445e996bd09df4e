package item

import (
	"encoding/binary"
	"slices"
)

// MaxOvertaken leaves room in Extra for all other fields.
const MaxOvertaken = 8

// Overtaken returns the low bits of the marks of writes that were sent before the commit's own, newest first.
// It does not descend from those, so unlike Passed they let nothing be erased.
func (c *Commit) Overtaken() (marks []Mark) {
	value, _ := c.Extra.Value(tagOvertaken)
	for f := (fields{rest: []byte(value)}); len(f.rest) >= 4; {
		marks = append(marks, Mark(f.number(4)))
	}
	return marks
}

// Overtakes reports whether a write is among those.
func (c *Commit) Overtakes(mark Mark) bool { return slices.Contains(c.Overtaken(), Mark(uint32(mark))) }

// Overtake adds a write to those, if the commit has room.
func (c *Commit) Overtake(mark Mark) {
	if value, _ := c.Extra.Value(tagOvertaken); len(value) < 4*MaxOvertaken && !c.Overtakes(mark) {
		c.Extra = c.Extra.Without(tagOvertaken).With(tagOvertaken, string(binary.BigEndian.AppendUint32([]byte(value), uint32(mark))))
	}
}
