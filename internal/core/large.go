package core

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// wantedAtOnce chunks keep several hops busy, and fit what a relay holds in passing.
	wantedAtOnce = 4
	// aheadAtOnce is the same for what nobody waits for, whose wants are told more seldom.
	aheadAtOnce = 8
	// After stalledAfter with no piece of those, the next few are asked for. A holder in reach may have only some.
	stalledAfter = 4 * time.Second
	// A chunk crosses each link whole before it goes on, so a reader further on sees none of its pieces meanwhile.
	// byLinkWithin lets a usual one cross two links of 32 kbit/s.
	byLinkWithin = time.Minute
	// wantedFor is how long the fetching goes on after a read has ended, so that its repeat finds more.
	wantedFor = 10 * time.Second
	// heldFor is how long the chunks of a read are safe from eviction and from newer versions, while its client takes each.
	heldFor = time.Minute
	// mostAheadReads bounds what a version is worth that no read waits for, or an owner's lost photos would starve every read.
	mostAheadReads = 800
	// A price can stay above a large read for ever. So once one has had nothing for hungryAfter, each stall doubles its worth,
	// and each chunk that comes without one halves it. It then gets a chunk every few seconds, and no more.
	hungryAfter, mostDoublings = 12 * time.Second, 20
	// leastChunkReads is enough for a chunk to get idle air, or an idle link.
	leastChunkReads = 0.02
)

// fetch gets some chunks of one version, and holds them.
type fetch struct {
	item    store.Index
	version item.Version
	parts   []chunks.Part
	claim   *chunks.Claim
	inHand  []*item.Sealed // chunks of an answer that the disk may yet refuse, or has
	sealed  *item.Sealed   // the list, which need not be stored; nil if it has been all along
	ahead   bool           // no read has asked for it

	wantedUntil, heldUntil time.Duration
	next                   int           // the part from which on the lacking ones are asked for
	askedAt, cameAt        time.Duration // when it turned to those; when a piece last came
	fedAt                  time.Duration // when its reads began, or it last got a chunk
	doublings              int           // see hungryAfter
	unfit                  bool          // the budget has no room for the rest
	lent                   int           // to so many answers, whose clients may still be taking them
	fileDone               func()        // ends the lending to a file, or is nil
}

// lend holds the chunks for an answer, until heldUntil or the one call of done.
func (f *fetch) lend() (done func()) {
	f.lent++
	return func() { f.lent-- }
}

// fetching is the large versions that are being read or completed.
type fetching struct {
	list      []*fetch
	worth     map[store.Index]float32 // of the chunks that are asked for ahead
	filling   map[store.Index]bool    // those of them that only complete a base
	files     int                     // that are being imported or exported
	imported  flags                   // the items that those have brought. A file must evict other copies, not its own
	importing bool                    // just now. For anything else, such as a backup, those give way like any copy
	due       bool
	swept     bool // the chunks from before the start are being read back, or have been
}

// fetchOf finds or begins a fetch.
func (n *Node) fetchOf(i store.Index, version item.Version, parts []chunks.Part, ahead bool) *fetch {
	for _, f := range n.fetching.list {
		if f.item == i && f.version == version && f.ahead == ahead && slices.Equal(f.parts, parts) {
			return f
		}
	}
	standing := chunks.Kept
	if ahead && !n.cache.Kept(i) {
		standing = chunks.Listed
	}
	f := &fetch{item: i, version: version, parts: parts, claim: n.chunks.Claim(parts, standing), ahead: ahead, askedAt: n.now, cameAt: wire.LongAgo}
	n.fetching.list, n.fetching.due = append(n.fetching.list, f), true
	return f
}

// listInHand returns the list of an item's current version, if a fetch has it and the store does not.
func (n *Node) listInHand(i store.Index) *item.Sealed {
	for _, f := range n.fetching.list {
		if f.item == i && f.sealed != nil && f.version == n.store.Entry(i).Version && !n.holdsCurrent(i) {
			return f.sealed
		}
	}
	return nil
}

// renews reports whether a list must wait for its chunks before it is stored, since it would replace a whole older version.
// It does not wait if the budget has room for only one of the two.
func (n *Node) renews(i store.Index, s *item.Sealed) bool {
	old, holds := n.store.Held(i)
	if !s.IsLarge() || !holds || n.store.Entry(i).OwnerID == n.self || n.chunks.Lacks(old) {
		return false
	}
	parts := chunks.Parts(s)
	t, room := n.chunks.Count(parts), n.roomForChunks()
	if toCome := n.toCome(i, t); toCome > room && toCome <= room+n.chunks.Bytes(old) || t.Lacking == 0 {
		return false
	}
	f := n.fetchOf(i, s.Version, parts, true)
	f.sealed, f.heldUntil = s, n.now+2*tickEvery
	return true
}

// storeLists stores those in hand that need wait no longer.
func (n *Node) storeLists() {
	for _, f := range slices.Clone(n.fetching.list) {
		if s := f.sealed; s != nil && s == n.listInHand(f.item) && !n.renews(f.item, s) {
			n.admit(f.item, s, true)
		}
	}
}

func (n *Node) chunkStored(of item.Key) {
	for _, f := range n.fetching.list {
		if n.store.Entry(f.item).Key == of {
			if n.now < f.fedAt+stalledAfter {
				f.doublings = max(f.doublings-1, 0)
			}
			f.cameAt, f.fedAt, n.fetching.due = n.now, n.now, true
		}
	}
	n.storeLists()
}

// tickFetches begins those that complete what is pinned or kept, and ends those that have had their time.
func (n *Node) tickFetches() {
	if n.chunks.Changed(); n.chunks.Idle() {
		return
	}
	if !n.fetching.swept { // not at the start, where a device that only exports would wait for it
		n.fetching.swept = true
		n.chunks.VerifyAll()
	}
	for _, b := range n.chunks.Lacking() {
		n.fetchOf(b.Index, b.Version, n.chunks.PartsOfBody(b), true).heldUntil = n.now + 2*tickEvery
	}
	n.storeLists()
	for _, f := range n.fetching.list {
		if f.lent == 0 {
			f.inHand = nil
		}
	}
	n.endFetches(func(f *fetch) bool {
		return n.now >= f.heldUntil || n.chunks.WasDeleted(f.item, f.version) || f.ahead && n.isOutdated(f)
	})
	n.fetching.due = true
	n.meterTransfers()
}

func (n *Node) isOutdated(f *fetch) bool { return f.version != n.store.Entry(f.item).Version }

func (n *Node) endFetches(ends func(*fetch) bool) {
	n.fetching.list = slices.DeleteFunc(n.fetching.list, func(f *fetch) bool {
		over := ends(f)
		if over {
			n.chunks.Release(f.claim)
		}
		return over
	})
}

// shedChunks frees a full disk of those that no list names, even if a client is still reading their outdated version.
func (n *Node) shedChunks() bool {
	n.endFetches(n.isOutdated)
	return n.chunks.Shed()
}

// toCome is about what the lacking parts of an item's current version will take. The first may pack worse than the rest,
// so it is never more than the catalog says of the whole.
func (n *Node) toCome(i store.Index, t chunks.Tally) int {
	return min(t.ToCome(), max(n.store.Entry(i).ChunkBytes()-t.Stored, 0))
}

func (n *Node) roomForChunks() int { return int(max(n.view.BudgetBytes-n.cache.FixedBytes(), 0)) }

// makeWayForReads lets the chunks of reads that have ended be evicted, once a waiting read or a kept item needs their room.
// Otherwise a body that is read in ranges would fill the budget. A read is not listed as waiting during its first try.
func (n *Node) makeWayForReads(unlisted ...*waiter) {
	awaited, needed := map[*fetch]bool{}, 0
	for _, w := range slices.Concat(n.reads.list, unlisted) {
		if f := w.fetch; !w.done && f != nil && !awaited[f] {
			t := n.chunks.Count(f.parts)
			awaited[f], needed = true, needed+max(t.Lacking, n.toCome(f.item, t))
		}
	}
	keepLacksRoom := slices.ContainsFunc(n.fetching.list, func(f *fetch) bool { return f.ahead && f.unfit })
	if readLacksRoom := needed > 0 && needed > n.roomForChunks(); readLacksRoom || keepLacksRoom {
		n.endFetches(func(f *fetch) bool {
			return !f.ahead && f.lent == 0 && !awaited[f] && (readLacksRoom || n.isOutdated(f))
		})
		n.settleChunks()
	}
}

// fitsNow judges anew a read's fetch that lacked room, since the reads that took it may have ended.
func (n *Node) fitsNow(w *waiter) bool {
	n.makeWayForReads(w)
	f := w.fetch
	if f.unfit = n.toCome(f.item, n.chunks.Count(f.parts)) > n.roomForChunks(); !f.unfit {
		n.fetching.due = true
	}
	return !f.unfit
}

// stepFetches asks for the next few chunks of each.
func (n *Node) stepFetches() {
	fs := &n.fetching
	if !fs.due {
		return
	}
	fs.due = false
	n.settleChunks() // so that the room is that of the claims and lists as they are now
	n.makeWayForReads()
	clear(fs.worth)
	clear(fs.filling)
	room := -1
	for _, f := range fs.list {
		t := n.chunks.Count(f.parts)
		if t.Lacking == 0 || n.isOutdated(f) || !f.ahead && n.now >= f.wantedUntil {
			continue
		}
		if room < 0 {
			room = n.roomForChunks()
		}
		if f.unfit = n.toCome(f.item, t) > room && n.store.Entry(f.item).OwnerID != n.self; !f.unfit && n.store.Room() > 0 {
			n.askForChunks(f, t.Lacking)
		}
	}
}

func (n *Node) askForChunks(f *fetch, lacking int) {
	window := n.window(f)
	for _, at := range window {
		if progress, begun := n.transfers.Progress(transfer.Ref{Key: f.parts[at].Key, Version: item.ChunkVersion}); begun {
			f.cameAt = max(f.cameAt, progress.At)
		}
		if i, known := n.store.Find(f.parts[at].Key); known && n.uplinks.Arriving(i) {
			f.cameAt = n.now
		}
	}
	if f.next = window[0]; n.now >= max(f.askedAt, f.cameAt)+stalledAfter {
		f.next, f.askedAt = window[len(window)-1]+1, n.now
		window = n.window(f)
		if (f.doublings > 0 || n.now >= f.fedAt+hungryAfter) && n.exchange.InReach(f.item) {
			f.doublings = min(f.doublings+1, mostDoublings)
		}
	}
	n.uplinks.Stir()
	_, group, own := n.cache.Worth(f.item)
	held, _ := n.store.Held(f.item)
	filling := held.Role == store.Copy && !n.cache.Kept(f.item) && n.uplinks.IsBase()
	for _, at := range window {
		i, err := n.store.LearnChunk(n.store.Owner(f.item), n.store.Entry(f.item).Key, f.parts[at].Chunk)
		if err != nil {
			return // status tells of a full catalog
		}
		n.noteNewItems()
		if share := float32(f.parts[at].Size()) / float32(lacking); f.ahead {
			n.fetching.worth[i] = max(min(group+own, mostAheadReads)*share, leastChunkReads)
			n.fetching.filling[i] = filling
			n.exchange.Pursue(n.now, i)
		} else {
			n.exchange.AwaitChunk(n.now, i, share*float32(int(1)<<f.doublings), n.now+wantedFor)
		}
	}
}

// window returns the places of the next few parts that are lacking.
func (n *Node) window(f *fetch) (places []int) {
	most := wantedAtOnce
	if f.ahead {
		most = aheadAtOnce
	}
	for step := 0; step < len(f.parts) && len(places) < most; step++ {
		at := (f.next + step) % len(f.parts)
		if _, here := n.chunks.Held(f.parts[at]); !here {
			places = append(places, at)
		}
	}
	return places
}
