package news

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A device that is behind on all sides, as an empty one is, may be the only way between them, and then no answer to a claim
// can cross it. So claims come with the last state of their subject, which each side holds against its own catalog.
const (
	maxQuoted, keptQuotes = 4, 32
	// quoteRounding is how much older a quote may seem than it is.
	quoteRounding = 2 * time.Second
	// quoteBytes is what one takes at most, besides its digest.
	quoteBytes = 48
)

// quote is the last state of a claim's subject.
type quote struct {
	peer    item.DeviceID
	theirs  state
	heardAt time.Duration // by a neighbour of that device
	witness lateVersion   // its version is 0 if that device has named none
	// These sum up the claims, for a release that knows none.
	lots  owners
	since time.Duration
}

// quoted is a device that is known from quotes.
type quoted struct {
	quote
	trail   trail
	levelAt time.Duration // of the last that this catalog includes
}

// quotesFor returns those that go with some claims, within so many bytes.
func (n *News) quotesFor(now time.Duration, list []claims.Claim, room int) (quotes []quote) {
	for _, c := range list {
		at := slices.IndexFunc(quotes, func(q quote) bool { return q.peer == c.Subject })
		if !c.IsOpen() || c.OneWay {
			continue
		}
		if at < 0 {
			q, ok := n.quoteOf(now, &c)
			if !ok {
				continue
			}
			q.since, at, quotes = c.First, len(quotes), append(quotes, q)
		}
		quotes[at].lots |= owners(c.Lacking.Lots())
		quotes[at].since = min(quotes[at].since, c.First)
	}
	// In a jam they take turns. It takes many devices to make one, so this is hardly the only way between two sides.
	most := maxQuoted - int((maxQuoted-1)*n.jam)
	if len(quotes) > 1 {
		n.Rand.Shuffle(len(quotes), func(a, b int) { quotes[a], quotes[b] = quotes[b], quotes[a] })
	}
	for at, q := range quotes {
		if room -= quoteBytes + q.theirs.bytes; at == most || room < 0 {
			return quotes[:at]
		}
	}
	return quotes
}

// quoteOf leaves out another's quote for a young claim, unless this device is behind. Those who are level with it could make no more of that.
func (n *News) quoteOf(now time.Duration, c *claims.Claim) (q quote, ok bool) {
	if g := n.gaps.byPeer[c.Subject]; g != nil && g.counts {
		return quote{peer: g.peer, theirs: g.theirs, heardAt: g.heardAt, witness: g.witness}, true
	}
	for _, f := range n.farEndsOfLate(now) {
		if f.peer == c.Subject && (f.theirsAt > f.levelAt || f.late.version > 0) {
			return quote{peer: f.peer, theirs: f.theirs, heardAt: f.theirsAt, witness: f.late}, true
		}
	}
	if known := n.gaps.quoted[c.Subject]; known != nil && (c.Ripe || n.late()) {
		return quote{peer: known.peer, theirs: known.theirs, heardAt: known.heardAt, witness: known.witness}, true
	}
	return q, false
}

func writeQuotes(now time.Duration, w *wire.Writer, quotes []quote) {
	w.Uint(uint64(len(quotes)))
	for _, q := range quotes {
		w.Fixed(uint64(q.peer), 4)
		q.theirs.write(w, q.theirs.bytes)
		if w.Byte(byte(b2i(q.witness.version > 0) << 1)); q.witness.version > 0 {
			q.witness.waited = min(now-q.witness.from, maxClaim)
			q.witness.write(w)
		}
		q.lots.write(w)
		w.Age(min(now-q.since, maxClaim), time.Second)
		w.Age(min(now-q.heardAt+time.Second, maxClaim), time.Second) // rounded up
		owners(0).write(w)                                           // no alarm of that device's
	}
}

func readQuotes(now time.Duration, r *wire.Reader) (quotes []quote) {
	for range r.Uint(maxQuoted) {
		q := quote{peer: item.DeviceID(r.Fixed(4)), theirs: readState(r)}
		if r.Byte()&2 != 0 {
			late := readWitness(r)
			q.witness = lateVersion{witness: late, from: now - late.waited}
		}
		q.lots, q.since, q.heardAt = readOwners(r), now-readWaited(r), now-readWaited(r)
		if readOwners(r) != 0 {
			readRenewal(now, r)
		}
		quotes = append(quotes, q)
	}
	return quotes
}

func (n *News) hearQuote(now time.Duration, q quote) {
	if q.peer == n.self {
		if n.gaps.quotedAt = now; !n.exceeds(&q, n.order.mass) {
			return
		}
	}
	known := n.gaps.quoted[q.peer]
	switch {
	case known == nil && len(n.gaps.quoted) >= keptQuotes, q.heardAt <= now-maxClaim, known != nil && q.heardAt <= known.heardAt:
		return
	case known == nil:
		known = &quoted{levelAt: wire.LongAgo}
		n.gaps.quoted[q.peer] = known
	}
	known.quote = q
	known.trail.add(q.heardAt, &q.theirs)
	n.reviewQuote(known)
}

// exceeds reports whether a quote has more than a later state that is included. It was then a twin's, or that of a disk which has since been lost.
func (n *News) exceeds(q *quote, laterMass uint64) bool {
	return q.theirs.mass > laterMass || n.lacks(q.witness.witness)
}

func (n *News) reviewQuote(q *quoted) {
	if q.levelAt < q.heardAt && n.gaps.included[q.peer].at < q.heardAt && !n.lacks(q.witness.witness) && n.includes(&q.theirs) {
		q.levelAt, q.trail = q.heardAt, nil
	}
}

func (n *News) reviewQuotes(now time.Duration) {
	maps.DeleteFunc(n.gaps.quoted, func(peer item.DeviceID, q *quoted) bool {
		if !n.claims.Names(now, peer) {
			return now > q.heardAt+claims.Lasts
		}
		n.reviewQuote(q)
		return false
	})
}

func (q *quoted) catchUp(_ *News, _ time.Duration, p pastState) {
	q.levelAt = max(q.levelAt, p.heardAt)
	q.trail.dropUpTo(p.heardAt)
}
