package news

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// A page is one owner's part of a catalog, and its head is the sum of that. A tally says in which lots an old gap
// may hide news. The heads of those lots name the owners: a page that is as it has once been here hides none.
const (
	// headsAfter leaves time for two tries before a gap causes doubt. Most gaps close sooner, and cost no heads.
	headsAfter, headsEvery = 25 * time.Second, 6 * time.Second
	// headsLast is how long a lot's heads are good enough for their gap.
	headsLast = 3 * headsEvery

	headBytes = 4 + 8
	// A span lists all owners of a lot from one ID to another.
	spanBytes = 1 + 4 + 4 + 1
)

type head struct {
	owner item.DeviceID
	sum   uint64
}

// heads are those that a gap's neighbour has told, by lot.
type heads struct {
	run  uint32
	lots [lots]lotHeads
	// The spans that have come of one more lot.
	lot     int
	next    item.DeviceID
	partial lotHeads
}

// lotHeads are the heads that this catalog did not include.
type lotHeads struct {
	told    bool
	at      time.Duration
	unknown []head
}

// headTrade is a device's asking for heads, and what it owes.
type headTrade struct {
	askAt  time.Duration
	owed   owners
	next   item.DeviceID // in the first of those lots
	sentAt [lots]time.Duration

	past      map[head]bool // before the remembered changes
	pastCount uint64
}

// HasHadPage reports whether this catalog includes a page with the given sum, since its own is or has lately been the same.
func (n *News) HasHadPage(owner item.DeviceID, sum uint64) bool {
	if sum == 0 || sum == n.Store.PageSum(owner) {
		return true
	}
	t := &n.pages.heads
	if t.pastCount != n.count {
		t.past, t.pastCount = map[head]bool{}, n.count
		undone := map[item.DeviceID]uint64{}
		for back := range n.changes {
			c := n.changeBack(back)
			e := n.Store.Entry(c.index)
			undone[e.OwnerID] ^= store.PageChange(e.Key, c.from, c.to)
			t.past[head{e.OwnerID, n.Store.PageSum(e.OwnerID) ^ undone[e.OwnerID]}] = true
		}
	}
	return t.past[head{owner, sum}]
}

// Beyond returns the owners of which a neighbour may have had news, at a time, that this catalog still lacks.
// A later state of one run includes its earlier ones, so all that the neighbour has told since then counts.
func (n *News) Beyond(peer item.DeviceID, at time.Duration) claims.Owners {
	g := n.gaps.byPeer[peer]
	if last, ok := n.gaps.included[peer]; ok && last.at >= at {
		return claims.Owners{}
	} else if g == nil {
		return claims.All()
	}
	known := g.agreed.since(at)
	var unknown []item.DeviceID
	for lot := range (g.heads.since(g.run, at) &^ known).each {
		l := &g.heads.lots[lot]
		l.unknown, known = slices.DeleteFunc(l.unknown, func(h head) bool { return n.HasHadPage(h.owner, h.sum) }), known|1<<lot
		for _, h := range l.unknown {
			unknown = append(unknown, h.owner)
		}
	}
	return claims.InLots(uint32(^known)).Or(claims.Of(unknown...))
}

// since returns the lots whose heads one run has told at a time or later.
func (hs *heads) since(run uint32, at time.Duration) (told owners) {
	if hs == nil || hs.run != run {
		return 0
	}
	for lot, l := range hs.lots {
		told |= owners(b2i(l.told && l.at >= at)) << lot
	}
	return told
}

// askForHeads asks about the oldest gap that is nearing doubt. All who have a gap to that neighbour use the answer.
func (n *News) askForHeads(now time.Duration) {
	t := &n.pages.heads
	if now < t.askAt {
		return
	}
	t.askAt = now + time.Second
	for _, g := range n.gaps.list {
		if !g.counts || g.theirs.copied || n.fills() || now < n.begun(g)+headsAfter || now > g.heardAt+silentAfter || n.jam > 0 {
			continue
		}
		if open := ^(g.agreed.since(now-headsLast) | g.heads.since(g.run, now-headsLast)); open != 0 {
			w := n.beginPages(opWantHeads)
			w.Fixed(uint64(g.peer), 4)
			open.write(w)
			n.Out.Add(wire.Pages, *w)
			t.askAt = now + headsEvery
			return
		}
	}
}

func (n *News) hearWantHeads(now time.Duration, r *wire.Reader) {
	t := &n.pages.heads
	if to, wanted := item.DeviceID(r.Fixed(4)), readOwners(r); r.OK() && to == n.self && t.owed == 0 {
		for lot := range wanted.each {
			if t.sentAt[lot] == 0 || now >= t.sentAt[lot]+headsEvery/2 {
				t.owed, t.sentAt[lot] = t.owed|1<<lot, now
			}
		}
	}
}

func (n *News) sendHeads(frames int) {
	t := &n.pages.heads
	for ; frames > 0 && t.owed != 0; frames-- {
		w := n.beginPages(opHeads)
		for lot := range t.owed.each {
			room := (noticeRoom - len(*w) - spanBytes) / headBytes
			if room < 1 {
				break
			}
			listed, last := n.ownersOf(lot, t.next), item.DeviceID(math.MaxUint32)
			if len(listed) > room {
				listed, last = listed[:room], listed[room-1]
			}
			writeSpan(w, lot, t.next, last, listed, n.Store.PageSum)
			if t.next = last + 1; t.next != 0 {
				break
			}
			t.owed &^= 1 << lot
		}
		n.Out.Add(wire.Pages, *w)
	}
}

// ownersOf returns those of a lot from an ID on, in order.
func (n *News) ownersOf(lot int, first item.DeviceID) (listed []item.DeviceID) {
	for owner := range n.Store.Owners {
		if claims.LotOf(owner) == lot && owner >= first {
			listed = append(listed, owner)
		}
	}
	slices.Sort(listed)
	return slices.Compact(listed)
}

func writeSpan(w *wire.Writer, lot int, first, last item.DeviceID, listed []item.DeviceID, sumOf func(item.DeviceID) uint64) {
	w.Uint(uint64(lot))
	w.Fixed(uint64(first), 4)
	w.Fixed(uint64(last), 4)
	w.Uint(uint64(len(listed)))
	for _, owner := range listed {
		w.Fixed(uint64(owner), 4)
		w.Fixed(sumOf(owner), 8)
	}
}

func (n *News) hearHeads(heardAt time.Duration, from item.DeviceID, r *wire.Reader) {
	g, l := n.gaps.byPeer[from], n.Links.Link(from)
	if g == nil || l == nil {
		return
	}
	if run, _ := l.Run(); g.heads == nil || g.heads.run != run {
		g.heads = &heads{run: run}
	}
	for hs := g.heads; r.More(); {
		lot, first, last := int(r.Uint(lots-1)), item.DeviceID(r.Fixed(4)), item.DeviceID(r.Fixed(4))
		if first == 0 {
			hs.lot, hs.next, hs.partial = lot, 0, lotHeads{told: true, at: heardAt}
		}
		follows := hs.partial.told && hs.lot == lot && hs.next == first && len(hs.partial.unknown) < store.MaxOwners
		for range r.Uint(wire.MaxMessageBytes / headBytes) {
			if h := (head{item.DeviceID(r.Fixed(4)), r.Fixed(8)}); follows && !n.HasHadPage(h.owner, h.sum) {
				hs.partial.unknown = append(hs.partial.unknown, h)
			}
		}
		if hs.next = last + 1; !r.OK() || !follows {
			hs.partial = lotHeads{}
		} else if hs.next == 0 {
			hs.lots[lot], hs.partial = hs.partial, lotHeads{}
		}
	}
}
