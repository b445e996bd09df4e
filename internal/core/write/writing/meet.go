package writing

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A request is answered here from its receipt, or gets its ticket and its place in its item's queue.

// ageError is how far out an age may be.
const ageError = 2 * time.Second

// Write starts a write, which ends in one Result with the same id. The caller
// has checked the request against the limits of package item.
func (wr *Writer) Write(id uint64, r Request) {
	w, result := wr.meet(r)
	waiting := waiter{id: id, since: wr.Now, deadline: wr.Now + r.Wait}
	entered := w != nil && wr.byName[w.name] == w
	switch {
	case w == nil:
	case !w.escaped && wr.lastQueued(w.key) != nil:
		result.Outcome = Behind
		if t := wr.tip(w.key); !entered && t.Commit != nil && t.Commit.Mark == w.mark() && !wr.isUnsynced(w.key) { // a lost disk has saved it
			result = wr.foundAsTip(w, t)
		}
	case !w.escaped && wr.subjectOf(r) != nil:
		result.Outcome = SubjectWaits
	case entered && len(w.waiters) >= wr.Rows(maxWaiters), !entered && !wr.hasRoomFor(w):
		result.Outcome = Busy
	default:
		if wr.await(w, waiting); !entered {
			wr.enterInOrder(w)
		}
		return
	}
	result.ID = id
	wr.results = append(wr.results, result)
	wr.WakeBy(wr.Now)
}

// Note gives a ticket to a request that is not carried out, so that the same request passes no later write if it comes again.
func (wr *Writer) Note(r Request) {
	if r.IdempotencyKey == "" {
		return
	}
	key, known := wr.keyOfName(r.Name), wr.receiptOf(hashKey(r.IdempotencyKey))
	if known == nil && !r.needsDate() && !wr.lacksBase(r) {
		known = &receipt{name: hashKey(r.IdempotencyKey), at: wr.Now, key: key, isEdit: !r.Delete}
	}
	if known != nil && known.key == key && known.ending == open {
		wr.ticket(known, r)
	}
}

func (wr *Writer) keyOfName(name string) item.Key { return item.KeyOf(wr.Identity.Device, name) }

// receiptOf returns nil for an unknown key. A write keeps its receipt for as long as it waits.
func (wr *Writer) receiptOf(name keyHash) *receipt {
	if w := wr.byName[name]; w != nil {
		return w.receipt
	}
	return wr.receipts.byName[name]
}

// meet returns the write of a request, which may be in its queue already, or else the request's answer.
func (wr *Writer) meet(r Request) (*write, Result) {
	if r.Delete {
		r.Body = nil
	}
	fresh := &receipt{name: hashKey(r.IdempotencyKey), at: wr.Now, key: wr.keyOfName(r.Name), isEdit: !r.Delete}
	if fresh.request = identity(fresh.key, r.Delete, r.Body, r.List()); r.IdempotencyKey == "" {
		binary.BigEndian.PutUint64(fresh.name[:], wr.NewToken())
	}
	known, w := wr.receiptOf(fresh.name), wr.byName[fresh.name]
	if known != nil && known.request == 0 && (known.key == fresh.key || known.ending == takenBack) {
		if known.request, known.isEdit = fresh.request, fresh.isEdit; known.ticket.Run == wr.run && known.ticket.Latest == r.Arrived { // its own head has only held its place
			wr.receipts.withdrawTicket(known)
		}
	}
	switch {
	case known != nil && known.request != fresh.request && (known.version != 0 || w != nil):
		return nil, Result{Outcome: KeyReused}
	case known == nil || known.request != fresh.request:
		_, met := wr.metByEarlierRelease(fresh)
		if head := wr.head(fresh.key); !met && (head == nil || head.Mark != fresh.mark() && !wr.shelf.Replaced(fresh.key, fresh.mark())) {
			if r.needsDate() {
				return nil, Result{Outcome: NeedsDate}
			} else if wr.lacksBase(r) {
				return nil, Result{Outcome: NeedsBase}
			}
		}
		known = fresh
	case known.ending == saved && wr.hasLost(known): // its client may never have been told, so it waits until that is back
		return cmp.Or(w, &write{Request: r, receipt: known, timing: wr.timingOf(r), escaped: true}), Result{}
	case known.ending == saved:
		return nil, known.asSaved()
	case known.ending == emptied:
		return nil, Result{Outcome: Emptied}
	case known.ending == takenBack:
		return nil, wasTakenBack
	}
	known.key, known.ending = fresh.key, open
	hadTicket := known.ticket.Seq != 0
	if wr.ticket(known, r); w == nil {
		if r.Ticket.Seq == 0 && !r.Inherited {
			wr.noteJoining(known)
		}
		w = &write{Request: r, receipt: known, since: order.Unknown, timing: wr.timingOf(r), escaped: known.version != 0, repeat: hadTicket && r.Ticket.Seq == 0}
	} else if w.IdempotencyKey == "" { // it was resumed from its commit, which has no conditions
		w.Request = r
	}
	wr.date(w, r, hadTicket)
	w.timing.OnWallClock = w.timing.Trust == history.SetBack && (w.timing.OnWallClock || wr.countsWallClock(w, r))
	if r.Ticket.Seq == 0 && !r.Inherited {
		w.since = max(w.since, wr.tryOf(r).Since())
	}
	return w, Result{}
}

func (r *receipt) asSaved() Result {
	return Result{Outcome: Saved, Version: r.version, Created: r.created, Conflict: r.missed, Labels: r.labels}
}

// hasLost reports whether a saved write is still its item's version, and this disk no longer has its body.
func (wr *Writer) hasLost(r *receipt) bool {
	if t := wr.tip(r.key); t.Version != r.version || t.Deleted {
		return false
	}
	if held := wr.HeldOf(r.key); held.Version == r.version {
		wr.shelf.Read(held) // which drops it if it is damaged
	}
	return wr.LacksHighest(r.key)
}

// ticket gives a write its ticket, or corrects that by one more request.
func (wr *Writer) ticket(known *receipt, r Request) {
	before, try := known.ticket, wr.tryOf(r)
	var met []*receipt
	if signed := wr.receipts.byVersion[holding.VersionID{Key: known.key, Version: wr.signed[known.key].Last}]; signed != nil && known.request != 0 {
		if moved := try.Behind(wr.run, signed.ticket); moved.Arrived != try.Arrived {
			try, met = moved, slices.Clone(wr.receipts.recent)
		}
	}
	for _, w := range wr.queues[known.key] {
		met = append(met, w.receipt)
	}
	for _, ahead := range met { // that can give a connection's requests one time, and they are read in their order
		if t := ahead.ticket; ahead != known && ahead.key == known.key && try.Kind == order.First && try.Connection != 0 && t.Connection == try.Connection && t.Run == wr.run {
			try.Arrived = max(try.Arrived, t.Latest+1)
		}
	}
	switch {
	case before.Seq != 0:
		if r.Ticket.Seq == 0 && !r.Inherited {
			try.Blind = wr.isBlindSince(before.Run)
			known.ticket = before.Retried(wr.run, try)
		}
	case r.Ticket.Seq != 0: // the outbox has outlived the receipt
		known.ticket = r.Ticket
	case r.Inherited:
		known.ticket = wr.inheritedTicket(known.key, r)
	default:
		if base, met := wr.metByEarlierRelease(known); met {
			if try.Base = max(try.Base, base); try.Kind != order.Dated {
				try.Kind = order.Guessed
			}
		}
		try.Random = wr.Rand.Uint64()
		wr.noteFollowed(known, r)
		known.lastBefore = wr.receipts.last[known.key]
		known.ticket = order.Admit(wr.run, try, wr.tip(known.key).Tip, known.lastBefore)
		if known.settles = nil; known.ticket.IsNewIn(wr.run) {
			known.settles = wr.shelf.Notices.Conflicts(known.key, known.ticket.Latest)
		}
	}
	known.noteBase(r, before.Seq == 0)
	if wr.receipts.put(known); known.ticket != before && r.IdempotencyKey != "" {
		known.noting = wr.Store.Flush() // now, since it may wait for long, and after a crash nothing else need show that it is old
	}
	if w := wr.byName[known.name]; w != nil && w.sealed == nil && known.ticket != before {
		rest := slices.DeleteFunc(slices.Clone(wr.queues[w.key]), func(other *write) bool { return other == w })
		wr.queues[w.key], wr.changed = inOrder(rest, w), true
	}
}

func (wr *Writer) tryOf(r Request) order.Try {
	try := order.Try{
		Kind: r.kind(), Base: r.SentOver, Arrived: min(cmp.Or(r.Arrived, wr.Now), wr.Now), Unseen: r.Unseen, After: r.RepeatAfter,
		Connection: r.Connection, Wall: wr.Wall, Creates: r.IfAbsent,
	}
	if try.Kind != order.First {
		try.Base = max(try.Base, wr.namedBase(r))
	}
	if same := item.SameAsOf(r.Type); same.Restored {
		if try.Restores = same.Version; r.Restores != nil && r.Restores.Key() == wr.keyOfName(r.Name) {
			try.Exported = r.Restores.Version
		}
	}
	return try
}

// timingOf returns when a request says that its write was handed over.
func (wr *Writer) timingOf(r Request) history.Timing {
	t := history.Timing{At: wr.tryOf(r).Arrived - max(r.Waited, r.RepeatAfter), Trust: cmp.Or(r.Trust, history.Measured)}
	if r.Guessed {
		t.Trust = min(t.Trust, history.WallClock)
	}
	wentBack := r.Guessed && r.RepeatAfter <= time.Millisecond && wr.Wall.Add(ageError).Before(r.SentWall) // to before its key was made
	if wentBack || r.Unseen > ageError || wr.mayBeOlder(r) {
		t.Trust = history.SetBack
	}
	return t
}

// mayBeOlder reports whether a request may repeat one that was lost long ago, and does not say so. None is older than its base.
func (wr *Writer) mayBeOlder(r Request) bool {
	if r.kind() != order.Undated || r.Ticket.Seq != 0 || r.Inherited {
		return false
	}
	tip := wr.tip(wr.keyOfName(r.Name))
	return tip.Version == 0 || tip.Version != cmp.Or(r.IfMatch, r.SentOver) || tip.Guess != 0 || wr.Now > tip.At+ageError
}

// date gives a repeat the time of its first try, where the ticket tells that better than the request.
func (wr *Writer) date(w *write, r Request, hadTicket bool) {
	t := w.ticket
	if !hadTicket || t.Kind == order.Guessed || t.Run.ID == 0 || w.sealed != nil {
		return
	}
	bounded := t.Kind == order.Undated || t.Earliest != order.Unknown && t.Sent-t.Earliest > ageError
	if t.Run != wr.run && t.Sent > wr.run.Began+ageError { // the device's time has begun anew, as after a lost log
		if w.queued && r.kind() != order.Dated {
			return // the outbox has dated it
		}
		t.Sent, bounded = wr.run.Began, true
	}
	noted := history.Timing{At: t.Sent - r.keptAge(), Trust: cmp.Or(r.Trust, history.Measured)}
	if wr.isBlindSince(t.Run) || bounded {
		noted.Trust = history.SetBack
	} else if t.Run != wr.run {
		noted.Trust = min(noted.Trust, history.WallClock)
	}
	switch given := wr.timingOf(r); {
	case r.Ticket.Seq != 0:
		if w.timing.At > noted.At+ageError && w.timing.Trust <= noted.Trust { // its first try came before it was queued
			w.timing = noted
		}
	case r.kind() == order.Dated && given.Trust >= noted.Trust:
		w.timing = given
	default:
		w.timing = noted
	}
}

// countsWallClock reports whether some of the time since a write's first try was read off a wall clock, its client's or this device's.
func (wr *Writer) countsWallClock(w *write, r Request) bool {
	return r.Guessed && r.RepeatAfter > time.Millisecond || r.Trust == history.WallClock || store.Guess(wr.run.Off-w.ticket.Run.Off).OnWallClock()
}

// isBlindSince reports whether the device has since been off for a time that no clock could tell.
func (wr *Writer) isBlindSince(run order.Run) bool {
	return wr.run.Off < run.Off || store.Guess(wr.run.Off-run.Off).AtLeast()
}

func (wr *Writer) hasRoomFor(w *write) bool {
	count, bytes := 0, len(w.Body)
	for _, other := range wr.writes {
		if !other.queued {
			count, bytes = count+1, bytes+len(other.Body)
		}
	}
	return count < wr.Rows(MaxWrites) && bytes <= maxWriteBytes
}

func (wr *Writer) enterInOrder(w *write) {
	queue := inOrder(wr.queues[w.key], w)
	wr.enter(w, 0)
	wr.queues[w.key] = queue
}

// inOrder returns a queue with one more write. If that goes ahead of others, it takes along those that are proven earlier still.
func inOrder(queue []*write, w *write) []*write {
	at, ahead := placeIn(queue, w), []*write{w}
	var behind []*write
	for n, other := range slices.Backward(queue[at:]) {
		isEarlier := !w.ticket.Before(other.ticket) && slices.ContainsFunc(ahead, func(a *write) bool { return other.ticket.Before(a.ticket) })
		if isEarlier && !slices.ContainsFunc(queue[at:at+n], other.staysBehind) {
			ahead = slices.Insert(ahead, 0, other)
		} else {
			behind = slices.Insert(behind, 0, other)
		}
	}
	return slices.Concat(queue[:at], ahead, behind)
}

// placeIn returns a write's position in a queue: the last, but ahead of those that are proven later and still can wait for it.
func placeIn(queue []*write, w *write) (at int) {
	at = len(queue)
	for n, next := range slices.Backward(queue) {
		if w.staysBehind(next) {
			break
		}
		// Writes from one pause only seem to be in order, so one that is proven later may stand ahead of one that is not.
		if w.ticket.Before(next.ticket) || at == n+1 && w.ticket.SeemsBefore(next.ticket) {
			at = n
		}
	}
	return at
}

// staysBehind reports whether another write can no longer wait for w. Nor can a signed deletion, but a plain one drops the queued edits ahead of it.
func (w *write) staysBehind(other *write) bool {
	return other.again != nil || other.escaped && !(other.Delete && !other.hasBase && w.queued && !w.Delete)
}
