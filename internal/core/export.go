package core

import (
	"errors"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Export returns an item's current version or deletion and its age, if it is on this device.
func (n *Node) Export(clock Clock, owner, name string) (s *item.Sealed, age time.Duration, ok bool) {
	now := n.at(clock)
	i, known := n.store.Find(item.KeyOf(owner, name))
	if !known {
		return nil, 0, false
	}
	e := n.store.Entry(i)
	if s = n.store.Tombstone(i); s == nil && (n.holdsWhole(i) || n.hasSavedPending(i)) {
		s, _ = n.store.GetSoon(i, e.Version) // the store drops and reports a damaged body
	}
	if n.hold(i, s); s != nil {
		n.keeper.HeedCommit(&s.Commit)
	}
	return s, max(now-e.SavedAt, 0), s != nil
}

// hasSavedPending reports whether the listed version is here as a write that the disk has yet to pin. News of it shows that it is saved.
func (n *Node) hasSavedPending(i store.Index) bool { return n.isPending(i, n.store.Entry(i).Version) }

// UnconfirmedItems counts the own items with a prefix that have a signed write above their current version. Another device may have saved that.
func (n *Node) UnconfirmedItems(prefix string) int {
	prefix, items := Selection{Prefix: prefix}.Canonical().Prefix, map[store.Index]bool{}
	for b := range n.store.Bodies() {
		if e := n.store.Entry(b.Index); b.Role == store.Pending && e.OwnerID == n.self && b.Version > e.Version && strings.HasPrefix(n.fullName(b.Index).look, prefix) {
			items[b.Index] = true
		}
	}
	return len(items)
}

// Witnesses returns the proof that an exported version has replaced those of much earlier runs, or nil.
func (n *Node) Witnesses(s *item.Sealed) []byte { return n.keeper.Shelf.ExportWitnesses(&s.Commit) }

// TakeWitnesses follows the import of that version.
func (n *Node) TakeWitnesses(witnesses []byte) { n.keeper.Shelf.ImportWitnesses(witnesses) }

// TakeDisplaced follows the import of an item of which the export's device told its readers so.
func (n *Node) TakeDisplaced(key item.Key, version item.Version, conflict bool) {
	n.keeper.ImportNotice(holding.VersionID{Key: key, Version: version}, conflict)
}

// TakeDiscard follows that of a version which was signed in conflict with one that has been discarded since.
func (n *Node) TakeDiscard(key item.Key, version item.Version) {
	n.keeper.ImportDiscard(holding.VersionID{Key: key, Version: version})
}

// Damage describes what has been found wrong with the folder since the start.
func (n *Node) Damage() []string { return n.store.Problems() }

// ImportFlag says more about a version that is imported.
type ImportFlag byte

// The flags.
const (
	AgeAtLeast ImportFlag = iota // its age is only a lower bound
	Vouched                      // a person trusts the file, as the source of this device's own items
	Accepted                     // a sound device had taken it, see IsAccepted
)

// Import takes a version that Export gave, here or on another device. It
// reports whether the device lacked it; a superseded version changes nothing.
func (n *Node) Import(clock Clock, sealed []byte, age time.Duration, flags ...ImportFlag) (fresh bool, err error) {
	now := n.at(clock)
	s, err := item.Parse(sealed)
	if err != nil {
		return false, err
	}
	n.fetching.importing = true
	defer func() { n.fetching.importing = false }()
	if s.IsChunk() {
		return n.importChunk(s)
	}
	if err := n.config.Identity.Verify(s); err != nil {
		return false, err
	}
	if err := n.checkImport(s); err != nil && !slices.Contains(flags, Accepted) && !(slices.Contains(flags, Vouched) && n.lacksOwn(s)) {
		return false, err
	}
	s = s.Packed()
	before, guess := n.news.Count(), store.GuessFor(age)
	if slices.Contains(flags, AgeAtLeast) {
		guess = store.BlindGuess(n.rand.Uint32())
	}
	if err := n.news.AnnounceGuessed(now, store.ListingOf(s, now-max(age, 0)), guess); err != nil {
		return false, err
	}
	i, _ := n.store.Find(s.Key())
	if n.fetching.files > 0 && n.store.Entry(i).Version == s.Version {
		n.fetching.imported.set(i, true)
	}
	if n.hold(i, s); s.Deleted || n.store.Entry(i).Version > s.Version || n.readsCurrent(i) {
		return n.news.Count() > before, nil
	}
	if !n.admit(i, s, true) {
		return false, n.whyNotStored(s)
	}
	n.keeper.Imported(i)
	return !n.isHidden(i), nil
}

// whyNotStored blames the disk or the budget for a version that was not taken.
func (n *Node) whyNotStored(s *item.Sealed) error {
	if trouble := n.store.Trouble(); trouble != "" {
		return errors.New(trouble)
	} else if n.store.Free() < int64(len(s.Bytes)) {
		return errors.New("the disk is too full")
	}
	return ErrNoRoom
}

// readsCurrent is holdsCurrent for bytes that have been checked. The store drops and reports a damaged body.
func (n *Node) readsCurrent(i store.Index) bool {
	if !n.holdsCurrent(i) {
		return false
	}
	_, err := n.store.Get(i, n.store.Entry(i).Version)
	return err == nil
}

// Has reports whether a version is held here, superseded, or left to the bases.
func (n *Node) Has(key item.Key, version item.Version) bool {
	i, known := n.store.Find(key)
	return known && (n.store.Entry(i).Version > version || n.store.Entry(i).Deleted || n.holdsWhole(i) || n.store.IsForgotten(i))
}

// Misses reports whether a version should be here, and is lost or cannot be read.
func (n *Node) Misses(key item.Key, version item.Version) bool {
	i, known := n.store.Find(key)
	if !known {
		return false
	}
	b, _ := n.store.Body(i, version)
	return n.store.Misses(i, version) || b.Role == store.Pending || b.Role != store.Copy && n.chunks.Lacks(b)
}

// lacksOwn reports whether s is the body of an own item's version in the catalog, which a sound device has thus accepted.
func (n *Node) lacksOwn(s *item.Sealed) bool {
	i, known := n.store.Find(s.Key())
	if !known || s.Deleted {
		return false
	}
	e := n.store.Entry(i)
	return e.OwnerID == n.self && e.Version == s.Version && !e.Deleted
}

// WithoutBackup counts this device's own current versions that have no second holder.
func (n *Node) WithoutBackup() (count int) {
	for b := range n.store.Bodies() {
		if e := n.store.Entry(b.Index); e.OwnerID == n.self && b.Role == store.Pinned && b.Version == e.Version && !n.isOnTwoDisks(b) {
			count++
		}
	}
	return count
}

// isOnTwoDisks reports whether a pinned body has a partner, and is past waiting for this device's own disk, or for a second other one if it has none.
func (n *Node) isOnTwoDisks(b store.Body) bool {
	onDisk, _ := n.store.OnDisk(b.Index, b.Version)
	return b.Partner != 0 && onDisk.Role == store.Pinned && !n.chunks.Lacks(b) && n.chunks.SyncedBody(b) && !n.lacksSecondDisk(n.store.Entry(b.Index).Key)
}

// SyncCopies has the next Flush cover these items' copies too.
func (n *Node) SyncCopies(keys []item.Key) {
	for _, key := range keys {
		if i, known := n.store.Find(key); known {
			n.store.SyncCopy(i)
			n.syncChunks(key)
		}
	}
}

// Unnamed counts the bodies that the disk fails to read, and of whose items nothing else is known.
func (n *Node) Unnamed() int { return n.store.Strays() }

// Displaced returns a saved body that its owner wrote over without having seen it.
func (n *Node) Displaced(owner, name string, version item.Version) (*item.Sealed, bool) {
	i, known := n.store.Find(item.KeyOf(owner, name))
	if !known {
		return nil, false
	}
	if b, ok := n.store.Body(i, version); !ok || !b.Role.SetAside() {
		return nil, false
	}
	s, err := n.store.Get(i, version)
	return s, err == nil && n.chunks.Count(chunks.Parts(s)).Lacking == 0
}

// DiscardDisplaced removes such a body, and reports whether there was one that may go.
func (n *Node) DiscardDisplaced(owner, name string, version item.Version) (found bool, err error) {
	if i, known := n.store.Find(item.KeyOf(owner, name)); known {
		return n.keeper.Discard(i, version)
	}
	return false, nil
}
