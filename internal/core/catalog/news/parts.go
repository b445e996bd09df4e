package news

import (
	"math/bits"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A catalog is sketched in up to maxParts parts, by the top of the key. Each fills a frame, and is of use without the others.
const (
	maxParts          = 8
	allParts partMask = 1<<maxParts - 1
)

// partMask is a set of the smallest parts.
type partMask uint8

func partOf(key item.Key) int { return int(uint64(key) >> 61) }

// detail says how large a sketch is: 0 is a narrow one of the whole catalog, 1 a wide one, and each further step halves its parts.
type detail int

const maxDetail detail = 4

func (d detail) width() int {
	if d == 0 {
		return narrowSketch
	}
	return wideSketch
}

// parts yields the parts that each frame covers.
func (d detail) parts(yield func(partMask) bool) {
	size := maxParts >> max(d-1, 0)
	for first := 0; first < maxParts && yield(allParts>>(maxParts-size)<<first); first += size {
	}
}

// sketchOf returns the sketch of some parts of the catalog.
func (o *order) sketchOf(parts partMask, width int) sketch {
	sum := sketch{width: width}
	for part := range o.sketches {
		if parts>>part&1 != 0 {
			sum.merge(&o.sketches[part])
		}
	}
	return sum
}

// sketchRequest is one frame's sketch that has yet to be sent.
type sketchRequest struct {
	parts partMask
	width int
}

func (n *News) queueSketches(d detail, wanted partMask) {
	for parts := range d.parts {
		if request := (sketchRequest{parts, d.width()}); parts&wanted != 0 && !slices.Contains(n.sketches, request) {
			n.sketches = append(n.sketches, request)
		}
	}
}

// sendSketches returns how many of the frames it has used.
func (n *News) sendSketches(frames int) int {
	frames = min(frames, len(n.sketches))
	for _, request := range n.sketches[:frames] {
		w := n.writer()
		w.Fixed(n.order.mass, massBytes)
		w.Byte(byte(request.parts))
		n.order.sketchOf(request.parts, request.width).write(w)
		n.Out.Add(wire.Sketch, *w)
	}
	n.sketches = slices.Delete(n.sketches, 0, frames)
	return frames
}

func (n *News) hearSketch(now time.Duration, from item.DeviceID, r *wire.Reader) {
	mass, parts, theirs := r.Fixed(massBytes), partMask(r.Byte()), readSketch(r)
	c := &n.compare
	asked := c.peer == from && c.due != wire.Never && c.method == byDigest && parts&c.unsketched != 0
	if !r.OK() || n.awaitsTwinOf(now, from) || !asked && (parts != allParts || n.gaps.byPeer[from] == nil) {
		return
	}
	own := n.order.sketchOf(parts, theirs.width)
	d, ok := n.sortOut(&own, &theirs)
	if !asked {
		switch {
		case ok && d.ids == 0:
			n.closeGap(now, from, mass)
		case len(d.missing) > 0 && n.late() && (c.due == wire.Never || c.method == byDigest):
			// In a jam, somebody else's answer may come long before this device's own.
			c.peer, c.method, c.due, c.tries, c.sketchMass = from, byHashes, now, 0, mass
			c.lacked, c.lackedIDs = d.missing, d.ids
		}
		return
	}
	// Ever finer sketches would take many frames, where one filter may do.
	if own.swamps(&theirs) && !c.filtered {
		c.beginFilters(now)
		return
	}
	if c.unsketched == allParts {
		c.sketchMass = mass
	}
	if ok {
		n.offer(now, from, d.surplus)
		c.lacked, c.lackedIDs = append(c.lacked, d.missing...), c.lackedIDs^d.ids
		c.unsketched, c.tries = c.unsketched&^parts, 0
	} else {
		c.blurred = true
	}
	switch {
	case c.unsketched == 0 && len(c.lacked) == 0:
		n.endSketch(now)
	case c.unsketched == 0:
		c.method, c.due = byHashes, now
	case bits.Len8(uint8(c.unsketched)) <= bits.Len8(uint8(parts)):
		c.due = now
	default:
		c.due = now + n.patience() // more parts are on their way
	}
}

// difference is what each side of a comparison lacks.
type difference struct {
	missing []lacked
	surplus []store.Index
	ids     uint64 // the XOR of the IDs of all that is missing, whether or not the sketch has shown it
}

// sortOut reads the difference of two sketches, unless it is too large. Of two versions
// of an item, the other's counts as the newer unless this device remembers replacing it.
func (n *News) sortOut(own, other *sketch) (d difference, ok bool) {
	ours, theirs, ok := own.compare(other)
	if !ok {
		return d, false
	}
	d.ids = own.ids ^ other.ids
	for _, c := range n.changes {
		if len(theirs) > 0 && c.from != 0 {
			key := n.Store.Entry(c.index).Key
			if at := slices.Index(theirs, markOf(key, hashOf(key, c.from))); at >= 0 {
				theirs, d.ids = slices.Delete(theirs, at, at+1), d.ids^item.VersionHash(key, c.from)
			}
		}
	}
	rival := func(of mark, among []mark) bool {
		return slices.ContainsFunc(among, func(m mark) bool { return m.keyTop() == of.keyTop() })
	}
	for _, m := range theirs {
		d.missing = append(d.missing, lacked{m.hash(), !rival(m, ours)})
	}
	hashes := make([]uint32, len(ours))
	for at, m := range ours {
		hashes[at] = m.hash()
	}
	for _, s := range n.order.withHashes(hashes) {
		if m := markOf(n.Store.Entry(s.index).Key, s.hash); slices.Contains(ours, m) {
			if d.ids ^= n.idIn(s); !rival(m, theirs) {
				d.surplus = append(d.surplus, s.index)
			}
		}
	}
	return d, true
}
