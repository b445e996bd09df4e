package exchange

import (
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// The member that lacks least of an item that no member has whole asks the others for the pieces that they have heard.

const (
	poolsAtOnce = 4
	// poolPause is how long a member waits for each share of the item that it lacks, so that the best placed asks first.
	poolPause = 10 * time.Second

	// Beyond this share missing, the others seldom have the rest.
	poolUpTo = 0.7
	// poolChance is how often they have it.
	poolChance = 0.6
)

// pool is a member's request.
type pool struct {
	from    item.DeviceID
	has     transfer.PieceSet
	missing int
	grade   air.Grade
	until   time.Duration
}

// askMembers makes the requests that are worth most.
func (x *Exchange) askMembers(now time.Duration, least int) {
	for range poolsAtOnce {
		if x.Plain || x.audience.members == 1 || !x.mayBorrow(now) || !x.askForBest(now, least) {
			return
		}
	}
}

func (x *Exchange) askForBest(now time.Duration, least int) bool {
	var best *entry
	var asked pool
	for ref, progress := range x.Transfers.Unfinished() {
		share := float32(progress.Missing) / float32(progress.Pieces)
		if share > poolUpTo || now < progress.At+x.Air.Period()+time.Duration(share*float32(poolPause)) {
			continue
		}
		i, known := x.Store.Find(ref.Key)
		if !known || x.ref(i) != ref {
			continue
		}
		if e := x.table.find(i); e != nil && (e.onAir > 0 || e.pool != nil && now < e.pool.until || x.pooledInVain(now, e, progress)) || x.source(now, i).inGroup {
			continue
		}
		grade := air.CopyGrade(x.Host.Worth(i).Group*poolChance, max(progress.Missing, progress.Pieces/8)*transfer.PieceBytes)
		if int(grade) >= least && grade > asked.grade {
			best, asked = x.table.entry(i), pool{missing: progress.Missing, grade: grade}
		}
	}
	if best == nil {
		return false
	}
	ref, w := x.ref(best.index), wire.Writer{}
	w.Fixed(uint64(ref.Key), 8)
	w.Raw([]byte{byte(asked.missing), byte(asked.grade)})
	var shift byte
	if progress, _ := x.Transfers.Progress(ref); best.pooledAt > progress.At {
		shift = byte(x.Rand.Uint32())
	}
	has := x.Transfers.Gathered(ref, shift)
	has.Write(&w)
	x.Out.Add(wire.Pool, w)
	x.Air.Spend(len(w))
	best.pooledAt = now
	return true
}

// pooledInVain reports whether the last request brought nothing, and the next must wait. It may have been lost,
// so on idle air it is made again, ever more seldom.
func (x *Exchange) pooledInVain(now time.Duration, e *entry, progress transfer.Progress) bool {
	return e.pooledAt > progress.At && (!x.Air.Spare(now) || now < e.pooledAt+max(e.pooledAt-progress.At, poolPause/2))
}

// HearPool takes a member's request for pieces.
func (x *Exchange) HearPool(now time.Duration, from item.DeviceID, r *wire.Reader) {
	i, known := x.Store.Find(item.Key(r.Fixed(8)))
	p := pool{from: from, missing: int(r.Byte()), grade: min(air.Grade(r.Byte()), air.Urgent-1), has: transfer.ReadPieceSet(r), until: now + wantLife}
	if known && r.OK() && x.audience.member(from) {
		e := x.table.entry(i)
		e.pool, e.pooledAt = &p, now
		x.offer(e)
	}
}

// share returns the pieces that this device could add to a member's, or nil.
func (x *Exchange) share(now time.Duration, e *entry) *transfer.Stream {
	if p := e.pool; p != nil && now < p.until && p.missing > 0 && now > e.inGroupAt+spreadFor {
		return x.Transfers.Beyond(x.ref(e.index), &p.has, p.missing+p.missing/16+1)
	}
	return nil
}

// planShare lets the member who can add most go first.
func (x *Exchange) planShare(now time.Duration, e *entry) plan {
	s := x.share(now, e)
	if s == nil {
		return plan{}
	}
	p := e.pool
	lower := min(air.Octave*max(p.missing-s.Left, 0)/p.missing, int(p.grade)-1)
	return plan{grade: p.grade - air.Grade(lower), pieces: s.Left, to: p.from, pooled: true}
}

// added counts a piece that the member has probably heard.
func (p *pool) added(index int) {
	if p != nil && !p.has.Has(index) {
		p.has.Add(index)
		p.missing--
	}
}
