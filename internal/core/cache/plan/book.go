package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// maxFollowed is every keep and forecast that the members of the largest crew can give while apart.
	maxFollowed = maxKeeps + 2*maxShared*MaxCrew
	// maxWithdrawn bounds the withdrawals that are remembered for members who missed them.
	maxWithdrawn = 256
)

// Config joins a book to the rest of a device.
type Config struct {
	Device  string
	Rand    *rand.Rand
	Hears   func(item.DeviceID) bool // it is a neighbour
	Catalog func(Selection) []Entry
}

// Book holds a device's crew, and the plans that it follows. It is not safe for concurrent use.
type Book struct {
	Config
	plans     []Plan
	withdrawn []ID  // the oldest first
	room      int64 // for this device's portion; negative until it has had one
	changed   bool
	roster
	sharing
	rollCall
}

// New returns an empty book.
func New(c Config) *Book {
	return &Book{
		Config: c, room: -roomUnit, roster: roster{toldAt: wire.LongAgo}, rollCall: newRollCall(),
		sharing: sharing{speakAt: wire.Never, spokeAt: wire.LongAgo, listedAt: wire.LongAgo},
	}
}

// Plans returns the plans by kind and selection. Of those that members gave in the same words, it returns one.
func (b *Book) Plans() []Plan {
	plans := slices.Clone(b.plans)
	slices.SortFunc(plans, func(a, b Plan) int {
		return cmp.Or(
			cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Prefix, b.Prefix), cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.WithinM, b.WithinM),
			cmp.Compare(a.Near.Lat, b.Near.Lat), cmp.Compare(a.Near.Lon, b.Near.Lon), cmp.Compare(b.Until, a.Until), cmp.Compare(a.ID, b.ID))
	})
	return slices.CompactFunc(plans, Plan.alike)
}

// Empty reports whether there is no plan.
func (b *Book) Empty() bool { return len(b.plans) == 0 }

// Covers reports whether an item is to be kept, and whether it is expected to be read.
func (b *Book) Covers(owner, name string, place item.Place) (kept, expected bool) {
	for at := range b.plans {
		if p := &b.plans[at]; p.Covers(owner, name, place) {
			kept, expected = kept || p.Kind != Forecast, expected || p.Kind == Forecast
		}
	}
	return kept, expected
}

// Changed reports whether the crew or the plans have changed since it was last called.
func (b *Book) Changed() (changed bool) {
	changed, b.changed = b.changed, false
	return changed
}

// Tick ends the forecasts that have run out. Call it once a second.
func (b *Book) Tick(now time.Duration) {
	b.drop(func(p Plan) bool { return p.ended(now) })
	b.calls = slices.DeleteFunc(b.calls, func(c *call) bool { return now > c.wantedAt+reportLasts })
}

// Give adds a plan of this device's, and reports false if there are too many keeps. A keep that is there
// already stays as it is. A forecast gets its new end, or else makes room by withdrawing the one that ends soonest.
func (b *Book) Give(now time.Duration, kind Kind, s Selection, lasts time.Duration) (Plan, bool) {
	p := Plan{Selection: s.Canonical(), ID: ID(b.Rand.Uint32()), Kind: kind, Author: b.Device}
	others := slices.DeleteFunc(b.Plans(), func(other Plan) bool { return other.Kind != kind })
	at, full := slices.IndexFunc(others, p.alike), len(others) >= kind.Limit()
	switch {
	case kind != Forecast && at >= 0:
		return others[at], true
	case kind != Forecast && full:
		return Plan{}, false
	case at >= 0:
		b.Withdraw(now, others[at].ID)
	case full:
		b.Withdraw(now, slices.MinFunc(others, func(a, b Plan) int { return cmp.Compare(a.Until, b.Until) }).ID)
	}
	if kind == Forecast {
		p.Until = now + min(lasts, MaxForecast)
	}
	if !b.follow(p) {
		return Plan{}, false
	}
	if kind != Keep {
		b.toTell, b.speakAt = addID(b.toTell, p.ID), now
	}
	return p, true
}

// follow heeds no kind's limit. Members that are apart can each give up to it, and all must end with the same plans.
func (b *Book) follow(p Plan) bool {
	if len(b.plans) >= maxFollowed {
		return false
	}
	b.plans, b.changed = append(b.plans, p), true
	return true
}

// Withdraw ends a plan, and any in the same words, for good and for the whole crew. It reports whether there was one.
func (b *Book) Withdraw(now time.Duration, id ID) (found bool) {
	p := b.find(id)
	if p == nil {
		return false
	}
	alike := p.alike
	for _, other := range b.plans {
		if alike(other) && other.Kind != Keep {
			b.remember(other.ID)
			b.toTell, b.speakAt = addID(b.toTell, other.ID), now
		}
	}
	b.drop(alike)
	return true
}

// carryInto makes the shared plans a new crew's own, so that ending one does not end it for a crew that has split off.
// Members that shared a plan give it the same new ID, and so do those that knew of its withdrawal.
func (b *Book) carryInto(crew ID) {
	renumber := func(id ID) ID { return ID(item.Rendezvous(item.Key(id), item.DeviceID(crew)) >> 32) }
	withdrawn := b.withdrawn
	b.withdrawn = nil
	for _, id := range withdrawn {
		b.remember(id) // a member that misses this naming takes the old ID into the next
		b.remember(renumber(id))
	}
	for at := range b.plans {
		if p := &b.plans[at]; p.Kind != Keep {
			b.remember(p.ID) // and so would bring a second copy of the plan, which no withdrawal names
			p.ID = renumber(p.ID)
		}
	}
	b.toAsk, b.toTell = nil, nil
}

func (b *Book) dropShared() {
	b.drop(func(p Plan) bool { return p.Kind != Keep })
	b.withdrawn, b.toAsk, b.toTell = nil, nil, nil
}

func (b *Book) remember(withdrawn ID) {
	b.withdrawn, b.changed = addID(b.withdrawn, withdrawn), true
	b.withdrawn = b.withdrawn[max(len(b.withdrawn)-maxWithdrawn, 0):]
}

func (b *Book) drop(goes func(Plan) bool) {
	before := len(b.plans)
	b.plans = slices.DeleteFunc(b.plans, goes)
	b.changed = b.changed || len(b.plans) < before
}

func (b *Book) find(id ID) *Plan {
	for at := range b.plans {
		if b.plans[at].ID == id {
			return &b.plans[at]
		}
	}
	return nil
}

func addID(ids []ID, id ID) []ID {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
}

func withoutID(ids []ID, id ID) []ID {
	return slices.DeleteFunc(ids, func(other ID) bool { return other == id })
}

// Saved is a book as it is kept on disk.
type Saved struct{ Plans, Crew []byte }

// Save returns what Restore takes.
func (b *Book) Save(now time.Duration) Saved {
	var w wire.Writer
	w.Int(int64(now))
	w.Uint(uint64(len(b.withdrawn)))
	for _, id := range b.withdrawn {
		w.Fixed(uint64(id), 4)
	}
	for _, p := range b.plans {
		p.write(&w, now)
	}
	return Saved{w, b.saveRoster(now)}
}

// Restore puts the book back to what Save returned, and forgets what it had still to say.
func (b *Book) Restore(now time.Duration, saved Saved) {
	*b = *New(b.Config)
	b.restoreRoster(now, saved.Crew)
	r := wire.NewReader(saved.Plans)
	savedAt := min(time.Duration(r.Int()), now)
	for range r.Uint(maxWithdrawn) {
		b.remember(ID(r.Fixed(4)))
	}
	for r.More() {
		if p := readPlan(&r, savedAt); r.OK() && !p.ended(now) {
			b.follow(p)
		}
	}
	b.changed = true
}
