package writing

import (
	"hash/crc32"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Labels are what a writer gives beside a name and a body. A receipt keeps them, since a repeat may give others.
type Labels struct {
	Known  bool // earlier releases' receipts have none
	Urgent bool
	Type   uint32 // a checksum
	Place  item.Place
}

// LabelsOf leaves out what a follow-up's writer had seen, which stays that of its first try.
func LabelsOf(storedType string, place item.Place) Labels {
	return Labels{true, item.IsUrgent(storedType), crc32.ChecksumIEEE([]byte(item.WithoutSeen(item.ServedType(storedType)))), place}
}

func (l *Labels) degrees() []*int32 {
	p, e := &l.Place, &l.Place.Extent
	return []*int32{&p.Lat, &p.Lon, &e.South, &e.West, &e.North, &e.East}
}

func (l *Labels) write(w *wire.Writer) {
	if holding.WriteFlag(w, l.Known); !l.Known {
		return
	}
	holding.WriteFlag(w, l.Urgent)
	w.Fixed(uint64(l.Type), 4)
	holding.WriteFlag(w, l.Place.Known)
	for _, d := range l.degrees() {
		w.Int(int64(*d))
	}
}

func (l *Labels) read(r *wire.Reader) {
	if l.Known = holding.ReadFlag(r); !l.Known {
		return
	}
	l.Urgent, l.Type, l.Place.Known = holding.ReadFlag(r), uint32(r.Fixed(4)), holding.ReadFlag(r)
	for _, d := range l.degrees() {
		*d = int32(r.Int())
	}
}
