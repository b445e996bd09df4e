package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// maxWithdrawn bounds the withdrawals that are remembered for members who missed them.
const maxWithdrawn = 256

// Book holds the plans that a device follows. It is not safe for concurrent use.
type Book struct {
	plans     []followed
	withdrawn []ID // the oldest first
	changed   bool
	sharing
}

type followed struct {
	Plan
	backedAt time.Duration // when it was last the group's
}

// New returns the named device's empty book.
func New(device string, random *rand.Rand) *Book {
	return &Book{sharing: sharing{device: device, rand: random, reports: map[item.DeviceID]report{}}}
}

// Plans returns the plans by kind and selection.
func (b *Book) Plans() []Plan {
	plans := make([]Plan, len(b.plans))
	for at, f := range b.plans {
		plans[at] = f.Plan
	}
	slices.SortStableFunc(plans, func(a, b Plan) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Prefix, b.Prefix), cmp.Compare(a.Owner, b.Owner))
	})
	return plans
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

// Changed reports whether plans have come or gone since it was last called.
func (b *Book) Changed() (changed bool) {
	changed, b.changed = b.changed, false
	return changed
}

// Give adds a plan of this device's, and reports false if there are too many keeps.
// A keep that is there already stays as it is, and a forecast gets its new end.
func (b *Book) Give(now time.Duration, kind Kind, s Selection, lasts time.Duration) (Plan, bool) {
	p := Plan{Selection: s.Canonical(), ID: ID(b.rand.Uint32()), Kind: kind, Author: b.device}
	for _, old := range b.Plans() {
		if old.Kind != kind || old.Selection != p.Selection {
			continue
		}
		if kind != Forecast {
			return old, true
		}
		b.Withdraw(old.ID)
	}
	if kind == Forecast {
		p.Until = now + min(lasts, MaxForecast)
	}
	if !b.follow(now, p) {
		return Plan{}, false
	}
	if kind != Keep {
		b.toTell = addID(b.toTell, p.ID)
	}
	return p, true
}

// follow makes room for a forecast by withdrawing the one that ends soonest.
func (b *Book) follow(now time.Duration, p Plan) bool {
	alike := slices.DeleteFunc(b.Plans(), func(other Plan) bool { return other.Kind != p.Kind })
	if len(alike) >= p.Kind.Limit() {
		if p.Kind != Forecast {
			return false
		}
		b.Withdraw(slices.MinFunc(alike, func(a, b Plan) int { return cmp.Or(cmp.Compare(a.Until, b.Until), cmp.Compare(a.ID, b.ID)) }).ID)
	}
	b.plans, b.changed = append(b.plans, followed{p, now}), true
	return true
}

// Withdraw ends a plan for good, on every device that follows it, and reports whether this one did.
func (b *Book) Withdraw(id ID) (found bool) {
	p := b.find(id)
	if p != nil && p.Kind != Keep {
		b.remember(id)
		b.toTell = addID(b.toTell, id)
	}
	b.drop(func(f followed) bool { return f.ID == id })
	return p != nil
}

func (b *Book) remember(withdrawn ID) {
	b.withdrawn = addID(b.withdrawn, withdrawn)
	b.withdrawn = b.withdrawn[max(len(b.withdrawn)-maxWithdrawn, 0):]
}

func (b *Book) drop(goes func(followed) bool) {
	before := len(b.plans)
	b.plans = slices.DeleteFunc(b.plans, goes)
	b.changed = b.changed || len(b.plans) < before
}

func (b *Book) find(id ID) *Plan {
	for at := range b.plans {
		if b.plans[at].ID == id {
			return &b.plans[at].Plan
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

// Save returns the book as it is kept on disk.
func (b *Book) Save(now time.Duration) []byte {
	var w wire.Writer
	w.Int(int64(now))
	w.Uint(uint64(len(b.withdrawn)))
	for _, id := range b.withdrawn {
		w.Fixed(uint64(id), 4)
	}
	for _, f := range b.plans {
		f.write(&w, now)
	}
	return w
}

// Restore puts the book back to what Save returned.
func (b *Book) Restore(now time.Duration, saved []byte) {
	r := wire.NewReader(saved)
	savedAt := min(time.Duration(r.Int()), now)
	b.plans, b.withdrawn, b.changed = nil, nil, true
	for range r.Uint(maxWithdrawn) {
		b.remember(ID(r.Fixed(4)))
	}
	for r.More() {
		if p := readPlan(&r, savedAt); r.OK() && !p.ended(now) {
			b.follow(now, p)
		}
	}
}
