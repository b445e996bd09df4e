package core

import (
	"fmt"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// hasChunks reports whether a read can be given a version. Otherwise, unless that is outdated, the read has a fetch.
func (n *Node) hasChunks(w *waiter, i store.Index, s *item.Sealed) bool {
	if !s.IsLarge() {
		return true
	}
	from, to := 0, s.Size
	if w.Span != nil {
		from, to = w.Span.Of(&s.Commit)
	}
	parts, current := chunks.PartsOf(s.Owner, s.Key(), s.List(), from, to), s.Version == n.store.Entry(i).Version
	if len(parts) == 0 {
		return true
	} else if !current && n.chunks.Count(parts).Lacking > 0 {
		return false
	}
	f := n.fetchOf(i, s.Version, parts, false)
	if f.sealed, f.heldUntil = s, n.now+heldFor; n.chunks.Check(parts, n.readerFor(w)) {
		n.takeInHand(f)
		w.servedBy = f
		return true
	}
	w.fetch = f
	return false
}

// takeInHand lets an answer end whole though the disk then fails to write its last chunks. The store's backlog bounds them.
func (n *Node) takeInHand(f *fetch) {
	for _, p := range f.parts {
		if b, _ := n.chunks.Held(p); n.store.Writing(b.Index) && f.chunkInHand(p.Key) == nil {
			if s, err := n.store.Get(b.Index, b.Version); err == nil {
				f.inHand = append(f.inHand, s)
			}
		}
	}
}

func (f *fetch) chunkInHand(key item.Key) *item.Sealed {
	return holding.First(f.inHand, func(s *item.Sealed) bool { return s.Key() == key })
}

// wantChunks keeps a read's fetch going, unless the read only looks at what is here.
func (n *Node) wantChunks(w *waiter) {
	if f := w.fetch; n.now < w.deadline {
		if n.now >= f.wantedUntil {
			n.fetching.due, f.fedAt, f.doublings = true, n.now, 0
			n.evictFor(f)
			n.evictFilesFor(f)
		}
		f.wantedUntil = n.now + wantedFor
	}
}

// evictFor has copies, and then thirds, give way on a full disk, since chunks are not served from memory as a small body is.
func (n *Node) evictFor(f *fetch) {
	const spare = item.MaxBodyBytes // for the blocks that their files leave unfilled
	lacks := n.store.Shortfall() + int64(n.chunks.Count(f.parts).Lacking) - n.store.Free()
	if lacks+spare <= 0 || n.store.Reclaiming() {
		return
	}
	if n.keeper.DropThirds(lacks + spare - n.evictableBytes()); lacks <= n.evictableBytes() && n.evictCopies(lacks+spare) {
		n.store.Reclaim()
	}
}

// filesLacking returns how many more inodes a fetch needs than the disk has free, since each chunk takes one.
func (n *Node) filesLacking(f *fetch) int64 {
	lacking := -n.store.FreeFiles()
	for _, p := range f.parts {
		if _, here := n.chunks.Held(p); !here {
			lacking++
		}
	}
	return lacking
}

// evictFilesFor is evictFor on a disk that is short of inodes. A small copy may share its file, and then frees none.
func (n *Node) evictFilesFor(f *fetch) {
	const spare = 8 // for drafts, and for other copies that come meanwhile
	lacking, evictable := n.filesLacking(f), int64(0)
	if lacking+spare <= 0 {
		return
	}
	n.settleChunks()
	for b := range n.store.BodiesAndChunks() {
		if b.Role == store.Copy && !n.cache.Kept(b.Index) && !b.MayBeBundled() {
			evictable++
		}
	}
	for freed := int64(0); lacking <= evictable && freed < lacking+spare; {
		before := n.store.UsedBytes()
		if !n.evictCopies(1) {
			break
		}
		if evicted := (store.Body{Bytes: int(before - n.store.UsedBytes())}); !evicted.MayBeBundled() {
			freed++
		}
	}
	n.store.Reclaim()
}

func (n *Node) evictableBytes() (bytes int64) {
	n.settleChunks()
	for b := range n.store.BodiesAndChunks() {
		if b.Role == store.Copy && !n.cache.Kept(b.Index) {
			bytes += int64(b.Bytes)
		}
	}
	return bytes
}

// movedAt returns when a read's chunks were last on their way, as far as this device can tell.
func (n *Node) movedAt(f *fetch) time.Duration {
	mayBeAfar := (n.now < f.cameAt+byLinkWithin || n.news.SiteIsLinked(n.now)) && !n.presence.Near(n.store.Entry(f.item).OwnerID)
	if n.now < min(f.wantedUntil, f.fedAt+byLinkWithin) && (mayBeAfar || n.uplinks.Expects(f.item)) {
		return n.now
	}
	return f.cameAt
}

// awaitChunks has a read wait for its fetch, or refuses it.
func (n *Node) awaitChunks(w *waiter) {
	f, now := w.fetch, n.now
	lacking, movedAt := n.chunks.Count(f.parts).Lacking, n.movedAt(f)
	if w.WhileMoving {
		w.deadline = max(w.deadline, movedAt+w.Wait)
	}
	tooFull := n.store.Free() <= int64(n.toCome(f.item, n.chunks.Count(f.parts))) || n.filesLacking(f) > 0
	staysFull := tooFull && now >= f.fedAt+stalledAfter && !n.store.Reclaiming()
	hopeful := now < w.deadline && !staysFull && (now < n.radio.heardAt+aloneAfter || n.uplinks.Working())
	switch {
	case lacking == 0 && now < w.deadline+diskWait: // they are being read back
		w.due = now + time.Millisecond
	case lacking == 0:
		n.refuseForDisk(w, "This device has the version, but its disk is slow to give it.")
	case f.unfit && !n.fitsNow(w):
		n.refuseForRoom(w, "The copy budget has no room for this body beside the backups and what is kept. Read it in ranges, or raise --copy-budget.")
	case hopeful:
		w.due = min(now+outlookPoll, w.deadline)
	case tooFull:
		n.refuseForRoom(w, "This device's disk is too full for a large body. Read it on another, or free some space.")
	case now < movedAt+stalledAfter:
		n.refuse(w, ChannelBusy)
		last := &n.output.Reads[len(n.output.Reads)-1]
		last.Moving, last.Detail = true, fmt.Sprintf("It is large, and %d more bytes are on their way; read again, or wait longer.", lacking)
	case n.exchange.InReach(f.item) && !n.holderHasGone(w, f.item):
		n.refuse(w, ChannelBusy)
	case !n.holdsCurrent(f.item):
		n.refuse(w, OnlyOlder)
	default:
		n.refuse(w, NoHolder)
	}
}

func (n *Node) refuseForRoom(w *waiter, detail string) {
	n.refuse(w, NoRoom)
	n.output.Reads[len(n.output.Reads)-1].Detail = detail
}
