package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// earlyBytes is how far notices that are not yet due may fill a frame that is leaving anyway.
	earlyBytes       = 300
	usualNoticeBytes = 30
	// noticeRoom leaves some of a frame for what rides along.
	noticeRoom = wire.MaxMessageBytes - 32
)

// sendNotices sends what is due, fresh news first, and returns when more will be.
func (n *News) sendNotices(now time.Duration, frames int, idle bool) time.Duration {
	f := &n.flood
	if frames <= 0 {
		return wire.Never // the radio brings the next step
	}
	if now >= f.freshDue || n.Out.Open() && len(f.fresh) > 0 {
		n.sendFresh(now, frames)
	}
	n.sendBacklog(now, frames, idle)
	return min(f.freshDue, f.backlogDue)
}

func (n *News) sendFresh(now time.Duration, frames int) {
	f, dueOf := &n.flood, func(q *queued) time.Duration { return q.due }
	if f.freshDue = n.prune(&f.fresh, false, now, dueOf); now < f.freshDue && !n.Out.Open() {
		return
	}
	repeating := slices.ContainsFunc(f.fresh, func(i store.Index) bool {
		q := f.waiting[i]
		return q != nil && !q.forced && q.due <= now && q.needed(n.Links.Good())
	})
	if repeating {
		f.repeatedAt = now
	}
	// A device whose turn it is takes all along. Any other would send them before a neighbour could make that needless.
	busy := n.busy(now)
	told := n.sendFrame(now, &f.fresh, false, func(q *queued, written int) bool {
		if q.forced {
			return q.due <= now // a reminder is for one who may not hear the beacon that it would ride in
		}
		return repeating || !busy && written < earlyBytes
	})
	// In a busy flood, digests differ all the time and soon show what was lost.
	if !busy && len(told) > 0 {
		n.tellAgain(now, told, frames-1)
	}
}

// telling is a notice that has been sent, and is to be sent again.
type telling struct {
	index store.Index
	*queued
}

// tellAgain repeats notices that have just fitted one message, in frames of their own. What the radio has no room for is queued.
func (n *News) tellAgain(now time.Duration, told []telling, frames int) {
	w, times := n.writer(), 0
	var last notice
	for _, t := range told {
		n.writeNotice(w, &last, now, t.index, n.formFor(now, t))
		if !n.awaitsEcho(t) {
			times = max(times, min(t.tellings-1, frames))
		}
	}
	if IsBacklog(len(*w)) {
		return
	}
	for range times {
		n.Out.Flush()
		n.Out.Add(wire.Notices, *w)
	}
	for _, t := range told {
		if left := t.tellings - 1 - times; left > 0 && (n.tellings > 1 || n.awaitsEcho(t)) {
			q := n.flood.add(t.index, now+n.hop()+n.turn(0, 0.25), false)
			q.forced, q.tellings, q.describe, q.teller = true, left, t.describe, t.teller
		}
	}
}

// awaitsEcho reports whether a notice is being relayed over good links. The next relay's telling then shows
// at once that it has crossed. If not, it has probably met a hidden sender's frames, and does better a little later.
func (n *News) awaitsEcho(t telling) bool { return t.teller != 0 && n.tellings == 1 }

func (n *News) formFor(now time.Duration, t telling) form {
	if t.describe {
		return described
	}
	return n.formOf(now, t.index)
}

func (n *News) sendBacklog(now time.Duration, frames int, idle bool) {
	f := &n.flood
	dueOf := func(q *queued) time.Duration {
		if q.asker != 0 && q.forced {
			return q.due
		} else if !idle {
			return now + n.hop() // a frame in the radio cannot be taken back, so repeats go only into an empty one
		}
		return max(q.due, f.quietUntil)
	}
	for ; frames > 0 && now >= f.backlogDue; frames-- {
		if f.backlogDue = n.prune(&f.backlog, true, now, dueOf); now < f.backlogDue {
			return
		}
		n.sendFrame(now, &f.backlog, true, func(q *queued, _ int) bool { return dueOf(q) <= now })
	}
}

// prune drops the notices at the head of a queue that are no longer needed, and returns when the first of the others is due.
func (n *News) prune(queue *[]store.Index, backlog bool, now time.Duration, dueOf func(*queued) time.Duration) time.Duration {
	due, good := wire.Never, n.Links.Good()
	*queue = slices.DeleteFunc(*queue, func(i store.Index) bool {
		if due <= now {
			return false
		}
		q := n.flood.waiting[i]
		if q == nil || q.backlog != backlog {
			return true
		} else if !q.needed(good) {
			delete(n.flood.waiting, i)
			return true
		}
		due = min(due, dueOf(q))
		return false
	})
	return due
}

// sendFrame sends as many of a queue's notices as are ready and fit one message. It returns those that are to be told again.
func (n *News) sendFrame(now time.Duration, queue *[]store.Index, backlog bool, ready func(q *queued, written int) bool) (again []telling) {
	w, good, full := n.writer(), n.Links.Good(), false
	var last notice
	*queue = slices.DeleteFunc(*queue, func(i store.Index) bool {
		if full {
			return false
		}
		q := n.flood.waiting[i]
		if q == nil || q.backlog != backlog {
			return true
		}
		if q.needed(good) {
			if !ready(q, len(*w)) {
				return false
			}
			before := len(*w)
			if n.writeNotice(w, &last, now, i, n.formFor(now, telling{i, q})); len(*w) > noticeRoom {
				*w, full = (*w)[:before], true
				return false
			}
			if q.forced && !backlog && n.Telling != nil {
				n.Telling(i)
			}
			if q.forced && q.tellings == 0 {
				q.tellings = n.tellings
			}
			if q.tellings > 1 {
				again = append(again, telling{i, q})
			}
		}
		delete(n.flood.waiting, i)
		return true
	})
	if len(*w) > 0 {
		n.Out.Add(wire.Notices, *w)
	}
	return again
}

// owed returns about how many frames the notices that are due would fill, and when the oldest became due.
func (f *flood) owed(now time.Duration) (frames int, since time.Duration) {
	since = now
	for _, queue := range [][]store.Index{f.fresh, f.backlog} {
		if len(queue) == 0 {
			continue
		}
		if q := f.waiting[queue[0]]; q != nil && q.due <= now {
			frames, since = frames+1+len(queue)*usualNoticeBytes/noticeRoom, min(since, q.due)
		}
	}
	return frames, since
}

func b2i(b bool) int {
	if b {
		return 1
	}
	return 0
}
