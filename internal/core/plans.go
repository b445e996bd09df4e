package core

import (
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/storage/store"
)

// inGroup reports whether another member of the radio's group holds an item's current version.
func (n *Node) inGroup(i store.Index) bool { return n.exchange.InGroup(i) }

// setKept is called when an item starts or stops being kept, and again when a kept one's version or body has changed.
func (n *Node) setKept(i store.Index) {
	if n.store.IsChunk(i) { // it is kept with its list
		return
	}
	if kept := n.plans.kept.has(i) || n.plans.portion.has(i); n.cache.Kept(i) != kept {
		if n.cache.SetKept(i, kept); kept {
			n.checkLater(i)
		}
	}
	n.pursue(i, false)
}

// setExpected is called, on every member, when a forecast starts or stops covering an item.
func (n *Node) setExpected(i store.Index, expected bool) {
	if n.demand.Expect(int(i), expected); expected {
		n.checkLater(i)
	}
}

// roomFor returns how much of the budget a copy of an item's current version takes.
func (n *Node) roomFor(i store.Index) int64 {
	e := n.store.Entry(i)
	return int64(transfer.WholeBytes(e) + n.chunks.Bytes(store.Body{Index: i, Version: e.Version}))
}
