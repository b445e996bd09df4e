package news

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// A retired version is no news. The store may list it, but the digest and all else here go on as if it had never been.

// tagSpared is a further field of a notice. It has the number of an order under which the version stays, though it is within a limit.
const tagSpared field.Tag = 70

// Retirement is what the news needs of the office's order.
type Retirement interface {
	// Takes reports whether a notice is to be listed. sparedBy is its tagSpared, or 0.
	Takes(l store.Listing, sparedBy uint32) bool
	// SparedBy returns the tagSpared for an item's notice, or 0.
	SparedBy(i store.Index) uint32
	// Listed follows the rise of an entry to a retired version.
	Listed(now time.Duration, i store.Index)
}

func (n *News) sparing(i store.Index) (fields field.List) {
	if n.Retirement == nil {
		return ""
	}
	if serial := n.Retirement.SparedBy(i); serial != 0 {
		var w wire.Writer
		w.Uint(uint64(serial))
		return fields.With(tagSpared, string(w))
	}
	return ""
}

func readSparing(fields field.List) (serial uint32) {
	if value, found := fields.Value(tagSpared); found {
		r := wire.NewReader([]byte(value))
		return uint32(r.Uint(math.MaxUint32))
	}
	return 0
}

// retiredVersion returns the store's version of an item if that is retired, and otherwise 0.
func (n *News) retiredVersion(l store.Listing) item.Version {
	if n.Store.Retired() == 0 {
		return 0
	}
	if i, known := n.Store.Find(item.KeyOf(l.Owner, l.Name)); known && n.Store.IsRetired(i) {
		return n.Store.Entry(i).Version
	}
	return 0
}

// dateRetired takes a better age for a retired version.
func (n *News) dateRetired(now time.Duration, i store.Index, v *notice) {
	if n.Store.Retired() > 0 && n.Store.IsRetired(i) && n.Store.Entry(i).Key == v.key && n.Store.Entry(i).Version == v.Version && n.betterAge(now, i, v) > 0 {
		n.takeAge(now, i, v)
	}
}

// staysRetired follows the listing of a version, over one that was retired or 0.
func (n *News) staysRetired(now time.Duration, i store.Index, was item.Version, guess store.Guess) bool {
	if n.Store.Rejudge(i); !n.Store.IsRetired(i) {
		return false
	}
	if n.Store.Entry(i).Version > was {
		n.Store.SetGuess(i, guess)
		n.Retirement.Listed(now, i)
	}
	return true
}

// Restore makes news of a retired entry that the rule no longer covers, and tells the neighbours.
func (n *News) Restore(now time.Duration, i store.Index) {
	if n.Store.IsRetired(i) && n.Store.Rejudge(i) {
		n.rose(now, now, i, 0, n.Store.Guess(i), named)
		q := n.flood.add(i, now, false)
		q.forced, q.describe, q.tellings = true, true, max(firstTellings, n.tellings)
	}
}

// Retract applies a new rule to all entries, and returns those that it retires.
func (n *News) Retract(now time.Duration, covers store.Rule) (retired []store.Index) {
	for at := range n.changes {
		c := &n.changes[at]
		e, name := n.Store.Entry(c.index), n.Store.Name(c.index)
		for _, version := range [...]*item.Version{&c.from, &c.to} {
			if covers(e.OwnerID, name, e.Key, *version) {
				*version = 0
			}
		}
	}
	for i := range store.Index(n.Store.Len()) {
		if n.Store.IsRetired(i) {
			n.Restore(now, i)
		} else if n.Store.Rejudge(i) {
			n.withdraw(i)
			retired = append(retired, i)
		}
	}
	n.afterWithdrawing(now)
	return retired
}

func (n *News) withdraw(i store.Index) {
	n.order.withdraw(i)
	n.ages.note(i, false)
	delete(n.flood.waiting, i)
	delete(n.lateness.arrivals, i)
	delete(n.pages.atStart, i)
	delete(n.pedigree.unsourced, i)
}

func (n *News) afterWithdrawing(now time.Duration) {
	n.order.sorted = slices.DeleteFunc(n.order.sorted, func(i store.Index) bool { return n.order.version(i) == 0 })
	clear(n.bases)
	n.pages.heads.pastCount = math.MaxUint64
	for _, g := range n.gaps.list {
		g.lead = 0
	}
	n.levelDue = now
}

// withdraw takes an item's version out of all sums.
func (o *order) withdraw(i store.Index) {
	if o.version(i) == 0 {
		return
	}
	e := o.catalog.Entry(i)
	o.digest.toggle(e.Key, e.Version)
	o.sketches[partOf(e.Key)].count(e.Key, e.Version, minus)
	o.mass -= uint64(e.Version >> item.VersionRandomBits)
	o.lots[claims.LotOf(e.OwnerID)] ^= item.VersionHash(e.Key, e.Version)
	o.tags[i], o.listed = 0, o.listed-1
}
