package report

import (
	"slices"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// What became of a piece. It has the first of these fates that is true of some device in range.
const (
	pieceBackup     = "backup"       // it got the version, as a holder that the owner counts on
	pieceRead       = "read"         // it got the item, and read it later
	pieceUnread     = "never-read"   // it got the item
	pieceUnfinished = "unfinished"   // it lacked the item and did not get it: the transfer was broken off, lost, or of no use to it
	pieceHeld       = "already-held" // none of the above

	idleAir     = "idle"
	dataPurpose = "data"
	// finishWithinMs is how soon after a piece a device must have the item for that piece to have helped.
	finishWithinMs = 10_000
)

var pieceFates = []string{pieceBackup, pieceRead, pieceUnread, pieceUnfinished, pieceHeld}

// ledgerTally is the airtime of the pieces of the items that one visitor sees, by fate.
type ledgerTally map[string]time.Duration

func (l ledgerTally) visit(t *timeline.Timeline, it *timeline.Item) {
	if len(it.Bursts) == 0 {
		return
	}
	lastRead := map[int32]record.Ms{}
	for i := range it.Ops {
		if op := &it.Ops[i]; op.Kind == record.Read && op.Served() {
			lastRead[op.Device] = op.End
		}
	}
	for _, b := range it.Bursts {
		if b.At < t.MeasureFrom {
			continue
		}
		best, positions := len(pieceFates)-1, t.PositionsAt(t.SecondOf(b.At))
		for device, at := range positions {
			dx, dy := float64(at.X-positions[b.Device].X), float64(at.Y-positions[b.Device].Y)
			if int32(device) != b.Device && float64(dx*dx)+float64(dy*dy) < t.RangeM*t.RangeM {
				best = min(best, slices.Index(pieceFates, fateAt(it, int32(device), b.At, lastRead[int32(device)])))
			}
		}
		l[pieceFates[best]] += b.Time
	}
}

// fateAt says what a piece that was sent at some time did for one device.
func fateAt(it *timeline.Item, device int32, at, lastRead record.Ms) string {
	fate := pieceUnfinished
	for _, s := range it.SpansAfter(device, at) {
		switch {
		case s.From > at+finishWithinMs:
			return fate
		case s.Retired:
		case s.Since <= at:
			fate = pieceHeld
		case s.Pinned && !it.Owns(device, s.From):
			return pieceBackup
		case s.Fetched && lastRead >= s.From:
			return pieceRead
		case s.Fetched:
			return pieceUnread
		}
	}
	if fate == pieceUnfinished && servedSoon(it, device, at) {
		return pieceRead // a full cache answers a waiting read without storing the item
	}
	return fate
}

func servedSoon(it *timeline.Item, device int32, at record.Ms) bool {
	first, _ := slices.BinarySearchFunc(it.Ops, at, func(op record.Op, at record.Ms) int { return int(op.End - at) })
	for i := first; i < len(it.Ops) && it.Ops[i].End <= at+finishWithinMs; i++ {
		if op := &it.Ops[i]; op.Device == device && op.Kind == record.Read && op.Served() {
			return true
		}
	}
	return false
}

// fillLedger shares out the time in which the usual device sensed a frame as all senders' airtime is, and data's part by the fates of its pieces.
func (r *Report) fillLedger(t *timeline.Timeline, tallies []ledgerTally) {
	var idle, whole, pieces time.Duration
	for second := range t.Idle.All() {
		if second.Second >= int32(t.MeasureFrom/1000) {
			idle, whole = idle+second.Time, whole+time.Second
		}
	}
	if whole == 0 {
		return
	}
	byFate := ledgerTally{}
	for _, tally := range tallies {
		for fate, used := range tally {
			byFate[fate], pieces = byFate[fate]+used, pieces+used
		}
	}
	busy := 1 - idle.Seconds()/whole.Seconds()
	r.AirLedger = map[string]float64{idleAir: 1 - busy}
	for purpose, share := range r.Airtime {
		if purpose != dataPurpose || pieces == 0 {
			r.AirLedger[purpose] = busy * share
		}
	}
	for fate, used := range byFate {
		r.AirLedger[fate] = busy * r.Airtime[dataPurpose] * used.Seconds() / pieces.Seconds()
	}
}
