package uplink

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Retirement is the talk about the office's order and the bases. Its kinds have the radio's numbers.
type Retirement interface {
	// Words yields what a far end is told ahead of each standing, so that none gets level without it.
	Words(to item.DeviceID, yield func(wire.Kind, []byte))
	// HearAfar returns the order that the far end says it has, if that is this device's too.
	HearAfar(from string, k wire.Kind, r *wire.Reader) (shared retirement.ID)
	// SparedBy is as in news.Retirement.
	SparedBy(i store.Index) uint32
	// Recalled lists the items that are news in spite of the order.
	Recalled() []store.Index
}

func (k kind) isOfRetirement() bool { return k == kind(wire.Orders) || k == kind(wire.Bases) }

func (u *Uplinks) tellRetirement(l *link, d *draft) {
	if u.Retirement != nil {
		u.Retirement.Words(l.id, func(k wire.Kind, word []byte) { d.add(kind(k), word) })
	}
}

// hearRetirement tells a far end again of what is recalled, once it has the order too. It may have had those before, and hidden them since.
func (u *Uplinks) hearRetirement(l *link, k kind, r *wire.Reader) {
	if shared := u.Retirement.HearAfar(l.Peer.Device, wire.Kind(k), r); l.backlog != nil && shared.After(l.backlog.order) {
		l.backlog.order = shared
		for _, i := range u.Retirement.Recalled() {
			u.owe(l, i, false)
		}
	}
}

// Retract takes versions that an order has retired out of what is owed. A comparison would list them all, so its link begins anew.
// So do all after an order that may be a rival of the last, since a link tells nothing twice.
func (u *Uplinks) Retract(retired []store.Index, includesLast bool) {
	if len(retired) == 0 && includesLast {
		return
	}
	for _, l := range u.open {
		if l.backlog != nil && (l.backlog.compare.rows != nil || !includesLast) {
			l.backlog = nil
			u.end(l, End{Reason: "an order of the office has come, and the catalogs must be compared anew"})
		} else if l.backlog != nil {
			l.backlog.drop(retired)
		}
	}
	u.resting = slices.DeleteFunc(u.resting, func(b *backlog) bool {
		b.drop(retired)
		return !b.compared || !includesLast
	})
}

func (b *backlog) drop(items []store.Index) {
	for _, i := range items {
		if b.placeOf(i).lane != untold {
			b.move(i, place{})
		}
	}
}

// Post sends one of those messages to a far end, or to all if that is 0. It is dropped if many wait.
func (u *Uplinks) Post(to item.DeviceID, k wire.Kind, message []byte) {
	for _, l := range u.open {
		if l.backlog != nil && (to == 0 || l.id == to) && len(l.errands) < maxErrands/8 {
			l.post(kind(k), message)
		}
	}
}

// TellVitalsNow has the next packet of each link take this device's vitals.
func (u *Uplinks) TellVitalsNow() {
	for l := range u.working {
		l.wordsAt = wire.LongAgo
		delete(l.told, u.Identity.DeviceID)
	}
}

// TellRetired has a base tell another of a retired version. That outdates no copy, and so has no deadline.
func (u *Uplinks) TellRetired(to item.DeviceID, i store.Index) {
	if l := u.to(to); l != nil {
		l.backlog.add(u.now, i, place{lane: ages, named: true})
	}
}

// WantRetired has a base fetch a version that may be on no device but another base.
func (u *Uplinks) WantRetired(i store.Index, from item.DeviceID) {
	u.asking.cameBy(i, from)
	u.asking.atMate.Put(int(i), true)
	if l := u.to(from); l != nil {
		if a := l.asks.of[u.Store.Entry(i).Key]; a != nil && a.until == wire.LongAgo { // it has come, and was not stored
			a.restUntil = u.now
		}
	}
	if b := &u.asking.base; len(b.lacking) < maxLacking { // whatever its policy would fetch unasked
		b.lacking = append(b.lacking, i)
	}
	u.Stir()
}

// withMate adds that base to the links on which a version is asked for. It may have withheld it at first, and no other may have it.
func (u *Uplinks) withMate(i store.Index, likely []*link) []*link {
	if !u.asking.atMate.Has(int(i)) {
		return likely
	} else if l := u.to(u.asking.via[i]); l != nil && !slices.Contains(likely, l) {
		return append(slices.Clip(likely), l)
	}
	return likely
}

// mendsMate reports whether another base asks for a retired version, or a chunk of one. This base may have its last copy.
func (u *Uplinks) mendsMate(q *request) bool {
	i, known := u.Store.Find(cmp.Or(q.of.key, q.Key))
	return q.ofMate && known && u.Store.IsRetired(i)
}

// Mates yields the name of each base that a working link leads to, and the number of its run. The first is the same for as long as that works.
func (u *Uplinks) Mates(yield func(name string, session uint32) bool) {
	for l := range u.working {
		if item.IsBase(l.Peer.Device) && l.id != u.Identity.DeviceID && l == first(u.byFarEnd[l.id], (*link).works) &&
			!yield(l.Peer.Device, u.to(l.id).greeting.session) {
			return
		}
	}
}

// KeyOfMate returns the key of one that Mates has just yielded.
func (u *Uplinks) KeyOfMate(id item.DeviceID) [32]byte { return u.to(id).Peer.Key }
