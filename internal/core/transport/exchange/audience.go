package exchange

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"

	"example.com/cairn/internal/core/cache/inventory"
	"example.com/cairn/internal/core/peers/group"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// worstLink is the poorest link over which a neighbour counts as a listener.
	worstLink = 0.12
	// usableLink is one over which an item is fetched rather than looked for further.
	usableLink = 0.55

	// A neighbour that reaches sameListeners of this device's shares its voice. Any other overlaps with it by strangerOverlap.
	strangerOverlap = 0.3
	// frontierShare is how near a member's best link to another group must come to the best of all.
	frontierShare = 0.75
	sameListeners = 0.75
)

// listener is a neighbour as a sender sees it.
type listener struct {
	id        item.DeviceID
	group     uint32
	quality   float32
	overlap   float32
	inventory *inventory.Neighbour // nil if it is not known
}

func (l *listener) holds(i store.Index) bool { return l.inventory != nil && l.inventory.Holds(i) }

// crew is the listeners of one group, the best link first.
type crew struct {
	group     uint32
	listeners []listener
}

func (c *crew) holds(i store.Index) bool {
	for at := range c.listeners {
		if c.listeners[at].holds(i) {
			return true
		}
	}
	return false
}

// audience is who would hear this device, as of the last tick.
type audience struct {
	listeners      []listener
	crews          []crew
	byID           sparse.ByID[item.DeviceID, listener]
	group          uint32 // this device's
	members        int    // of it, this device included
	strangers      link.Mask
	frontier       float32 // the best link to another group
	bestFrontier   float32 // that a member has lately told
	bestFrontierAt time.Duration
	oneVoice       bool // there are so many neighbours that no two groups can speak at once
	surveyedAt     time.Duration
	arrivals       uint32
	changedAt      time.Duration // when a link last became good
}

func (x *Exchange) survey(now time.Duration) {
	a := &x.audience
	a.listeners, a.crews, a.group = a.listeners[:0], a.crews[:0], x.Host.GroupOf(x.Self)
	a.members, a.strangers, a.frontier = 1, x.Links.Good(), 0
	if x.Inventory.Linked != nil && x.Inventory.Linked() {
		a.frontier = 1
	}
	for _, l := range x.Links.Neighbours() {
		heard := listener{id: l.ID, group: x.Host.GroupOf(l.ID), quality: float32(l.Quality()), overlap: -1, inventory: x.Inventory.Of(l.ID)}
		if heard.group == a.group {
			a.members, a.strangers = a.members+1, a.strangers.Without(x.Links.MaskOf(l.ID))
		} else {
			a.frontier = max(a.frontier, heard.quality)
		}
		if heard.inventory != nil && heard.inventory.Linked { // other sites lie beyond it
			a.strangers, a.frontier = a.strangers.With(x.Links.MaskOf(l.ID).And(x.Links.Good())), max(a.frontier, heard.quality)
		}
		a.listeners = append(a.listeners, heard)
	}
	slices.SortFunc(a.listeners, func(p, q listener) int {
		return cmp.Or(cmp.Compare(p.group, q.group), cmp.Compare(q.quality, p.quality), cmp.Compare(p.id, q.id))
	})
	a.byID.Clear()
	first := 0
	a.oneVoice, a.surveyedAt = len(a.listeners) > group.MaxMembers*2, now
	for at := range a.listeners {
		l := &a.listeners[at]
		if a.byID.Put(l.id, l); at+1 == len(a.listeners) || a.listeners[at+1].group != l.group {
			a.crews, first = append(a.crews, crew{l.group, a.listeners[first : at+1]}), at+1
		}
	}
	if arrivals := x.Links.Arrivals(); arrivals != a.arrivals {
		a.arrivals, a.changedAt = arrivals, now
	}
}

func (a *audience) frontierByte() byte { return byte(a.frontier * math.MaxUint8) }

func (a *audience) heardFrontier(now time.Duration, frontier float32) {
	if frontier >= a.bestFrontier || now > a.bestFrontierAt+spreadFor {
		a.bestFrontier, a.bestFrontierAt = frontier, now
	}
}

// atFrontier reports whether this device is among the members who are best placed to ask over poor links.
func (a *audience) atFrontier(now time.Duration) bool {
	return a.frontier >= worstLink && (now > a.bestFrontierAt+spreadFor || a.frontier >= a.bestFrontier*frontierShare)
}

func (a *audience) crew(group uint32) *crew {
	at, found := slices.BinarySearchFunc(a.crews, group, func(c crew, group uint32) int { return cmp.Compare(c.group, group) })
	if !found {
		return nil
	}
	return &a.crews[at]
}

func (a *audience) member(id item.DeviceID) bool {
	l := a.byID.Get(id)
	return l != nil && l.group == a.group
}

// Overlap says how far a neighbour's listeners are this device's. At 1 the two speak in turn.
func (x *Exchange) Overlap(id item.DeviceID) float32 {
	l := x.audience.byID.Get(id)
	if x.audience.oneVoice {
		return 1
	} else if l == nil {
		return strangerOverlap
	}
	if l.overlap < 0 {
		l.overlap = strangerOverlap
		if shared := x.Links.Covered(id).Count(); l.group == x.audience.group || float32(shared) >= sameListeners*float32(x.Links.Good().Count()) {
			l.overlap = 1
		}
	}
	return l.overlap
}

// source describes the holders of an item in reach.
type source struct {
	best    *listener // the one with the best link, or nil
	inGroup bool
	holders int
}

func (s source) usable() bool { return s.inGroup || s.best != nil && s.best.quality >= usableLink }

func (x *Exchange) source(now time.Duration, i store.Index) (s source) {
	if e := x.table.find(i); e != nil && now < e.inGroupAt+spreadFor {
		s.inGroup = true
	}
	if i = x.Store.ItemOf(i); !x.Inventory.Near(i) { // only whole versions are told of
		return s
	}
	for some := range slices.Chunk(x.audience.listeners, 64) {
		for holders := holdersAmong(some, i); holders != 0; holders &= holders - 1 {
			l := &some[bits.TrailingZeros64(holders)]
			s.holders, s.inGroup = s.holders+1, s.inGroup || l.group == x.audience.group
			if s.best == nil || l.quality > s.best.quality {
				s.best = l
			}
		}
	}
	return s
}

// holdersAmong has a bit for each of up to 64 listeners. It does not branch on their answers, so the processor fetches all at once.
func holdersAmong(listeners []listener, i store.Index) (holders uint64) {
	for at := range listeners {
		holders |= listeners[at].inventory.Word(int(i/64)) >> (uint(i) % 64) & 1 << (uint(at) % 64)
	}
	return holders
}

// Copies yields the other members that have said that they hold an item's current version, the best link first.
func (x *Exchange) Copies(i store.Index) iter.Seq[item.DeviceID] {
	return func(yield func(item.DeviceID) bool) {
		c := x.audience.crew(x.audience.group)
		for at := 0; c != nil && at < len(c.listeners); at++ {
			if l := &c.listeners[at]; l.holds(i) && !yield(l.id) {
				return
			}
		}
	}
}

// InReach reports whether a neighbour with a usable link has said that it holds an item's current version.
func (x *Exchange) InReach(i store.Index) bool { return x.source(wire.Never, i).usable() }

// Holder returns the best of those, or 0.
func (x *Exchange) Holder(i store.Index) item.DeviceID {
	if best := x.source(wire.Never, i).best; best != nil && best.quality >= usableLink {
		return best.id
	}
	return 0
}

// InGroup reports whether another member has said that it holds an item's current version.
func (x *Exchange) InGroup(i store.Index) bool { return x.source(wire.Never, i).inGroup }
