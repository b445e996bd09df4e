package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// No digest explains the state of a device that is halfway through a backlog, so its quote would go on raising alarms long after
// that device is level. Whoever has since included a later state of it says so. That holds for all who include the teller's in turn.
const (
	maxAcquittals  = 2 * maxHearsays
	acquittalBytes = 4 + massBytes + 2
)

// acquittal says that a catalog has all that a device had at a time, when that one's had so much mass.
type acquittal struct {
	peer     item.DeviceID
	at       time.Duration
	mass     uint64
	tellings int // that are owed
}

// covers needs both tests: a quote's time shrinks with each hop, and a mass may be from before a disk was lost.
func (a *acquittal) covers(q *quote) bool { return a.at >= q.heardAt && a.mass >= q.theirs.mass }

func (n *News) acquittalAt(peer item.DeviceID) int {
	return slices.IndexFunc(n.gaps.acquittals, func(a acquittal) bool { return a.peer == peer })
}

// noteAcquittal keeps the latest of each device, and returns that. In a full list it takes the place of the first.
func (n *News) noteAcquittal(a acquittal) *acquittal {
	list, at := &n.gaps.acquittals, n.acquittalAt(a.peer)
	if at < 0 {
		*list = append((*list)[max(len(*list)+1-maxAcquittals, 0):], a)
		at = len(*list) - 1
	}
	known := &(*list)[at]
	if a.at > known.at {
		known.at, known.mass = a.at, a.mass
	}
	return known
}

// acquittalOf returns one that shows a state to be included, if there is any.
func (n *News) acquittalOf(q *quote) (a acquittal, ok bool) {
	last := n.gaps.included[q.peer]
	a = acquittal{peer: q.peer, at: last.at, mass: last.mass}
	if at := n.acquittalAt(q.peer); at >= 0 && !a.covers(q) {
		a = n.gaps.acquittals[at]
	}
	return a, a.covers(q) && !n.lacks(q.witness.witness)
}

// acquits reports whether a quoted state is known to be included, and has that told in the next state.
func (n *News) acquits(q *quote) bool {
	a, ok := n.acquittalOf(q)
	if ok {
		n.noteAcquittal(a).tellings = n.tellings
	}
	return ok
}

// answerFor follows a call to another device. The caller may have all its news, but have skipped a version that
// its last state had, so that no digest can show it. Whoever is still level with that device can.
func (n *News) answerFor(now time.Duration, called item.DeviceID) {
	if last, known := n.gaps.included[called]; known && now < last.at+silentAfter {
		n.noteAcquittal(acquittal{peer: called, at: last.at, mass: last.mass}).tellings = n.tellings
	}
}

// acquitted reports whether a gap's last state is included on another's word.
func (n *News) acquitted(g *gap) bool {
	if g.peer == n.self || n.acquittalAt(g.peer) < 0 {
		return false
	}
	_, ok := n.acquittalOf(&quote{peer: g.peer, theirs: g.theirs, heardAt: g.heardAt, witness: g.witness})
	return ok
}

// answerQuotes follows all quotes that are heard, whether or not they count here.
func (n *News) answerQuotes(now time.Duration, quotes []quote) {
	for _, q := range quotes {
		if n.acquits(&q); q.peer == n.self {
			n.gaps.quotedAt = now
		}
	}
}

// takeAcquittals follows the inclusion of the state that they came with.
func (n *News) takeAcquittals(theirs *state) {
	if theirs.acquittals == nil {
		return
	}
	for _, a := range *theirs.acquittals {
		n.noteAcquittal(a)
	}
}

// recentAcquittals returns those that may cover a quote which is still about.
func (n *News) recentAcquittals(now time.Duration) []acquittal {
	n.gaps.acquittals = slices.DeleteFunc(n.gaps.acquittals, func(a acquittal) bool { return now > a.at+2*alarmLasts })
	return n.gaps.acquittals
}

// dueAcquittals returns as many as fit so many bytes, and counts them as told.
func (n *News) dueAcquittals(now time.Duration, room int) (due []acquittal) {
	most := min(maxHearsays-int((maxHearsays-1)*n.jam), room/acquittalBytes)
	for at, a := range n.recentAcquittals(now) {
		if a.tellings > 0 && len(due) < most {
			due = append(due, a)
			n.gaps.acquittals[at].tellings--
		}
	}
	return due
}

func writeAcquittals(now time.Duration, w *wire.Writer, list []acquittal) {
	w.Uint(uint64(len(list)))
	for _, a := range list {
		w.Fixed(uint64(a.peer), 4)
		w.Fixed(a.mass, massBytes)
		w.Age(now-a.at+renewalUnit, renewalUnit) // rounded up
	}
}

func readAcquittals(now time.Duration, r *wire.Reader) *[]acquittal {
	var list []acquittal
	for range r.Uint(maxAcquittals) {
		list = append(list, acquittal{peer: item.DeviceID(r.Fixed(4)), mass: r.Fixed(massBytes), at: now - r.Age(renewalUnit)})
	}
	return &list
}
