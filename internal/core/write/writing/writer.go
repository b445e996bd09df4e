package writing

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/chunks"
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Limits on direct writes in progress. Beyond the first three a write is answered Busy.
const (
	MaxWrites       = 256
	maxWriteBytes   = 16 << 20
	maxWaiters      = 16 // requests that repeat one write
	maxPlacedAtOnce = 16 // more would share the air so thinly that none ends in time
)

// Writer saves new versions of this device's items. Each item has one queue, for writes of every kind.
type Writer struct {
	*holding.Device
	shelf         *holding.Shelf
	placer        *holding.Placer
	arbiter       *arbiter
	receipts      *receipts
	beforeStaging func(item.Key)
	drain

	run        order.Run
	writes     []*write // in order of arrival
	queues     map[item.Key][]*write
	byName     map[keyHash]*write
	results    []Result
	signed     map[item.Key]item.Ancestor // the last version that this run has signed
	unread     []store.Body               // pending at the start, and unreadable so far
	readAt     time.Duration
	firstBegan time.Duration // see noteStart
	begunAt    time.Duration // when small writes last began to be placed
	aloneAt    time.Duration // when it last was
}

// write is one new version on its way to two devices. Until it is signed it can
// be dropped without trace. Afterwards it outlives its waiters, and restarts.
type write struct {
	Request
	*receipt // one without a name is not noted
	timing   history.Timing
	since    time.Duration // as in order.Write
	repeat   bool          // likewise
	again    *order.Saved  // set if it puts an earlier write back on top
	waiters  []waiter
	queueing

	tipRead    item.Version // the last that has been read to see whether a condition's key names it
	tipRequest uint64       // as in its receipt

	recoverBy time.Duration // until when it waits for the version that it will replace
	recallBy  time.Duration // see retired.go
	link      awaitedLink   // see earlier_writes.go
	hurriedTo time.Duration // until when that has been asked for
	behindAt  time.Duration // when it last waited for news or for that version, or 0
	hopedAt   time.Duration // when it last had a prospect of a neighbour

	claim     *chunks.Claim // nil unless it is large
	stored    []byte        // see storedBody
	placement *holding.Placement
	sealed    *item.Sealed // nil until signed
	body      store.Body   // set with sealed
	receipted *item.Sealed // the last that another device has confirmed
	follows   item.Version // the held version that it has replaced as its descendant. A commit of format 1 names none
	beside    bool         // it was signed without proof that it is the later
	escaped   bool         // a commit was signed for it, so it can never be called not saved
	roomless  bool         // a neighbour has refused it since it was last signed or overtaken
	flushing  bool
	ended     bool
	notBefore time.Duration // after a disk error
}

// New resumes the writes that an earlier run has signed.
func New(h *holding.Holder) *Writer {
	wr := &Writer{
		Device: h.Device, shelf: h.Shelf, placer: h.Placer, beforeStaging: h.EndRepairs,
		run: order.Run{ID: max(h.Rand.Uint32(), 1), Began: h.Now, Off: int64(h.Store.Guessed())}, aloneAt: h.Now,
		queues: map[item.Key][]*write{}, byName: map[keyHash]*write{}, signed: map[item.Key]item.Ancestor{},
	}
	wr.receipts = loadReceipts(h.Store, h.Rows(maxReceipts), wr.needsReceipt)
	wr.arbiter, wr.firstBegan = newArbiter(h, wr), wr.noteStart()
	for _, b := range h.Shelf.Bodies() {
		switch {
		case !wr.Owns(b.Index) || b.Role != store.Pending:
		case b.Partner != wr.Self && h.Store.LogWasHarmed():
			wr.unread = append(wr.unread, wr.keepUnlogged(b))
		case b.Partner != wr.Self: // it was never synced, and its client may have been told so
			h.Shelf.Drop(b, life.Unsign)
		default:
			wr.unread = append(wr.unread, b)
		}
	}
	slices.SortStableFunc(wr.unread, func(a, b store.Body) int { return cmp.Compare(b.Version, a.Version) })
	wr.resumePending()
	wr.recallUnlogged()
	wr.mendEndings()
	wr.dropOldNotes()
	return wr
}

// resumePending puts the writes that an earlier run signed at the front of their queues, as soon as they can be read.
func (wr *Writer) resumePending() {
	wr.readAt = wr.Now + holding.ReviewEvery
	wr.unread = slices.DeleteFunc(wr.unread, func(b store.Body) bool {
		if wr.shelf.StateOf(b.Index, b.Version) != life.Pending {
			return true
		}
		s := wr.shelf.Read(b)
		if s == nil {
			return false
		}
		w := &write{Request: requestFor(s), since: order.Unknown, timing: wr.shelf.Timing(b), sealed: s, body: b, escaped: true}
		request := identity(s.Key(), s.Deleted, s.Body(), s.List())
		w.receipt = cmp.Or(
			wr.receipts.first(func(r *receipt) bool { return r.version == s.Version && r.request == request }),
			&receipt{request: request, version: s.Version},
		)
		if w.key = s.Key(); w.ticket.Seq == 0 {
			w.ticket = order.Ticket{Kind: order.Guessed, Earliest: order.Unknown}
		}
		wr.enter(w, 0)
		return true
	})
}

// requestFor returns the request that would write s again.
func requestFor(s *item.Sealed) Request {
	r := Request{Name: s.Name, Body: s.Body(), Type: s.Type, Place: s.Place, Delete: s.Deleted}
	if s.IsLarge() {
		r.LargeBytes = s.Size
	}
	return r
}

// signAgain puts a saved write back on top, unless a yet higher version turns up first.
func (wr *Writer) signAgain(top order.Saved, s *item.Sealed) {
	wr.enter(&write{Request: requestFor(s), receipt: &receipt{key: s.Key(), over: wr.Highest(s.Key())}, timing: top.Timing, again: &top}, 0)
	wr.Counters["reissues"]++
}

// enter puts a write at a position in its item's queue.
func (wr *Writer) enter(w *write, at int) {
	wr.writes, wr.queues[w.key] = append(wr.writes, w), slices.Insert(slices.Clone(wr.queues[w.key]), at, w)
	if wr.claimChunks(w); w.name != (keyHash{}) {
		wr.byName[w.name] = w
	}
	wr.changed = true
	wr.WakeBy(wr.Now)
}

// finish answers a write, and takes it out of its queue.
func (wr *Writer) finish(w *write, result Result) {
	if w.ended {
		return
	}
	wr.answer(w, result)
	wr.endQueued(w, result)
	wr.stopPlacing(w)
	wr.Chunks.Release(w.claim)
	wr.writes, w.ended, wr.changed = holding.Without(wr.writes, w), true, true
	if wr.queues[w.key] = holding.Without(wr.queues[w.key], w); len(wr.queues[w.key]) == 0 {
		delete(wr.queues, w.key)
	}
	if wr.byName[w.name] == w {
		delete(wr.byName, w.name)
	}
	wr.WakeBy(wr.Now)
}

func (wr *Writer) step() {
	if wr.Host.Alone() {
		wr.aloneAt = wr.Now
	}
	if len(wr.unread) > 0 && wr.Now >= wr.readAt {
		wr.resumePending()
	}
	wr.stepQueued()
	for _, w := range wr.writes {
		if !w.ended && wr.queues[w.key][0] == w {
			wr.advance(w.key)
		}
		wr.expireWaiters(w)
	}
}

// head returns the commit of an item's held body, or nil.
func (wr *Writer) head(key item.Key) *item.Commit {
	if held := wr.HeldOf(key); held.Version != 0 {
		return wr.shelf.Commit(held)
	}
	return nil
}
