package custody

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// Limits on writes in progress. Beyond the first three a write is answered Busy.
const (
	maxWrites       = 256
	maxWriteBytes   = 16 << 20
	maxWaiters      = 16 // requests that repeat one write
	maxPlacedAtOnce = 16 // more would share the air so thinly that none ends in time

	// recoverFirst is how long a write waits for the version that it will replace.
	recoverFirst = 3 * time.Second
)

// write is one new version on its way to two devices. Until it is signed it can
// be dropped without trace. Afterwards it outlives its waiters, and restarts.
type write struct {
	Request
	key         item.Key
	note        string // names its idempotency note, or is empty
	fingerprint uint64
	mark        uint32        // how later commits name it
	firstSent   time.Duration // by its client's word, if it is a dated repeat
	waiters     []waiter
	recoverBy   time.Duration // until when it waits for the version that it will replace
	hurriedTo   time.Duration // until when that has been asked for
	hopedAt     time.Duration // when it last had a prospect of a neighbour
	over        *item.Version // if set, the highest version that it may replace
	reissues    *item.Sealed  // the body that it writes again, above a higher version
	overrules   bool          // that version is a rumour, and the body is one that a client wrote in this run
	undoes      *item.Commit  // that version, if it is a mere repeat

	sealed    *item.Sealed  // nil until signed
	index     store.Index   // set with sealed
	signedAt  time.Duration // likewise
	base      *item.Commit  // the version that it replaces, if another run signed that
	created   bool
	escaped   bool // a commit was signed for it, so it can never be called not saved
	placement *placement
	notBefore time.Duration // after a disk error
}

// Write starts a write, which ends in one Result with the same id. The caller
// has checked the request against the limits of package item.
func (k *Keeper) Write(now time.Duration, id uint64, r Request) {
	w := &write{
		Request:   r,
		key:       item.KeyOf(k.identity.Device, r.Name),
		waiters:   []waiter{{id, now + r.Wait}},
		recoverBy: now + min(recoverFirst, r.Wait*3/5),
		hopedAt:   now,
		firstSent: now - r.RepeatAfter,
	}
	if r.Delete {
		w.Body = nil
	}
	k.wakeBy(now)
	if r.IdempotencyKey != "" && k.repeats(w) {
		return
	}
	bytes := len(w.Body)
	for _, other := range k.writes {
		bytes += len(other.Body)
	}
	if len(k.writes) >= maxWrites || bytes > maxWriteBytes {
		k.answer(w, Result{Outcome: Busy})
		return
	}
	k.writes = append(k.writes, w)
}

func (k *Keeper) resumeWrites() {
	for _, b := range k.bodies() {
		if b.Role != store.Pending {
			continue
		}
		if b.Partner != k.self { // its Put never returned, or failed: the client may have been told so
			k.remove(b)
		} else if s := k.read(b); s != nil {
			k.writes = append(k.writes, &write{Request: requestFor(s), key: s.Key(), sealed: s, index: b.Index, signedAt: b.SavedAt, escaped: true})
		}
	}
	slices.SortStableFunc(k.writes, func(a, b *write) int { return cmp.Compare(a.sealed.Version, b.sealed.Version) })
}

// requestFor returns the request that would write s again.
func requestFor(s *item.Sealed) Request {
	return Request{Name: s.Name, Body: s.Body, Type: s.Type, Place: s.Place, Delete: s.Deleted}
}

// writing returns the first write to an item, for which any others wait.
func (k *Keeper) writing(key item.Key) *write {
	for _, w := range k.writes {
		if w.key == key {
			return w
		}
	}
	return nil
}

func (k *Keeper) stepWrites(now time.Duration, wall time.Time) {
	placing := 0
	for _, w := range k.writes {
		if p := w.placement; p != nil && (p.ticket != 0 || len(w.waiters) > 0) {
			placing++
		}
	}
	for _, w := range k.writes {
		if k.writing(w.key) == w && k.prepare(now, w) {
			if w.placement == nil && placing < maxPlacedAtOnce {
				placing++
				k.startPlacing(now, w)
			}
			if w.placement != nil {
				k.stepPlacing(now, wall, w)
			}
		}
		k.expireWaiters(now, w)
	}
}

// prepare ends a write whose fate is already decided, and reports whether it can go on.
func (k *Keeper) prepare(now time.Duration, w *write) bool {
	if w.sealed != nil {
		switch highest := k.highest(w.key); {
		case now < w.notBefore:
			return false
		case highest == w.sealed.Version: // only a device that stored it can have told
			k.settle(now, w, 0, 0)
			return false
		case highest > w.sealed.Version:
			k.supersede(now, w)
			return false
		}
		return k.host.Level() && !k.host.Twin()
	}
	switch {
	case k.host.Twin():
		k.finish(now, w, Result{Outcome: NotSaved, Reason: Twin})
		return false
	case !k.host.Level():
		return k.host.Alone() // then it calls out, in case somebody has just arrived
	case k.awaitHighest(now, w):
		return false
	}
	if result, decided := k.precondition(w); decided {
		k.finish(now, w, result)
		return false
	}
	if w.placement == nil && len(w.waiters) > 0 && !w.escaped && !k.host.Carries(now, len(w.Body), w.waiters[0].deadline-now) {
		k.finish(now, w, Result{Outcome: NotSaved, Reason: ChannelBusy})
		return false
	}
	return true
}

// awaitHighest holds an unsigned write back for a while, to fetch the version that it will replace. A repeat waits
// for as long as its client does, since only that version can settle it.
func (k *Keeper) awaitHighest(now time.Duration, w *write) (waits bool) {
	if !k.lacksHighest(w.key) || k.host.Alone() {
		return false
	}
	if k.outdated(w) {
		for _, waiting := range w.waiters {
			w.recoverBy = max(w.recoverBy, waiting.deadline)
		}
	}
	if now >= w.recoverBy {
		return false
	}
	k.stopPlacing(now, w)
	if i, _ := k.store.Find(w.key); w.hurriedTo < w.recoverBy {
		w.hurriedTo = w.recoverBy
		k.host.Hurry(i, w.recoverBy)
	}
	return true
}

// precondition decides an unsigned write that must not go ahead.
func (k *Keeper) precondition(w *write) (result Result, decided bool) {
	var e store.Entry
	if i, ok := k.store.Find(w.key); ok {
		e = *k.store.Entry(i)
	}
	exists := e.Version != 0 && !e.Deleted
	switch {
	case w.reissues != nil && w.over != nil:
		return Result{Outcome: NotSaved}, e.Version > *w.over
	case w.reissues != nil:
		return Result{Outcome: NotSaved}, !k.lacksHighest(w.key)
	case w.escaped && w.over != nil: // its conditions held when it was first signed
		return Result{Outcome: Unconfirmed, Reason: Superseded}, e.Version > *w.over
	case w.escaped: // the version that has overtaken it may show that it was a repeat
		return Result{Outcome: Unconfirmed, Reason: Superseded}, k.headRecalls(w) || k.editedSince(w)
	}
	if result, ok := k.repeatInCommit(w); ok {
		return result, true
	}
	switch {
	case w.Delete && e.Version == 0:
		return Result{Outcome: NotFound}, true
	case !w.Allows(exists, e.Version):
		return Result{Outcome: ConditionFailed, Version: e.Version}, true
	}
	return Result{}, false
}

func (k *Keeper) startPlacing(now time.Duration, w *write) {
	if p := k.backingUp(w.key); p != nil {
		k.endBackup(now, p)
	}
	w.placement = &placement{key: w.key, size: item.MaxHeadBytes + len(w.Body), write: w, preferred: []item.DeviceID{k.heldOf(w.key).Partner}}
	k.beginPlacement(now, w.placement)
	if w.sealed != nil {
		k.stage(w.placement, w.index, w.sealed, w.signedAt)
	}
}

func (k *Keeper) stepPlacing(now time.Duration, wall time.Time, w *write) {
	p := w.placement
	if w.sealed == nil && p.ticket != 0 {
		// A dated repeat waits for the news of a version that only its peer knows of, since that has the age.
		if !k.host.Level() || w.RepeatAfter > 0 && !w.escaped && p.highest > k.highest(w.key) || !k.sign(now, wall, w) {
			return
		}
		k.stage(p, w.index, w.sealed, w.signedAt)
	}
	if k.advance(now, p) {
		return
	}
	if refusedByAll := p.refusals > 0 && p.silences == 0; refusedByAll && !w.escaped && w.reissues == nil {
		k.finish(now, w, Result{Outcome: NotSaved, Reason: NoRoom})
		return
	}
	k.nextRound(now, p)
}

// settle ends a write that is on two devices. The partner is 0 if only the news
// told so; the ordinary search for a backup then finds it.
func (k *Keeper) settle(now time.Duration, w *write, partner item.DeviceID, disk uint32) {
	if w.reissues != nil && !w.overrules {
		k.reissued[w.index] = w.sealed.Version
	}
	err := k.install(store.Body{Index: w.index, Role: store.Pinned, Partner: partner, PartnerDisk: disk, Since: now, SavedAt: w.signedAt}, w.sealed)
	k.announce(w.sealed, w.signedAt)
	if err != nil { // it stays pending, and unconfirmed, until the disk takes the new role
		k.stopPlacing(now, w)
		w.notBefore = now + reviewEvery
		return
	}
	k.noteSaved(w)
	k.noteEdit(w)
	if partner != 0 && k.toldOf(w) { // too late, so that device may just have displaced a newer edit
		k.prod(now, partner)
	}
	k.counters["writes_saved"]++
	k.finish(now, w, Result{Outcome: Saved, Version: w.sealed.Version, Created: w.created})
}

// supersede deals with a signed write that a higher version has overtaken. One
// signed in this run is later than any that an earlier run made, and is signed again.
// A version saved since this run began is a twin's, though, which is not to be outbid.
func (k *Keeper) supersede(now time.Duration, w *write) {
	k.remove(store.Body{Index: w.index, Version: w.sealed.Version})
	if w.sealed.Boot != k.boot || k.host.Twin() || k.store.Entry(w.index).SavedAt > k.startedAt {
		k.finish(now, w, Result{Outcome: Unconfirmed, Reason: Superseded})
		return
	}
	// Others may have read it under its first number, which a plain "saved" with the second would deny.
	if w.placement == nil || len(w.placement.offered) > 0 {
		k.answer(w, Result{Outcome: Unconfirmed})
	}
	k.stopPlacing(now, w)
	w.sealed = nil
	k.wakeBy(now)
}

func (k *Keeper) stopPlacing(now time.Duration, w *write) {
	if w.placement != nil {
		k.endPlacement(now, w.placement)
		w.placement = nil
	}
}

func (k *Keeper) finish(now time.Duration, w *write, result Result) {
	k.answer(w, result)
	k.stopPlacing(now, w)
	k.writes = without(k.writes, w)
	k.wakeBy(now)
}
