package custody

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/delta"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// Limits on writes in progress. Beyond the first three a write is answered Busy.
const (
	maxWrites       = 256
	maxWriteBytes   = 16 << 20
	maxWaiters      = 16 // requests that repeat one write
	maxPlacedAtOnce = 16 // more would share the air so thinly that none ends in time

	// recoverFirst is how long a write waits for the version that it will replace, and for that one's list of writes.
	recoverFirst = 3 * time.Second
)

// writer saves new versions of this device's items.
type writer struct {
	*device
	shelf    *shelf
	lists    *lists
	partners *partners
	placer   *placer
	receipts *receipts

	beforeStaging func(item.Key)
	onSaved       func(store.Index, *item.Commit)

	writes  []*write // in order of arrival
	results []Result
	signed  map[store.Index]item.Ancestor // the last version that this run has signed
	started map[store.Index]item.Version  // the last that this disk had at the start, or that it knows to be from its queue
}

// write is one new version on its way to two devices. Until it is signed it can
// be dropped without trace. Afterwards it outlives its waiters, and restarts.
type write struct {
	Request
	key     item.Key
	mark    item.Mark
	timing  history.Timing
	receipt string // names the receipt of its idempotency key, or is empty
	request uint64 // tells it from another under the same key
	waiters []waiter
	again   *history.Decision // set if it puts an earlier write back on top
	over    *item.Version     // if set, the highest version that it may replace

	recoverBy time.Duration // until when it waits for the version that it will replace
	hurriedTo time.Duration // until when that has been asked for
	hopedAt   time.Duration // when it last had a prospect of a neighbour

	placement *placement
	sealed    *item.Sealed // nil until signed
	body      store.Body   // set with sealed
	created   bool
	escaped   bool // a commit was signed for it, so it can never be called not saved
	flushing  bool
	notBefore time.Duration // after a disk error
}

func newWriter(s *shelf, l *lists, partners *partners, placer *placer) *writer {
	wr := &writer{
		device: s.device, shelf: s, lists: l, partners: partners, placer: placer,
		signed: map[store.Index]item.Ancestor{}, started: map[store.Index]item.Version{},
	}
	for _, b := range s.bodies() {
		if !wr.owns(b.Index) || b.Role == store.Displaced {
			continue
		}
		if wr.started[b.Index] = max(wr.started[b.Index], b.Version); b.Role != store.Pending {
			continue
		}
		if b.Partner != wr.self { // it was never synced, and its client may have been told so
			_ = s.remove(b)
		} else if sealed := s.read(b); sealed != nil {
			wr.writes = append(wr.writes, &write{Request: requestFor(sealed), key: sealed.Key(), mark: sealed.Mark, sealed: sealed, body: b, escaped: true})
		}
	}
	slices.SortStableFunc(wr.writes, func(a, b *write) int { return cmp.Compare(a.sealed.Version, b.sealed.Version) })
	wr.receipts = loadReceipts(s.device, wr.writes)
	return wr
}

// requestFor returns the request that would write s again.
func requestFor(s *item.Sealed) Request {
	return Request{Name: s.Name, Body: s.Body, Type: s.Type, Place: s.Place, Delete: s.Deleted}
}

func (wr *writer) begin(id uint64, r Request) {
	if r.Delete {
		r.Body = nil
	}
	w := &write{
		Request:   r,
		key:       item.KeyOf(wr.identity.Device, r.Name),
		timing:    history.Timing{At: wr.now - max(r.Waited, r.RepeatAfter), Trust: history.Measured},
		waiters:   []waiter{{id, wr.now + r.Wait}},
		recoverBy: wr.now + min(recoverFirst, r.Wait*3/5),
		hopedAt:   wr.now,
	}
	wr.wakeBy(wr.now)
	if wr.identify(w); w.receipt != "" && wr.answerRepeat(w) {
		return
	}
	bytes := len(w.Body)
	for _, other := range wr.writes {
		bytes += len(other.Body)
	}
	if len(wr.writes) >= maxWrites || bytes > maxWriteBytes {
		wr.answer(w, Result{Outcome: Busy})
		return
	}
	wr.writes = append(wr.writes, w)
}

// signAgain puts the write that a decision names back on top, unless a yet higher version turns up first.
func (wr *writer) signAgain(d history.Decision, s *item.Sealed) {
	over := wr.highest(s.Key())
	wr.writes = append(wr.writes, &write{Request: requestFor(s), key: s.Key(), timing: d.Top.Timing, again: &d, over: &over})
	wr.counters["reissues"]++
	wr.wakeBy(wr.now)
}

// writing returns the first write to an item, for which any others wait.
func (wr *writer) writing(key item.Key) *write {
	return first(wr.writes, func(w *write) bool { return w.key == key })
}

func (wr *writer) step() {
	placing := 0
	for _, w := range wr.writes {
		if p := w.placement; p != nil && (p.ticket != 0 || len(w.waiters) > 0) {
			placing++
		}
	}
	for _, w := range wr.writes {
		if wr.writing(w.key) == w && !w.flushing && wr.now >= w.notBefore && wr.prepare(w) {
			if w.placement == nil && placing < maxPlacedAtOnce && wr.startPlacing(w) {
				placing++
			}
			if w.placement != nil {
				wr.stepPlacing(w)
			}
		}
		wr.expireWaiters(w)
	}
}

// prepare ends a write whose fate is already decided, and reports whether it can go on.
func (wr *writer) prepare(w *write) bool {
	switch highest := wr.highest(w.key); {
	case w.sealed != nil && highest == w.sealed.Version: // only a device that stored it can have told
		wr.settle(w)
	case w.sealed != nil && highest > w.sealed.Version:
		wr.overtake(w)
	case w.sealed != nil:
		return wr.host.Level() && !wr.host.Twin()
	case wr.host.Twin():
		wr.finish(w, Result{Outcome: NotSaved, Reason: Twin})
	case !wr.host.Level():
		return wr.host.Alone() // then it calls out, in case somebody has just arrived
	case wr.awaitHistory(w):
	case wr.listed(w) && wr.isUnsynced(w.key): // it is not saved until it is synced here too
		wr.store.Flush()
	default:
		result, decided := wr.precondition(w)
		if decided {
			wr.finish(w, result)
		}
		return !decided
	}
	return false
}

// awaitHistory holds an unsigned write back for a while, to fetch the version that it will replace, and the writes
// that it may repeat. A known repeat waits for as long as its client does, since only that version can settle it.
func (wr *writer) awaitHistory(w *write) (waits bool) {
	i, known := wr.store.Find(w.key)
	if !known || w.again != nil || wr.host.Alone() {
		return false
	}
	highest, lacks := versionID{w.key, wr.highest(w.key)}, wr.lacksHighest(w.key)
	if head := wr.head(w.key); head != nil {
		wr.lists.addCommit(head)
	}
	// Each write asks for a list that has gaps, but only a run's first waits for it.
	unlisted := w.placement == nil && !wr.lists.whole(highest)
	if unlisted {
		wr.lists.fill(anyone, highest, nil)
	}
	unlisted = unlisted && wr.mayRepeat(w) && wr.signed[i].Last != highest.version
	if lacks && wr.outdated(w) {
		for _, waiting := range w.waiters {
			w.recoverBy = max(w.recoverBy, waiting.deadline)
		}
	}
	if !lacks && !unlisted || wr.now >= w.recoverBy {
		return false
	}
	wr.stopPlacing(w)
	if lacks && w.hurriedTo < w.recoverBy {
		w.hurriedTo = w.recoverBy
		wr.host.Hurry(i, w.recoverBy)
	}
	return true
}

// head returns the commit of an item's held body, or nil.
func (wr *writer) head(key item.Key) *item.Commit {
	if held := wr.heldOf(key); held.Version != 0 {
		return wr.shelf.commit(held)
	}
	return nil
}

// precondition decides an unsigned write that must not go ahead.
func (wr *writer) precondition(w *write) (result Result, decided bool) {
	var e store.Entry
	if i, ok := wr.store.Find(w.key); ok {
		e = *wr.store.Entry(i)
	}
	switch {
	case w.over != nil: // its conditions held when it was first signed
		return Result{Outcome: Unconfirmed, Reason: Superseded}, e.Version > *w.over
	case wr.outdated(w):
		return wr.settleRepeat(w), true
	case w.escaped:
	case w.Delete && e.Version == 0:
		return Result{Outcome: NotFound}, true
	case !w.Allows(e.Version != 0 && !e.Deleted, e.Version):
		return Result{Outcome: ConditionFailed, Version: e.Version}, true
	case !w.Delete && wr.mayRepeat(w) && !wr.shelf.canKeepReplaced(wr.heldOf(w.key)):
		return Result{Outcome: NotSaved, Reason: NoRoom}, true
	}
	return Result{}, false
}

// startPlacing refuses a new write that the air could not carry in time.
func (wr *writer) startPlacing(w *write) (started bool) {
	if len(w.waiters) > 0 && !w.escaped && !wr.host.Carries(wr.now, wr.bytesToSend(w), w.waiters[0].deadline-wr.now) {
		wr.finish(w, Result{Outcome: NotSaved, Reason: ChannelBusy})
		return false
	}
	last, standsFor := wr.heldOf(w.key), item.Version(0)
	if w.again != nil { // it cannot be refused like a new write, so it gets room as a repair does
		last, standsFor = wr.shelf.find(versionID{w.key, w.again.Top.Version}), *w.over
	}
	w.placement = &placement{
		key: w.key, size: item.MaxHeadBytes + len(w.Body), motive: forWrite, standsFor: standsFor,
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

func (wr *writer) stepPlacing(w *write) {
	p := w.placement
	if p.awaited = len(w.waiters) > 0; p.awaited {
		wr.host.Writing()
	}
	if w.sealed == nil && p.ticket != 0 {
		// A dated repeat waits for the news of a version that only its peer knows of, since that has the age.
		if wr.host.Level() && (w.RepeatAfter == 0 || w.escaped || p.highest <= wr.highest(w.key)) {
			wr.sign(w)
		}
		return
	}
	if wr.placer.advance(p) {
		return
	}
	if refusedByAll := p.refusals > 0 && p.silences == 0; refusedByAll && !w.escaped && w.again == nil {
		wr.finish(w, Result{Outcome: NotSaved, Reason: NoRoom})
	} else {
		wr.placer.nextRound(p)
	}
}

// settle ends a write that is on two devices. If only the news has told so, the search for a backup finds the other.
func (wr *writer) settle(w *write) {
	b := w.body
	if b.Role, b.Since = store.Pinned, wr.now; b.Partner == wr.self {
		b.Partner = 0
	}
	err := wr.shelf.install(b, w.sealed)
	wr.shelf.announce(w.sealed, wr.shelf.timing(w.body))
	wr.lists.addCommit(&w.sealed.Commit)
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
		wr.finish(w, Result{Outcome: Saved, Version: w.sealed.Version, Created: w.created})
		wr.onSaved(b.Index, &w.sealed.Commit)
	})
}

// overtake deals with a signed write that a higher version has overtaken. A client's that was signed in this run is later than
// any that an earlier run made, and is signed again. A version saved since this run began is a twin's, and is not to be outbid.
func (wr *writer) overtake(w *write) {
	i := w.body.Index
	b, _ := wr.store.Body(i, w.body.Version)
	if b.Role == store.Pending {
		_ = wr.shelf.remove(b) // it is gone even so
	}
	if b.Role == store.Displaced || w.again != nil || wr.signed[i].Last != w.sealed.Version || wr.host.Twin() || wr.store.Entry(i).SavedAt > wr.startedAt {
		wr.finish(w, Result{Outcome: Unconfirmed, Reason: Superseded})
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

func (wr *writer) finish(w *write, result Result) {
	wr.answer(w, result)
	wr.stopPlacing(w)
	wr.writes = without(wr.writes, w)
	wr.wakeBy(wr.now)
}
