package writing

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/core/transport/delta"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/pack"
)

// A write that may go ahead is taken from here to its second device.

// placing counts the writes that take the air. Several small ones count as one, since they mostly wait for answers.
func (wr *Writer) placing() int {
	const smallAsOne = 4
	small, others := 0, 0
	for _, w := range wr.writes {
		switch p := w.placement; {
		case !w.takesAir():
		case holding.IsSmall(p.Size):
			small++
		default:
			others++
		}
	}
	return others + small/smallAsOne
}

// takesAir is false for a write that has neither a taker nor a client, as it may for good.
func (w *write) takesAir() bool {
	return w.placement != nil && (w.placement.Ticket != 0 || len(w.waiters) > 0)
}

// awaitsCompany has the small writes of a burst begin together, so that they share their frames and syncs.
func (wr *Writer) awaitsCompany(w *write) bool {
	const burstPlaces, burstEvery = 5, 40 * time.Millisecond // so many keep the air full meanwhile
	if !holding.IsSmall(item.MaxHeadBytes+len(w.Body)+w.LargeBytes) || item.IsUrgent(w.Type) {
		return false
	}
	if next := wr.begunAt + burstEvery; wr.Now > wr.begunAt && wr.Now < next && wr.placing() >= burstPlaces {
		wr.WakeBy(next)
		return true
	}
	wr.begunAt = wr.Now
	return false
}

// startPlacing refuses a new write that the air could not carry in time, unless it is urgent.
func (wr *Writer) startPlacing(w *write) (started bool) {
	whole := item.MaxHeadBytes + len(w.storedBody())
	sends := wr.bytesToSend(w, whole)
	if len(w.waiters) > 0 && !w.escaped && !item.IsUrgent(w.Type) && !wr.Host.Carries(wr.Now, sends, w.waiters[0].deadline-wr.Now) {
		refusal := Result{Outcome: NotSaved, Reason: ChannelBusy}
		if wr.Host.Alone() || wr.callsInVain() {
			refusal.Reason = Alone
		}
		wr.putOff(w, refusal)
		return false
	}
	last, standsFor := wr.HeldOf(w.key), item.Version(0)
	if w.again != nil { // it cannot be refused like a new write, so it gets room as a repair does
		last, standsFor = wr.shelf.Find(holding.VersionID{Key: w.key, Version: w.again.Version}), w.over
	}
	w.placement = &holding.Placement{
		Key: w.key, Size: whole + wr.Chunks.Count(w.parts()).Stored, Fresh: wr.freshBytes(w), Sends: sends, Motive: holding.ForWrite, StandsFor: standsFor,
		Urgent: item.IsUrgent(w.Type), Preferred: []item.DeviceID{last.Partner, wr.HeldOf(w.key).Partner},
		Stored: func(by item.DeviceID, disk uint32) {
			w.body.Partner, w.body.PartnerDisk, w.receipted = by, disk, w.sealed
			wr.settle(w)
		},
	}
	if wr.placer.Begin(w.placement); w.sealed != nil {
		wr.stage(w)
	}
	return true
}

// storedBody returns the body as every holder will store it, so that room is never refused on a guess.
func (w *write) storedBody() []byte {
	if w.LargeBytes > 0 { // a list is not packed
		return w.Body
	} else if w.stored == nil {
		w.stored = pack.Pack(w.Body)
	}
	return w.stored
}

// bytesToSend is about what a write takes of the air. An edit goes as a delta if its backup is in reach.
func (wr *Writer) bytesToSend(w *write, whole int) int {
	if held := wr.HeldOf(w.key); held.Version != 0 && wr.Peer(held.Partner).Quality >= holding.GoodLink {
		if previous := wr.shelf.Read(held); previous != nil {
			if patch := delta.Make(previous.Body(), w.Body); patch != nil {
				return min(item.MaxHeadBytes+len(patch), whole)
			}
		}
	}
	return whole
}

func (wr *Writer) stage(w *write) {
	wr.beforeStaging(w.key)
	var previous *item.Sealed
	if held := wr.HeldOf(w.key); held.Version != 0 {
		previous = wr.shelf.Read(held)
	}
	wr.placer.Stage(w.placement, w.body, w.sealed, previous)
}

func (wr *Writer) stepPlacing(t turn) {
	w, p := t.write, t.placement
	p.Awaited = len(w.waiters) > 0
	if w.sealed == nil && p.Ticket != 0 {
		// The neighbour may know of a version that rules the write out. A client's deadline ends the wait for that news.
		awaitsNews := p.Highest > t.tip.Version && !wr.staysHidden(w) && p.Awaited && !w.escaped && (w.IsConditional() || w.Seen != nil || !w.ticket.IsNewIn(wr.run))
		if wr.Host.LevelIn(w.key) && t.goes() && !awaitsNews {
			wr.sign(t)
		} else {
			w.behindAt = wr.Now
		}
		return
	}
	if w.roomless = w.escaped && (w.roomless || p.Refused); wr.placer.Advance(p) {
		return
	}
	if refusedByAll := p.Refusals > 0 && p.Silences == 0 && !wr.MayHearOfRoom(); refusedByAll && !w.escaped && w.again == nil {
		wr.putOff(w, Result{Outcome: NotSaved, Reason: NoRoom})
	} else {
		wr.placer.NextRound(p)
	}
}

// settle ends a write that is on two devices. If this disk has failed since the receipt, the search for a backup finds the other.
func (wr *Writer) settle(w *write) {
	b := w.body
	if b.Since = wr.Now; b.Partner == wr.Self {
		b.Partner = 0
	}
	if held := wr.head(w.key); held != nil && held.Version < w.sealed.Version && w.sealed.Follows(held) {
		w.follows = held.Version
	}
	err := wr.shelf.Install(b, life.Confirm, w.sealed)
	wr.shelf.Announce(w.sealed, wr.shelf.Timing(w.body))
	wr.stopPlacing(w)
	w.flushing = true
	wr.AfterFlush(func(flushErr error) {
		w.flushing, err = false, cmp.Or(err, flushErr)
		wr.shelf.Read(wr.HeldOf(w.key))                                 // which drops it if it has been damaged meanwhile
		if err != nil || wr.HeldOf(w.key).Version != w.sealed.Version { // it stays unconfirmed until the disk has it pinned
			wr.shelf.FreeDisk(err, 0)
			w.notBefore, w.body.Partner, w.body.PartnerDisk = wr.Now+holding.ReviewEvery, wr.Self, 0 // nobody watches that partner meanwhile
			return
		}
		if !wr.Chunks.SyncedBody(wr.HeldOf(w.key)) {
			wr.awaitOwnChunks(w)
			return
		}
		wr.Counters["writes_saved"]++
		if w.ending != takenBack {
			w.ending = saved
			wr.receipts.put(w.receipt)
		}
		if w.Delete {
			wr.drop(slices.DeleteFunc(wr.ahead(w), func(p *write) bool { return p.Delete }), w)
		}
		wr.finish(w, Result{Outcome: Saved, Version: w.sealed.Version, Created: w.created, Conflict: w.missed})
		wr.arbiter.written(b.Index, w)
	})
}

// withdrawBody removes the pending version of a write, if it has one.
func (wr *Writer) withdrawBody(w *write) {
	if w.sealed != nil && wr.shelf.StateOf(w.body.Index, w.body.Version) == life.Pending {
		wr.shelf.Drop(w.body, life.Withdraw)
	}
}

// overtake has a signed write judged anew, since a higher version has turned up.
func (wr *Writer) overtake(w *write) {
	b, _ := wr.Store.Body(w.body.Index, w.body.Version)
	if wr.withdrawBody(w); b.Role.SetAside() || w.again != nil || wr.Host.Twin() {
		wr.finish(w, Result{Outcome: Unconfirmed, Reason: Superseded})
		return
	}
	// Others may have read it under its first number, which a plain "saved" with the second would deny.
	if w.placement == nil || len(w.placement.Offered) > 0 {
		wr.answer(w, Result{Outcome: Unconfirmed, Reason: InProgress})
	}
	wr.stopPlacing(w)
	w.sealed, w.roomless, w.recoverBy = nil, false, wr.Now+recoverFirst
	wr.WakeBy(wr.Now)
}

func (wr *Writer) stopPlacing(w *write) {
	if w.placement != nil {
		wr.placer.End(w.placement)
		w.placement = nil
	}
}
