package holding

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// A cut is the time up to which an own item's list leaves writes out, though no entry is missing that another device could give.
const (
	cutNotes     = "cut/"
	ageCutsEvery = 10 * time.Minute
)

func cutName(key item.Key) string { return NoteName(cutNotes, VersionID{Key: key}) }

func (d *Device) CutOf(key item.Key) (at time.Duration, found bool) {
	r := wire.NewReader(d.Store.Note(cutName(key)))
	return time.Duration(r.Int()), r.OK()
}

func (d *Device) NoteCut(key item.Key, at time.Duration) {
	if earlier, found := d.CutOf(key); !found || earlier < at {
		d.setCut(key, at)
	}
}

func (d *Device) setCut(key item.Key, at time.Duration) {
	var w wire.Writer
	w.Int(int64(at))
	d.Store.SetNote(cutName(key), w)
}

// IsCut reports whether a client may still repeat a write that a cut leaves out.
func (d *Device) IsCut(key item.Key) bool {
	at, found := d.CutOf(key)
	return found && at != wire.LongAgo
}

// ageCuts records which cuts are a day old, so that the next start need not doubt that again.
func (l *Lists) ageCuts() {
	if l.Now < l.cutsDue {
		return
	}
	l.cutsDue = l.Now + ageCutsEvery
	for name := range l.Store.Notes(cutNotes) {
		id, _ := parseNoteName(cutNotes, name)
		if at, _ := l.CutOf(id.Key); l.aDayHasPassed(at) {
			l.setCut(id.Key, wire.LongAgo)
		}
	}
}
