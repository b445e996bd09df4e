package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// While much news is moving, a device that has repeated some within relayFor goes first again.
	relayFor = 3 * time.Second
	// freshFor is how long after its saving a version may still be on its first way round.
	freshFor = 10 * time.Second

	// More than backlogNotices at once are a backlog, which waits behind fresh news and small answers.
	backlogNotices = 64

	// A version's first notice goes in so many frames. Whoever loses it would serve the old one until the next beacon,
	// and nobody can know that sooner, since a notice is passed on only to those whom its sender does not reach.
	firstTellings = 3

	// With fewer rivals than this, a device waits less for them.
	fewRivals = 4

	// Notices beyond this limit are left to the comparison of catalogs.
	maxQueuedNotices = 16384
)

// queued is a notice that waits to be sent.
type queued struct {
	uncovered link.Mask // good neighbours that no sender of it has reached
	due       time.Duration
	asker     item.DeviceID // if there is one
	forced    bool          // send it whoever is covered, unless somebody else does
	describe  bool
	backlog   bool          // which queue it is in
	tellings  int           // in so many frames, if more than one
	repeats   int           // heard from others
	teller    item.DeviceID // of the latest of those
}

// flood queues notices. A device repeats one only for a good neighbour that no earlier sender reached.
type flood struct {
	fresh, backlog []store.Index
	waiting        map[store.Index]*queued

	freshDue, backlogDue time.Duration
	quietUntil           time.Duration // for repeats of a backlog
	repeatedAt           time.Duration // when this device last repeated fresh news
}

func newFlood() flood {
	return flood{waiting: map[store.Index]*queued{}, freshDue: wire.Never, backlogDue: wire.Never}
}

// add returns the item's place in a queue, for the caller to say whom it is for.
func (f *flood) add(i store.Index, due time.Duration, backlog bool) *queued {
	q := f.waiting[i]
	switch {
	case q == nil && len(f.waiting) >= maxQueuedNotices:
		return &queued{}
	case q == nil && backlog:
		q = &queued{due: due, backlog: true}
		f.waiting[i], f.backlog = q, append(f.backlog, i)
	case q == nil:
		q = &queued{due: due}
		f.waiting[i], f.fresh = q, append(f.fresh, i)
	case q.backlog && !backlog:
		q.backlog, f.fresh = false, append(f.fresh, i) // the backlog passes over it
	}
	if q.due = min(q.due, due); q.backlog {
		f.backlogDue = min(f.backlogDue, due)
	} else {
		f.freshDue = min(f.freshDue, due)
	}
	return q
}

// announce queues a notice for all neighbours.
func (f *flood) announce(i store.Index, due time.Duration) { f.add(i, due, false).forced = true }

func (f *flood) addAsked(i store.Index, due time.Duration, asker item.DeviceID, backlog, describe bool) {
	q := f.add(i, due, backlog)
	q.forced, q.asker, q.describe = true, asker, q.describe || describe
}

// owes reports whether notices for an asker have yet to leave.
func (f *flood) owes(asker item.DeviceID, backlog bool) bool {
	queue := f.fresh
	if backlog {
		queue = f.backlog
	}
	for _, i := range slices.Backward(queue) {
		if q := f.waiting[i]; q != nil && q.forced && q.asker == asker {
			return true
		}
	}
	return false
}

func (q *queued) needed(good link.Mask) bool { return q.forced || !q.uncovered.And(good).Empty() }

// floodDelay lets the device that would reach the most go first. Meanwhile other notices gather to share its frame.
func (n *News) floodDelay(now time.Duration, uncovered link.Mask) time.Duration {
	longest := 1 / (1 + float64(min(uncovered.Count(), 16))/4)
	switch {
	case !n.busy(now):
		return (n.hop() + n.turn(0, longest)) * time.Duration(min(n.rivals(), fewRivals)) / fewRivals
	case now < n.flood.repeatedAt+relayFor:
		return n.turn(0.12, 0.22)
	}
	return n.turn(0.33, 0.33+longest)
}

// negligible reports whether a notice that so many have repeated is not worth another frame for those who are left.
// Among many neighbours some always seem uncovered, and comparisons mend the rest.
func (n *News) negligible(audience link.Mask, repeats int) bool {
	return 4*audience.Count() <= n.Links.Good().Count()*repeats*repeats
}

// hearing is what the notices of one message have in common.
type hearing struct {
	from               item.DeviceID
	covered, uncovered link.Mask // by the sender
	lagging            link.Mask // the uncovered, less those who seem to be ahead
	due                time.Duration
	full               bool
	tellings           int // that it takes to pass them on, if little else will
}

func (n *News) hearingOf(now time.Duration, from item.DeviceID, r *wire.Reader) hearing {
	h := hearing{from: from, covered: n.Links.Covered(from), full: IsBacklog(r.Len())}
	h.uncovered = n.Links.Good().Without(h.covered)
	h.lagging, h.due = h.uncovered.Without(n.ahead(now)), now+n.floodDelay(now, h.uncovered)
	if tellings := max(n.tellings, firstTellings*b2i(n.rivals() == 0)); tellings > 1 && !h.full && n.leadsBeyond(from) {
		h.tellings = tellings
	}
	return h
}

// HearNotices takes a message of notices. Its ages count up to heardAt, when it would have come had it not waited anywhere.
func (n *News) HearNotices(now, heardAt time.Duration, from item.DeviceID, r *wire.Reader) {
	h := n.hearingOf(now, from, r)
	var unnamed []lacked
	var last notice
	before := n.count
	for r.More() {
		v := readNotice(r, &last, heardAt)
		if !r.OK() {
			break
		}
		i, mine := n.find(v.key)
		if v.Version > mine && !n.canList(&v, i, mine) {
			unnamed = append(unnamed, lacked{hashOf(v.key, v.Version), true})
			continue
		}
		switch n.compare.received(&v); {
		case v.Version > mine:
			n.hearNewer(now, &h, i, v)
		case v.Version < mine || n.betterAge(now, i, &v) < 0:
			n.flood.announce(i, h.due)
		default:
			if n.betterAge(now, i, &v) > 0 {
				n.takeAge(now, i, &v)
			}
			n.hearRepeat(&h, n.flood.waiting[i], v.form)
		}
		n.traceNotice(now, from, &v)
	}
	if h.full {
		n.flood.quietUntil = now + wire.Between(n.Rand, n.hop(), 5*n.hop()) // those who have a backlog take turns
	}
	n.afterNotices(now, from, h.full && n.count > before, unnamed)
}

func (v *notice) old(now time.Duration) bool { return now > v.SavedAt+freshFor }

// hearRepeat takes out of a waiting notice's audience those whom another device has just told.
func (n *News) hearRepeat(h *hearing, q *queued, told form) {
	if q == nil {
		return
	}
	q.uncovered = q.uncovered.Without(h.covered)
	if h.from == q.teller && q.tellings > 1 {
		return // it is telling it again for the same reason
	}
	if h.from != q.teller {
		q.repeats, q.teller = q.repeats+1, h.from
	}
	if q.repeats > 0 && n.negligible(q.uncovered, q.repeats) {
		q.uncovered = link.Mask{}
	}
	q.forced = q.forced && (q.describe && !told.hasName() || q.asker != 0 && h.from != q.asker && !n.Links.Linked(h.from, q.asker))
}

// hearNewer learns a version, and queues it for the neighbours that may lack it.
func (n *News) hearNewer(now time.Duration, h *hearing, i store.Index, v notice) {
	audience, backlog := h.uncovered, h.full && v.old(now)
	if v.old(now) {
		audience = h.lagging
	}
	worthwhile := !n.negligible(audience, b2i(h.full))
	since := n.enteredAt(now, h.from, &v)
	i, ok := n.merge(now, since, i, v)
	if ok && v.old(now) {
		n.arrived(now, h.from, i, since, backlog)
	}
	if ok && (worthwhile || h.tellings > 1) && (n.start.level || !h.full) { // a starting device asks for much that its neighbours have long had
		q := n.flood.add(i, h.due, backlog)
		q.uncovered, q.repeats, q.teller = q.uncovered.With(audience), 0, h.from
		if h.tellings > 1 {
			q.forced, q.tellings, q.describe = true, h.tellings, q.describe || now < n.gaps.copierAt+maxClaim
		}
	}
	if backlog {
		n.compare.fedAt = now
	}
}
