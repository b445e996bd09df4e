package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// Every reader must be told of a displaced version, and a disk that starts may be old.
// So its neighbours sum up their notices while it greets them, and its reads wait for the shares that differ.

const (
	// greetedWithin leaves time for several summaries while the greetings last.
	greetedWithin = 150 * time.Millisecond
	// awaitedFor ends the wait for a neighbour that has gone.
	awaitedFor = 10 * time.Second
	maxAwaited = 4 * noticeShares
)

// awaitedShare is a neighbour's.
type awaitedShare struct {
	from  item.DeviceID
	of    *share
	sum   uint16
	until time.Duration
	heard bool // but it names items that the catalog did not have yet
}

// Greeted says that a neighbour is starting.
func (h *Holder) Greeted(now time.Duration) {
	if n := h.Notices; len(n.States) > 0 && n.summaryAt > now+2*greetedWithin {
		h.Now = now
		n.summaryAt, n.agreeing = n.After(greetedWithin), 0
		n.WakeBy(n.summaryAt)
	}
}

// AwaitsNotices reports whether a neighbour had notices at the start that this device may still lack.
// Until the catalog is level, those of items that it lacks do not count: an item's lookup tells of them.
func (h *Holder) AwaitsNotices(now time.Duration) bool {
	return slices.ContainsFunc(h.Notices.awaited, func(a awaitedShare) bool { return h.Notices.holdsUpReads(now, a) })
}

func (n *notices) holdsUpReads(now time.Duration, a awaitedShare) bool {
	return now < a.until && (!a.heard || n.Host.Level())
}

// askAwaited has a neighbour sum up again while reads wait for it. Its share may have been lost,
// or have changed since and been sent by another, and it would not send it again unasked.
func (n *notices) askAwaited() {
	at := slices.IndexFunc(n.awaited, func(a awaitedShare) bool { return n.holdsUpReads(n.Now, a) })
	if at < 0 {
		n.askAwaitedAt = wire.Never
		return
	}
	next := n.Now + max(shareDelay/2, n.Host.Patience())
	if n.askAwaitedAt = min(n.askAwaitedAt, next); n.Now >= n.askAwaitedAt {
		n.broadcast(n.summary(n.awaited[at].from))
		n.askAwaitedAt = next
	}
	n.WakeBy(n.askAwaitedAt)
}

func (n *notices) await(from item.DeviceID, s *share, sum uint16) {
	if sum == 0 || n.Host.Level() {
		return
	}
	n.awaited = slices.DeleteFunc(n.awaited, func(a awaitedShare) bool { return n.Now >= a.until })
	if at := slices.IndexFunc(n.awaited, func(a awaitedShare) bool { return a.of == s && a.sum == sum }); at >= 0 {
		n.awaited[at].until = n.Now + awaitedFor
	} else if len(n.awaited) < maxAwaited {
		n.awaited = append(n.awaited, awaitedShare{from: from, of: s, sum: sum, until: n.Now + awaitedFor})
	}
}

// endWait follows a page of a share, or a sum that agrees. done says that this device now has all of that share.
func (n *notices) endWait(from item.DeviceID, s *share, sum uint16, done bool) {
	came := func(a awaitedShare) bool { return a.of == s && (a.from == from || a.sum == sum) }
	for at, a := range n.awaited {
		n.awaited[at].heard = a.heard || came(a)
	}
	n.awaited = slices.DeleteFunc(n.awaited, func(a awaitedShare) bool { return done && came(a) || a.sum == a.of.sum })
}
