package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/storage/store"
)

// A traveller stows the names that its next site has no use for (package sites). As for a retired version, all here goes on as if they had never been.
// So any notice of such an item seems to be news, and brings it back.

// IsReliedOn reports whether a neighbour may be waiting for more of this device's news than Stow leaves. It would then have made a claim,
// on this device or on a mate that stands for it.
func (n *News) IsReliedOn(now time.Duration) bool {
	return n.changesSince(now-maxClaim) == rememberedChanges || n.claims.HasAnyOn(func(subject item.DeviceID) bool {
		l := n.Links.Link(subject)
		return subject == n.self || l != nil && l.Age > claims.MakeAfter
	})
}

// Stow takes items of which the device holds nothing out of the news, and returns how many. What has come in the last minute may still be on its way to a mate.
func (n *News) Stow(now time.Duration, items []store.Index) int {
	var recent sparse.Set
	for back := range n.changesSince(now - maxClaim) {
		recent.Put(int(n.changeBack(back).index), true)
	}
	items = slices.DeleteFunc(items, func(i store.Index) bool { return recent.Has(int(i)) })
	for _, i := range items {
		n.withdraw(i)
		n.Store.Stow(i, true)
	}
	for at := range n.changes {
		if c := &n.changes[at]; n.Store.IsStowed(c.index) {
			c.from, c.to = 0, 0
		}
	}
	clear(n.gaps.included)
	clear(n.gaps.quoted)
	n.pages.proof, n.pages.verdicts.bySum = proof{}, nil
	n.order.copied = n.order.copied && n.order.wasEmpty
	n.afterWithdrawing(now)
	return len(items)
}

// Unstow makes news of a stowed item again. With tell, the neighbours are told at once.
func (n *News) Unstow(now time.Duration, i store.Index, tell bool) {
	if !n.Store.IsStowed(i) {
		return
	}
	if n.unstow(now, now, i); tell {
		q := n.flood.add(i, now, false)
		q.forced, q.describe, q.tellings = true, true, max(firstTellings, n.tellings)
		n.pages.proof.await(n.order.slot(i), now)
	}
}

func (n *News) unstow(now, since time.Duration, i store.Index) {
	n.Store.Stow(i, false)
	n.rose(now, since, i, 0, n.Store.Guess(i), named)
}

// stowsAtLeast reports whether a notice is of a stowed item, and brings no higher version.
func (n *News) stowsAtLeast(i store.Index, key item.Key, version item.Version) bool {
	return n.Store.IsStowed(i) && n.Store.Entry(i).Key == key && n.Store.Entry(i).Version >= version
}
