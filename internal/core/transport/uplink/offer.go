package uplink

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// Much of a long backlog may be no news at the far end: another van has told it, or a courier has brought names of which the base has
// the same or later versions. So it is offered first, at a fifth of the bytes: each item as the start of its key and its version's second.
// The far end says which it lacks, and sums up the whole keys and versions that it has taken the others for. If that sum is wrong, all are told.
// An item is owed until then, so an offer never makes a link look level sooner than it is.

const (
	// The kinds of an offer, of its reply, of a range that a comparison leaves to offers, and of missed.go.
	kindOffer, kindReply, kindLeft, kindCensus kind = 80, 81, 82, 83
	// tagOffers is in the hello of a device that knows them.
	tagOffers field.Tag = 80

	offeredKeyBytes, offeredBytes = 4, 6
	// An offer has at most mostOffered items, so that one wrong guess costs little. Its replies are errands, of which a link takes only so many.
	mostOffered, maxOffers = 128, maxErrands / 8
	// While the far end lacks what it is offered, notices go at once. An offer of probeItems after each probeEvery bytes of them shows when that has changed.
	probeItems, probeEvery = 8, 2500
	noticeBytes            = 20 // without a name
	// Younger news is always told, since an offer would delay it by a round trip.
	offeredAfter = 4 * time.Second
)

// guess is what is known of whether the far end lacks an item of the backlog.
type guess uint8

const (
	asOthers guess = iota // the replies to other offers decide whether it is offered
	unlikely              // it is always offered
	lacked                // a reply or a comparison has shown it, and it is never offered
)

// verdict is what a reply says of one item.
type verdict byte

const (
	hasSame verdict = iota
	hasLater
	hasEarlier
	hasNone
	verdictBits, verdictsPerByte = 2, 4
)

// offered is an item as it was offered.
type offered struct {
	pending
	version item.Version
}

// offer is one that awaits its reply.
type offer struct {
	items  []offered // by version
	oldest pending
}

// offers is a backlog's part.
type offers struct {
	open   []offer // the earliest first
	items  int     // in them
	spares bool    // the last reply has spared enough notices to pay for its offer
	told   int     // bytes of notices that could have been offered, since the last offer
}

func (l *link) takesOffers() bool { return l.greeting.fields.Has(tagOffers) }

func secondOf(v item.Version) uint64 { return uint64(v >> item.VersionRandomBits) }

// checkOf is an item's part of a reply's sum. Of another version only the key counts, since the offer's sender does not know it.
func checkOf(v verdict, key item.Key, version item.Version) uint64 {
	switch v {
	case hasSame:
		return item.VersionHash(key, version) >> (64 - 8*sumBytes)
	case hasLater, hasEarlier:
		return item.VersionHash(key, item.MaxVersion+1) >> (64 - 8*sumBytes)
	}
	return 0
}

func (u *Uplinks) mayOffer(b *backlog, p pending) bool {
	return b.placeOf(p.index).guess != lacked && u.now >= min(p.since, u.Store.Entry(p.index).SavedAt)+offeredAfter
}

// awaitsReply reports whether the news that is due waits for one. What is known to be lacked does not pass older news that has been offered.
// And a short offer is gathered meanwhile: old news that trickles in would take a packet each way for each item, whose headers fill a slow link.
func (u *Uplinks) awaitsReply(b *backlog) bool {
	p := b.head(dueNews)
	if p == nil || len(b.offers.open) == 0 {
		return false
	} else if b.placeOf(p.index).guess == lacked {
		return p.since > b.offers.open[0].oldest.since
	}
	due := b.queues[dueNews]
	return b.offers.spares && len(due) < mostOffered/4 && !slices.ContainsFunc(due, func(p pending) bool { return !u.mayOffer(b, p) })
}

// tellOffer adds one if the next of the news that is due is better offered than told, and reports whether it has.
func (u *Uplinks) tellOffer(l *link, d *draft, room int) bool {
	b, o, most := l.backlog, &l.backlog.offers, probeItems
	if p := b.head(dueNews); o.spares || p != nil && b.placeOf(p.index).guess == unlikely {
		most = min(1+room/offeredBytes, mostOffered)
	}
	var items []offered
	for len(items) < most && len(o.open) < maxOffers && l.takesOffers() {
		p := b.head(dueNews)
		if p == nil {
			break
		}
		if p.place = b.placeOf(p.index); !u.mayOffer(b, *p) {
			break
		} else if p.guess == asOthers && !o.spares && o.told < probeEvery {
			if o.told += noticeBytes; p.named {
				o.told += len(u.Store.Name(p.index))
			}
			break
		}
		items = append(items, offered{*p, u.Store.Entry(p.index).Version})
		b.move(p.index, place{})
	}
	if len(items) == 0 {
		return false
	}
	o.open, o.items, o.told = append(o.open, offer{items, items[0].pending}), o.items+len(items), 0
	slices.SortStableFunc(items, func(a, b offered) int { return cmp.Compare(a.version, b.version) })
	w, last := make(wire.Writer, 0, len(items)*offeredBytes), uint64(0)
	for _, v := range items {
		w.Fixed(uint64(u.Store.Entry(v.index).Key)>>(64-8*offeredKeyBytes), offeredKeyBytes)
		w.Uint(secondOf(v.version) - last)
		last = secondOf(v.version)
	}
	d.add(kindOffer, w)
	u.Count("link_offers", len(items))
	return true
}

func (u *Uplinks) hearOffer(l *link, r *wire.Reader) {
	var verdicts wire.Writer
	var second, sum uint64
	for n := 0; r.More(); n++ {
		i, known := u.Store.FindPrefix(uint32(r.Fixed(offeredKeyBytes)), 8*offeredKeyBytes)
		if second += r.Uint(secondOf(item.MaxVersion)); n == mostOffered || !r.OK() {
			r.Fail()
			return
		}
		v := hasNone
		if known && u.Store.IsNews(i) {
			e := u.Store.Entry(i)
			v = [...]verdict{hasEarlier, hasSame, hasLater}[1+cmp.Compare(secondOf(e.Version), second)]
			sum ^= checkOf(v, e.Key, e.Version)
		}
		if n%verdictsPerByte == 0 {
			verdicts.Byte(0)
		}
		verdicts[n/verdictsPerByte] |= byte(v) << (n % verdictsPerByte * verdictBits)
	}
	verdicts.Fixed(sum, sumBytes)
	l.post(kindReply, verdicts)
}

func (u *Uplinks) hearReply(l *link, r *wire.Reader) {
	b, o := l.backlog, &l.backlog.offers
	if len(o.open) == 0 {
		r.Fail()
		return
	}
	items := o.open[0].items
	verdicts, sum := r.Raw((len(items)+verdictsPerByte-1)/verdictsPerByte), r.Fixed(sumBytes)
	if !r.OK() {
		return
	}
	verdictOf := func(n int) verdict {
		return verdict(verdicts[n/verdictsPerByte]>>(n%verdictsPerByte*verdictBits)) & (1<<verdictBits - 1)
	}
	for n, v := range items {
		sum ^= checkOf(verdictOf(n), u.Store.Entry(v.index).Key, v.version)
	}
	told := 0
	for n, v := range items {
		if verdict := verdictOf(n); verdict >= hasEarlier || sum != 0 {
			v.guess, v.named = lacked, verdict == hasNone || v.named && sum != 0
			b.putBack(v.pending)
			told++
		}
	}
	o.open, o.items, o.spares = slices.Delete(o.open, 0, 1), o.items-len(items), 4*told < 3*len(items)
}

// withdrawOffers follows the end of a connection, on which no reply will come.
func (b *backlog) withdrawOffers() {
	for _, o := range b.offers.open {
		for _, v := range o.items {
			b.putBack(v.pending)
		}
	}
	b.offers = offers{spares: b.offers.spares && len(b.offers.open) > 0}
}

// leave ends the comparison of a range. Each end offers what it has there.
func (u *Uplinks) leave(l *link, s span) {
	l.backlog.filling.left = true
	for i := range l.backlog.compare.rows.in(s, true) {
		u.oweOffer(l, i)
	}
}

// oweOffer adds an item of which it is not known whether the far end lacks it.
func (u *Uplinks) oweOffer(l *link, i store.Index) {
	u.addDue(l.backlog, u.now, i, place{lane: dueNews, named: true, guess: unlikely})
}
