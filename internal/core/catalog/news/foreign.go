package news

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Filters go down the catalog by version, since what two devices differ in is mostly new. But the names that a site has looked up at other
// sites are of any age. A few hundred of those are too many for a sketch, and lie all over a catalog that takes a hundred filters.
// They are few in all, so whoever finds many differences also sends filters of those names alone. journal/doubt-by-site.md has the measurements.

const (
	// With more parts than this, they are much of the catalog.
	maxForeignParts = 16
	foreignPerPart  = 8 * (noticeRoom - 32) / roomyFilterBits
	// foreignEvery leaves an answer the time to come.
	foreignEvery = 3 * time.Second
)

// foreignAsk is a device's asking for the other sites' names.
type foreignAsk struct {
	peer        item.DeviceID
	next, parts int
	dueAt       time.Duration // the earliest for another round
}

func (n *News) foreignSlots() (site item.DeviceID, slots []slot) {
	site, items := n.Sites.Foreign()
	for _, i := range items {
		if n.order.version(i) != 0 {
			slots = append(slots, n.order.slot(i))
		}
	}
	return site, slots
}

// askForForeign begins a round, unless one has just been sent or heard.
func (n *News) askForForeign(now time.Duration, peer item.DeviceID) {
	a, g := &n.pages.foreign, n.gaps.byPeer[peer]
	if now < a.dueAt || g == nil || g.foreign == 0 || n.fills() {
		return
	}
	a.dueAt = now + foreignEvery
	if _, slots := n.foreignSlots(); len(slots) < maxForeignParts*foreignPerPart {
		a.peer, a.next, a.parts = peer, 0, 1+len(slots)/foreignPerPart
	}
}

// stepForeign sends so many filters at most.
func (n *News) stepForeign(now time.Duration, frames int) {
	a := &n.pages.foreign
	if c := &n.compare; c.due != wire.Never && now >= a.dueAt {
		if g := n.gaps.byPeer[c.peer]; g != nil && g.foreign > 0 && (c.method == byFilter || c.blurred || g.foreign > n.Sites.ForeignNames()+fruitfulAnswer) {
			n.askForForeign(now, c.peer)
		}
	}
	if frames <= 0 || a.next == a.parts {
		return
	}
	site, slots := n.foreignSlots()
	for ; frames > 0 && a.next < a.parts; frames, a.next = frames-1, a.next+1 {
		var ids []uint64
		for _, s := range slots {
			if id := n.idIn(s); id%uint64(a.parts) == uint64(a.next) {
				ids = append(ids, id)
			}
		}
		f, w := filter{n.Rand.Uint32(), make([]byte, min(len(ids), foreignPerPart)*roomyFilterBits/8+1)}, n.beginPages(opForeign)
		for _, id := range ids {
			f.add(id)
		}
		w.Fixed(uint64(a.peer), 4)
		w.Fixed(uint64(site), 4)
		w.Uint(uint64(a.parts))
		w.Uint(uint64(a.next))
		w.Uint(uint64(len(ids)))
		w.Fixed(uint64(f.salt), 4)
		w.Raw(f.bits)
		n.Out.Add(wire.Pages, *w)
	}
}

func (n *News) hearForeign(now time.Duration, from item.DeviceID, r *wire.Reader) {
	to, theirSite := item.DeviceID(r.Fixed(4)), item.DeviceID(r.Fixed(4))
	parts, part, unmatched := r.Uint(maxForeignParts), r.Uint(maxForeignParts), int(r.Uint(store.MaxEntries))
	f, a := filter{uint32(r.Fixed(4)), r.Rest()}, &n.pages.foreign
	if !r.OK() || len(f.bits) == 0 || part >= parts || n.Sites == nil {
		return
	}
	if to != n.self { // its answer may do for this device too
		a.dueAt = max(a.dueAt, now+wire.Between(n.Rand, foreignEvery/3, foreignEvery))
		return
	}
	site, slots := n.foreignSlots()
	if site != theirSite {
		return
	}
	var lacked []store.Index
	for _, s := range slots {
		switch id := n.idIn(s); {
		case id%parts != part:
		case f.has(id):
			unmatched--
		case len(lacked) < noticesPerAnswer/int(parts):
			lacked = append(lacked, s.index)
		}
	}
	for _, i := range lacked {
		n.flood.addAsked(i, now, from, len(lacked)*int(parts) > backlogNotices, true)
	}
	if unmatched*int(parts) >= fruitfulAnswer {
		n.askForForeign(now, from)
	}
}
