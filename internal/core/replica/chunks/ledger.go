// Package chunks keeps the chunks of large versions for as long, and as firmly, as the lists that name them.
//
// Nothing about a chunk is decided by itself, or written down: its standing follows from the lists that are on this
// disk and the claims of the moment. So no crash, refusal or lost disk can leave one behind, or release one too soon.
package chunks

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// lingersFor is how long a chunk stays that nothing names, since a transfer that was broken off may go on.
const lingersFor = 10 * time.Minute

// suspectLingersFor is the same for one that a start has found, and that may be of a deleted body.
const suspectLingersFor = 30 * time.Second

// Standing is how firmly a chunk is held.
type Standing byte

// The standings. A chunk has the highest that anything gives it.
const (
	Unlisted Standing = iota
	Listed            // it may be evicted like any copy
	Kept              // only a backup can take its room
	Pinned            // it is synced, and never evicted
)

// Claim gives chunks a standing that no list on the disk does.
type Claim struct {
	Parts    []Part
	standing Standing
}

// Config joins a ledger to the rest of a device.
type Config struct {
	Store *store.Store
	Self  item.DeviceID
	// NoOutbox says that the claims of queued writes will not come, so that no own chunk is known to be spent.
	NoOutbox bool
	// Keeps reports whether an item's copy is not to be evicted, and SetKept says so of a chunk.
	Keeps   func(i store.Index) bool
	SetKept func(chunk store.Index, kept bool)
}

// Ledger is one device's account of its chunks.
type Ledger struct {
	Config
	claims  []*Claim
	lists   map[bodyID]*listed
	started bool // the chunks from before the start have been seen

	// These are made anew from the lists and claims.
	marked, settled bool
	standings       map[item.Key]Standing
	unsure          map[item.Key]bool // items with a body that cannot be read, and may name any of their chunks
	lacking         []store.Body

	goesAt map[store.Index]time.Duration // when a chunk that is here is erased, unless something names it by then
	usedBy map[store.Index]item.Version  // the highest version whose list has named it, or else its item's when it was first seen
}

// New takes over the chunks in the store.
func New(c Config) *Ledger {
	return &Ledger{
		Config: c, lists: map[bodyID]*listed{},
		standings: map[item.Key]Standing{}, unsure: map[item.Key]bool{}, goesAt: map[store.Index]time.Duration{}, usedBy: map[store.Index]item.Version{},
	}
}

// Changed says that lists may have come or gone, or have other roles. It is also called about once a second.
func (l *Ledger) Changed() { l.marked, l.settled = false, false }

// ListChanged is Changed for one item's bodies, which costs nothing unless the item is large or has been.
func (l *Ledger) ListChanged(i store.Index) {
	if e := l.Store.Entry(i); e.Size > item.MaxBodyBytes || l.Store.HasChunks(e.Key) {
		l.Changed()
	}
}

// Claim holds some parts until Release.
func (l *Ledger) Claim(parts []Part, standing Standing) *Claim {
	c := &Claim{parts, standing}
	l.claims = append(l.claims, c)
	l.Changed()
	return c
}

// ClaimUnlisted holds, for the rest of this run, the own chunks that nothing names now.
func (l *Ledger) ClaimUnlisted() {
	var parts []Part
	for _, i := range l.Store.Chunks() {
		if key := l.Store.Entry(i).Key; l.owns(i) && l.Standing(key) == Unlisted {
			parts = append(parts, Part{Key: key})
		}
	}
	l.Claim(parts, Pinned)
}

// Extend adds a part to a claim.
func (l *Ledger) Extend(c *Claim, p Part) {
	c.Parts, l.standings[p.Key], l.settled = append(c.Parts, p), max(l.standings[p.Key], c.standing), false
}

// Release ends a claim, which may be nil.
func (l *Ledger) Release(c *Claim) {
	if at := slices.Index(l.claims, c); at >= 0 {
		l.claims = slices.Delete(l.claims, at, at+1)
		l.Changed()
	}
}

// Standing returns that of a chunk, whether or not it is here.
func (l *Ledger) Standing(key item.Key) Standing {
	l.mark()
	return l.standings[key]
}

// Lacking returns the current versions that are pinned or kept here, and lack chunks.
func (l *Ledger) Lacking() []store.Body {
	l.mark()
	return l.lacking
}

// Idle reports that the device has never known of a large version.
func (l *Ledger) Idle() bool {
	return l.Store.LargestSize() <= item.MaxBodyBytes && len(l.Store.Chunks())+len(l.claims) == 0
}

func (l *Ledger) mark() {
	if l.marked || l.Idle() {
		return
	}
	l.marked, l.lacking = true, nil
	clear(l.standings)
	clear(l.unsure)
	maps.DeleteFunc(l.lists, func(id bodyID, _ *listed) bool {
		_, here := l.Store.Body(id.index, id.version)
		return !here
	})
	for _, c := range l.claims {
		l.raise(c.Parts, c.standing)
	}
	for b := range l.Store.Bodies() {
		l.markList(b)
	}
	for _, b := range l.Store.Unread() {
		if b.Role != store.Copy && !l.Store.IsChunk(b.Index) {
			l.unsure[l.Store.Entry(b.Index).Key] = true
		}
	}
}

func (l *Ledger) markList(b store.Body) {
	e, standing := l.Store.Entry(b.Index), Pinned
	if !l.saysLarge(b) && !l.Store.HasChunks(e.Key) {
		return
	}
	if b.Role == store.Copy {
		if standing = Listed; l.Keeps(b.Index) {
			standing = Kept
		}
	}
	if standing == Listed && !l.Store.HasChunks(e.Key) {
		return // most devices have only the list
	}
	list := l.read(b)
	if list == nil {
		l.unsure[e.Key] = true
		return
	}
	l.raise(list.parts, standing)
	for _, p := range list.parts {
		if chunk, here := l.Held(p); here {
			l.usedBy[chunk.Index] = max(l.usedBy[chunk.Index], b.Version)
		}
	}
	t := l.Count(list.parts)
	if list.bytes = t.Stored + t.Lacking; t.Lacking > 0 && b.Version == e.Version {
		list.bytes = min(list.bytes, e.ChunkBytes())
	}
	if t.Lacking > 0 && standing >= Kept && b.Version == e.Version {
		l.lacking = append(l.lacking, b)
	}
}

func (l *Ledger) raise(parts []Part, standing Standing) {
	for _, p := range parts {
		l.standings[p.Key] = max(l.standings[p.Key], standing)
	}
}

// Put stores a verified chunk in the role that its standing calls for. The caller has made room.
func (l *Ledger) Put(now time.Duration, i store.Index, s *item.Sealed) error {
	b := store.Body{Index: i, Version: s.Version, Since: now}
	if l.Standing(s.Key()) == Pinned {
		b.Role = store.Pinned
	}
	l.settled = false
	return l.Store.Put(b, s)
}

// Settle gives every chunk that is here its role, and erases those that are of no more use.
func (l *Ledger) Settle(now time.Duration) {
	if l.settled || l.Idle() {
		return
	}
	l.mark()
	l.settled = true
	pinned := false
	for _, i := range l.Store.Chunks() {
		standing := l.standings[l.Store.Entry(i).Key]
		l.SetKept(i, standing == Kept)
		b, here := l.Store.Held(i)
		if of := l.Store.ItemOf(i); here && of != i && l.usedBy[i] == 0 { // its list may never come, or have been lost
			l.usedBy[i] = l.Store.Entry(of).Version
		}
		switch {
		case !here:
			delete(l.goesAt, i)
			delete(l.usedBy, i)
		case standing == Pinned && b.Role == store.Copy:
			pinned = l.pin(b) || pinned
		case standing < Pinned && l.mayBeListed(i):
		case l.isSpent(now, b, standing):
			_ = l.Store.Remove(i, b.Version) // it is gone even so
		case standing < Pinned && b.Role == store.Pinned && !l.owns(i):
			b.Role = store.Copy
			_ = l.Store.Update(b) // the next tick tries again
		}
	}
	if l.started = true; pinned {
		l.Store.Flush()
	}
}

// pin writes a copy again, to be synced. It leaves the rest for later once the disk is busy, so that writes find it free.
func (l *Ledger) pin(b store.Body) bool {
	if l.Store.Backlogged() {
		l.settled = false
		return false
	}
	b.Role = store.Pinned
	return l.Store.Update(b) == nil // the next tick tries again
}

func (l *Ledger) owns(i store.Index) bool { return l.Store.Entry(i).OwnerID == l.Self }

// mayBeListed reports whether a list that is lost, unreadable or not loaded may name a chunk.
func (l *Ledger) mayBeListed(i store.Index) bool {
	if l.NoOutbox && l.owns(i) {
		return true
	}
	if l.standings[l.Store.Entry(i).Key] != Unlisted && !l.unsure[l.Store.ItemKey(i)] {
		return false
	}
	of := l.Store.ItemOf(i)
	return l.unsure[l.Store.ItemKey(i)] || l.Store.Strays() > 0 || of != i && l.Store.Misses(of, l.Store.Entry(of).Version)
}

// isSpent reports whether a chunk is to be erased. Own ones cannot be evicted, so they linger only after a start.
func (l *Ledger) isSpent(now time.Duration, b store.Body, standing Standing) bool {
	goesAt, seen := l.goesAt[b.Index]
	if standing != Unlisted && l.owns(b.Index) {
		goesAt = now
	} else if standing == Unlisted && !l.started && l.WasDeleted(l.Store.ItemOf(b.Index), 1) {
		goesAt = now + suspectLingersFor
	} else if standing != Unlisted || !seen {
		goesAt = now + lingersFor
	}
	l.goesAt[b.Index] = goesAt
	return standing == Unlisted && (now >= goesAt || l.isOutdated(b.Index) || l.Store.Shortfall() > 0 && !l.owns(b.Index))
}

// isOutdated reports whether no list that may yet come is likely to name a chunk.
func (l *Ledger) isOutdated(chunk store.Index) bool {
	of, used := l.Store.ItemOf(chunk), l.usedBy[chunk]
	held, _ := l.Store.Held(of)
	e := l.Store.Entry(of)
	return e.Deleted || used != 0 && used < e.Version && (e.Size <= item.MaxBodyBytes || held.Version == e.Version || l.WasDeleted(of, used))
}

// WasDeleted reports whether a deletion has followed a version, even if the name is in use again.
func (l *Ledger) WasDeleted(i store.Index, version item.Version) bool {
	return l.Store.Entry(i).Deleted || l.Store.WasDeleted(i, version)
}

// Shed erases the chunks that only linger, since the disk is full. It reports whether there were any.
func (l *Ledger) Shed() (shed bool) {
	l.mark()
	for _, i := range l.Store.Chunks() {
		if b, here := l.Store.Held(i); here && l.standings[l.Store.Entry(i).Key] == Unlisted && !l.mayBeListed(i) {
			_, shed = l.Store.Remove(i, b.Version), true // it is gone even so
		}
	}
	return shed
}
