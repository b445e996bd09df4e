package custody

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/custody/life"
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

	// recoverFirst is how long a write waits for the version that it will replace.
	recoverFirst = 3 * time.Second
	// neighboursFirst is how long they have to send its list of writes before the whole island is asked.
	neighboursFirst = 500 * time.Millisecond
	// putOffFor is how long an unsigned write goes on without its client. Later writes to its item wait behind it.
	putOffFor = time.Minute
)

// writer saves new versions of this device's items.
type writer struct {
	*device
	shelf     *shelf
	lists     *lists
	partners  *partners
	placer    *placer
	receipts  *receipts
	sendings  *sendings
	inquiries *inquiries

	beforeStaging func(item.Key)
	onSaved       func(store.Index, *item.Commit)

	writes       []*write     // in order of arrival
	unread       []store.Body // pending at the start, and unreadable so far
	readAt       time.Duration
	firstBegan   time.Duration
	results      []Result
	wasLevel     bool              // since the start, which is when a disk can be another
	metAt        time.Duration     // when it last was alone
	claimed      map[item.Key]bool // own items of which a holder has told in this run
	startedEmpty bool
	foundLoss    bool                          // this run has heard of an own version that the disk lacks
	keptOutUntil time.Duration                 // a write has lately been refused as KeptNearby
	signed       map[store.Index]item.Ancestor // the last version that this run has signed
	started      map[store.Index]item.Version  // the last that this disk had at the start
}

// write is one new version on its way to two devices. Until it is signed it can
// be dropped without trace. Afterwards it outlives its waiters, and restarts.
type write struct {
	Request
	key        item.Key
	mark       item.Mark
	timing     history.Timing
	receipt    string // names the receipt of its idempotency key, or is empty
	request    uint64 // tells it from another under the same key
	waiters    []waiter
	stampedNow bool              // its stamp is of this run
	notAfter   item.Version      // found not to be the write that After names
	again      *history.Decision // set if it puts an earlier write back on top

	// What this disk has done with it before, as in history.Write.
	stage          history.Stage
	signedAs, over item.Version

	arrived   time.Duration // at the device
	came      time.Duration // here
	soughtAt  time.Duration // since when its item's history can have been sought
	recoverBy time.Duration // until when it waits for the version that it will replace
	hurriedTo time.Duration // until when that has been asked for
	behindAt  time.Duration // when it last waited for news or for its item's history, or 0
	hopedAt   time.Duration // when it last had a prospect of a neighbour

	placement *placement
	sealed    *item.Sealed // nil until signed
	body      store.Body   // set with sealed
	created   bool
	escaped   bool // a commit was signed for it, so it can never be called not saved
	flushing  bool
	notBefore time.Duration // after a disk error
}

// promised reports whether a write may have been called unconfirmed, so that it goes on without its client.
func (w *write) promised() bool { return w.escaped || w.stage == history.PutOff && !w.Retried }

func newWriter(s *shelf, l *lists, partners *partners, placer *placer) *writer {
	wr := &writer{
		device: s.device, shelf: s, lists: l, partners: partners, placer: placer,
		inquiries: &inquiries{device: s.device, lists: l, partners: partners, cleared: map[question]time.Duration{}},
		signed:    map[store.Index]item.Ancestor{}, started: map[store.Index]item.Version{}, claimed: map[item.Key]bool{},
		startedEmpty: s.store.Len() == 0, firstBegan: s.noteStart(), keptOutUntil: s.now,
		sendings: loadSendings(s.device), metAt: s.now,
	}
	for _, b := range s.bodies() {
		if !wr.owns(b.Index) || b.Role == store.Displaced {
			continue
		}
		if wr.started[b.Index] = max(wr.started[b.Index], b.Version); b.Role != store.Pending {
			continue
		}
		if b.Partner != wr.self { // it was never synced, and its client may have been told so
			s.drop(b, life.Unsign)
		} else {
			wr.unread = append(wr.unread, b)
		}
	}
	slices.SortStableFunc(wr.unread, func(a, b store.Body) int { return cmp.Compare(a.Version, b.Version) })
	wr.receipts = loadReceipts(s.device)
	wr.resumePending()
	return wr
}

// resumePending goes on with the writes that an earlier run signed, as soon as they can be read.
func (wr *writer) resumePending() {
	var resumed []*write
	wr.readAt = wr.now + reviewEvery
	wr.unread = slices.DeleteFunc(wr.unread, func(b store.Body) bool {
		if wr.shelf.stateOf(b.Index, b.Version) != life.Pending {
			return true
		}
		sealed := wr.shelf.read(b)
		if sealed != nil {
			resumed = append(resumed, &write{Request: requestFor(sealed), key: sealed.Key(), mark: sealed.Mark, sealed: sealed, body: b, escaped: true})
		}
		return sealed != nil
	})
	wr.receipts.giveKeysBack(resumed)
	wr.writes = append(resumed, wr.writes...)
}

// requestFor returns the request that would write s again.
func requestFor(s *item.Sealed) Request {
	return Request{Name: s.Name, Body: s.Body, Type: s.Type, Place: s.Place, Delete: s.Deleted}
}

func (wr *writer) newWrite(r Request) *write {
	if r.Delete {
		r.Body = nil
	}
	w := &write{Request: r, key: item.KeyOf(wr.identity.Device, r.Name), arrived: min(cmp.Or(r.Arrived, wr.now), wr.now), came: wr.now, hopedAt: wr.now}
	w.timing = history.Timing{At: w.arrived - max(r.Waited, r.RepeatAfter), Trust: cmp.Or(r.Trust, history.Measured)}
	if r.Guessed {
		w.timing.Trust = min(w.timing.Trust, history.WallClock)
	}
	if r.Multiplexed && r.Paused > atOnce { // it may have lain in the socket for all of the pause
		w.timing.Trust = history.SetBack
	}
	wr.identify(w)
	return w
}

// awaitHistoryFrom starts the wait for the version that a write will replace, and leaves time to save it.
func (w *write) awaitHistoryFrom(now time.Duration) {
	w.soughtAt = now
	for _, waiting := range w.waiters {
		w.recoverBy = max(w.recoverBy, now+min(recoverFirst, (waiting.deadline-now)*3/5))
	}
}

func (wr *writer) begin(id uint64, r Request) {
	w := wr.newWrite(r)
	w.waiters = []waiter{{id, wr.now, wr.now + r.Wait}}
	w.awaitHistoryFrom(wr.now)
	if wr.wakeBy(wr.now); w.receipt != "" {
		if wr.answerRepeat(w) {
			return
		}
		wr.stamp(w)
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
	w := &write{Request: requestFor(s), key: s.Key(), timing: d.Top.Timing, again: &d, stage: history.Reissue, over: wr.highest(s.Key())}
	wr.writes = append(wr.writes, w)
	wr.counters["reissues"]++
	wr.wakeBy(wr.now)
}

// writing returns the first write to an item, for which any others wait.
func (wr *writer) writing(key item.Key) *write {
	return first(wr.writes, func(w *write) bool { return w.key == key })
}

// holdsUpAnother reports whether a write waits for its item's history, while one behind it need not, or is not asked about meanwhile.
func (wr *writer) holdsUpAnother(w *write) bool {
	return slices.ContainsFunc(wr.writes, func(other *write) bool {
		if other == w || other.key != w.key {
			return false
		}
		verdict := wr.decide(w).Verdict
		return verdict == history.Unlisted || verdict.AwaitsHistory() && (other.sending() != history.Undated || other.IfMatch != 0)
	})
}

// placing counts the writes that take the air.
func (wr *writer) placing() (placing int) {
	for _, w := range wr.writes {
		if p := w.placement; p != nil && (p.ticket != 0 || len(w.waiters) > 0) {
			placing++
		}
	}
	return placing
}

func (wr *writer) step() {
	if wr.wasLevel = wr.wasLevel || wr.host.Level(); wr.host.Alone() {
		wr.metAt = wr.now
	}
	if len(wr.unread) > 0 && wr.now >= wr.readAt {
		wr.resumePending()
	}
	placing := wr.placing()
	for _, w := range wr.writes {
		if len(w.waiters) == 0 && !w.escaped && w.stage == history.PutOff && wr.now > w.came+putOffFor {
			wr.finish(w, Result{}) // its repeat can still settle it
			continue
		}
		behindUnread := slices.ContainsFunc(wr.unread, func(b store.Body) bool { return wr.keyOf(b.Index) == w.key })
		if wr.writing(w.key) == w && !behindUnread && !w.flushing && wr.now >= w.notBefore && !wr.awaitsCard(w) {
			wr.recognizeAfter(w)
			d := wr.decide(w)
			goesOn := wr.prepare(w, d)
			if !goesOn {
				w.behindAt = wr.now
			}
			if goesOn && w.placement == nil && placing < maxPlacedAtOnce && wr.startPlacing(w, d) {
				placing++
			}
			if goesOn && w.placement != nil {
				wr.stepPlacing(w, d)
			}
		}
		if wr.expireWaiters(w); len(w.waiters) == 0 && !w.escaped && w.stage == history.PutOff && wr.holdsUpAnother(w) {
			wr.finish(w, Result{}) // its repeat can still settle it
		}
	}
}

// awaitsCard holds an unsigned write back while the version that it replaces is here, but the card does not give it. It would be written over unseen.
func (wr *writer) awaitsCard(w *write) bool {
	held := wr.heldOf(w.key)
	if w.sealed != nil || held.Version == 0 || wr.shelf.commit(held) != nil && (w.PlaceOver == nil || !w.KeepPlace || wr.shelf.read(held) != nil) {
		return false
	}
	w.behindAt, w.notBefore = wr.now, wr.now+urgentRetry
	wr.wakeBy(w.notBefore)
	return true
}

// prepare ends a write whose fate is already decided, and reports whether it can go on.
func (wr *writer) prepare(w *write, d history.Decision) bool {
	switch {
	case d.Verdict == history.Stored:
		wr.settle(w)
	case d.Verdict == history.Offer:
		return wr.host.Level() && !wr.host.Twin()
	case w.sealed != nil:
		wr.overtake(w, d)
	case wr.host.Twin():
		wr.finish(w, Result{Outcome: NotSaved, Reason: Twin})
	case !wr.host.Level():
		w.awaitHistoryFrom(wr.now)
		return wr.host.Alone() // then it calls out, in case somebody has just arrived
	case d.Verdict == history.Unlisted && !wr.host.Alone():
		wr.stopPlacing(w)
		wr.lists.fill(anyone, w.question(wr.device).versionID, nil)
	case d.Verdict == history.AwaitNews, d.Verdict == history.AwaitAge, wr.awaitHistory(w, d):
	case d.Verdict == history.IsSaved && wr.isUnsynced(w.key): // it is not saved until it is synced here too
		wr.store.Flush()
	default:
		result, decided := wr.precondition(w, d)
		if decided {
			wr.finish(w, result)
		}
		return !decided
	}
	return false
}

// awaitHistory holds an unsigned write back for a while, to fetch the version that it will replace, and the writes that
// it may repeat. Where the island's answer or that version must settle it, it waits for as long as its client does.
func (wr *writer) awaitHistory(w *write, d history.Decision) (waits bool) {
	if w.again != nil || wr.host.Alone() {
		return false
	}
	asked, lacks := w.question(wr.device), wr.lacksHighest(w.key)
	if w.placement == nil {
		wr.lists.fill(anyone, asked.versionID, nil)
	}
	if d.Verdict == history.AwaitBody {
		for _, waiting := range w.waiters {
			w.recoverBy = max(w.recoverBy, waiting.deadline)
		}
	}
	if d.Verdict == history.AskIsland {
		if asked.version == 0 || wr.now >= w.soughtAt+neighboursFirst {
			wr.inquiries.ask(asked)
		}
	} else if !lacks || wr.now >= w.recoverBy {
		return false
	}
	wr.stopPlacing(w)
	if i, _ := wr.store.Find(w.key); lacks && w.hurriedTo < w.recoverBy {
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
func (wr *writer) precondition(w *write, d history.Decision) (result Result, decided bool) {
	var e store.Entry
	if i, ok := wr.store.Find(w.key); ok {
		e = *wr.store.Entry(i)
	}
	fails := !w.Allows(e.Version != 0 && !e.Deleted, e.Version)
	result, decided = wr.resultOf(w, d)
	switch {
	case fails && !w.escaped && !d.MayExist && w.sending() != history.Dated: // it gets the same answer as the first time
		return Result{Outcome: cmp.Or(w.findsNothing(e), ConditionFailed), Version: e.Version}, true
	case decided, w.again != nil:
		return result, decided
	case w.escaped && fails && e.Version > w.over: // the version that has overtaken it
		return Result{Outcome: Unconfirmed, Reason: Superseded}, true
	case w.escaped:
	case fails || w.findsNothing(e) != 0:
		return Result{Outcome: cmp.Or(w.findsNothing(e), ConditionFailed), Version: e.Version}, true
	case wr.needsRoomToKeep(w, d) && !wr.shelf.canKeepOwn():
		return Result{Outcome: NotSaved, Reason: NoRoom, Cause: KeptHere}, true
	}
	return Result{}, false
}

// findsNothing returns NotFound for the deletion of a name that has no version, and else 0.
func (w *write) findsNothing(e store.Entry) Outcome {
	if w.Delete && e.Version == 0 {
		return NotFound
	}
	return 0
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
	if !w.escaped && !w.Retried && w.receipt != "" {
		wr.store.Flush() // its stamp, or after a crash its repeat could pass a later write
	}
	wr.answer(w, result)
	wr.stopPlacing(w)
	wr.writes = without(wr.writes, w)
	wr.wakeBy(wr.now)
}
