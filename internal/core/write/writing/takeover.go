package writing

import (
	"time"

	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/wire"
)

const startsNote = "recent-starts"

// noteStart returns the earliest of the starts that led to this one, each within a day of the last.
func (wr *Writer) noteStart() (firstBegan time.Duration) {
	r := wire.NewReader(wr.Store.Note(startsNote))
	firstBegan, last := time.Duration(r.Int()), time.Duration(r.Int())
	if !r.OK() && len(wr.receipts.byName) > 0 { // an earlier release has written here, and may have started at any time
		firstBegan = wr.Now - history.RepeatFor
	} else if !r.OK() || wr.Now > last+history.RepeatFor {
		firstBegan = wr.Now
	} else if last > wr.Now { // device time has gone back
		firstBegan = min(firstBegan, 0)
	}
	var w wire.Writer
	w.Int(int64(firstBegan))
	w.Int(int64(wr.Now))
	wr.Store.SetNote(startsNote, w)
	return firstBegan
}

// tookOver returns a time by which this device had its name, and whether it replaces a revoked one.
// The time may be too late, after a long run, a further revocation or a lost disk, so commits record what it has shown.
func (wr *Writer) tookOver() (at time.Duration, replaces bool) {
	if at := wr.Host.RevokedAt(wr.Self); at > wire.LongAgo {
		return min(wr.firstBegan, at), true
	}
	return wr.firstBegan, false
}
