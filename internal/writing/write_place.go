package writing

import (
	"cmp"

	"example.com/cairn/internal/delta"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/holding/life"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// A write that may go ahead is taken from here to its second device.

// placing counts the writes that take the air.
func (wr *Writer) placing() (placing int) {
	for _, w := range wr.Writes {
		if p := w.Placement; p != nil && (p.Ticket != 0 || len(w.waiters) > 0) {
			placing++
		}
	}
	return placing
}

// needsRoomToKeep is false for a deletion, which takes next to none and must not be refused for it.
func (wr *Writer) needsRoomToKeep(w *write, d history.Decision) bool {
	return d.Keep && !w.Delete && wr.HeldOf(w.key).Version != 0
}

// startPlacing refuses a new write that the air could not carry in time.
func (wr *Writer) startPlacing(w *write, d history.Decision) (started bool) {
	sends := wr.bytesToSend(w)
	if len(w.waiters) > 0 && !w.promised() && !wr.Host.Carries(wr.Now, sends, w.waiters[0].deadline-wr.Now) {
		refusal := Result{Outcome: NotSaved, Reason: ChannelBusy}
		if wr.Host.Alone() || wr.callsInVain() {
			refusal.Reason = Alone
		}
		wr.finish(w, refusal)
		return false
	}
	last, standsFor := wr.HeldOf(w.key), item.Version(0)
	if w.again != nil { // it cannot be refused like a new write, so it gets room as a repair does
		last, standsFor = wr.shelf.Find(holding.VersionID{Key: w.key, Version: w.again.Top.Version}), w.over
	}
	w.Placement = &holding.Placement{
		Key: w.key, Size: item.MaxHeadBytes + len(w.Body), Sends: sends, Motive: holding.ForWrite, StandsFor: standsFor, Keeps: wr.needsRoomToKeep(w, d),
		Preferred: []item.DeviceID{last.Partner, wr.HeldOf(w.key).Partner},
		Stored: func(by item.DeviceID, disk uint32) {
			w.body.Partner, w.body.PartnerDisk = by, disk
			wr.settle(w)
		},
	}
	if wr.placer.Begin(w.Placement); w.sealed != nil {
		wr.stage(w)
	}
	return true
}

// bytesToSend is about what a write takes of the air. An edit goes as a delta if its backup is in reach.
func (wr *Writer) bytesToSend(w *write) int {
	if held := wr.HeldOf(w.key); held.Version != 0 && wr.Peer(held.Partner).Quality >= holding.GoodLink {
		if previous := wr.shelf.Read(held); previous != nil {
			if patch := delta.Make(previous.Body, w.Body); patch != nil {
				return item.MaxHeadBytes + len(patch)
			}
		}
	}
	return item.MaxHeadBytes + len(w.Body)
}

func (wr *Writer) stage(w *write) {
	wr.beforeStaging(w.key)
	var previous *item.Sealed
	if held := wr.HeldOf(w.key); held.Version != 0 {
		previous = wr.shelf.Read(held)
	}
	wr.placer.Stage(w.Placement, w.body, w.sealed, previous)
}

func (wr *Writer) stepPlacing(w *write, d history.Decision) {
	p := w.Placement
	p.Awaited = len(w.waiters) > 0
	if w.sealed == nil && p.Ticket != 0 {
		if wr.Host.Level() && d.Verdict == history.Sign {
			wr.sign(w, d)
		} else {
			w.behindAt = wr.Now
		}
		return
	}
	if wr.placer.Advance(p) {
		return
	}
	if refusedByAll := p.Refusals > 0 && p.Silences == 0; refusedByAll && !w.escaped && w.again == nil {
		refusal := Result{Outcome: NotSaved, Reason: NoRoom}
		if p.Keeps {
			refusal.Cause, wr.keptOutUntil = KeptNearby, wr.Now+holding.TurnedAwayFor
		}
		wr.finish(w, refusal)
	} else {
		wr.placer.NextRound(p)
	}
}

// settle ends a write that is on two devices. If only the news has told so, the search for a backup finds the other.
func (wr *Writer) settle(w *write) {
	b := w.body
	if b.Since = wr.Now; b.Partner == wr.Self {
		b.Partner = 0
	}
	err := wr.shelf.Install(b, life.Confirm, w.sealed)
	wr.shelf.Announce(w.sealed, wr.shelf.Timing(w.body))
	entry := history.EntryOf(&w.sealed.Commit)
	entry.Here = !w.sealed.Again
	wr.lists.Add(w.key, entry)
	wr.stopPlacing(w)
	w.flushing = true
	wr.AfterFlush(func(flushErr error) {
		w.flushing, err = false, cmp.Or(err, flushErr)
		if err != nil || wr.HeldOf(w.key).Version != w.sealed.Version { // it stays unconfirmed until the disk has it pinned
			wr.shelf.FreeDisk(err, 0)
			w.notBefore, w.body.Partner, w.body.PartnerDisk = wr.Now+holding.ReviewEvery, wr.Self, 0 // nobody watches that partner meanwhile
			return
		}
		wr.Counters["writes_saved"]++
		wr.receipts.markSaved(w.receipt)
		wr.Sendings.Forget(w.unreadMark()) // or a request that was cut off would pass for a write that was never saved
		if at, listed := wr.lists.Of[w.key].Search(entry.Parent); listed && entry.Here && wr.lists.Of[w.key][at].Mark != w.Mark {
			wr.Sendings.Forget(wr.lists.Of[w.key][at].Mark) // the list answers its repeats
		}
		wr.finish(w, Result{Outcome: Saved, Version: w.sealed.Version, Created: w.created})
		wr.arbiter.written(b.Index, &w.sealed.Commit)
	})
}

// overtake gives up a signed write that a higher version has overtaken, or has it signed anew.
func (wr *Writer) overtake(w *write, d history.Decision) {
	b, _ := wr.Store.Body(w.body.Index, w.body.Version)
	if b.Role == store.Pending {
		wr.shelf.Drop(b, life.Withdraw)
	}
	if b.Role.SetAside() || d.Verdict != history.SignAnew {
		result, decided := wr.resultOf(w, d)
		if !decided {
			result = Result{Outcome: Unconfirmed, Reason: Superseded}
		}
		wr.finish(w, result)
		return
	}
	// Others may have read it under its first number, which a plain "saved" with the second would deny.
	if w.Placement == nil || len(w.Placement.Offered) > 0 {
		wr.answer(w, Result{Outcome: Unconfirmed})
	}
	wr.stopPlacing(w)
	w.sealed, w.recoverBy = nil, wr.Now+recoverFirst
	wr.WakeBy(wr.Now)
}

func (wr *Writer) stopPlacing(w *write) {
	if w.Placement != nil {
		wr.placer.End(w.Placement)
		w.Placement = nil
	}
}
