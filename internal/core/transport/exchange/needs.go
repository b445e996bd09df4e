package exchange

import (
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A write should end in writeTime, unless its owner has begun more than one part in writeShares of the channel carries in that time.
const writeTime, writeShares = 5 * time.Second, 4

// Placing is a version that this device is getting onto another. It is holding.Placing, which describes the fields.
type Placing struct {
	Key            item.Key
	Bytes          int
	Write, Awaited bool
	Idle           bool
	Reads          float32
	Queued         bool
	Since, By      time.Duration
	Risk           time.Duration
}

// recall is the need of a write that waits for the version that it will replace.
type recall struct {
	air.Need
	item store.Index
}

func (x *Exchange) noteRecall(now time.Duration, e *entry) {
	if now >= x.recall.By || x.recall.item != e.index {
		x.recall = recall{air.Need{Since: now, By: e.deadline}, e.index}
	}
}

// Needs grades the errands by what is being placed, and appends the air that they need.
// backlog is the bytes of the repairs that have yet to begin.
func (x *Exchange) Needs(now time.Duration, placings []Placing, backlog int, needs []air.Need) []air.Need {
	for _, e := range x.errands.list {
		if e.relayed != nil {
			continue
		}
		e.grade = air.Copy                                                              // its placement has ended
		if i, known := x.Store.Find(e.Key); known && x.Store.Entry(i).OwnerID == e.to { // an owner's lost item goes ahead of mere moves
			e.grade = air.Regain
		} else if x.PleasGoFirst(now) { // or a placement that ends for lack of air would begin to send
			e.grade = 0
		}
	}
	var writes, pieces int
	since, repair := now, air.Need{Frames: backlog / transfer.PieceBytes}
	for _, p := range placings {
		left, e := transfer.Pieces(p.Bytes), x.errands.of(now, p.Key)
		if e != nil {
			if left = max(e.left(), 0); p.Queued && left > 0 {
				e.until = max(e.until, now+x.Air.Period())
			}
		}
		grade := x.placingGrade(now, p, e, left, backlog)
		if yields(now, p, e) {
			grade = min(grade, air.Precaution)
		}
		for _, e := range x.errands.list {
			if e.isFor(p.Key) {
				e.grade = grade
			}
		}
		if yields(now, p, e) {
			continue
		} else if grade >= air.Write {
			writes, pieces, since = writes+1, pieces+left, min(since, p.Since)
		} else if p.By != wire.Never || p.Write {
			// What nobody has asked for may have no taker, and then no frames could mend it.
			if repair.Frames += left; e != nil && left > 0 && grade > repair.Grade {
				repair.Grade, repair.Since, repair.By = grade, p.Since, p.By
				if p.By == wire.Never {
					repair.By = p.Since + writeTime // it is behind, but endangers nothing
				}
			}
		}
	}
	by := since + max(writeTime, writeShares*time.Duration(pieces)*x.Air.FrameTime())
	if r := x.recall; now < r.By && !x.upToDate(r.item) {
		writes, pieces = writes+1, pieces+transfer.Pieces(x.wholeBytes(r.item))
		since, by = min(since, r.Since), min(by, r.By)
	}
	if writes > 0 {
		needs = append(needs, air.WriteNeed(writes, pieces, since, by))
	}
	if repair.Grade > 0 {
		needs = append(needs, repair)
	} else if need, feeds := x.starvedNeed(now); feeds {
		needs = append(needs, need)
	}
	return needs
}

// placingGrade grades a version that has so many pieces left to send. e is nil if nobody has asked for it.
func (x *Exchange) placingGrade(now time.Duration, p Placing, e *errand, left, backlog int) air.Grade {
	write := air.WriteGrade(left + x.errands.lately(now, p.Bytes))
	switch first := p.Awaited || p.Write && e != nil && air.WriteGrade(left) >= air.Note; {
	case first && (e != nil && e.begun || !x.Air.Yields(now, write)): // each change of speaker leaves the air idle
		return write.Aged(int((now - p.Since) / x.Air.Period()))
	case p.Write && p.By == wire.Never:
		return air.Precaution
	case p.Idle && now < x.patientUntil:
		return 0
	case p.Idle:
		return air.Idle - 1 // ahead of all other idle filling
	case p.Reads > 0:
		return air.CopyGrade(p.Reads, max(left, 1)*transfer.PieceBytes)
	case p.Risk > 0:
		return air.PrecautionGrade(p.Risk)
	case p.By != wire.Never: // of those who have the same deadline, the one with most to do must begin first
		return x.Air.RepairGrade(now, p.By-time.Duration(backlog/transfer.PieceBytes)*x.Air.FrameTime())
	}
	return air.Repair
}
