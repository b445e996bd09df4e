package uplink

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// partialLife is how long an outage may last, and a body still go on from where it stopped.
	partialLife = 10 * time.Minute
	// maxPartials lets each link have a body of each class under way.
	maxPartials = MaxLinks
)

// partial is the beginning of one encoding of a version, or all of it while it waits for the disk.
type partial struct {
	transfer.Ref
	sum   uint32
	total int
	data  []byte
	from  ID
	at    time.Duration // of its latest piece
}

func (u *Uplinks) partialOf(ref transfer.Ref) *partial {
	return first(u.partials, func(p *partial) bool { return p.Ref == ref })
}

// Arriving reports whether an item's current version is on its way over a link.
func (u *Uplinks) Arriving(i store.Index) bool {
	p := u.partialOf(u.refOf(i))
	return p != nil && u.find(p.from) != nil
}

func (u *Uplinks) arrivesOn(l *link, ref transfer.Ref) bool {
	p := u.partialOf(ref)
	return p != nil && p.from == l.ID
}

// PartialBytes is what unfinished bodies take of the budget.
func (u *Uplinks) PartialBytes() (bytes int) {
	for _, p := range u.partials {
		bytes += len(p.data)
	}
	return bytes
}

// fits reports whether a body has room beside the backups and kept copies while it arrives. Any other would be asked for and given up for ever.
func (u *Uplinks) fits(bytes int64) bool {
	spare := int64(u.Transfers.ScratchBytes) - bytes
	return spare >= 0 || u.Transfers.Host.FixedBytes() <= u.BudgetBytes+spare // which takes a pass over all bodies
}

// Confine gives up the oldest unfinished bodies until they take at most so much.
func (u *Uplinks) Confine(bytes int) {
	for u.PartialBytes() > max(bytes, 0) {
		u.giveUp(u.partials[0])
	}
}

func (u *Uplinks) giveUp(p *partial) {
	if u.partials = without(u.partials, p); u.find(p.from) != nil {
		u.cancel(u.find(p.from), p.Ref)
	}
}

// dropStalePartials also lets go of those whose sender has stopped, so that they are asked for again, anywhere.
func (u *Uplinks) dropStalePartials() {
	for _, p := range u.partials {
		i, known := u.Store.Find(p.Key)
		if u.now > p.at+partialLife || known && u.Store.Entry(i).Version > p.Version || u.Transfers.Has(p.Ref) {
			u.giveUp(p)
		} else if u.now > p.at+askLife {
			p.from = 0
		}
	}
}

func (u *Uplinks) hearPiece(l *link, r *wire.Reader) {
	ref, sum := readRef(r), uint32(r.Fixed(4))
	total := int(r.Uint(transfer.MaxEncodedBytes))
	offset := int(r.Uint(uint64(total)))
	piece := r.Rest()
	if offset+len(piece) > total {
		r.Fail()
	}
	if !r.OK() {
		return
	}
	l.asks.fedAt = u.now
	p, a := u.partialOf(ref), l.asks.of[ref.Key]
	asked := a != nil && a.Ref == ref && a.until > wire.LongAgo
	switch taken := p != nil && p.from != l.ID && u.find(p.from) != nil; {
	case p != nil && !taken && p.sum == sum && p.total == total && offset == len(p.data):
	case asked && !taken && offset == 0:
		if u.partials = without(u.partials, p); len(u.partials) == maxPartials {
			u.giveUp(u.partials[0])
		}
		p = &partial{Ref: ref, sum: sum, total: total, data: make([]byte, 0, total)}
		u.partials = append(u.partials, p)
	case asked: // another link is bringing it, or its beginning has been given up
		u.cancel(l, ref)
		return
	default:
		return
	}
	if p.data, p.from, p.at = append(p.data, piece...), l.ID, u.now; len(p.data) < total {
		return
	}
	if a == nil || a.class > Wanted || !u.Store.Backlogged() {
		u.handOver(p)
	}
}

// handOverWaiting follows the disk. No more is asked for while that is behind, but what had been still comes.
func (u *Uplinks) handOverWaiting() {
	for !u.Store.Backlogged() {
		p := first(u.partials, func(p *partial) bool { return len(p.data) == p.total })
		if p == nil {
			return
		}
		u.handOver(p)
	}
}

func (u *Uplinks) handOver(p *partial) {
	var a *ask
	ref, l := p.Ref, u.find(p.from)
	if l != nil {
		a = l.asks.of[ref.Key]
	}
	// The ask must stand while the version is handed over, since it may be one that is being collected.
	u.partials = slices.DeleteFunc(u.partials, func(other *partial) bool { return other == p })
	u.Transfers.TakeEncoded(u.now, ref, p.data)
	if u.Count("link_bodies", 1); a != nil && a.Ref == ref {
		if a.until, a.tries, a.restUntil = wire.LongAgo, 0, u.now+servedRest; u.Transfers.NeedsWhole(ref) && !u.Transfers.Has(ref) {
			a.restUntil = u.now
		} else if i, known := u.Store.Find(ref.Key); known && !u.lacks(i) && (u.IsBase() || len(l.asks.of) > maxRemembered/2) {
			// What is stored may be evicted at once, so the ask mostly stays and rests.
			// But a base has room for all, and a fast link's would soon fill maxRemembered.
			delete(l.asks.of, ref.Key)
		}
	}
	u.Stir()
}
