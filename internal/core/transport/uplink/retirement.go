package uplink

import (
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
func (u *Uplinks) Retract(retired []store.Index) {
	if len(retired) == 0 {
		return
	}
	for _, l := range u.open {
		if l.backlog != nil && l.backlog.compare.rows != nil {
			l.backlog = nil
			u.end(l, End{Reason: "an order of the office has come while the catalogs were compared"})
		} else if l.backlog != nil {
			l.backlog.drop(retired)
		}
	}
	u.resting = slices.DeleteFunc(u.resting, func(b *backlog) bool {
		b.drop(retired)
		return !b.compared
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

// TellRetired has a base tell another of a retired version. That outdates no copy, and so has no deadline.
func (u *Uplinks) TellRetired(to item.DeviceID, i store.Index) {
	if l := u.to(to); l != nil {
		l.backlog.add(u.now, i, place{ages, true})
	}
}

// WantRetired has a base fetch such a version.
func (u *Uplinks) WantRetired(i store.Index, from item.DeviceID) {
	u.asking.cameBy(i, from)
	if b := &u.asking.base; len(b.lacking) < maxLacking { // whatever its policy would fetch unasked
		b.lacking = append(b.lacking, i)
	}
	u.Stir()
}

// Mate returns the name of a base that a working link leads to, and the number of its run. It is the same one for as long as that works.
func (u *Uplinks) Mate() (name string, session uint32) {
	for l := range u.working {
		if item.IsBase(l.Peer.Device) && l.id != u.Identity.DeviceID {
			return l.Peer.Device, u.to(l.id).greeting.session
		}
	}
	return "", 0
}
