package core

import (
	"slices"

	"example.com/cairn/internal/store"
)

// followDoubt withdraws the copies when the news says that they may be outdated, and offers them again afterwards.
func (n *Node) followDoubt() {
	doubt := n.news.InDoubt()
	if doubt == n.transfers.RepairsOnly {
		return
	}
	if n.transfers.RepairsOnly = doubt; doubt {
		if n.count("doubts", 1); n.counters["doubts"] == 1 {
			n.dropTornCopies()
		}
	}
	for b := range n.store.Bodies() {
		n.holdings.touch(b.Index)
	}
}

// dropTornCopies reads the copies from before the start, so that none that a power loss has torn is later offered anew.
func (n *Node) dropTornCopies() {
	for _, b := range slices.Collect(n.store.Bodies()) {
		if b.Role == store.Copy && b.Since <= n.startedAt {
			_, _ = n.store.Get(b.Index, b.Version) // the store drops a damaged body
		}
	}
}

// withholds reports whether the device would neither serve nor send its bytes of an item. Pinned
// ones are not served in doubt either, but they still go to a new backup.
func (n *Node) withholds(i store.Index) bool {
	held, _ := n.store.Held(i)
	return n.news.InDoubt() && held.Role != store.Pinned
}
