package core

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/bases"
	"example.com/cairn/internal/core/transport/exchange"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	// MaxWaitingReads bounds the reads that wait for the radio. Any more are told at once that the channel is busy.
	MaxWaitingReads = 1024
	// newsWait is how long a read of an unknown name waits for news of it. A lost notice is made up for after the next beacon.
	newsWait = 4 * time.Second
	// aloneAfter is the silence after which a read does not wait for the radio.
	// It spans six beacons: a lossy link loses three in a row too often.
	aloneAfter = 18 * time.Second
	// A read that waits for usualWait or less is told at once if its item cannot come, and after lookFor if no holder has turned up.
	// Giving up on busy air after 1.9 s would tell 99 misses in 100 by then, but miss 0.1 points more. Apply journal/early-no.patch
	// where a quick no matters more than that (journal/speed-limits.md).
	usualWait, lookFor = 5 * time.Second, 900 * time.Millisecond
	outlookPoll        = 300 * time.Millisecond
	// levelPoll is how often reads that wait for the catalog are looked at.
	levelPoll = 100 * time.Millisecond
)

type waiter struct {
	ReadRequest
	id       uint64
	key      item.Key
	deadline time.Duration
	due      time.Duration
	counted  bool         // as demand
	awaited  item.Version // that the exchange has been asked for
	askedAt  time.Duration
	done     bool
	disk     diskHold
	archive  bases.Finding
	fetch    *fetch // of the chunks that it lacked at its last try, or nil
	servedBy *fetch // of those that it had, or nil

	fetchedEarly, flushedEarly bool // see echoes.go
	looksAbroad                bool // see far_names.go
}

// reads are those that could not be answered at once.
type reads struct {
	waiting map[item.Key][]*waiter
	list    []*waiter
	due     time.Duration
	served  map[item.DeviceID]time.Duration // when each owner's items last were, soon after a start
}

// Read starts a read. Its result comes from the next Step, or a later one.
func (n *Node) Read(clock Clock, id uint64, r ReadRequest) {
	now := n.at(clock)
	w := waiter{ReadRequest: r, id: id, key: item.KeyOf(r.Owner, r.Name), deadline: now + r.Wait}
	if len(n.reads.list) >= MaxWaitingReads {
		w.deadline = now
	}
	if n.try(&w, nil); !w.done {
		kept := w
		n.reads.waiting[w.key], n.reads.list = append(n.reads.waiting[w.key], &kept), append(n.reads.list, &kept)
		n.reads.due = min(n.reads.due, w.due)
	}
}

// CancelRead drops a read whose client has gone.
func (n *Node) CancelRead(id uint64) {
	for _, w := range n.reads.list {
		if w.id == id {
			w.done, n.reads.due = true, n.now
		}
	}
}

func (n *Node) stepReads() time.Duration {
	rs := &n.reads
	if n.now < rs.due {
		return rs.due
	}
	rs.due = wire.Never
	rs.list = slices.DeleteFunc(rs.list, func(w *waiter) bool {
		if !w.done && n.now >= w.due {
			n.try(w, nil)
		}
		if !w.done {
			rs.due = min(rs.due, w.due)
			return false
		}
		if rs.waiting[w.key] = slices.DeleteFunc(rs.waiting[w.key], func(other *waiter) bool { return other == w }); len(rs.waiting[w.key]) == 0 {
			delete(rs.waiting, w.key)
		}
		return true
	})
	return rs.due
}

// stir has the reads of an item looked at in the next step.
func (n *Node) stir(key item.Key) {
	n.uplinks.Changed(key)
	for _, w := range n.reads.waiting[key] {
		w.due, n.reads.due = n.now, n.now
	}
}

// serveWaiting answers the reads of a current version, whether or not it was stored.
func (n *Node) serveWaiting(s *item.Sealed) {
	for _, w := range n.reads.waiting[s.Key()] {
		if n.reads.due = n.now; !w.done {
			n.try(w, s)
		}
	}
}

// mayAnswer reports whether the catalog can be trusted for this read.
func (n *Node) mayAnswer(w *waiter, i store.Index, known bool) bool {
	trusted := w.HasFloor && n.news.Unvouched(n.now) || n.news.LevelIn(n.now, w.key) && !n.awaitsEchoes(w, i, known)
	return trusted && !n.startedWithoutOrder() && !n.keeper.AwaitsNotices(n.now) && (w.OlderOK || !known || !n.lacksNews(i))
}

// try answers a read, refuses it, or sets when to try again.
func (n *Node) try(w *waiter, passing *item.Sealed) {
	now := n.now
	i, known := n.store.Find(w.key)
	known = known && n.isShown(i)
	if known && !w.counted && w.Wait > 0 { // a look at this device alone is no reason to fetch
		w.counted = true
		n.noteRead(i)
	}
	if !n.mayAnswer(w, i, known) {
		if w.due = min(now+levelPoll, w.deadline); now >= w.deadline || n.news.Unvouched(now) && !n.uplinks.Working() {
			n.refuse(w, CatchingUp)
		} else if known {
			n.fetchMeanwhile(w, i)
			n.askOwner(w)
		}
		return
	}
	if !known && n.awaitsRecall(w) {
		return
	}
	if !known && !n.mayLookAbroad(w) {
		n.refuseWith(w, ChannelBusy, noAirForName)
		return
	}
	awaitsBase := n.askAbroad(w, i, known, passing)
	if w.fetch, w.servedBy = nil, nil; known && (w.OlderOK || !n.unanswered(i)) && n.serve(w, i, passing, false) {
		return
	}
	if w.fetch != nil {
		if n.wantChunks(w); !w.OlderOK || !n.serve(w, i, nil, true) {
			n.awaitChunks(w)
		}
		return
	}
	hopeful := now < w.deadline && (now < n.radio.heardAt+aloneAfter || n.uplinks.Working())
	if awaitsBase && !(known && w.OlderOK) {
		n.awaitBase(w, hopeful)
		return
	}
	if hopeful && known {
		if e := n.store.Entry(i); w.awaited != e.Version && e.Version >= w.Min && !e.Deleted {
			w.awaited, w.askedAt = e.Version, now
			n.exchange.Await(now, i, w.deadline)
			n.uplinks.Press(i)
		}
	}
	if known && w.OlderOK && n.serve(w, i, nil, true) {
		return
	}
	if until := n.hopeUntil(w, i, known); hopeful && now < until {
		w.due = min(until, now+outlookPoll)
	} else {
		n.refuseWith(w, n.reason(w, i, known), n.detailAbroad(w, known))
		if known && !n.uplinks.Awaits(i) && !slices.ContainsFunc(n.reads.waiting[w.key], func(other *waiter) bool { return !other.done }) {
			n.exchange.GiveUp(now, i)
		}
	}
}

// hopeUntil returns the last moment at which a read could still be on course for its deadline.
func (n *Node) hopeUntil(w *waiter, i store.Index, known bool) time.Duration {
	if !known && w.Min == 0 && w.archive != bases.Recalled {
		return min(w.deadline, w.deadline-w.Wait+newsWait)
	}
	if !known || n.store.Entry(i).Version < w.Min || n.uplinks.Expects(i) {
		return w.deadline
	}
	until := w.deadline - time.Duration(n.exchange.Missing(i))*n.air.FrameTime()*3/4
	switch outlook := n.exchange.Outlook(n.now, i); {
	case w.Wait > usualWait || outlook > exchange.Looking:
		return until
	case outlook == exchange.Looking:
		return min(until, w.askedAt+lookFor)
	}
	return n.now
}

func (n *Node) reason(w *waiter, i store.Index, known bool) string {
	if !known && w.archive == bases.Recalled {
		return CatchingUp
	} else if !known {
		return UnknownItem
	}
	_, held := n.store.Held(i)
	switch outlook := n.exchange.Outlook(n.now, i); {
	case n.store.Entry(i).Version < w.Min:
		return OnlyOlder
	case n.transfers.TooLarge(n.now, transfer.Ref{Key: w.key, Version: n.store.Entry(i).Version}):
		return NoRoom
	case outlook == exchange.Arriving || n.uplinks.Arriving(i) || (outlook == exchange.Queued || n.exchange.InReach(i)) && !n.holderHasGone(w, i):
		return ChannelBusy
	case held:
		return OnlyOlder
	case outlook == exchange.TooBusy || n.exchange.MayBeUntold(n.now, i) || len(n.reads.list) >= MaxWaitingReads:
		return ChannelBusy
	}
	return NoHolder
}

// serve answers with the current version, or with an older one if that is allowed, and reports whether it could or waits only for the disk.
func (n *Node) serve(w *waiter, i store.Index, s *item.Sealed, older bool) bool {
	if s = cmp.Or(s, n.listInHand(i)); s != nil && s.IsLarge() && (older || s.Version < w.Min || !n.hasChunks(w, i, s)) {
		s = nil // or it would take the place of the older bytes
	}
	passing := n.passingFor(w, i, s)
	e := n.store.Entry(i)
	version, savedAt := e.Version, e.SavedAt
	held, holds := n.store.Held(i)
	var recycle func()
	switch {
	case e.Deleted:
		s = n.store.Tombstone(i)
	case passing != nil:
		s = passing
	case holds && (held.Version == version || older && held.Version < version && !n.store.WasDeleted(i, held.Version)):
		if held.Version < version {
			version, savedAt = held.Version, held.SavedAt
		}
		var err error
		if s, err = n.readerFor(w)(i, version); err != nil && !errors.Is(err, store.ErrDamaged) { // the store drops and reports a damaged body
			n.awaitReadable(w, err)
			return true
		} else if err == nil && !s.IsLarge() { // a list stays in use for its chunks
			recycle = n.store.Recycler(i, s)
		}
	default:
		return false
	}
	if s == nil || version < w.Min || !n.hasChunks(w, i, s) {
		return false
	}
	if n.heldByDisk(w, i, passing) {
		return true
	}
	n.keeper.HeedCommit(&s.Commit)
	result := ReadResult{ID: w.id, Sealed: s, Joining: !n.news.Level(), Age: max(n.now-savedAt, 0), Checked: n.checked(i), Displaced: n.keeper.Displaced(e.Key), Conflict: n.keeper.Notices.Conflict(e.Key)}
	result.Caveats, result.Recycle = n.caveats(i, version, savedAt), recycle
	if w.servedBy != nil && s.IsLarge() {
		result.Taken = w.servedBy.lend()
	}
	if n.noteServed(e.OwnerID); version < e.Version {
		result.SupersededBy = e.Version
	}
	w.done, n.output.Reads = true, append(n.output.Reads, result)
	return true
}

// caveats marks the times that are given with a version of an item.
func (n *Node) caveats(i store.Index, v item.Version, savedAt time.Duration) Caveats {
	_, checkedAtLeast := n.check(i)
	return Caveats{
		AgeAtLeast:     n.store.AgeAtLeast(i, v, savedAt),
		Guess:          n.store.Guess(i),
		AgeGuessed:     n.store.AgeGuessed(i, v, savedAt) || store.TooBlurred(n.store.Blur(i, v), n.now-savedAt),
		CheckedAtLeast: checkedAtLeast,
	}
}

func (n *Node) refuse(w *waiter, reason string) { n.refuseWith(w, reason, "") }

func (n *Node) refuseWith(w *waiter, reason, detail string) {
	retry := 10 * time.Second
	if reason == CatchingUp || reason == ChannelBusy {
		retry = 2 * time.Second
	}
	w.done, n.output.Reads = true, append(n.output.Reads, ReadResult{ID: w.id, Reason: reason, Detail: detail, RetryAfter: retry})
}
