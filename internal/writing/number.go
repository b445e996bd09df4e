package writing

import (
	"time"

	"example.com/cairn/internal/history"
)

// A wall clock before this second, in 2020, has not been set.
const earliestClockSecond = 1_600_000_000

// secondToNumber returns the wall time of a decision's NumberAt. Three clocks can tell it: this device's, its backup's, and that of the first sending.
// What may have been saved before goes by the slowest, to stay below a forgotten edit. Any other may be new, so no single clock moves it.
func (wr *Writer) secondToNumber(w *write, d history.Decision) int64 {
	own, backups := wr.Wall.Unix(), w.Placement.Clock
	if own < earliestClockSecond {
		own = max(own, backups)
	} else if backups < earliestClockSecond {
		backups = own
	}
	at := func(now int64) int64 { return time.Unix(now, 0).Add(d.NumberAt - wr.Now).Unix() }
	if own, backups = at(own), at(backups); !d.NumberLow {
		return own
	}
	repeats := w.Stamp.Sending == history.Dated || w.Stamp.Began < wr.Store.WholeSince() // or the outbox is a copy
	waitIsLost := w.Stamp.From == history.Unknown || w.timing.Trust == history.SetBack
	then := own
	if w.SentWall.Unix() >= earliestClockSecond || !w.SentWall.IsZero() && repeats && waitIsLost {
		then = w.SentWall.Add(d.NumberAt - w.sentAt()).Unix()
	}
	if repeats {
		return min(own, backups, then)
	}
	return max(min(own, backups), min(max(own, backups), then))
}
