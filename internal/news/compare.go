package news

import (
	"cmp"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/link"
	"example.com/cairn/internal/wire"
)

const (
	// A range of at most leafItems is sent whole; a larger one is looked at more closely.
	leafItems       = 24
	firstRangeItems = 4
	rangeGrowth     = 1.35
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
	namesAsked      bool // in this pass

	suspects   []suspect
	suspectDue time.Duration

	zoom     *zoom // to be sent after the notices that answer a summary
	levelDue time.Duration

	behindMass  uint64 // what a good neighbour had at behindSince
	behindSince time.Duration
	behindHeard time.Duration
}

// zoom ends an answer. It names a range to send a filter of or, if that is empty, where the next summary begins.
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
	if z := c.zoom; z != nil && !n.flood.answering(now) {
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
			if c.low < c.high {
				n.sendFilter()
			} else {
				n.sendSummary()
			}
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

// question is what summaries and filters begin with.
type question struct {
	theirs state
	high   item.Version
	bulk   bool // the asker has next to nothing, so it needs names too
	room   int  // for notices in the answer
}

func (n *News) beginQuestion(high item.Version) *wire.Writer {
	w := n.writer()
	w.Fixed(uint64(n.compare.peer), 4)
	writeState(w, n.order.state)
	w.Uint(uint64(len(n.order.slots)))
	w.Uint(uint64(high))
	return w
}

// hearQuestion reports whether this device is to answer.
func (n *News) hearQuestion(now time.Duration, r *wire.Reader) (q question, answer bool) {
	to, theirs, items := item.DeviceID(r.Fixed(4)), readState(r), int(r.Uint(1<<31))
	q = question{theirs, item.Version(r.Uint(uint64(aboveAll))), items < len(n.order.slots)*15/16, noticesPerRound}
	if q.bulk {
		q.room = bulkNoticesPerRound
	}
	if r.OK() && to != n.self && n.start.level && (theirs == n.order.state || n.wasOnce(theirs)) {
		n.postponeSuspects(now) // the answer will do for both
	}
	return q, r.OK() && to == n.self && len(n.flood.queue) <= bulkNoticesPerRound
}

// sendSummary hashes the catalog in ever larger ranges, from the top or from where the last answer ended.
func (n *News) sendSummary() {
	slots, high, size := n.order.slots, cmp.Or(n.compare.high, aboveAll), float64(firstRangeItems)
	w := n.beginQuestion(high)
	for end := n.order.from(high); high > 0; size *= rangeGrowth {
		low := item.Version(0)
		if at := end - int(size); at >= 0 {
			low = slots[at].version
		}
		begin := n.order.from(low)
		hash, count := sum(slots[begin:end])
		w.Uint(uint64(high - low))
		w.Uint(uint64(count))
		w.Fixed(uint64(hash), rangeHashBytes)
		high, end = low, begin
	}
	n.Out.Add(wire.Summary, *w)
}

// hearSummary sends the small ranges that differ, down to the first large one. It asks
// for filters from there down to the last range that differs next to it, or in which the asker has fewer.
func (n *News) hearSummary(now time.Duration, from item.DeviceID, r *wire.Reader) {
	q, answer := n.hearQuestion(now, r)
	if !answer {
		return
	}
	next := zoom{to: from}
	for high := q.high; r.More(); {
		low := high - item.Version(r.Uint(uint64(high)))
		count, hash := int(r.Uint(1<<31)), uint32(r.Fixed(rangeHashBytes))
		if !r.OK() {
			return
		}
		slots := n.order.between(low, high)
		mine, have := sum(slots)
		differs := have > 0 && (have != count || (mine^hash)<<(32-8*rangeHashBytes) != 0)
		switch {
		case !differs:
		case next.high != 0:
			if next.low == high || have > count {
				next.low = low
			}
		case q.room <= 0 || have > leafItems && count > 0:
			next.high, next.low = high, low
		default:
			sent, rest := n.queueNewest(now, slots, q, func(slot) bool { return false })
			if q.room -= sent; rest > low {
				next.high, next.low = rest, low
			}
		}
		high = low
	}
	n.compare.zoom = &next
}

// queueNewest queues the slots that the asker lacks, from the top, until the answer's
// room is about used. It returns how many, and the version below which the rest lie.
func (n *News) queueNewest(now time.Duration, slots []slot, q question, known func(slot) bool) (sent int, rest item.Version) {
	for at := len(slots) - 1; at >= 0; at-- {
		if sent >= max(q.room, leafItems) && slots[at].version < slots[at+1].version {
			return sent, slots[at+1].version
		}
		if s := slots[at]; s.index != superseded && !known(s) {
			notice := n.flood.add(s.index, now, link.Mask{}, true)
			notice.describe = notice.describe || q.bulk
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
	case high == 0 && n.count == c.began && (!c.namesAsked || n.Store.Refusal() != nil):
		// A whole pass has brought nothing, as when the catalog is full.
		c.rest = min(2*c.rest+answerTimeout, maxRest)
		c.due, c.restUntil = wire.Never, now+c.rest
	case high == 0:
		c.began, c.rest, c.namesAsked = n.count, 0, false
		c.due = now + wire.Between(n.Rand, answerTimeout/6, answerTimeout/2) // some of the answer was lost
	default:
		c.due = now
	}
}
