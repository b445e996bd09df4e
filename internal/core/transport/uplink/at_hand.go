package uplink

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Until a base has everything, it asks blindly, and on busy air a van finds little of that. What a van comes to hold is what its site reads most,
// and takes no air to send. So it names those items, and the base asks for them besides. See journal/far-reads.md.

const (
	// kindAtHand lists their keys.
	kindAtHand kind = 72
	// Longer bodies would keep the link full, and so delay the wants of reads.
	atHandBytes = 16_000
	// maxAtHand bounds the list at either end. The base's passes find the rest.
	maxAtHand   = 4096
	atHandEvery = time.Second
)

// atHand are the items that a van has yet to name, or that a base has yet to ask it for.
type atHand struct {
	items  []store.Index
	toldAt time.Duration
}

func (h *atHand) add(i store.Index) {
	if len(h.items) < maxAtHand {
		h.items = append(h.items, i)
	}
}

func (l *link) leadsToBase() bool { return item.SiteOf(l.Peer.Device) == item.AllSites && !l.LAN }

// noteAtHand follows a version that has arrived.
func (u *Uplinks) noteAtHand(key item.Key) {
	home := item.HomeOf(u.Identity.Device)
	if home == "" {
		return
	}
	for l := range u.working {
		if i, known := u.Store.Find(key); known && l.leadsToBase() && item.AtHome(u.Store.Owner(i), home) && !u.lacks(i) && u.bytesOf(i) <= atHandBytes {
			l.atHand.add(i)
		}
	}
}

func (u *Uplinks) tellAtHand(l *link, d *draft) {
	h := &l.atHand
	if len(h.items) == 0 || !l.leadsToBase() || u.now < h.toldAt+atHandEvery {
		return
	}
	var w wire.Writer
	for ; len(h.items) > 0 && len(w) < d.room(); h.items = h.items[1:] {
		w.Fixed(uint64(u.Store.Entry(h.items[0]).Key), 8)
	}
	if len(w) > 0 {
		d.add(kindAtHand, w)
	}
	if len(h.items) == 0 {
		h.toldAt = u.now
	}
}

func (u *Uplinks) hearAtHand(l *link, r *wire.Reader) {
	for r.More() {
		if i, known := u.Store.Find(item.Key(r.Fixed(8))); known && r.OK() && u.IsBase() && !l.leadsToBase() && u.lacks(i) {
			l.atHand.add(i)
			u.Stir()
		}
	}
}

// askAtHand takes the places of chunks, since the blind wants keep all of theirs.
func (u *Uplinks) askAtHand(l *link) {
	for h := &l.atHand; len(h.items) > 0 && !l.leadsToBase() && !u.swamped(); h.items = h.items[1:] {
		i := h.items[0]
		if u.lacks(i) && u.hasRoomFor(i) && !u.isAskedAtHand(u.refOf(i)) && !u.askOn(l, claim{Ref: u.refOf(i), class: Filling, reads: oldReads, until: u.now + askLife}) {
			return
		}
	}
}

// isAskedAtHand reports whether another van is about to send a version, since all that have overheard it name it.
func (u *Uplinks) isAskedAtHand(ref transfer.Ref) bool {
	return slices.ContainsFunc(u.open, func(l *link) bool {
		a := l.asks.of[ref.Key]
		return a != nil && a.Ref == ref && a.class == Filling && a.stands(u.now)
	})
}
