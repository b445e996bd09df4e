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

	// pollEvery is how often a write looks whether what holds it up has passed.
	pollEvery = 40 * time.Millisecond
	// recoverFirst is how long a write waits for the version that it will replace.
	recoverFirst = 3 * time.Second
	// callOutFor is how long a lone owner gives somebody who has just arrived to answer.
	callOutFor = askRetries * urgentRetry
)

// write is one new version on its way to two devices. Until it is signed it can
// be dropped without trace. Afterwards it outlives its waiters, and restarts.
type write struct {
	Request
	key         item.Key
	note        string // names its idempotency note, or is empty
	fingerprint uint64
	waiters     []waiter
	recoverBy   time.Duration // until when it waits for the version that it will replace
	hurriedTo   time.Duration // until when that has been asked for
	hopedAt     time.Duration // when it last had a prospect of a neighbour
	over        *item.Version // if set, the highest version that it may replace
	reissues    *item.Sealed  // the body that it writes again, above a higher version
	overrules   bool          // that version is a rumour, and the body is one that a client wrote in this run

	sealed    *item.Sealed  // nil until signed
	index     store.Index   // set with sealed
	signedAt  time.Duration // likewise
	created   bool
	escaped   bool // a commit was signed for it, so it can never be called not saved
	placement *placement
	notBefore time.Duration // after a disk error
}

type waiter struct {
	id       uint64
	deadline time.Duration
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

// Results returns the answers since the last call.
func (k *Keeper) Results() []Result {
	results := k.results
	k.results = nil
	return results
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
	return true
}

// awaitHighest holds an unsigned write back for a while, to fetch the version that it will replace. A repeat waits
// for as long as its client does, since only that version can settle it.
func (k *Keeper) awaitHighest(now time.Duration, w *write) (waits bool) {
	if !k.lacksHighest(w.key) || k.host.Alone() {
		return false
	}
	if k.toldOf(w) {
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

func (k *Keeper) lacksHighest(key item.Key) bool {
	i, ok := k.store.Find(key)
	if !ok {
		return false
	}
	held, _ := k.store.Held(i)
	return held.Version < k.store.Entry(i).Version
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
	case w.escaped: // its conditions held when it was first signed
		return Result{Outcome: Unconfirmed, Reason: Superseded}, w.over != nil && e.Version > *w.over
	}
	if result, ok := k.repeatInCommit(w); ok {
		return result, true
	}
	switch {
	case w.Delete && e.Version == 0:
		return Result{Outcome: NotFound}, true
	case w.IfAbsent && exists, w.IfMatch != 0 && (!exists || w.IfMatch != e.Version):
		return Result{Outcome: ConditionFailed, Version: e.Version}, true
	}
	return Result{}, false
}

func (k *Keeper) startPlacing(now time.Duration, w *write) {
	if p := k.backingUp(w.key); p != nil {
		k.endBackup(now, p)
	}
	w.placement = k.newPlacement(now, w.key, item.MaxHeadBytes+len(w.Body))
	w.placement.write = w
	if i, ok := k.store.Find(w.key); ok {
		held, _ := k.store.Held(i)
		w.placement.preferred = []item.DeviceID{held.Partner}
	}
	if w.sealed != nil {
		k.stage(w.placement, w.index, w.sealed, w.signedAt)
	}
}

func (k *Keeper) stepPlacing(now time.Duration, wall time.Time, w *write) {
	p := w.placement
	if w.sealed == nil && p.ticket != 0 {
		if !k.host.Level() || !k.sign(now, wall, w) {
			return
		}
		k.stage(p, w.index, w.sealed, w.signedAt)
	}
	if k.advance(now, p) {
		return
	}
	if refusedByAll := p.refusals > 0 && p.silences == 0; refusedByAll && w.sealed == nil && w.reissues == nil {
		k.finish(now, w, Result{Outcome: NotSaved, Reason: NoRoom})
		return
	}
	k.nextRound(now, p)
}

// expireWaiters answers the requests whose time is up. That is soon for a lone owner, whatever else their write waits for.
func (k *Keeper) expireWaiters(now time.Duration, w *write) {
	if len(w.waiters) == 0 {
		return
	}
	k.wakeBy(now + pollEvery)
	if p := k.writing(w.key).placement; !k.host.Alone() || w.sealed != nil || p != nil && p.ticket != 0 {
		w.hopedAt = now
	}
	w.waiters = slices.DeleteFunc(w.waiters, func(waiting waiter) bool {
		k.wakeBy(max(waiting.deadline, now))
		if now < min(waiting.deadline, w.hopedAt+callOutFor) {
			return false
		}
		k.report(w, waiting.id, Result{Outcome: NotSaved, Reason: k.obstacle(w)})
		return true
	})
	if len(w.waiters) == 0 && !w.escaped {
		k.finish(now, w, Result{})
	}
}

// obstacle names what has kept a write from being saved so far.
func (k *Keeper) obstacle(w *write) string {
	switch p := k.writing(w.key).placement; {
	case k.host.Twin():
		return Twin
	case k.host.Alone():
		return Alone
	case !k.host.Level() || p == nil || p.ticket != 0:
		return CatchingUp
	case p.refused:
		return NoRoom
	case p.silences == 0 && p.peer != anyone: // its time ran out before a neighbour's did
		return CatchingUp
	}
	return Alone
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

func (k *Keeper) answer(w *write, result Result) {
	for _, waiting := range w.waiters {
		k.report(w, waiting.id, result)
	}
	w.waiters = nil
}

// report gives one waiter its answer. It never says that nothing changed once a commit exists.
func (k *Keeper) report(w *write, id uint64, result Result) {
	if w.escaped && result.Outcome != Saved || result.Outcome == NotSaved && k.toldOf(w) {
		if result = (Result{Outcome: Unconfirmed, Reason: result.Reason}); result.Reason == "" || result.Reason == CatchingUp {
			result.Reason = InProgress
		}
	}
	result.ID = id
	k.results = append(k.results, result)
}
