package core

import (
	"maps"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/presence"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// holdersAwaitedFor is how long after a start a holder that is not heard of may still bring what the disk has forgotten. Then it counts as lost.
	holdersAwaitedFor = 30 * time.Minute
	// agesDiffer is how much older another device may take a version to be.
	agesDiffer = time.Second
	memoryNote = "memory"
)

// memory is how far an owner can trust its disk to know the latest version of each of its items.
type memory struct {
	// inherited is the highest own version that is from before the disk was new, or the folder was last found to be a copy.
	inherited item.Version
	// Those that it has yet to hear of were saved before since, and are numbered below first unless a clock was wrong.
	since time.Duration
	first item.Version

	dated   []store.Index          // its items at the start that were saved after since, which follows the corrections of their ages
	unheard map[item.DeviceID]bool // holders of its items whose news it has not had since the start
}

// recall runs at each start. A copy of a folder shows, but an image of a whole card does not: only its holders can tell that it is old.
func (n *Node) recall() {
	m, whole, note := &n.memory, n.store.WholeSince(), wire.NewReader(n.store.Note(memoryNote))
	*m = memory{
		inherited: item.Version(note.Uint(uint64(item.MaxVersion))), first: item.Version(note.Uint(uint64(item.MaxVersion))),
		since: whole - time.Duration(note.Int()), unheard: map[item.DeviceID]bool{},
	}
	fresh := whole == n.startedAt && n.store.Len() == 0 || n.store.FoundCopied()
	if fresh {
		m.since, m.first = whole, item.Version(min(max(n.wall.Unix(), 0), item.LatestClockSecond))<<item.VersionRandomBits
	}
	for i := range store.Index(n.store.Len()) {
		switch e := n.store.Entry(i); {
		case e.OwnerID != n.self || e.Version == 0:
		case fresh || !note.OK() && e.SavedAt < m.since:
			m.inherited = max(m.inherited, e.Version)
		case e.SavedAt >= m.since:
			m.dated = append(m.dated, i)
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
	note.Uint(uint64(n.memory.first))
	note.Int(int64(n.store.WholeSince() - n.memory.since))
	n.store.SetNote(memoryNote, note)
}

// noteOwnVersion follows a rise in the catalog. A version that this disk has signed is on it before any device can tell of it.
// But a repeat, a restored version or an old text that is signed again is from before the disk, and later only its number shows that for sure.
func (n *Node) noteOwnVersion(i store.Index) {
	m, e := &n.memory, n.store.Entry(i)
	if e.OwnerID != n.self {
		return
	}
	if _, signed := n.store.Body(i, e.Version); signed && e.SavedAt >= m.since {
		m.first = min(m.first, e.Version>>item.VersionRandomBits<<item.VersionRandomBits)
	} else {
		m.inherited = max(m.inherited, e.Version)
	}
	n.noteMemory()
}

// followAges moves since back with the versions that came after it, once neighbours have told of time that the clock missed.
func (n *Node) followAges() {
	m := &n.memory
	for _, i := range m.dated {
		if e := n.store.Entry(i); e.Version > m.inherited && e.SavedAt-agesDiffer < m.since {
			m.since = e.SavedAt - agesDiffer
			n.noteMemory()
		}
	}
}

func (n *Node) hearOutHolders() {
	maps.DeleteFunc(n.memory.unheard, func(id item.DeviceID, _ bool) bool {
		return n.presence.CheckedAt(id) >= n.startedAt || n.now > n.startedAt+holdersAwaitedFor
	})
}

// vouching is the device's word to others, of the versions whose successors it knows.
func (n *Node) vouching() presence.Vouching {
	if !n.news.Level() || len(n.memory.unheard) > 0 {
		return presence.Vouching{From: n.now, Lowest: item.MaxVersion}
	}
	n.followAges()
	return presence.Vouching{From: n.memory.since, Lowest: max(n.memory.inherited+1, n.memory.first)}
}

// knowsLatest reports whether an item is the device's own, and no run that it has forgotten can have edited it.
// The number alone does not show that where an earlier release has signed a repeat or a restored version.
func (n *Node) knowsLatest(e *store.Entry) bool {
	m := &n.memory
	return e.OwnerID == n.self && e.Version > m.inherited && e.SavedAt >= m.since && (len(m.unheard) == 0 || e.SavedAt >= n.startedAt)
}

// levelWithOwnerAt returns when an item's version was last known to be its owner's latest.
func (n *Node) levelWithOwnerAt(i store.Index) time.Duration {
	e := n.store.Entry(i)
	if n.news.Level() && n.knowsLatest(e) {
		return n.now
	}
	if _, lostAt := n.presence.Starts(e.OwnerID); e.SavedAt < lostAt {
		return wire.LongAgo // word of the loss may have come after checks with the disk that had forgotten
	}
	return n.presence.VouchedAt(e.OwnerID, e.Version, e.SavedAt)
}
