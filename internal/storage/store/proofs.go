package store

import (
	"encoding/binary"

	"example.com/cairn/internal/model/item"
)

// proofs are the commits that news must carry. Deletions are never forgotten, so each is kept without what the catalog has anyway.
type proofs struct {
	of      map[Index]string // the number of its common part, and the rest
	commons stringTable
	bytes   int // of all the rests
}

// uncommon stands for a common part that came when their table was full. It then follows in full.
const uncommon = MaxOwners

func (e *Entry) isProved() bool { return e.Deleted || e.Version > item.MaxUnsignedVersion }

func (p *proofs) keep(i Index, commit []byte) {
	common, rest := item.Abridge(commit)
	number, listed := p.commons.intern(common)
	if !listed {
		number, rest = uncommon, append(common, rest...)
	}
	p.drop(i)
	p.of[i] = string(binary.BigEndian.AppendUint16(nil, number)) + string(rest)
	p.bytes += len(p.of[i])
}

func (p *proofs) drop(i Index) {
	p.bytes -= len(p.of[i])
	delete(p.of, i)
}

// Proof returns the encoded commit that news of the item's version must carry, or nil if it needs none.
func (c *catalog) Proof(i Index) []byte {
	if !c.Entry(i).isProved() {
		return nil
	}
	kept := c.proofs.of[i]
	number, common, rest := binary.BigEndian.Uint16([]byte(kept[:2])), "", kept[2:]
	if number == uncommon {
		common, rest = rest[:item.CommonBytes], rest[item.CommonBytes:]
	} else {
		common = c.proofs.commons.strings[number]
	}
	return item.Unabridge(c.Owner(i), c.Name(i), common, rest)
}
