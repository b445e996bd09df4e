package custody

import (
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// A cut is the time up to which an own item's list leaves writes out, though no entry is missing that another device could give.
const (
	cutNotes     = "cut/"
	ageCutsEvery = 10 * time.Minute
)

func cutName(key item.Key) string { return noteName(cutNotes, versionID{key: key}) }

func (d *device) cutOf(key item.Key) (at time.Duration, found bool) {
	r := wire.NewReader(d.store.Note(cutName(key)))
	return time.Duration(r.Int()), r.OK()
}

func (d *device) noteCut(key item.Key, at time.Duration) {
	if earlier, found := d.cutOf(key); !found || earlier < at {
		d.setCut(key, at)
	}
}

func (d *device) setCut(key item.Key, at time.Duration) {
	var w wire.Writer
	w.Int(int64(at))
	d.store.SetNote(cutName(key), w)
}

// isCut reports whether a client may still repeat a write that a cut leaves out.
func (d *device) isCut(key item.Key) bool {
	at, found := d.cutOf(key)
	return found && at != wire.LongAgo
}

// ageCuts records which cuts are a day old, so that the next start need not doubt that again.
func (l *lists) ageCuts() {
	if l.now < l.cutsDue {
		return
	}
	l.cutsDue = l.now + ageCutsEvery
	for name := range l.store.Notes(cutNotes) {
		id, _ := parseNoteName(cutNotes, name)
		if at, _ := l.cutOf(id.key); l.aDayHasPassed(at) {
			l.setCut(id.key, wire.LongAgo)
		}
	}
}

// noteFormat1 cuts a list at a version of format 1, which has no marks for its writes, unless this disk has its receipt.
func (wr *writer) noteFormat1(head *item.Commit) {
	if !head.NamesFormat1Writes() {
		return
	}
	if _, noted := wr.cutOf(head.Key()); noted {
		return
	}
	at := wire.LongAgo
	if i, _ := wr.store.Find(head.Key()); wr.now <= wr.store.Entry(i).SavedAt+history.RepeatFor && !wr.receipts.name(head.Version) {
		at = wr.store.Entry(i).SavedAt
	}
	wr.noteCut(head.Key(), at)
}
