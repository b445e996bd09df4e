package core

import (
	"time"

	"example.com/cairn/internal/demand"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// Beacons slow down in a crowd, so that their share of the air stays the same.
	beaconPerNeighbour = 240 * time.Millisecond
	minBeaconInterval  = 3 * time.Second
	maxBeaconInterval  = 8 * time.Second

	// Beacons come quickly at first, so that groups form soon.
	firstBeaconInterval = 2 * time.Second
	settledAfter        = 16 * time.Second
	// denseNeighbours is where the interval goes on growing beyond its usual maximum.
	denseNeighbours = 128
	// maxSharedReads bounds the reads in a beacon. Beyond it they are sampled.
	maxSharedReads = 96
	// shortKeyItems is the largest catalog in which three bytes of a key are seldom ambiguous.
	shortKeyItems = 50_000
)

// beacons tell the neighbours where this device is, what it knows and what it has read.
type beacons struct {
	due, early time.Duration // from early on, a beacon rides with any other frame
	interval   time.Duration
	place      item.Place
	reads      []store.Index
	readCount  int
	scratch    wire.Writer
}

func (n *Node) beaconInterval() time.Duration {
	neighbours := time.Duration(len(n.links.Neighbours()))
	if n.now < n.startedAt+settledAfter && neighbours < denseNeighbours {
		return firstBeaconInterval
	}
	return min(max(neighbours*beaconPerNeighbour, minBeaconInterval), maxBeaconInterval*max(neighbours, denseNeighbours)/denseNeighbours)
}

func (n *Node) stepBeacon() {
	if n.now >= n.beacons.due {
		n.sendBeacon()
	}
}

// rideAlong adds a beacon that is nearly due to a frame that is leaving anyway.
func (n *Node) rideAlong() {
	if n.now >= n.beacons.early {
		n.sendBeacon()
	}
}

func (n *Node) sendBeacon() {
	b := &n.beacons
	// A neighbour that misses this beacon expects the next as soon as before, so the pace changes gently.
	interval := min(n.beaconInterval(), 2*max(b.interval, firstBeaconInterval))
	b.interval = interval
	b.early, b.due = n.now+interval*2/3, n.now+interval-n.within(interval/8)
	add := func(kind wire.Kind, write func(w *wire.Writer)) {
		b.scratch = b.scratch[:0]
		if write(&b.scratch); len(b.scratch) > 0 {
			n.radio.out.Add(kind, b.scratch)
		}
	}
	add(wire.Beacon, func(w *wire.Writer) {
		n.links.AppendBeacon(n.now, w, interval)
		n.group.AppendBeacon(w)
	})
	n.news.SendLevel()
	add(wire.Presence, func(w *wire.Writer) { n.presence.AppendBeacon(n.now, w, len(n.links.Neighbours()) > 24) })
	add(wire.Reads, n.writeReads)
}

// noteRead counts a read as demand, here and in the next beacon.
func (n *Node) noteRead(i store.Index) {
	n.observe(i, n.self, demand.Own)
	b := &n.beacons
	if b.readCount++; len(b.reads) < maxSharedReads {
		b.reads = append(b.reads, i)
	} else if at := n.rand.IntN(b.readCount); at < maxSharedReads {
		b.reads[at] = i
	}
}

func (n *Node) observe(i store.Index, reader item.DeviceID, who demand.Who) {
	n.noteNewItems()
	if n.demand.Observe(int(i), who); n.observer != nil {
		n.observer.Observe(i, reader)
	}
}

// writeReads lists the tops of the keys read, those held here first, which tells the neighbours of a holder for free.
func (n *Node) writeReads(w *wire.Writer) {
	b := &n.beacons
	if len(b.reads) == 0 {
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
	for at := 0; at < maxSharedReads && r.More(); at++ {
		i, known := n.store.FindPrefix(uint32(r.Fixed(width)), 8*width)
		if !known || !r.OK() {
			continue
		}
		n.fetcher.Read(i, who == demand.Member, at < held)
		if n.observe(i, from, who); at < held && n.cache.Wished(i) && !n.holdsCurrent(i) {
			n.fetcher.Holds(n.now, i, from)
		}
	}
}

func (n *Node) holdsCurrent(i store.Index) bool {
	held, ok := n.store.Held(i)
	return ok && held.Version == n.store.Entry(i).Version
}

func (n *Node) member(id item.DeviceID) bool { return !n.ungrouped && n.group.Contains(id) }
