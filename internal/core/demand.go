package core

import (
	"example.com/cairn/internal/core/cache/demand"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// maxSharedReads bounds the reads in a beacon. Beyond it they are sampled.
	maxSharedReads = 96
	// One reader counts for at most fairFactor times the usual one, and a read, or it would decide what everybody fetches.
	fairFactor    = 4
	enoughBeacons = 8
	// shortKeyItems is the largest catalog in which three bytes of a key are seldom ambiguous.
	shortKeyItems = 50_000
)

// readers follows how much the neighbours read from one beacon to the next.
type readers struct {
	usual   float32 // the median
	beacons int
	latest  int
}

// fair is how many reads a device counts for in that time.
func (r *readers) fair() int {
	if r.beacons < enoughBeacons {
		return maxSharedReads
	}
	return int(fairFactor*r.usual) + 1
}

// follow takes in the reads of the last beacon, as the next begins.
func (r *readers) follow() {
	const step = 0.1
	switch reads := float32(r.latest); {
	case r.beacons < enoughBeacons:
		r.usual += reads / enoughBeacons
	case reads > r.usual:
		r.usual += step * (r.usual + 1)
	default:
		r.usual -= step * r.usual
	}
	r.beacons, r.latest = r.beacons+1, 0
}

// noteRead counts a read as demand, here and in the next beacon.
func (n *Node) noteRead(i store.Index) {
	n.news.Unstow(n.now, i, true) // or nobody would know what is wanted
	b := &n.beacons
	n.observe(i, n.self, demand.Own, n.holdsCurrent(i) || b.readCount >= b.readers.fair())
	if b.readCount++; len(b.reads) < maxSharedReads {
		b.reads = append(b.reads, i)
	} else if at := n.rand.IntN(b.readCount); at < maxSharedReads {
		b.reads[at] = i
	}
}

func (n *Node) observe(i store.Index, reader item.DeviceID, who demand.Who, held bool) {
	n.noteNewItems()
	if !held {
		n.demand.Missed(int(i))
	}
	if n.demand.Observe(int(i), who); n.observer != nil {
		n.observer.Observe(i, reader)
	}
}

// writeReads lists the tops of the keys read, those held here first.
func (n *Node) writeReads(w *wire.Writer) {
	b := &n.beacons
	if n.demand.Limit(float32(b.readers.fair()) / float32(max(b.readCount, b.readers.fair()))); len(b.reads) == 0 {
		return
	}
	width, held := 3, 0
	if n.store.Len() > shortKeyItems {
		width = 4
	}
	for at, i := range b.reads {
		if n.holdsCurrent(i) {
			b.reads[at], b.reads[held] = b.reads[held], i
			held++
		}
	}
	w.Byte(byte(held<<1 | (width - 3)))
	for _, i := range b.reads {
		w.Fixed(uint64(n.store.Entry(i).Key)>>(64-8*width), width)
	}
	b.reads, b.readCount = b.reads[:0], 0
}

func (n *Node) hearReads(from item.DeviceID, r *wire.Reader) {
	head := int(r.Byte())
	width, held, who := 3+head&1, head>>1, demand.Stranger
	if n.member(from) {
		who = demand.Member
	}
	n.beacons.readers.latest = r.Len() / width
	counts := float32(n.beacons.readers.fair()) / float32(n.beacons.readers.latest)
	type read struct {
		item store.Index
		held bool
	}
	reads := make([]read, 0, maxSharedReads)
	for at := 0; at < maxSharedReads && r.More(); at++ {
		if i, known := n.store.FindPrefix(uint32(r.Fixed(width)), 8*width); known && r.OK() && (counts >= 1 || n.rand.Float32() <= counts) {
			reads = append(reads, read{i, at < held})
		}
	}
	for _, read := range reads {
		n.demand.Prefetch(int(read.item))
	}
	for _, read := range reads {
		n.observe(read.item, from, who, read.held)
	}
}
