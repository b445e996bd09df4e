package core

import (
	"maps"
	"time"

	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// holdersAwaitedFor is how long after a start a holder that is not heard of may still bring what the disk has forgotten. Then it counts as lost.
	holdersAwaitedFor = 30 * time.Minute
	memoryNote        = "memory"
	// confirmedWithin spares the word of an owner that is always writing. With vouchedFor it stays within the promised minute.
	confirmedWithin = time.Second
)

// memory says which of its own versions an owner has written itself, as new writes, and so knows every successor of.
type memory struct {
	inherited item.Version           // the highest that is no such write of this disk. A copy of the folder counts as another disk
	earlier   item.Version           // the highest that is none of this run
	unheard   map[item.DeviceID]bool // holders of its items whose news it has not had since the start
	wasLevel  bool                   // since the start. A pause ends the level, but brings no old disk
}

// recall runs at each start. A copy of a folder shows, but an image of a whole card does not: only its holders can tell that it is old.
func (n *Node) recall() {
	m, note := &n.memory, wire.NewReader(n.store.Note(memoryNote))
	*m = memory{inherited: item.Version(note.Uint(uint64(item.MaxVersion))), unheard: map[item.DeviceID]bool{}}
	for i := range store.Index(n.store.Len()) {
		e := n.store.Entry(i)
		if e.OwnerID != n.self {
			n.presence.Listed(e.OwnerID, e.Version, n.store.Sum(e.OwnerID))
			continue
		}
		if m.earlier = max(m.earlier, e.Version); n.store.FoundCopied() || !note.OK() && e.SavedAt < n.store.WholeSince() {
			m.inherited = max(m.inherited, e.Version)
		}
	}
	for b := range n.store.Bodies() {
		if b.Partner != 0 && b.Partner != n.self && n.store.Entry(b.Index).OwnerID == n.self {
			m.unheard[b.Partner] = true
		}
	}
	n.noteMemory()
}

func (n *Node) noteMemory() {
	var note wire.Writer
	note.Uint(uint64(n.memory.inherited))
	n.store.SetNote(memoryNote, note)
}

// noteVersion follows a rise in the catalog. A version that this disk has signed is on it before any device can tell of it.
// But a repeat, a restored version or an old text that is signed again stands where it was first sent.
func (n *Node) noteVersion(i store.Index) {
	m, e := &n.memory, n.store.Entry(i)
	if e.OwnerID != n.self {
		n.presence.Listed(e.OwnerID, e.Version, n.store.Sum(e.OwnerID))
		return
	}
	if _, signed := n.store.Body(i, e.Version); !signed || e.SavedAt < n.store.WholeSince() {
		m.inherited = max(m.inherited, e.Version)
		n.noteMemory()
	}
	if !n.isOfThisRun(i) {
		m.earlier = max(m.earlier, e.Version)
	}
}

func (n *Node) isOfThisRun(i store.Index) bool {
	e := n.store.Entry(i)
	return e.Version > n.memory.inherited && e.SavedAt >= n.startedAt && n.store.Guess(i) == store.Measured
}

func (n *Node) hearOutHolders() {
	n.memory.wasLevel = n.memory.wasLevel || n.news.Level()
	maps.DeleteFunc(n.memory.unheard, func(id item.DeviceID, _ bool) bool {
		return n.presence.CheckedAt(id) >= n.startedAt || n.now > n.startedAt+holdersAwaitedFor
	})
}

// vouching is the device's word on its own items.
func (n *Node) vouching() presence.Vouching {
	v := presence.Vouching{Sum: n.store.Sum(n.self), Disk: n.memory.inherited + 1, Run: n.memory.earlier + 1}
	if !n.news.Level() && !n.memory.wasLevel || len(n.memory.unheard) > 0 {
		v.Disk = v.Run
	}
	return v
}

// vouchingToOthers is void while a write is unconfirmed. A neighbour may have saved it, and the others cannot tell which item that outdates.
func (n *Node) vouchingToOthers() presence.Vouching {
	v := n.vouching()
	for b := range n.store.Bodies() {
		if b.Role != store.Pending || n.now <= b.SavedAt+confirmedWithin {
			continue
		}
		if e := n.store.Entry(b.Index); e.OwnerID == n.self && b.Version > e.Version {
			v.Sum = ^v.Sum // which no catalog has had
			break
		}
	}
	return v
}

// vouchedAt returns when its owner last called an item's version the latest, or wire.LongAgo, and whether the run that wrote it did.
func (n *Node) vouchedAt(i store.Index) (at time.Duration, byItsRun bool) {
	switch e := n.store.Entry(i); {
	case e.OwnerID != n.self:
		return n.presence.VouchedAt(e.OwnerID, e.Version)
	case n.isOfThisRun(i) || e.Version >= n.vouching().Disk:
		return n.now, e.Version > n.memory.earlier
	}
	return wire.LongAgo, false
}

// check returns how long ago this device was last known to have the owner's latest version, and whether that is only a lower bound.
func (n *Node) check(i store.Index) (ago time.Duration, atLeast bool) {
	e := n.store.Entry(i)
	at, byItsRun := n.vouchedAt(i)
	// Word of a loss may come after checks with the disk that had forgotten.
	if _, lostAt := n.presence.Starts(e.OwnerID); at <= e.SavedAt || !byItsRun && lostAt > wire.LongAgo {
		return max(n.now-e.SavedAt, 0), n.store.Guess(i).AtLeast()
	}
	return n.now - at, !byItsRun
}

func (n *Node) checked(i store.Index) time.Duration {
	ago, _ := n.check(i)
	return ago
}
