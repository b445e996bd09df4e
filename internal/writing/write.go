package writing

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/holding/life"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// Limits on writes in progress. Beyond the first three a write is answered Busy.
const (
	MaxWrites       = 256
	maxWriteBytes   = 16 << 20
	maxWaiters      = 16 // requests that repeat one write
	maxPlacedAtOnce = 16 // more would share the air so thinly that none ends in time

	// putOffFor is how long an unsigned write goes on without its client. Later writes to its item wait behind it.
	putOffFor = time.Minute
)

// Writer saves new versions of this device's items.
type Writer struct {
	*holding.Device
	shelf     *holding.Shelf
	lists     *holding.Lists
	partners  *holding.Partners
	placer    *holding.Placer
	receipts  *receipts
	Sendings  *sendings
	Inquiries *inquiries
	arbiter   *arbiter

	beforeStaging func(item.Key)

	Writes       []*write     // in order of arrival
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
	Mark       item.Mark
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

	Placement *holding.Placement
	sealed    *item.Sealed // nil until signed
	body      store.Body   // set with sealed
	created   bool
	escaped   bool // a commit was signed for it, so it can never be called not saved
	flushing  bool
	notBefore time.Duration // after a disk error
}

// promised reports whether a write may have been called unconfirmed, so that it goes on without its client.
func (w *write) promised() bool { return w.escaped || w.stage == history.PutOff && !w.Retried }

// New resumes the writes that an earlier run left unconfirmed.
func New(h *holding.Holder) *Writer {
	s, l, partners := h.Shelf, h.Lists, h.Partners
	wr := &Writer{
		Device: s.Device, shelf: s, lists: l, partners: partners, placer: h.Placer, beforeStaging: h.EndRepairs,
		Inquiries: &inquiries{Device: s.Device, lists: l, partners: partners, cleared: map[Question]time.Duration{}},
		signed:    map[store.Index]item.Ancestor{}, started: map[store.Index]item.Version{}, claimed: map[item.Key]bool{},
		startedEmpty: s.Store.Len() == 0, firstBegan: noteStart(s.Device), keptOutUntil: s.Now,
		Sendings: loadSendings(s.Device), metAt: s.Now,
	}
	for _, b := range s.Bodies() {
		if !wr.Owns(b.Index) || b.Role == store.Displaced {
			continue
		}
		if wr.started[b.Index] = max(wr.started[b.Index], b.Version); b.Role != store.Pending {
			continue
		}
		if b.Partner != wr.Self { // it was never synced, and its client may have been told so
			s.Drop(b, life.Unsign)
		} else {
			wr.unread = append(wr.unread, b)
		}
	}
	slices.SortStableFunc(wr.unread, func(a, b store.Body) int { return cmp.Compare(a.Version, b.Version) })
	wr.receipts = loadReceipts(s.Device)
	wr.resumePending()
	wr.arbiter = newArbiter(s, l, partners, wr)
	l.OnFilled = wr.arbiter.listed
	return wr
}

// resumePending goes on with the writes that an earlier run signed, as soon as they can be read.
func (wr *Writer) resumePending() {
	var resumed []*write
	wr.readAt = wr.Now + holding.ReviewEvery
	wr.unread = slices.DeleteFunc(wr.unread, func(b store.Body) bool {
		if wr.shelf.StateOf(b.Index, b.Version) != life.Pending {
			return true
		}
		sealed := wr.shelf.Read(b)
		if sealed != nil {
			resumed = append(resumed, &write{Request: requestFor(sealed), key: sealed.Key(), Mark: sealed.Mark, sealed: sealed, body: b, escaped: true})
		}
		return sealed != nil
	})
	wr.receipts.giveKeysBack(resumed)
	wr.Writes = append(resumed, wr.Writes...)
}

// requestFor returns the request that would write s again.
func requestFor(s *item.Sealed) Request {
	return Request{Name: s.Name, Body: s.Body, Type: s.Type, Place: s.Place, Delete: s.Deleted}
}

func (wr *Writer) NewWrite(r Request) *write {
	if r.Delete {
		r.Body = nil
	}
	w := &write{Request: r, key: item.KeyOf(wr.Identity.Device, r.Name), arrived: min(cmp.Or(r.Arrived, wr.Now), wr.Now), came: wr.Now, hopedAt: wr.Now}
	w.timing = history.Timing{At: w.arrived - max(r.Waited, r.RepeatAfter), Trust: cmp.Or(r.Trust, history.Measured)}
	if r.Guessed {
		w.timing.Trust = min(w.timing.Trust, history.WallClock)
	}
	if r.Guessed && r.RepeatAfter <= time.Millisecond && wr.Wall.Add(AtOnce).Before(r.SentWall) { // the clock has gone back to before its key was made
		w.timing.Trust = history.SetBack
	}
	wr.identify(w)
	return w
}

func (wr *Writer) begin(id uint64, r Request) {
	w := wr.NewWrite(r)
	w.waiters = []waiter{{id, wr.Now, wr.Now + r.Wait}}
	w.awaitHistoryFrom(wr.Now)
	if wr.WakeBy(wr.Now); w.receipt != "" {
		if wr.answerRepeat(w) {
			return
		}
		wr.stamp(w)
	}
	bytes := len(w.Body)
	for _, other := range wr.Writes {
		bytes += len(other.Body)
	}
	if len(wr.Writes) >= MaxWrites || bytes > maxWriteBytes {
		wr.answer(w, Result{Outcome: Busy})
		return
	}
	wr.Writes = append(wr.Writes, w)
}

// signAgain puts the write that a decision names back on top, unless a yet higher version turns up first.
func (wr *Writer) signAgain(d history.Decision, s *item.Sealed) {
	w := &write{Request: requestFor(s), key: s.Key(), timing: d.Top.Timing, again: &d, stage: history.Reissue, over: wr.Highest(s.Key())}
	wr.Writes = append(wr.Writes, w)
	wr.Counters["reissues"]++
	wr.WakeBy(wr.Now)
}

// writing returns the first write to an item, for which any others wait.
func (wr *Writer) writing(key item.Key) *write {
	return holding.First(wr.Writes, func(w *write) bool { return w.key == key })
}

func (wr *Writer) step() {
	if wr.wasLevel = wr.wasLevel || wr.Host.Level(); wr.Host.Alone() {
		wr.metAt = wr.Now
	}
	if len(wr.unread) > 0 && wr.Now >= wr.readAt {
		wr.resumePending()
	}
	placing := wr.placing()
	for _, w := range wr.Writes {
		if len(w.waiters) == 0 && !w.escaped && w.stage == history.PutOff && wr.Now > w.came+putOffFor {
			wr.finish(w, Result{}) // its repeat can still settle it
			continue
		}
		behindUnread := slices.ContainsFunc(wr.unread, func(b store.Body) bool { return wr.KeyOf(b.Index) == w.key })
		if wr.writing(w.key) == w && !behindUnread && !w.flushing && wr.Now >= w.notBefore && !wr.awaitsCard(w) {
			wr.recognizeAfter(w)
			d := wr.decide(w)
			goesOn := wr.prepare(w, d)
			if !goesOn {
				w.behindAt = wr.Now
			}
			if goesOn && w.Placement == nil && placing < maxPlacedAtOnce && wr.startPlacing(w, d) {
				placing++
			}
			if goesOn && w.Placement != nil {
				wr.stepPlacing(w, d)
			}
		}
		if wr.expireWaiters(w); len(w.waiters) == 0 && !w.escaped && w.stage == history.PutOff && wr.holdsUpAnother(w) {
			wr.finish(w, Result{}) // its repeat can still settle it
		}
	}
}

// head returns the commit of an item's held body, or nil.
func (wr *Writer) head(key item.Key) *item.Commit {
	if held := wr.HeldOf(key); held.Version != 0 {
		return wr.shelf.Commit(held)
	}
	return nil
}

func (wr *Writer) finish(w *write, result Result) {
	if !w.escaped && !w.Retried && w.receipt != "" {
		wr.Store.Flush() // its stamp, or after a crash its repeat could pass a later write
	}
	wr.answer(w, result)
	wr.stopPlacing(w)
	wr.Writes = holding.Without(wr.Writes, w)
	wr.WakeBy(wr.Now)
}
