package core

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// AgeError is how far out an age may be.
const AgeError = 2 * time.Second

func (n *Node) writer(clock Clock) *writing.Writer {
	n.store.Tick(n.at(clock), n.wall)
	return n.keeper.Writer.At(n.now, n.wall)
}

// Write starts a write, which ends in one WriteResult with the same id.
func (n *Node) Write(clock Clock, id uint64, r WriteRequest) {
	n.writer(clock).Write(id, r)
	n.watchInMemory(memoryWrite{id: id, key: n.ownKey(r.Name), deadline: n.now + r.Wait})
}

// CancelWrite drops a write whose client has gone. It then gets no result, and may be reported never to appear.
func (n *Node) CancelWrite(id uint64) (neverSigned bool) {
	n.memoryWrites = slices.DeleteFunc(n.memoryWrites, func(w memoryWrite) bool { return w.id == id })
	return n.keeper.Writer.Cancel(id)
}

// Note fixes the place in the order of a request that is not carried out. It needs no body.
func (n *Node) Note(clock Clock, r WriteRequest) { n.writer(clock).Note(r) }

// Accept gives a write that is to be queued its ticket, or else its answer. Queue or Unqueue must follow.
func (n *Node) Accept(clock Clock, r WriteRequest) (order.Ticket, WriteResult) {
	ticket, result := n.writer(clock).Accept(r)
	if result.Outcome == writing.Saved && n.lacksSecondDisk(n.ownKey(r.Name)) {
		result = onOneDisk
	}
	return ticket, n.markJoining(result)
}

func (n *Node) markJoining(result WriteResult) WriteResult {
	result.Joining = result.Outcome == writing.Saved && !n.news.Level()
	return result
}

// Queue has a write that is in the outbox saved when it can be. It ends in one WriteResult with this id.
func (n *Node) Queue(clock Clock, id uint64, r WriteRequest) {
	n.writer(clock).Queue(id, r)
	n.watchInMemory(memoryWrite{id: id, key: n.ownKey(r.Name), idempotencyKey: r.IdempotencyKey})
}

// Unqueue takes a queued write back, with no result. If that is for good, its repeats do nothing.
func (n *Node) Unqueue(idempotencyKey string, forGood bool) writing.Waiting {
	n.memoryWrites = slices.DeleteFunc(n.memoryWrites, func(w memoryWrite) bool { return w.idempotencyKey == idempotencyKey })
	return n.keeper.Writer.Withdraw(idempotencyKey, forGood)
}

// Waiting describes a queued write.
func (n *Node) Waiting(idempotencyKey string) writing.Waiting {
	return n.keeper.Writer.Waiting(idempotencyKey)
}

// Highest returns the highest version known of an own item, or 0.
func (n *Node) Highest(name string) item.Version {
	return n.keeper.Highest(n.ownKey(name))
}

// Tip returns the number of what a new write of an own item would be made over. A write that still waits has no version yet, but one that stands for it.
func (n *Node) Tip(name string) item.Version { return n.keeper.Writer.Tip(name) }

// Unconfirmed returns that write if it is signed and waits, or nil.
func (n *Node) Unconfirmed(name string) *item.Sealed { return n.keeper.Writer.Unconfirmed(name) }

// Evict frees about so much of a full disk, if it has that in copies. It reports whether it evicted any.
func (n *Node) Evict(bytes int) bool { return custodyHost{n}.Evict(bytes) }

// Guessed grows at each start, by how far the time switched off rests on the wall clock.
func (n *Node) Guessed() store.Guess { return n.store.Guessed() }
