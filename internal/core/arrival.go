package core

import (
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// transferHost decides what becomes of the versions on the air.
type transferHost struct{ *Node }

func (n transferHost) Aired(now time.Duration, a transfer.Airing) { n.exchange.Aired(now, a) }

func (n transferHost) AllUnpackText(now time.Duration) bool { return n.presence.AllUnpackText(now) }

func (n transferHost) Unsolved(rider store.Index) { n.inventory.Disown(rider) }

func (n transferHost) Wants(ref transfer.Ref, forMe bool, grade air.Grade) bool {
	if n.exchange.Collecting(ref) || n.keeper.Listens(ref.Key) {
		return true
	}
	i, known := n.store.Find(ref.Key)
	if !known || int(i) >= n.items {
		return !n.config.Plain // its notice is about to come
	}
	if held, _ := n.store.Held(i); held.Version >= ref.Version {
		return false
	}
	if ref.Version > n.store.Entry(i).Version && n.group.Contains(n.store.Entry(i).OwnerID) {
		return true // this device may be asked to be its third holder
	}
	n.overhear(i, grade)
	return forMe || n.exchange.Wanted(n.now, i) || n.chunks.Standing(ref.Key) >= chunks.Kept || n.cache.Welcomes(i)
}

func (n transferHost) Welcomes(ref transfer.Ref) bool {
	i, known := n.store.Find(ref.Key)
	return known && n.store.Entry(i).Version == ref.Version && !n.holdsCurrent(i) && n.cache.Wished(i) && n.cache.Welcomes(i)
}

func (n transferHost) FixedBytes() int64 { return n.cache.FixedBytes() }

func (n transferHost) Arrived(now time.Duration, s *item.Sealed) bool {
	if s.IsChunk() {
		n.chunkArrived(s)
		return true
	}
	key := s.Key()
	if ref := (transfer.Ref{Key: key, Version: s.Version}); n.exchange.Collecting(ref) || n.uplinks.Collecting(ref) {
		n.exchange.Abandon(key)
		n.keeper.Collected(now, s)
		n.carryOut()
	}
	i, known := n.store.Find(key)
	if !known || n.store.Entry(i).Version < s.Version {
		return false
	}
	if e := n.store.Entry(i); e.OwnerID == n.self && e.Version == s.Version && n.isPending(i, s.Version) {
		return false // the news may be false, and this device may have rebuilt the body from its own delta. Only a receipt pins it
	}
	if n.store.Entry(i).Version == s.Version && !s.Deleted {
		n.noteNewItems()
		if _, here := n.store.Body(i, s.Version); n.holdings.listed || !here { // or what a start finds on the disk would pass for fetched
			n.holdings.fetched = append(n.holdings.fetched, transfer.Ref{Key: key, Version: s.Version})
		}
		// Put in a full cache only for a waiting read, it would evict a better copy and then, as the lowest, let in any other.
		if waited := len(n.reads.waiting[key]) > 0; !n.config.Plain || waited || n.cache.Wished(i) || n.cache.Expects(i) {
			n.admit(i, s, waited && (n.cache.Floor() == 0 || s.IsLarge()))
		}
		n.inventory.Update(i)
		n.exchange.Arrived(now, i)
		n.uplinks.Arrived(key)
		n.askToPassOn(i)
	}
	return true
}

func (n transferHost) DeltaArrived(now time.Duration, ref transfer.Ref) {
	if i, known := n.store.Find(ref.Key); known && n.store.Entry(i).Version == ref.Version {
		n.exchange.Arrived(now, i)
		n.uplinks.Changed(ref.Key)
	}
}

// admit stores a verified body of the catalog's version, if it is needed or the cache welcomes it.
func (n *Node) admit(i store.Index, s *item.Sealed, needed bool) (stored bool) {
	if n.keeper.HeedCommit(&s.Commit); n.holdsCurrent(i) {
		return true
	}
	e := n.store.Entry(i)
	if n.store.Place(i) != s.Place || n.store.Type(i) != s.Type {
		_, _ = n.store.Learn(store.ListingOf(s, e.SavedAt)) // the item is known, so the catalog cannot be too full
	}
	if n.keeper.Arrived(i, s); n.renews(i, s) {
		n.stir(e.Key)
		return true
	}
	old, _ := n.store.Held(i)
	grows := int64(len(s.Bytes))
	if needed = needed || old.Version == s.Version; old.Role == store.Copy || old.Version == s.Version { // it has just taken the place of a pin
		grows -= int64(old.Bytes)
	}
	if (needed || n.cache.Welcomes(i)) && (e.OwnerID == n.self || n.store.Room() >= grows && n.cache.RoomFor(i, grows)) {
		err := n.keeper.Admit(n.now, i, s)
		if n.carryOut(); err == nil && n.holdsCurrent(i) {
			n.cache.Stored(i)
			n.serveWaiting(s) // now, since the next arrival may evict it
			return true
		}
	}
	n.cache.Declined(i)
	// Older bytes are of no more use.
	if old, ok := n.store.Held(i); ok && old.Role == store.Copy {
		_ = n.store.Remove(i, old.Version) // it is gone even so
	}
	n.serveWaiting(s)
	return false
}

// learned follows up a rise in the catalog.
func (n *Node) learned(now, since time.Duration, i store.Index) {
	e := n.store.Entry(i)
	n.noteFarName(i)
	n.noteNewItems()
	n.noteVersion(i)
	n.doubted.forget(i) // that was of the version before
	n.overheardUntil.Delete(int(i))
	n.output.News = true
	n.uplinks.Learned(now, since, i, n.urgent(i))
	n.exchange.Learned(now, i)
	n.inventory.Superseded(i)
	if n.keeper.Learned(now, i); e.Deleted { // which comes with the news, and which a board never reads
		if deletion := n.store.Tombstone(i); deletion != nil {
			n.keeper.HeedCommit(&deletion.Commit)
		}
	}
	wanted := n.takeDuty(i)
	n.transfers.Learned(now, transfer.Ref{Key: e.Key, Version: e.Version}, e.Deleted)
	n.exchange.Arrived(now, i)
	if n.pursue(i, wanted); n.provident {
		n.exchange.Fresh(now, i)
	}
	n.holdings.touch(i)
	n.stir(e.Key)
}

// pursue goes after the current version of an item that is held, kept or otherwise wanted.
func (n *Node) pursue(i store.Index, wanted bool) {
	e := n.store.Entry(i)
	if held, holds := n.store.Held(i); !e.Deleted && held.Version < e.Version && !n.isHidden(i) && (wanted || holds || n.cache.Kept(i)) {
		n.exchange.Pursue(n.now, i)
	}
}

// keepWithinBudget evicts copies for the transfers that were asked for, or drops transfers if backups leave no room.
func (n *Node) keepWithinBudget() {
	if budget := n.config.BudgetBytes; n.usedBytes() > budget {
		n.transfers.Shed(n.now, n.uplinks.PartialBytes())
		n.cache.MakeRoom(n.usedBytes()-n.store.UsedBytes()-(budget-n.view.BudgetBytes), -1)
		if byLink := n.uplinks.PartialBytes(); byLink > 0 && n.usedBytes() > budget { // backups have some of the room for transfers
			n.transfers.Shed(n.now, byLink+n.transfers.ScratchBytes-int(budget-n.store.UsedBytes()))
		}
		n.transfers.Confine(int(max(budget-n.store.UsedBytes(), 0)))
		n.uplinks.Confine(int(budget-n.store.UsedBytes()) - n.transfers.ScratchUsed())
	}
}
