package item

import "encoding/binary"

// HallmarkBytes lets a guess pass once in 17 million times. Only the owner can say whether one has.
const HallmarkBytes = 3

// Hallmark is a code of a version's key and number that only its owner can make or check. News carries it in place of a
// signature, so that an owner knows false news from that of a write which its disk has lost. Earlier releases' versions have 0.
type Hallmark uint32

// Hallmark returns the commit's, or 0.
func (c *Commit) Hallmark() Hallmark {
	value, _ := c.Extra.Value(tagHallmark)
	f := fields{rest: []byte(value)}
	return Hallmark(f.number(HallmarkBytes))
}

// SetHallmark replaces any that the commit has.
func (c *Commit) SetHallmark(h Hallmark) {
	c.Extra = c.Extra.Without(tagHallmark).With(tagHallmark, string(binary.BigEndian.AppendUint32(nil, uint32(h))[4-HallmarkBytes:]))
}
