package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// An alarm says nothing to a device that has news which its sender lacks: that may be all that the sender waits for.
// But the sender may be stuck on both sides, and the only way between them. So it quotes the states that it waits for.
const (
	maxQuoted   = 2
	maxHearsays = 16
)

// quote is the state of a device that surely has news which the sender has long lacked.
type quote struct {
	peer   item.DeviceID
	theirs state
	since  time.Duration
}

// hearsay is a gap to a device that is known only from quotes.
type hearsay struct {
	quote
	heardAt time.Duration
	firstAt time.Duration // when its first quote came
	clearAt time.Duration // and the last that this catalog included
}

// quotes returns the oldest such gaps whose neighbours do not hear each other, and so lie on different sides.
func (n *News) quotes(now time.Duration) (quotes []quote) {
	for _, g := range n.gaps.list {
		beside := func(q quote) bool { return n.Links.Linked(q.peer, g.peer) }
		stuck := g.counts && n.start.level && g.theirs.mass > n.order.mass && now < g.heardAt+silentAfter && now > n.begun(g)+alarmAfter
		if stuck && len(quotes) < maxQuoted && !slices.ContainsFunc(quotes, beside) {
			quotes = append(quotes, quote{g.peer, g.theirs, n.begun(g)})
		}
	}
	return quotes
}

func writeQuotes(now time.Duration, w *wire.Writer, quotes []quote) {
	w.Uint(uint64(len(quotes)))
	for _, q := range quotes {
		w.Fixed(uint64(q.peer), 4)
		q.theirs.write(w, q.theirs.bytes)
		w.Age(min(now-q.since, maxClaim), time.Second)
	}
}

func readQuotes(now time.Duration, r *wire.Reader) (quotes []quote) {
	for range r.Uint(maxQuoted) {
		quotes = append(quotes, quote{item.DeviceID(r.Fixed(4)), readState(r), now - readWaited(r)})
	}
	return quotes
}

// hearQuotes takes those that came with an alarm which this device has not taken up. A good neighbour speaks for itself.
func (n *News) hearQuotes(now time.Duration, from item.DeviceID, quotes []quote) {
	for _, q := range quotes {
		if q.peer == n.self || n.Links.Linked(n.self, q.peer) {
			continue
		}
		q.since = max(q.since, n.metAt(now, from))
		if at := slices.IndexFunc(n.gaps.hearsays, func(h *hearsay) bool { return h.peer == q.peer }); at >= 0 {
			h := n.gaps.hearsays[at]
			n.reviewHearsay(h)
			h.quote, h.heardAt = q, now
		} else if len(n.gaps.hearsays) < maxHearsays {
			n.gaps.hearsays = append(n.gaps.hearsays, &hearsay{q, now, now, wire.LongAgo})
		}
	}
}

func (n *News) reviewHearsay(h *hearsay) {
	if h.clearAt < h.heardAt && n.includes(&h.theirs) {
		h.clearAt = h.heardAt
	}
}

// weighHearsays raises the alarm for a state that the flood has had time to explain, and has not.
func (n *News) weighHearsays(now time.Duration) {
	n.gaps.hearsays = slices.DeleteFunc(n.gaps.hearsays, func(h *hearsay) bool { return now > h.heardAt+alarmLasts })
	for _, h := range n.gaps.hearsays {
		n.reviewHearsay(h)
		since := max(h.since, h.clearAt, n.gaps.included[h.peer].at)
		if n.start.level && h.heardAt > max(h.firstAt+silentAfter, n.mendedAt) && h.heardAt > since+alarmAfter {
			n.raise(now, renewal{since: since, at: now, lasts: alarmLasts}, h.heardAt+alarmLasts)
		}
	}
}
