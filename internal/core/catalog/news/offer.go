package news

import (
	"cmp"
	"maps"
	"math"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// offer says that a stream can bring so many versions of a stretch.
type offer struct {
	stretch
	versions int
}

// sendOffer tells of a stream that was last known to be there at a time.
func (n *News) sendOffer(now time.Duration, o offer, aliveAt time.Duration) {
	w := n.beginPages(opOffer)
	o.write(w)
	w.Uint(uint64(o.versions))
	w.Byte(byte(b2i(n.fills())))
	w.Age(now-aliveAt+time.Second, time.Second) // rounded up, so that it cannot go round for ever
	n.Out.Add(wire.Pages, *w)
}

// passOfferOn tells those who cannot hear the stream to wait for it.
func (n *News) passOfferOn(now time.Duration) {
	if f := &n.pages.fill; n.fills() && now >= f.passedAt+n.patience() {
		f.passedAt = now
		n.sendOffer(now, f.offer, f.aliveAt)
	}
}

func (n *News) hearOffer(now time.Duration, from item.DeviceID, r *wire.Reader) {
	f, o := &n.pages.fill, offer{readStretch(r, aboveAll), int(r.Uint(math.MaxInt32))}
	passedOn, aliveAt := r.Byte() != 0, now-r.Age(time.Second)
	if !r.OK() || now < f.restUntil || now > aliveAt+stalledAfter/2 {
		return
	}
	g, asked := n.gaps.byPeer[from], n.compare.due != wire.Never && n.compare.peer == from
	if n.start.level && !n.fills() && !asked && (g == nil || !g.leads(now, n.order.mass)) {
		return // to count the stretch takes milliseconds
	}
	if n.fills() {
		if passedOn { // a sender's own word says nothing of whether its pieces cross
			f.aliveAt = max(f.aliveAt, aliveAt)
		}
	} else if own := len(n.order.between(o.low, o.high)); own+streamFrom/2 <= o.versions && own <= o.versions/2 && n.Store.Refusal() == nil {
		*f = fill{offer: o, lacks: stretches{o.stretch}, aliveAt: aliveAt, tookAt: now, fedAt: f.fedAt, passedAt: wire.LongAgo, short: 0.5}
		f.senders = map[item.DeviceID]*sender{from: {heardAt: now}}
		f.wantAt = now + n.turn(0, 0.5)
		n.compare.due, n.compare.lacked = wire.Never, nil
		n.start.streamed = true
		n.wantPedigree(now, now)
		n.beginProof(now, from, o)
	}
}

// offersStream follows a filter of so many versions, and reports whether an offer is answer enough.
// One who asks again has not heard that, or is of a release that has no streams.
func (n *News) offersStream(now time.Duration, to item.DeviceID, o offer, filtered int) bool {
	s := &n.pages.stream
	switch {
	case n.fills():
		n.passOfferOn(now)
	case o.versions < filtered+streamFrom:
		return false
	default:
		s.offer, s.offeredAt = o, now
		n.sendOffer(now, o, now)
	}
	maps.DeleteFunc(s.offered, func(_ item.DeviceID, o offered) bool { return now > o.lastAt+resumeWithin })
	first := cmp.Or(s.offered[to], offered{firstAt: now}).firstAt
	s.offered[to] = offered{first, now}
	return now < first+2*n.patience()
}

// offered is when one device has sent filters that an offer has answered.
type offered struct{ firstAt, lastAt time.Duration }

// repeatOffer is for those who have started since, or missed it.
func (n *News) repeatOffer(now time.Duration) {
	if s := &n.pages.stream; n.fills() {
		n.passOfferOn(now)
	} else if s.offer.versions > 0 && now >= s.offeredAt+n.hop() && now < s.offeredAt+maxClaim {
		s.offeredAt = now
		n.sendOffer(now, s.offer, now)
	}
}
