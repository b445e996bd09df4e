package news

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/erasure"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Where a filter shows that its sender lacks most of a large stretch, one device sends all of that as a stream of blocks,
// in coded pieces and with enough to spare. No question is needed between them, and all who lack the same use them.
// journal/backlog-stream.md has the measurements.
const (
	// streamFrom is how many versions a stretch must lack to be worth a stream.
	streamFrom = 2 * noticesPerAnswer
	pieceBytes = noticeRoom - 24
	maxAskers  = 64
	// A stream is for the askers that get at least this part of what the best one does. The others do better with a nearer sender.
	servedShare = 0.85
	// worstDelivery bounds the pieces to spare.
	worstDelivery = 0.2
	// With so many standard deviations of the loss to spare, an asker misses one block in 30, which it asks for again.
	spareDeviations = 1.8
	// keptBlocks is how many may be arriving, or waiting to be passed on.
	keptBlocks = 4
)

// stream is a device's sending of blocks.
type stream struct {
	offer     offer // the latest
	offeredAt time.Duration
	offered   map[item.DeviceID]offered
	askers    []asker
	below     bound // where the last own block ended. What is asked for above that waits for the next way down
	queue     []sending
	written   [keptBlocks]uint32 // the IDs of its last own blocks, newest first
	counts    [keptBlocks]uint64 // of its changes at each
	heldUntil time.Duration
}

// coded is a block as it travels. Any device that has it can make more pieces.
type coded struct {
	id        uint32 // its checksum
	bytes     []byte
	writtenAt time.Duration
}

// sending is the pieces of a block from next up to end.
type sending struct {
	coded
	next, end int
	starting  bool // it is only for devices that are not yet level, and so has no deadline
}

type asker struct {
	id       item.DeviceID
	lacks    stretches
	delivery float64 // the share of pieces that reaches it
	short    float64 // the share of a block that the pieces of others leave it short of
	starting bool
	until    time.Duration
}

func writeShare(w *wire.Writer, share float64) { w.Byte(byte(math.Round(math.MaxUint8 * share))) }

func readShare(r *wire.Reader) float64 { return float64(r.Byte()) / math.MaxUint8 }

func (n *News) hearWantBlocks(now time.Duration, from item.DeviceID, r *wire.Reader) {
	to := item.DeviceID(r.Fixed(4))
	a := asker{id: from, delivery: max(readShare(r), worstDelivery), short: readShare(r), starting: r.Byte() != 0, until: now + 2*n.wantEvery()}
	for above := aboveAll; r.More(); above = a.lacks[len(a.lacks)-1].low {
		a.lacks = append(a.lacks, readStretch(r, above))
	}
	s, f := &n.pages.stream, &n.pages.fill
	if s.askers = slices.DeleteFunc(s.askers, func(old asker) bool { return old.id == from }); !r.OK() {
		return
	}
	if to != n.self {
		if !n.fed(now) { // that stream may do for both
			f.wantAt = max(f.wantAt, now+wire.Between(n.Rand, n.hop(), n.patience()))
		}
		return
	}
	if n.passOfferOn(now); len(s.askers) < maxAskers {
		s.askers = append(s.askers, a)
	}
}

// stepStream sends so many pieces at most, and returns when more will be due.
func (n *News) stepStream(now time.Duration, frames int) time.Duration {
	s := &n.pages.stream
	s.askers = slices.DeleteFunc(s.askers, func(a asker) bool { return now > a.until || len(a.lacks) == 0 })
	for ; frames > 0 && len(s.askers)+len(s.queue) > 0; frames-- {
		if now < s.heldUntil {
			return s.heldUntil
		}
		// Two streams would only halve each other.
		if len(s.queue) == 0 && (n.fed(now) || !n.beginBlock(now)) {
			return now + wire.Between(n.Rand, n.hop(), n.patience())
		}
		b, w := &s.queue[0], n.beginPages(opPiece)
		w.Fixed(uint64(b.id), 4)
		w.Uint(uint64(len(b.bytes)<<1 | b2i(b.starting)))
		w.Uint(uint64(b.next))
		w.Age(now-b.writtenAt, time.Millisecond)
		n.Out.Add(wire.Pages, erasure.Piece(*w, b.bytes, pieceBytes, b.next))
		if n.noteBacklog(now, b.starting); !b.starting {
			n.feedingAt = now
		}
		if b.next++; b.next == b.end {
			s.queue = slices.Delete(s.queue, 0, 1)
		}
	}
	if len(s.queue) == 0 && len(s.askers) == 0 {
		return wire.Never
	}
	return now + n.hop() // mostly the radio brings the next step sooner
}

// beginBlock writes the next that is asked for, if this device has any.
func (n *News) beginBlock(now time.Duration) bool {
	s := &n.pages.stream
	next, ok := s.next(n.pages.fill.lacks)
	if !ok {
		return false
	}
	b := coded{writtenAt: now}
	for items, most, fits := n.order.between(next.low, next.high), blockNotices, false; !fits; most /= 2 {
		if beyond := len(items) - most; beyond > 0 {
			items, next.low = items[beyond:], n.order.slot(items[beyond]).bound()
		}
		told := append(slices.Clone(items), n.freshSince(now, s.counts[keptBlocks-1], most/8)...)
		b.bytes, fits = n.writeBlock(now, next, slices.DeleteFunc(told, n.isUnconfirmed))
	}
	copy(s.written[1:], s.written[:])
	copy(s.counts[1:], s.counts[:])
	b.id, s.below = crc32.ChecksumIEEE(b.bytes), next.low
	s.written[0], s.counts[0] = b.id, n.count
	n.repeatOffer(now)
	return s.send(b, next, 0)
}

// passBlockOn adds pieces of a block that has just come, for askers who hear too few of its sender's.
func (n *News) passBlockOn(b coded, of stretch) {
	if s := &n.pages.stream; len(s.queue) < keptBlocks {
		s.send(b, of, erasure.MaxPieces/4+n.Rand.IntN(erasure.MaxPieces/2))
	}
}

// send queues as many pieces from the first on as the askers of a block need, and reports whether it has any askers.
func (s *stream) send(b coded, of stretch, first int) bool {
	out, least := sending{coded: b, next: first, end: first, starting: true}, s.leastDelivery()
	for at, a := range s.askers {
		rest := a.lacks.without(of)
		if a.delivery < least || slices.Equal(rest, a.lacks) {
			continue
		}
		needed := float64(erasure.Count(len(b.bytes), pieceBytes))
		if first > 0 {
			needed *= a.short
		}
		pieces := int((needed+spareDeviations*math.Sqrt(needed*(1-a.delivery)))/a.delivery) + 1
		out.end, out.starting, s.askers[at].lacks = max(out.end, first+pieces), out.starting && a.starting, rest
	}
	if out.end > first {
		s.queue = append(s.queue, out)
	}
	return out.end > first
}

// leastDelivery is that of the askers who are served.
func (s *stream) leastDelivery() (least float64) {
	for _, a := range s.askers {
		if len(a.lacks) > 0 {
			least = max(least, servedShare*a.delivery)
		}
	}
	return least
}

// next returns the stretch whose top is to be sent next, of those that this device does not lack itself.
func (s *stream) next(lacks stretches) (next stretch, ok bool) {
	least := s.leastDelivery()
	for _, below := range [...]bound{s.below, aboveAll} {
		for _, a := range s.askers {
			ahead := a.lacks.without(lacks...).without(stretch{below, aboveAll})
			if len(ahead) > 0 && a.delivery >= least && (!ok || ahead[0].high.compare(next.high) > 0) {
				next, ok = ahead[0], true
			}
		}
		if ok {
			break
		}
	}
	return next, ok
}

// freshSince returns some of the items that have been saved lately, and learned after so many changes.
// The flood brings them without names, and a filling device cannot ask for those.
func (n *News) freshSince(now time.Duration, count uint64, most int) (items []store.Index) {
	for back := 0; back < int(min(n.count-count, rememberedChanges)) && len(items) < most; back++ {
		if c := n.changeBack(back); now < c.savedAt+maxClaim && c.to != 0 && c.to == n.order.version(c.index) {
			items = append(items, c.index)
		}
	}
	return items
}
