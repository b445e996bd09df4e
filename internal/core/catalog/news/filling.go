package news

import "time"

// A starting device's backlog has the air to itself for fillAlone, in which most are done. A pause of fillPause ends it.
const fillAlone, fillPause = 2 * time.Second, 4 * time.Second

// filling is when this device or a neighbour has been asking for a backlog after a start.
type filling struct {
	since, askedAt time.Duration
	mergingAt      time.Duration // when a level one last asked for a backlog
}

func (f *filling) note(now time.Duration) {
	if now > f.askedAt+fillPause {
		f.since = now
	}
	f.askedAt = now
}

// LongFill reports that the backlog on the air is a starting device's, and a long one. Unlike a merge's, it has no deadline.
func (n *News) LongFill(now time.Duration) bool {
	return now < n.filling.askedAt+fillPause && now > n.filling.since+fillAlone && now > n.filling.mergingAt+fillPause
}

// HoldBacklog sends no more of a backlog until a time. Fresh news still goes.
func (n *News) HoldBacklog(until time.Duration) {
	n.flood.backlogDue, n.pages.stream.heldUntil = max(n.flood.backlogDue, until), max(n.pages.stream.heldUntil, until)
}

// noteBacklog follows each filter, sheet or piece that is sent or heard.
func (n *News) noteBacklog(now time.Duration, starting bool) {
	if starting {
		n.filling.note(now)
	} else {
		n.filling.mergingAt = now
	}
}
