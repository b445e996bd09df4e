package store

import (
	"bytes"
	"testing"

	"example.com/cairn/internal/model/item"
)

func layer() *item.Sealed {
	return other.Seal(item.Commit{Name: "layer", Version: 1}, bytes.Repeat([]byte(`{"grade":"destroyed"},`), 5000))
}

func TestAPackedBodyIsChargedPackedAndListedWithBothSizes(t *testing.T) {
	d, packed := newDisk(1), layer()
	put(t, open(t, d), packed, Pinned)
	d.Crash()
	s := open(t, d)
	e := s.Entry(wantRole(t, s, packed, Pinned).Index)
	if s.UsedBytes() != int64(len(packed.Bytes)) || s.UsedBytes() > 1000 || e.Size != 110_000 || e.Stored() != len(packed.Stored) {
		t.Errorf("uses %d bytes, and lists %d stored as %d", s.UsedBytes(), e.Size, e.Stored())
	}
	if s.Raise(0, 2, 0, 500, 0); e.Stored() != 500 {
		t.Errorf("the next version is taken to need %d bytes", e.Stored())
	}
}

// An earlier release stored the body plain, and it is then offered again, packed.
func TestAVersionInTheOtherFormOutlivesEveryCrash(t *testing.T) {
	packed := layer()
	for ops, finished := 0, false; !finished; ops++ {
		d := newDisk(uint64(ops))
		s := open(t, d)
		put(t, s, packed.Plain(), Pinned)
		d.CrashAfter(ops)
		finished = survives(func() { put(t, s, packed, Pinned) })
		d.Crash()
		wantRole(t, open(t, d), packed.Plain(), Pinned)
	}
}
