package item

import "encoding/binary"

// Beside says that a commit was signed in conflict with a saved version. So whoever has the body can tell, without the notice.
type Beside struct {
	Version Version // 0 if it was not
	Missed  bool    // its write was not made over that one, so it may be the earlier, whenever it arrived
}

const besideMissed = 1 << 63

// Beside returns what the commit says.
func (c *Commit) Beside() Beside {
	value, _ := c.Extra.Value(tagBeside)
	number := (&fields{rest: []byte(value)}).number(8)
	if version := Version(number &^ besideMissed); version < c.Version {
		return Beside{version, number&besideMissed != 0}
	}
	return Beside{}
}

// SetBeside has it say so.
func (c *Commit) SetBeside(b Beside) {
	number := uint64(b.Version)
	if b.Missed {
		number |= besideMissed
	}
	c.Extra = c.Extra.With(tagBeside, string(binary.BigEndian.AppendUint64(nil, number)))
}
