package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// An alarm says nothing to a device that has news which its sender lacks: that may be all that the sender waits for.
// But the sender may be behind on all sides, as an empty one is, and the only way between them.
// So it quotes the states that it waits for, and each side holds the others' against its own catalog.
const (
	// quoteAfter leaves time before doubtAfter for the flood to explain a quote.
	quoteAfter  = 20 * time.Second
	maxQuoted   = 4
	maxHearsays = 16
)

// quote is the state of a device whose news the sender has long been waiting for.
type quote struct {
	peer     item.DeviceID
	theirs   state
	owners   owners // whose news that may be
	since    time.Duration
	heardAt  time.Duration // when a neighbour of that device last quoted it, so that it cannot go round for ever
	alarm    quotedAlarm
	doubting bool
	witness  lateVersion // its version is 0 if that device has named none
}

// quotedAlarm is the latest of a device's alarm.
type quotedAlarm struct {
	owners    owners
	renewedAt time.Duration
}

// quoted gives no lot a later renewal than its own, or one could keep another going round.
func (rs *renewals) quoted() quotedAlarm {
	latest, q := wire.LongAgo, quotedAlarm{renewedAt: wire.Never}
	for lot := range rs.owners.each {
		latest = max(latest, rs.at[lot])
	}
	for lot := range rs.owners.each {
		if rs.at[lot] > latest-2*alarmStep {
			q = quotedAlarm{q.owners | 1<<lot, min(q.renewedAt, rs.at[lot])}
		}
	}
	return q
}

// hearsay is a gap to a device that is known only from quotes.
type hearsay struct {
	quote
	trail   trail
	via     item.DeviceID // the latest to quote it
	heldAt  time.Duration // when that was last known to have its news, or to be waiting for it
	firstAt time.Duration // of the quotes since the last that this catalog included
	clearAt time.Duration // of that one
	lateAt  time.Duration // of the last that may have had news older than its clock
	carried bool          // it came with an alarm that was taken, so it raises no other, and ends with that one's all-clear
}

// quotes returns one for each side of this device, and those of others that it cannot explain while it or a second neighbour is behind too.
func (n *News) quotes(now time.Duration) (quotes []quote) {
	quotes = n.farQuotes(now)
	// One that surely has more speaks best for its side.
	for _, sure := range []bool{true, false} {
		for _, g := range n.gaps.list {
			since := n.begun(g)
			if n.order.copied {
				since = min(since, n.metAt(now, g.peer)) // it keeps no gap to one that has copied less
			}
			stuck := g.counts && g.live && !(g.theirs.copied && n.order.copied) && (now > since+quoteAfter && n.heard(now, g) || now < g.raisedAt+renewalLasts)
			beside := func(q quote) bool {
				return (q.sameAs(&g.theirs) || n.Links.Linked(q.peer, g.peer)) && g.alarm.owners&^q.alarm.owners == 0
			}
			if stuck && g.theirs.mass > n.order.mass == sure && !slices.ContainsFunc(quotes, beside) {
				// Whoever lacks news of the other owners has a gap to this device.
				quotes = append(quotes, quote{g.peer, g.theirs, ^g.agreed.since(now - doubtAfter), since, now, g.alarm, g.doubting, g.witness})
			}
		}
	}
	for _, h := range n.gaps.hearsays {
		elsewhere := func(other *hearsay) bool { return other.via != h.via && other.via != 0 && !other.carried }
		told := slices.ContainsFunc(quotes, func(q quote) bool { return q.sameAs(&h.theirs) })
		needed := n.alarm.standing(now)|n.verdict.overdue|n.verdict.doubted != 0 || !h.carried && slices.ContainsFunc(n.gaps.hearsays, elsewhere)
		// One that was too young for doubt and has not been renewed would come of age only by lying here.
		lapsed := h.heldAt <= h.since+doubtAfter && now >= h.heldAt+silentAfter*time.Duration(n.tellings)
		if h.clearAt < h.heardAt && now < h.heardAt+alarmLasts && !lapsed && h.owners != 0 && !told && needed {
			quotes = append(quotes, h.quote)
		}
	}
	// In a jam they take turns. It takes many devices to make one, so this is hardly the only way between two sides.
	most := maxQuoted - int((maxQuoted-1)*n.jam)
	if len(quotes) > most {
		n.Rand.Shuffle(len(quotes), func(a, b int) { quotes[a], quotes[b] = quotes[b], quotes[a] })
	}
	return quotes[:min(len(quotes), most)]
}

func (q *quote) sameAs(s *state) bool { return q.theirs.fingerprint() == s.fingerprint() }

func writeQuotes(now time.Duration, w *wire.Writer, quotes []quote) {
	w.Uint(uint64(len(quotes)))
	for _, q := range quotes {
		w.Fixed(uint64(q.peer), 4)
		q.theirs.write(w, q.theirs.bytes)
		if w.Byte(byte(b2i(q.witness.version > 0)<<1 | b2i(q.doubting))); q.witness.version > 0 {
			q.witness.waited = min(now-q.witness.from, maxClaim)
			q.witness.write(w)
		}
		q.owners.write(w)
		w.Age(min(now-q.since, maxClaim), time.Second)
		w.Age(now-q.heardAt+time.Second, time.Second) // rounded up
		if a := q.alarm; a.owners == 0 || now > a.renewedAt+maxRenewalAge {
			owners(0).write(w)
		} else {
			a.owners.write(w)
			writeRenewal(now, w, a.renewedAt)
		}
	}
}

func readQuotes(now time.Duration, r *wire.Reader) (quotes []quote) {
	for range r.Uint(maxQuoted) {
		q := quote{peer: item.DeviceID(r.Fixed(4)), theirs: readState(r)}
		flags := r.Byte()
		if flags&2 != 0 {
			late := readWitness(r)
			q.witness = lateVersion{late, now - late.waited}
		}
		q.doubting, q.owners = flags&1 != 0, readOwners(r)
		q.since, q.heardAt = now-readWaited(r), now-readWaited(r)
		if q.alarm.owners = readOwners(r); q.alarm.owners != 0 {
			q.alarm.renewedAt = readRenewal(now, r)
		}
		quotes = append(quotes, q)
	}
	return quotes
}

// hearQuotes takes those of a neighbour that has no alarm for this device. A good neighbour speaks for itself.
func (n *News) hearQuotes(now time.Duration, from item.DeviceID, theirs *state, quotes []quote) {
	copied, same := theirs.copied, n.lacksTheSame(now, theirs)
	for _, q := range quotes {
		if q.peer == n.self || n.Links.Linked(n.self, q.peer) {
			continue
		}
		// Across an empty relay, nothing can show that the quoted device waits only for what this one has.
		if q.alarm.owners != 0 && (copied || q.theirs.mass > n.order.mass || n.lacksTheSame(now, &q.theirs)) {
			for lot := range q.alarm.owners.each {
				n.alarm.take(now, lot, q.alarm.renewedAt)
			}
		}
		if copied {
			q.owners = allOwners // there is no gap to that neighbour
		}
		n.noteQuote(now, from, q, same && n.isCarried(q.peer))
	}
}

func (n *News) isCarried(peer item.DeviceID) bool {
	return slices.ContainsFunc(n.gaps.hearsays, func(h *hearsay) bool { return h.peer == peer && h.carried })
}

// carryQuotes takes those of a neighbour whose alarm this device has taken. The next may have other news, and needs them to judge that alarm.
func (n *News) carryQuotes(now time.Duration, from item.DeviceID, quotes []quote) {
	for _, q := range quotes {
		if q.peer != n.self {
			n.noteQuote(now, from, q, true)
		}
	}
}

// speakFor notes that this device quotes a neighbour in its own alarm, so that it does not take its own word for another's when that comes back.
func (n *News) speakFor(now time.Duration, peer item.DeviceID) {
	if h := n.hearsayOf(peer); h != nil && (h.carried || h.owners == 0) {
		h.owners, h.heardAt, h.heldAt = 0, now, now
	}
}

func (n *News) noteQuote(now time.Duration, from item.DeviceID, q quote, carried bool) {
	n.noteLacked(q.witness)
	if _, linked := n.metAfar(now, q.peer); linked {
		return // a far end speaks for itself
	}
	h := n.hearsayOf(q.peer)
	if h == nil || q.heardAt <= h.heardAt {
		return
	}
	// What a device in doubt has got may have been long on its way, and begins no new clock.
	if n.reviewHearsay(h); !q.doubting || q.theirs.mass <= n.order.mass {
		if q.since = max(q.since, h.clearAt); h.clearAt == h.heardAt {
			h.firstAt = q.heardAt
		}
	} else {
		h.lateAt = q.heardAt
	}
	// Until the state before is explained, its clock runs on, whoever quotes that device now.
	if h.clearAt < h.heardAt && h.owners != 0 {
		q.since = min(q.since, h.since)
	}
	if n.lacks(q.witness.witness) {
		q.since, h.lateAt = min(q.since, q.witness.from), q.heardAt
	}
	q.since = max(q.since, n.metAt(now, from))
	h.quote, h.via, h.heldAt, h.carried = q, from, now, carried
	h.trail.add(q.heardAt, &q.theirs)
}

// holdHearsays follows a state of a device that is still filling its catalog. That may have the news that it no longer quotes.
func (n *News) holdHearsays(now time.Duration, via item.DeviceID) {
	for _, h := range n.gaps.hearsays {
		if h.via != via {
			continue
		}
		if h.heldAt = now; n.unexplained(now, h) {
			n.probe(now, via)
		}
	}
}

// hearsayOf finds or adds one. In a full list it takes the place of one that has been explained, or is nil.
func (n *News) hearsayOf(peer item.DeviceID) *hearsay {
	list := &n.gaps.hearsays
	if at := slices.IndexFunc(*list, func(h *hearsay) bool { return h.peer == peer }); at >= 0 {
		return (*list)[at]
	}
	h := &hearsay{quote: quote{peer: peer, heardAt: wire.LongAgo}, clearAt: wire.LongAgo}
	if len(*list) < maxHearsays {
		*list = append(*list, h)
	} else if at := slices.IndexFunc(*list, func(h *hearsay) bool { return h.clearAt == h.heardAt || h.owners == 0 }); at >= 0 {
		(*list)[at] = h
	} else {
		return nil
	}
	return h
}

func (n *News) reviewHearsay(h *hearsay) {
	if h.clearAt < h.heardAt && (n.acquits(&h.quote) || n.includes(&h.theirs)) {
		h.clearAt, h.trail = h.heardAt, nil
	}
}

// unexplained reports whether the flood has had time to explain a quoted state, and has not.
func (n *News) unexplained(now time.Duration, h *hearsay) bool {
	return h.clearAt < h.heardAt && h.owners != 0 && now > h.firstAt+silentAfter
}

// weighHearsays counts those that are unexplained as gaps.
func (n *News) weighHearsays(now time.Duration, v *verdict) {
	n.gaps.hearsays = slices.DeleteFunc(n.gaps.hearsays, func(h *hearsay) bool { return now > h.heldAt+alarmLasts })
	for _, h := range n.gaps.hearsays {
		if n.reviewHearsay(h); !n.unexplained(now, h) {
			continue
		}
		age := h.heldAt - max(h.since, n.gaps.included[h.peer].at)
		if v.behindFor = max(v.behindFor, age); age <= doubtAfter {
			continue
		}
		if v.doubted |= h.owners; !h.carried && now < h.heldAt+alarmLasts/2 && !n.mayBeAnswered(&h.theirs, h.heardAt) {
			n.alarm.raise(now, h.owners, renewalLasts)
		}
	}
}
