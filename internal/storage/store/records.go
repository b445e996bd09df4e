package store

import (
	"bytes"
	"math"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Each record stands alone, so that losing one spoils no other. Only an edit's needs its entry's, and is passed over without it.
const (
	recordHeader     = iota + 1 // the format file's text, as a spare
	recordCheckpoint            // device time and the wall clock
	recordEntry                 // all else that the catalog knows of an item; only earlier releases wrote it
	recordBody                  // a body that must be on the disk, and its partner; as a Copy, it need not be
	recordNote
	recordNoteDeleted
	recordAge        // how far an entry's age rests on wall clocks
	recordVoucher    // a version below which no crash can take its item
	recordHallmarked // an entry, and its version's hallmark
	recordPacked     // the same, and the size of its packed body
	recordEdit       // what an edit or a better age changes in an entry
	recordForgotten  // see retired.go
)

func (f *frameWriter) header(h header) { f.record(recordHeader).Bytes(h.encode()) }

func (f *frameWriter) checkpoint(c checkpoint) {
	w := f.record(recordCheckpoint)
	w.Int(int64(c.now))
	w.Int(c.wall.UnixMicro())
}

func (f *frameWriter) entry(c *catalog, i Index) {
	e, kind := c.Entry(i), byte(recordHallmarked)
	if e.isForgotten() {
		f.record(recordForgotten).Fixed(uint64(e.Key), 8)
		return
	} else if e.Packed > 0 {
		kind = recordPacked
	}
	w := f.record(kind)
	w.String(c.Owner(i))
	w.String(c.Name(i))
	w.String(c.Type(i))
	w.Uint(uint64(e.Version))
	w.Uint(uint64(e.Size))
	w.Int(int64(e.SavedAt))
	w.Bytes(c.Proof(i))
	writePlace(w, c.Place(i))
	w.Fixed(uint64(e.Hallmark), item.HallmarkBytes)
	if kind == recordPacked {
		w.Uint(uint64(e.Packed))
	}
	f.age(e, c.measuredAt(i))
}

// What an entry's record has of a place.
const (
	noPlace = iota
	pointOnly
	pointAndExtent
)

func writePlace(w *wire.Writer, p item.Place) {
	numbers := [...]int32{p.Lat, p.Lon, p.Extent.South, p.Extent.West, p.Extent.North, p.Extent.East}
	form, count := byte(noPlace), 0
	if p.Extent.Known() {
		form, count = pointAndExtent, len(numbers)
	} else if p.Known {
		form, count = pointOnly, 2
	}
	w.Byte(form)
	for _, number := range numbers[:count] {
		w.Fixed(uint64(number), 4)
	}
}

func readPlace(r *wire.Reader) (p item.Place) {
	form, next := r.Byte(), func() int32 { return int32(r.Fixed(4)) }
	if form != noPlace {
		p = item.Place{Lat: next(), Lon: next(), Known: true}
	}
	if form == pointAndExtent {
		p.Extent = item.Extent{South: next(), West: next(), North: next(), East: next()}
	}
	return p
}

func readRow(r *wire.Reader, kind byte) row {
	e := row{
		owner: r.Bytes(item.MaxOwnerBytes), name: r.Bytes(item.MaxNameBytes), kind: r.Bytes(item.MaxTypeBytes),
		version: item.Version(r.Uint(uint64(item.MaxVersion))), size: int(r.Uint(item.MaxLargeBytes)),
		savedAt: time.Duration(r.Int()), proof: r.Bytes(item.MaxHeadBytes), place: readPlace(r),
	}
	if kind != recordEntry {
		e.hallmark = item.Hallmark(r.Fixed(item.HallmarkBytes))
	}
	if kind == recordPacked {
		e.packed = int(r.Uint(uint64(e.size)))
	}
	e.key = item.KeyOf(e.owner, e.name)
	if len(e.proof) > 0 {
		if c, _, err := item.ParseHead(e.proof); err != nil {
			r.Fail()
		} else {
			e.deleted = c.Deleted
		}
	} else if e.version > item.MaxUnsignedVersion {
		e.version, e.size = 0, 0 // an earlier build believed it; if it is true, its body or the news will say so
	}
	return e
}

func (f *frameWriter) body(key item.Key, b Body) {
	w := f.record(recordBody)
	w.Fixed(uint64(key), 8)
	w.Uint(uint64(b.Version))
	w.Uint(uint64(b.Bytes))
	w.Uint(uint64(b.Role))
	w.Uint(uint64(b.Partner))
	w.Uint(uint64(b.PartnerDisk))
	w.Int(int64(b.Since))
}

// readBody leaves Index unset: the item may not be known yet.
func readBody(r *wire.Reader) (item.Key, Body) {
	return item.Key(r.Fixed(8)), Body{
		Version: item.Version(r.Uint(uint64(item.MaxVersion))), Bytes: int(r.Uint(item.MaxSealedBytes)),
		Role: Role(r.Uint(uint64(Replaced))), Partner: item.DeviceID(r.Uint(math.MaxUint32)),
		PartnerDisk: uint32(r.Uint(math.MaxUint32)), Since: time.Duration(r.Int()),
	}
}

func (f *frameWriter) voucher(key item.Key, version item.Version) {
	w := f.record(recordVoucher)
	w.Fixed(uint64(key), 8)
	w.Uint(uint64(version))
}

func (f *frameWriter) note(key string, value []byte) {
	if value == nil {
		f.record(recordNoteDeleted).String(key)
		return
	}
	w := f.record(recordNote)
	w.String(key)
	w.Bytes(value)
}

// versionID names a version before its item has an Index.
type versionID struct {
	key     item.Key
	version item.Version
}

func (s *Store) replayRecord(r *wire.Reader, found *replay) {
	switch kind := r.Byte(); kind {
	case recordHeader:
		found.header = bytes.Clone(r.Bytes(maxFrameBytes)) // the log's next part takes the room of this one
	case recordCheckpoint:
		if c := (checkpoint{time.Duration(r.Int()), time.UnixMicro(r.Int())}); r.OK() {
			found.checkpoint = &c
		}
	case recordEntry, recordHallmarked, recordPacked:
		if e := readRow(r, kind); r.OK() {
			if i, _, err := s.merge(&e, widest); err != nil {
				r.Fail()
			} else {
				s.resumeAge(i, e.version, e.savedAt, 0) // the version may be known, with an age that has since been moved
			}
		}
	case recordEdit:
		s.replayEdit(r)
	case recordForgotten:
		s.replayForgotten(r)
	case recordAge:
		s.replayAge(r)
	case recordBody:
		if key, b := readBody(r); r.OK() && b.Role == Copy {
			delete(found.bodies, versionID{key, b.Version})
		} else if r.OK() {
			found.bodies[versionID{key, b.Version}] = b
		}
	case recordVoucher:
		if id := (versionID{item.Key(r.Fixed(8)), item.Version(r.Uint(uint64(item.MaxVersion)))}); r.OK() {
			found.vouched[id] = true
		}
	case recordNote:
		if key, value := r.String(MaxNoteKeyBytes), r.Bytes(MaxNoteValueBytes); r.OK() {
			s.setNote(key, value)
		}
	case recordNoteDeleted:
		if key := r.String(MaxNoteKeyBytes); r.OK() {
			s.setNote(key, nil)
		}
	default:
		r.Fail()
	}
}
