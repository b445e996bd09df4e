package custody

import (
	"cmp"

	"example.com/cairn/internal/custody/life"
	"example.com/cairn/internal/delta"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// A write that may go ahead is taken from here to its second device.

// placing counts the writes that take the air.
func (wr *writer) placing() (placing int) {
	for _, w := range wr.writes {
		if p := w.placement; p != nil && (p.ticket != 0 || len(w.waiters) > 0) {
			placing++
		}
	}
	return placing
}

// needsRoomToKeep is false for a deletion, which takes next to none and must not be refused for it.
func (wr *writer) needsRoomToKeep(w *write, d history.Decision) bool {
	return d.Keep && !w.Delete && wr.heldOf(w.key).Version != 0
}

// startPlacing refuses a new write that the air could not carry in time.
func (wr *writer) startPlacing(w *write, d history.Decision) (started bool) {
	sends := wr.bytesToSend(w)
	if len(w.waiters) > 0 && !w.promised() && !wr.host.Carries(wr.now, sends, w.waiters[0].deadline-wr.now) {
		refusal := Result{Outcome: NotSaved, Reason: ChannelBusy}
		if wr.host.Alone() || wr.callsInVain() {
			refusal.Reason = Alone
		}
		wr.finish(w, refusal)
		return false
	}
	last, standsFor := wr.heldOf(w.key), item.Version(0)
	if w.again != nil { // it cannot be refused like a new write, so it gets room as a repair does
		last, standsFor = wr.shelf.find(versionID{w.key, w.again.Top.Version}), w.over
	}
	w.placement = &placement{
		key: w.key, size: item.MaxHeadBytes + len(w.Body), sends: sends, motive: forWrite, standsFor: standsFor, keeps: wr.needsRoomToKeep(w, d),
		preferred: []item.DeviceID{last.Partner, wr.heldOf(w.key).Partner},
		stored: func(by item.DeviceID, disk uint32) {
			w.body.Partner, w.body.PartnerDisk = by, disk
			wr.settle(w)
		},
	}
	if wr.placer.begin(w.placement); w.sealed != nil {
		wr.stage(w)
	}
	return true
}

// bytesToSend is about what a write takes of the air. An edit goes as a delta if its backup is in reach.
func (wr *writer) bytesToSend(w *write) int {
	if held := wr.heldOf(w.key); held.Version != 0 && wr.peer(held.Partner).Quality >= goodLink {
		if previous := wr.shelf.read(held); previous != nil {
			if patch := delta.Make(previous.Body, w.Body); patch != nil {
				return item.MaxHeadBytes + len(patch)
			}
		}
	}
	return item.MaxHeadBytes + len(w.Body)
}

func (wr *writer) stage(w *write) {
	wr.beforeStaging(w.key)
	var previous *item.Sealed
	if held := wr.heldOf(w.key); held.Version != 0 {
		previous = wr.shelf.read(held)
	}
	wr.placer.stage(w.placement, w.body, w.sealed, previous)
}

func (wr *writer) stepPlacing(w *write, d history.Decision) {
	p := w.placement
	p.awaited = len(w.waiters) > 0
	if w.sealed == nil && p.ticket != 0 {
		if wr.host.Level() && d.Verdict == history.Sign {
			wr.sign(w, d)
		} else {
			w.behindAt = wr.now
		}
		return
	}
	if wr.placer.advance(p) {
		return
	}
	if refusedByAll := p.refusals > 0 && p.silences == 0; refusedByAll && !w.escaped && w.again == nil {
		refusal := Result{Outcome: NotSaved, Reason: NoRoom}
		if p.keeps {
			refusal.Cause, wr.keptOutUntil = KeptNearby, wr.now+turnedAwayFor
		}
		wr.finish(w, refusal)
	} else {
		wr.placer.nextRound(p)
	}
}

// settle ends a write that is on two devices. If only the news has told so, the search for a backup finds the other.
func (wr *writer) settle(w *write) {
	b := w.body
	if b.Since = wr.now; b.Partner == wr.self {
		b.Partner = 0
	}
	err := wr.shelf.install(b, life.Confirm, w.sealed)
	wr.shelf.announce(w.sealed, wr.shelf.timing(w.body))
	entry := history.EntryOf(&w.sealed.Commit)
	entry.Here = !w.sealed.Again
	wr.lists.add(w.key, entry)
	wr.stopPlacing(w)
	w.flushing = true
	wr.afterFlush(func(flushErr error) {
		w.flushing, err = false, cmp.Or(err, flushErr)
		if err != nil || wr.heldOf(w.key).Version != w.sealed.Version { // it stays unconfirmed until the disk has it pinned
			wr.shelf.freeDisk(err, 0)
			w.notBefore, w.body.Partner, w.body.PartnerDisk = wr.now+reviewEvery, wr.self, 0 // nobody watches that partner meanwhile
			return
		}
		wr.counters["writes_saved"]++
		wr.receipts.markSaved(w.receipt)
		wr.sendings.forget(w.unreadMark()) // or a request that was cut off would pass for a write that was never saved
		if at, listed := wr.lists.of[w.key].Search(entry.Parent); listed && entry.Here && wr.lists.of[w.key][at].Mark != w.mark {
			wr.sendings.forget(wr.lists.of[w.key][at].Mark) // the list answers its repeats
		}
		wr.finish(w, Result{Outcome: Saved, Version: w.sealed.Version, Created: w.created})
		wr.onSaved(b.Index, &w.sealed.Commit)
	})
}

// overtake gives up a signed write that a higher version has overtaken, or has it signed anew.
func (wr *writer) overtake(w *write, d history.Decision) {
	b, _ := wr.store.Body(w.body.Index, w.body.Version)
	if b.Role == store.Pending {
		wr.shelf.drop(b, life.Withdraw)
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
	if w.placement == nil || len(w.placement.offered) > 0 {
		wr.answer(w, Result{Outcome: Unconfirmed})
	}
	wr.stopPlacing(w)
	w.sealed, w.recoverBy = nil, wr.now+recoverFirst
	wr.wakeBy(wr.now)
}

func (wr *writer) stopPlacing(w *write) {
	if w.placement != nil {
		wr.placer.end(w.placement)
		w.placement = nil
	}
}
