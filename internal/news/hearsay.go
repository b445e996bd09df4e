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
	peer    item.DeviceID
	theirs  state
	since   time.Duration
	heardAt time.Duration // when a neighbour of that device last quoted it, so that it cannot go round for ever
}

// hearsay is a gap to a device that is known only from quotes.
type hearsay struct {
	quote
	firstAt  time.Duration // when its first quote came
	clearAt  time.Duration // and the last that this catalog included
	alarming bool
}

// quotes returns the oldest such gaps whose neighbours do not hear each other, and so lie on different sides.
func (n *News) quotes(now time.Duration) (quotes []quote) {
	for _, g := range n.gaps.list {
		beside := func(q quote) bool { return n.Links.Linked(q.peer, g.peer) }
		stuck := g.counts && n.start.level && g.theirs.mass > n.order.mass && now < g.heardAt+silentAfter && now > n.begun(g)+alarmAfter
		if stuck && len(quotes) < maxQuoted && !slices.ContainsFunc(quotes, beside) {
			quotes = append(quotes, quote{g.peer, g.theirs, n.begun(g), now})
		}
	}
	return quotes
}

// passedQuotes returns those for which this device has raised the alarm. It may be stuck itself.
func (n *News) passedQuotes() (quotes []quote) {
	for _, h := range n.gaps.hearsays {
		if h.alarming && len(quotes) < maxQuoted {
			quotes = append(quotes, h.quote)
		}
	}
	return quotes
}

func (n *News) writeQuotes(now time.Duration, w *wire.Writer) {
	own, passed := n.quotes(now), n.passedQuotes()
	w.Byte(byte(len(passed)<<2 | len(own)))
	for at, q := range append(own, passed...) {
		w.Fixed(uint64(q.peer), 4)
		q.theirs.write(w, q.theirs.bytes)
		if w.Age(min(now-q.since, maxClaim), time.Second); at >= len(own) {
			w.Age(now-q.heardAt+time.Second, time.Second) // rounded up
		}
	}
}

func readQuotes(now time.Duration, r *wire.Reader) (quotes []quote) {
	counts := int(r.Uint(maxQuoted<<2 | maxQuoted))
	for at := range counts>>2 + counts&3 {
		q := quote{item.DeviceID(r.Fixed(4)), readState(r), now - readWaited(r), now}
		if at >= counts&3 {
			q.heardAt -= readWaited(r)
		}
		quotes = append(quotes, q)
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
			if n.reviewHearsay(h); q.heardAt > h.heardAt {
				h.quote = q
			}
		} else if len(n.gaps.hearsays) < maxHearsays {
			n.gaps.hearsays = append(n.gaps.hearsays, &hearsay{quote: q, firstAt: q.heardAt, clearAt: wire.LongAgo})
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
		h.alarming = n.start.level && h.heardAt > max(h.firstAt+silentAfter, n.mendedAt) && h.heardAt > since+alarmAfter
		if h.alarming {
			n.raise(now, renewal{since: since, at: now, lasts: alarmLasts}, h.heardAt+alarmLasts)
		}
	}
}
