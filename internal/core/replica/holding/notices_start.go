package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Every reader must be told of a displaced version, and a disk that starts may be old. So the very message by which
// a device vouches for another's start has the sum of its notices, and that one is not level until it has all that the sum stands for.
const (
	// greetedWithin leaves time for several summaries while the greetings last.
	greetedWithin = 150 * time.Millisecond
	// A device that has been silent for awaitedFor has gone. That spans six beacons: a lossy link loses three in a row too often.
	awaitedFor = 18 * time.Second
)

// levelling is a start's wait for the notices of others.
type levelling struct {
	awaited []*awaited // the next to be asked is first
	askAt   time.Duration
}

// awaited are the notices of one neighbour or far end.
type awaited struct {
	from    item.DeviceID
	sum     uint32
	heardAt time.Duration
	summed  bool // its summary has come, and shown what is lacking
	lacking []lackedShare
}

type lackedShare struct {
	of    *share
	sum   uint32
	pages int // that have come
}

func (a *awaited) done() bool { return a.summed && len(a.lacking) == 0 }

func (a *awaited) gone(now time.Duration) bool { return now >= a.heardAt+awaitedFor }

func (a *awaited) open(now time.Duration) bool { return !a.done() && !a.gone(now) }

// Greeted says that a neighbour is starting.
func (h *Holder) Greeted(now time.Duration) {
	h.greetedAt = now
	if n := h.Notices; len(n.States) > 0 && n.summaryAt > now+2*greetedWithin {
		h.Now = now
		n.summaryAt, n.agreeing = n.After(greetedWithin), 0
		n.WakeBy(n.summaryAt)
	}
}

// NoticesSum stands for all of this device's notices. It is 0 if there are none.
func (h *Holder) NoticesSum() uint32 { return h.Notices.sum }

// HearNoticesSum takes another device's NoticesSum. If that device vouches for this one's start, its notices are awaited.
func (h *Holder) HearNoticesSum(now time.Duration, from item.DeviceID, sum uint32, vouches bool) {
	n := h.Notices
	if a := n.awaitedOf(from); a != nil && !a.gone(now) {
		a.heardAt = now
	}
	if vouches && sum != 0 {
		h.Now = now
		n.await(from, sum)
	}
}

// AwaitsNotices reports whether another device had notices at the start that this one may still lack.
func (h *Holder) AwaitsNotices(now time.Duration) bool { return h.Notices.firstAwaited(now) >= 0 }

// ForgoNotices ends the wait for some devices' notices, provided that all of another's have come.
func (h *Holder) ForgoNotices(of func(item.DeviceID) bool) {
	if s := &h.Notices.start; slices.ContainsFunc(s.awaited, (*awaited).done) {
		s.awaited = slices.DeleteFunc(s.awaited, func(a *awaited) bool { return !a.done() && of(a.from) })
	}
}

func (n *notices) firstAwaited(now time.Duration) int {
	return slices.IndexFunc(n.start.awaited, func(a *awaited) bool { return a.open(now) })
}

func (n *notices) awaitedOf(from item.DeviceID) *awaited {
	if at := slices.IndexFunc(n.start.awaited, func(a *awaited) bool { return a.from == from }); at >= 0 {
		return n.start.awaited[at]
	}
	return nil
}

func (n *notices) await(from item.DeviceID, sum uint32) {
	a := n.awaitedOf(from)
	if a == nil {
		a = &awaited{from: from}
		n.start.awaited = append(n.start.awaited, a)
	}
	if a.heardAt = n.Now; a.sum != sum {
		a.sum, a.summed, a.lacking = sum, false, nil
	}
	if n.endWaits(); !a.done() {
		n.WakeBy(n.Now)
	}
}

// endWaits ends those for a sum that is this device's own, or whose notices have all come from another.
func (n *notices) endWaits() {
	for _, a := range n.start.awaited {
		if !a.done() && (a.sum == n.sum || slices.ContainsFunc(n.start.awaited, func(b *awaited) bool { return b.sum == a.sum && b.done() })) {
			a.summed, a.lacking = true, nil
		}
	}
}

// awaitShares follows a summary. Notices only rise, so a later one does for the sum that is awaited.
func (n *notices) awaitShares(from item.DeviceID, theirs *shareSums) {
	sum := theirs.sum()
	if a := n.awaitedOf(from); a != nil && !a.gone(n.Now) {
		a.heardAt = n.Now
	} else if sum != 0 && !n.Host.Level() && !n.Host.Alone() { // its echo may have been lost
		n.await(from, sum)
	}
	for _, a := range n.start.awaited {
		if a.done() || a.from != from && a.sum != sum {
			continue
		}
		for at, shareSum := range theirs {
			if s := &n.shares[at]; shareSum == 0 || shareSum == s.sum {
				a.lacking = slices.DeleteFunc(a.lacking, func(l lackedShare) bool { return l.of == s })
			} else if !a.summed {
				a.lacking = append(a.lacking, lackedShare{of: s, sum: shareSum})
			}
		}
		a.summed = true
	}
	n.endWaits()
}

// notePage follows a page of a share that has been taken whole.
func (n *notices) notePage(from item.DeviceID, s *share, page int, sum uint32, last bool) {
	for _, a := range n.start.awaited {
		at := slices.IndexFunc(a.lacking, func(l lackedShare) bool { return l.of == s })
		if at < 0 {
			continue
		}
		l := &a.lacking[at]
		if next := a.from == from && page == l.pages; next && last || l.sum == sum || l.sum == s.sum {
			a.lacking = slices.Delete(a.lacking, at, at+1)
		} else if next {
			l.pages++
		}
	}
	n.endWaits()
}

// stepStart has those that are waited for sum up again, in turn. A summary or a share may have been lost, and would not be sent again unasked.
func (n *notices) stepStart() {
	s, at := &n.start, n.firstAwaited(n.Now)
	if at < 0 {
		if s.askAt = wire.Never; n.Host.Level() {
			s.awaited = nil
		}
		return
	}
	next := n.Now + max(shareDelay/2, n.Host.Patience())
	if s.askAt = min(s.askAt, next); n.Now >= s.askAt {
		asked := s.awaited[at]
		n.broadcast(n.summary(asked.from))
		s.awaited, s.askAt = append(slices.Delete(s.awaited, at, at+1), asked), next
	}
	n.WakeBy(s.askAt)
}
