package core

import (
	"errors"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/transport/exchange"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// ErrChunkGone means that a chunk has left the device since its list was read.
var ErrChunkGone = errors.New("a part of the body is no longer on this device")

// Claim keeps the chunks of a large write on the disk, while nothing else may.
type Claim = chunks.Claim

func (n *Node) startChunks() {
	n.chunks = chunks.New(chunks.Config{
		Store: n.store, Self: n.self, NoOutbox: n.config.NoOutbox,
		Keeps: func(i store.Index) bool { return n.cache.Kept(i) || n.cache.Spared(i) || n.uplinks.IsBase() },
		SetKept: func(chunk store.Index, kept bool) {
			if n.cache.Kept(chunk) != kept {
				n.cache.SetKept(chunk, kept)
			}
		},
	})
	n.cache.InUse = func(i store.Index) bool {
		return n.fetching.importing && n.fetching.imported.has(i) ||
			slices.ContainsFunc(n.fetching.list, func(f *fetch) bool { return f.item == i && !f.ahead })
	}
	n.cache.Importing = func() bool { return n.fetching.importing }
	n.fetching.worth, n.fetching.filling = map[store.Index]float32{}, map[store.Index]bool{}
}

// Claim holds a request's chunks until Release. For one that has no body yet, AddChunk brings them.
func (n *Node) Claim(r WriteRequest) *Claim {
	return n.chunks.Claim(r.Parts(n.config.Identity.Device), chunks.Pinned)
}

// ClaimUnlisted is for a start at which some queued write cannot be read. It keeps the chunks that may be of that one.
func (n *Node) ClaimUnlisted() { n.chunks.ClaimUnlisted() }

// Release ends a claim.
func (n *Node) Release(c *Claim) { n.chunks.Release(c) }

// AddChunk stores a chunk that this device has sealed. It is durable after the next Flush.
func (n *Node) AddChunk(clock Clock, c *Claim, s *item.Sealed) error {
	of, chunk, _ := item.ParseChunkName(s.Name)
	i, err := n.store.LearnChunk(s.Owner, of, chunk)
	if err != nil {
		return err
	}
	n.chunks.Extend(c, chunks.Part{Chunk: chunk, Key: s.Key()})
	if held, _ := n.store.Held(i); held.Role == store.Pinned && n.readsCurrent(i) {
		return nil
	}
	return n.chunks.Put(n.at(clock), i, s)
}

// Chunk returns one chunk of an item. It keeps the rest of what is being read with it a while longer.
func (n *Node) Chunk(clock Clock, owner, name string, c item.Chunk) (*item.Sealed, error) {
	of := item.KeyOf(owner, name)
	key := item.KeyOf(owner, c.Name(of))
	n.holdOn(n.at(clock), chunks.Part{Chunk: c, Key: key})
	for _, f := range n.fetching.list {
		if s := f.chunkInHand(key); s != nil {
			return s, nil
		}
	}
	i, known := n.store.Find(key)
	if !known {
		return nil, ErrChunkGone
	}
	s, err := n.store.GetSoon(i, item.ChunkVersion)
	if err != nil {
		return nil, errors.Join(ErrChunkGone, err)
	}
	return s, nil
}

func (n *Node) holdOn(now time.Duration, p chunks.Part) {
	for _, f := range n.fetching.list {
		if !f.ahead && slices.Contains(f.parts, p) {
			f.heldUntil = now + heldFor
		}
	}
}

// hold keeps a version's chunks here as a read does, while a file is written or read.
func (n *Node) hold(i store.Index, s *item.Sealed) {
	if s != nil && s.IsLarge() && s.Version == n.store.Entry(i).Version {
		f := n.fetchOf(i, s.Version, chunks.Parts(s), false)
		if f.heldUntil = n.now + heldFor; f.fileDone == nil {
			f.fileDone = f.lend()
		}
	}
}

// UseFile says that an import or export begins. Once none is under way, what they have held may be evicted.
func (n *Node) UseFile() (done func()) {
	n.settleChunks() // a stopped device has yet to find which are kept
	n.fetching.files++
	return func() {
		if n.fetching.files--; n.fetching.files > 0 {
			return
		}
		n.fetching.imported = nil
		n.endFetches(func(f *fetch) bool {
			if f.fileDone == nil {
				return false
			}
			f.fileDone()
			f.fileDone = nil
			return f.lent == 0 && n.now >= f.wantedUntil
		})
		n.settleChunks()
	}
}

// holdsWhole is holdsCurrent, and for a large version all its chunks too.
func (n *Node) holdsWhole(i store.Index) bool {
	held, holds := n.store.Held(i)
	return holds && held.Version == n.store.Entry(i).Version && !n.chunks.Lacks(held)
}

// settleChunks has the chunks follow their lists at once.
func (n *Node) settleChunks() { n.chunks.Settle(n.now) }

func (n *Node) collectChunk(c holding.CollectChunk) {
	if n.isFar(c.From) {
		n.uplinks.CollectChunk(n.now, c.Key, c.From, c.Of, c.Lacking)
	} else {
		n.exchange.CollectChunk(n.now, c.Key, c.From, exchange.Whole{Key: c.Of, Lacking: c.Lacking})
	}
}

// chunkArrived takes a verified chunk from the air. One that was only overheard gets an entry only if there is room to spare.
func (n *Node) chunkArrived(s *item.Sealed) {
	n.exchange.Abandon(s.Key())
	n.uplinks.Changed(s.Key())
	n.keeper.OverheardChunk(s)
	if _, known := n.store.Find(s.Key()); !known && n.chunks.Standing(s.Key()) == chunks.Unlisted && (!n.provident || n.cache.Floor() > 0) {
		return
	}
	if i, _ := n.admitChunk(s, false); i >= 0 {
		n.exchange.Arrived(n.now, i)
	}
}

// admitChunk stores a verified chunk, if it is needed or the cache welcomes it. It returns its entry, or -1.
func (n *Node) admitChunk(s *item.Sealed, needed bool) (_ store.Index, stored bool) {
	of, chunk, _ := item.ParseChunkName(s.Name)
	i, err := n.store.LearnChunk(s.Owner, of, chunk)
	if err != nil {
		return -1, false
	}
	n.noteNewItems()
	standing, bytes := n.chunks.Standing(s.Key()), int64(len(s.Bytes))
	n.chunks.SetKept(i, standing == chunks.Kept)
	switch needed = needed || standing == chunks.Kept || n.fetching.worth[i] > 0; {
	case n.holdsCurrent(i):
		return i, true
	case standing == chunks.Pinned:
		stored = n.keeper.TakeChunk(n.now, i, s)
		n.carryOut()
	case (needed || n.cache.Welcomes(i)) && n.store.Room() >= bytes && n.cache.RoomFor(i, bytes):
		if stored = n.chunks.Put(n.now, i, s) == nil; stored {
			n.cache.Stored(i)
		}
	}
	if stored {
		n.chunkStored(of)
	}
	return i, stored
}

// importChunk takes a chunk from a file, if a list here names it. The version that it is of may be outdated.
func (n *Node) importChunk(s *item.Sealed) (fresh bool, err error) {
	if i, known := n.store.Find(s.Key()); known && n.readsCurrent(i) {
		n.chunks.SetKept(i, n.chunks.Standing(s.Key()) == chunks.Kept) // at once, or the file's next chunk could evict it
		return false, nil
	}
	of, chunk, _ := item.ParseChunkName(s.Name)
	if n.holdOn(n.now, chunks.Part{Chunk: chunk, Key: s.Key()}); n.chunks.Standing(s.Key()) == chunks.Unlisted {
		return false, nil
	}
	if id := n.config.Identity; s.Owner == id.Device && s.MatchesDigest() { // an unpacked export has no signatures of chunks
		s = id.Seal(chunk.Commit(of), s.Body())
	}
	if err := n.config.Identity.Verify(s); err != nil {
		return false, err
	}
	if _, stored := n.admitChunk(s.Packed(), true); !stored {
		return false, n.whyNotStored(s)
	}
	return true, nil
}

// syncChunks has the next Flush cover the copies among an item's chunks.
func (n *Node) syncChunks(key item.Key) {
	if !n.store.HasChunks(key) {
		return
	}
	for _, i := range n.store.Chunks() {
		if n.store.ItemKey(i) == key {
			n.store.SyncCopy(i)
		}
	}
}
