package news

import (
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/wire"
)

const (
	// A range of at most leafItems is sent whole; a larger one is looked at more closely.
	leafItems       = 24
	firstRangeItems = 4
	zoomRanges      = 100
	zoomRangeItems  = 6
	rangeHashBytes  = 3
	// noticesPerRound bounds an answer, so that the asker can stop once it has caught up.
	noticesPerRound = 400
	// bulkNoticesPerRound is the same for an asker that has next to nothing.
	bulkNoticesPerRound = 2000

	answerTimeout = 1200 * time.Millisecond
	maxRest       = 10 * time.Second
	aboveAll      = item.MaxVersion + 1
)

// comparison is this device's pursuit of a neighbour whose catalog has more.
// The one with less mass asks, and walks down the versions until it has as much.
type comparison struct {
	peer      item.DeviceID
	theirs    state
	due       time.Duration
	high, low item.Version // where to look next; high 0 is from the top
	tries     int

	began           uint64 // this device's count of changes when the pass began
	rest, restUntil time.Duration

	suspects   []suspect
	suspectDue time.Duration

	zoom     *zoom // to be sent after the notices that answer a summary
	levelDue time.Duration

	behindMass  uint64 // what a good neighbour had at behindSince
	behindSince time.Duration
	behindHeard time.Duration
}

// zoom ends an answer, and names the next range that differs.
type zoom struct {
	to        item.DeviceID
	high, low item.Version
}

func writeState(w *wire.Writer, s state) {
	w.Fixed(uint64(s.digest), 4)
	w.Fixed(s.mass, 7)
}

func readState(r *wire.Reader) state { return state{uint32(r.Fixed(4)), r.Fixed(7)} }

func (n *News) stepComparison(now time.Duration) {
	c := &n.compare
	if z := c.zoom; z != nil && len(n.flood.queue) == 0 {
		w := n.writer()
		w.Fixed(uint64(z.to), 4)
		writeState(w, n.order.state)
		w.Uint(uint64(z.high))
		w.Uint(uint64(z.low))
		n.Out.Add(wire.Zoom, *w)
		c.zoom = nil
	}
	n.stepSuspects(now)
	if now >= c.due {
		if c.tries++; c.tries > 3 || c.theirs == n.order.state || n.wasOnce(c.theirs) {
			c.due = wire.Never
		} else {
			n.sendSummary()
			c.due = now + n.patience()
		}
	}
	if now >= c.levelDue {
		n.SendLevel()
	}
}

// patience is how long an answer may pause before it counts as lost. Reads wait for the first levelling, so that is hurried.
func (n *News) patience() time.Duration {
	if n.start.level {
		return answerTimeout
	}
	return answerTimeout / 4
}

// sendSummary hashes the catalog in ranges: ever larger ones from the top, or even ones below a zoom.
func (n *News) sendSummary() {
	c, slots := &n.compare, n.order.slots
	high, size, growth := aboveAll, float64(firstRangeItems), 1.35
	if c.high > 0 {
		high, growth = c.high, 1
		size = float64(max(zoomRangeItems, len(n.order.between(c.low, c.high))/zoomRanges+1))
	}
	w := n.writer()
	w.Fixed(uint64(c.peer), 4)
	writeState(w, n.order.state)
	w.Uint(uint64(len(slots)))
	w.Uint(uint64(high))
	for end, ranges := n.order.from(high), 0; high > 0 && ranges < zoomRanges; ranges++ {
		low := item.Version(0)
		if at := end - int(size); at >= 0 {
			low = slots[at].version
		}
		begin := n.order.from(low)
		hash, count := sum(slots[begin:end])
		w.Uint(uint64(high - low))
		w.Uint(uint64(count))
		w.Fixed(uint64(hash), rangeHashBytes)
		high, end, size = low, begin, size*growth
		if len(*w) > wire.MaxMessageBytes-16 {
			break
		}
	}
	n.Out.Add(wire.Summary, *w)
}

func (n *News) hearSummary(now time.Duration, from item.DeviceID, r *wire.Reader) {
	to, theirs, items := item.DeviceID(r.Fixed(4)), readState(r), int(r.Uint(1<<31))
	high := item.Version(r.Uint(uint64(aboveAll)))
	if !r.OK() {
		return
	}
	if to != n.self {
		if n.start.level && (theirs == n.order.state || n.wasOnce(theirs)) {
			n.postponeSuspects(now) // the answer will do for both
		}
		return
	}
	if len(n.flood.queue) > bulkNoticesPerRound {
		return
	}
	bulk := items < len(n.order.slots)*15/16
	room, next := noticesPerRound, zoom{to: from}
	if bulk {
		room = bulkNoticesPerRound
	}
	for r.More() && next.high == 0 {
		low := high - item.Version(r.Uint(uint64(high)))
		count, hash := int(r.Uint(1<<31)), uint32(r.Fixed(rangeHashBytes))
		if !r.OK() {
			return
		}
		slots := n.order.between(low, high)
		if mine, have := sum(slots); have > 0 && (have != count || (mine^hash)<<(32-8*rangeHashBytes) != 0) {
			if room <= 0 || have > leafItems && count > leafItems/2 && count > have/2 && high-low > 1 {
				next.high, next.low = high, low
			} else if sent, rest := n.queueNewest(now, slots, room, bulk); rest > low {
				next.high, next.low = rest, low
			} else {
				room -= sent
			}
		}
		high = low
	}
	if next.high == 0 {
		next.high, next.low = high, high
	}
	n.compare.zoom = &next
}

// queueNewest queues about room of the slots from the top. It returns how many,
// and the version below which the rest lie.
func (n *News) queueNewest(now time.Duration, slots []slot, room int, describe bool) (sent int, rest item.Version) {
	for at := len(slots) - 1; at >= 0; at-- {
		if sent >= max(room, leafItems) && slots[at].version < slots[at+1].version {
			return sent, slots[at+1].version
		}
		if i := slots[at].index; i != superseded {
			q := n.flood.add(i, now, link.Mask{}, true)
			q.describe = q.describe || describe
			sent++
		}
	}
	return sent, 0
}

func (n *News) hearZoom(now time.Duration, from item.DeviceID, r *wire.Reader) {
	to, theirs := item.DeviceID(r.Fixed(4)), readState(r)
	high := item.Version(r.Uint(uint64(aboveAll)))
	low := item.Version(r.Uint(uint64(high)))
	c := &n.compare
	if !r.OK() || to != n.self || from != c.peer {
		return
	}
	n.compared(now, from, theirs)
	c.theirs, c.high, c.low, c.tries = theirs, high, low, 0
	switch {
	case !n.order.lacks(theirs):
		c.due, c.rest = wire.Never, 0
		if theirs != n.order.state {
			c.levelDue = now // now it is their turn to ask
		}
	case high == 0 && n.count == c.began:
		// A whole pass has brought nothing, as when the catalog is full.
		c.rest = min(2*c.rest+answerTimeout, maxRest)
		c.due, c.restUntil = wire.Never, now+c.rest
	case high == 0:
		c.began, c.rest = n.count, 0
		c.due = now + n.within(answerTimeout/6, answerTimeout/2) // some of the answer was lost
	default:
		c.due = now
	}
}
