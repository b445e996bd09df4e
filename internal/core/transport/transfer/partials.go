package transfer

import (
	"iter"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/erasure"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
)

const (
	maxPartials = 256
	// markedBits tell of nearly every item that it has none.
	markedBits = 16 * maxPartials
	// askedFor is how long after a piece that was meant for this device the rest is still expected.
	askedFor = 8 * time.Second
	// misfitFor is how long a version that did not fit is not asked for again.
	misfitFor = time.Minute
	// What is only overheard takes its room in steps, since most of it is never finished.
	roomStep = 4 * PieceBytes
	// askedBytes lets several large versions that were asked for arrive by turns, on a small budget too.
	askedBytes = 4 * maxBlobBytes
)

// fadeAfter is the pause after which an unfinished transfer is half as likely to be finished.
const fadeAfter = 2 * time.Second

// partial is a version of which some pieces have been heard.
type partial struct {
	shape
	decoder erasure.Decoder
	room    int // the bytes that it may hold so far
	at      time.Duration
	askedAt time.Duration // when a piece was last meant for this device
	own     bool          // the item is this device's, so that every piece of it is as good as meant for it
}

type partials struct {
	list         []*partial
	marks        []uint16   // the ends of their keys, by which a search passes over the others unvisited
	marked       sparse.Set // has the ends of the marks
	bytes, limit int
	refused      shape
	refusedAt    time.Duration
	misfits      []misfit
	// passing is one that a client waits for, and that backups leave no room. It is never stored, so like a body that
	// passes by it takes nothing of the budget. It may have ended.
	passing *partial
}

// counted returns the bytes that they take of the budget.
func (ps *partials) counted() int {
	if p := ps.passing; p != nil && ps.find(p.shape) == p {
		return ps.bytes - p.room
	}
	ps.passing = nil
	return ps.bytes
}

// misfit is a version that was too large for what the store leaves of the budget.
type misfit struct {
	Ref
	at    time.Duration
	fixed int64 // the bytes that could not be evicted at the time
}

// Progress is how far a version has arrived.
type Progress struct {
	Missing, Pieces int
	Delta           bool
	At              time.Duration // of the latest piece
}

func (p *partial) progress() Progress {
	return Progress{p.decoder.Missing(), p.count(), p.encoding == deltaChain, p.at}
}

// Progress returns the state of the partial transfer of a version that lacks least, if there is one.
func (t *Transfers) Progress(ref Ref) (Progress, bool) { return t.ProgressOf(ref, true) }

// ProgressOf is Progress, with or without the transfers of deltas.
func (t *Transfers) ProgressOf(ref Ref, deltas bool) (best Progress, ok bool) {
	for p := range t.partials.of(ref.Key) {
		if p.Ref != ref || p.encoding == deltaChain && !deltas {
			continue
		}
		if !ok || p.decoder.Missing() < best.Missing {
			best, ok = p.progress(), true
		}
	}
	return best, ok
}

// Shed gives up the partial transfers that nobody is sending for this device any more, while they take more than their own room.
// Bodies that are coming by link have so many bytes of that room, and deltas give way to those too.
func (t *Transfers) Shed(now time.Duration, byLink int) {
	room := t.ScratchBytes - byLink
	t.partials.remove(func(p *partial) bool { return t.ScratchUsed() > room && now > p.askedAt+askedFor })
	if byLink > 0 {
		t.deltas.trim(max(room-t.partials.bytes, 0))
	}
}

// Confine keeps partial transfers and deltas within so many bytes, giving up last what was asked for and can fit.
func (t *Transfers) Confine(bytes int) {
	if t.ScratchUsed() <= bytes {
		return
	}
	ps := &t.partials
	if ps.passing != nil && !t.Host.Awaited(ps.passing.Key) {
		ps.passing = nil
	}
	ps.remove(func(p *partial) bool {
		if ps.passing == nil && p.bytes > bytes && t.Host.Awaited(p.Key) {
			ps.passing = p
		}
		if p == ps.passing {
			return false
		} else if p.bytes > bytes && p.askedAt != wire.LongAgo {
			ps.misfits = slices.DeleteFunc(ps.misfits, func(m misfit) bool { return m.Ref == p.Ref })
			ps.misfits = append(ps.misfits[max(len(ps.misfits)+1-maxPartials, 0):], misfit{p.Ref, p.at, t.Host.FixedBytes()})
		}
		return p.bytes > bytes
	})
	t.deltas.trim(max(bytes-ps.counted(), 0))
	ps.remove(func(p *partial) bool { return ps.counted() > bytes && p.askedAt == wire.LongAgo && p != ps.passing })
	ps.remove(func(p *partial) bool { return ps.counted() > bytes && p != ps.passing })
}

// TooLarge reports that a version has lately not fitted the budget, and that no room has been made since. One that a client waits for needs none.
func (t *Transfers) TooLarge(now time.Duration, ref Ref) bool {
	return slices.ContainsFunc(t.partials.misfits, func(m misfit) bool {
		return m.Ref == ref && now < m.at+misfitFor && t.Host.FixedBytes() >= m.fixed
	}) && !t.Host.Awaited(ref.Key)
}

// enlarge gives a new or known partial transfer the room for one more piece, or for all if it was asked for.
func (ps *partials) enlarge(now time.Duration, p *partial, asked bool) bool {
	room := p.bytes
	if gathered := (p.count() - p.decoder.Missing()) * PieceBytes; !asked {
		room = min(gathered/roomStep*roomStep+roomStep, room)
	}
	if room <= p.room {
		return true
	}
	ps.drop(p)
	made := ps.makeRoom(now, room, asked)
	if made {
		p.room = room
	}
	if p.room > 0 {
		ps.list, ps.marks, ps.bytes = append(ps.list, p), append(ps.marks, uint16(p.Key)), ps.bytes+p.room
		ps.marked.Put(int(p.Key%markedBits), true)
	}
	return made
}

// makeRoom drops the partial transfers that are least likely to be finished. What
// is only overheard never displaces what this device has asked for, or what is still flowing.
func (ps *partials) makeRoom(now time.Duration, bytes int, asked bool) bool {
	limit := ps.limit
	if asked {
		limit = max(limit, askedBytes)
	}
	for len(ps.list) > 0 && (len(ps.list) >= maxPartials || ps.bytes+bytes > limit) {
		for _, p := range ps.list {
			prefetch.Value(p)
		}
		var worst *partial
		least := 0.0
		for _, p := range ps.list {
			share := 1 - float64(p.decoder.Missing())/float64(p.count())
			promise := (share + 0.1) / (now - p.at + fadeAfter).Seconds()
			if now < p.askedAt+askedFor {
				promise += 10
			}
			if worst == nil || promise < least {
				worst, least = p, promise
			}
		}
		if !asked && (now < worst.askedAt+askedFor || now < worst.at+refusalLife) {
			return false
		}
		ps.drop(worst)
	}
	return true
}

// of yields an item's, the oldest first.
func (ps *partials) of(key item.Key) iter.Seq[*partial] {
	return func(yield func(*partial) bool) {
		if !ps.marked.Has(int(key % markedBits)) {
			return
		}
		for at, mark := range ps.marks {
			if mark == uint16(key) && ps.list[at].Key == key && !yield(ps.list[at]) {
				return
			}
		}
	}
}

// find returns that of one encoding, or nil. It is most likely among the latest.
func (ps *partials) find(s shape) *partial {
	for at, mark := range slices.Backward(ps.marks) {
		if mark == uint16(s.Key) && ps.list[at].shape == s {
			return ps.list[at]
		}
	}
	return nil
}

func (ps *partials) drop(p *partial) {
	for at, mark := range slices.Backward(ps.marks) {
		if mark == uint16(p.Key) && ps.list[at] == p {
			ps.list, ps.marks, ps.bytes = slices.Delete(ps.list, at, at+1), slices.Delete(ps.marks, at, at+1), ps.bytes-p.room
			ps.marked.Put(int(mark%markedBits), slices.ContainsFunc(ps.marks, func(other uint16) bool { return other%markedBits == mark%markedBits }))
			return
		}
	}
}

// dropBelow drops those of an item's versions that are lower than one.
func (ps *partials) dropBelow(key item.Key, version item.Version) {
	for _, p := range slices.Collect(ps.of(key)) {
		if p.Version < version {
			ps.drop(p)
		}
	}
}

func (ps *partials) remove(gone func(*partial) bool) {
	for at := 0; at < len(ps.list); {
		if p := ps.list[at]; gone(p) {
			ps.drop(p)
		} else {
			at++
		}
	}
}
