package fetch

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/wire"
)

const (
	maxWants = 1024
	// vitalReads is the worth of what a promise needs: its seek is passed on, and its pull stands for any neighbour's.
	vitalReads = 1e7
)

type wantKey struct {
	target
	relayed bool // for a neighbour; otherwise for this device, and the base is 0
}

// want is a reason to bring a version here.
type want struct {
	wantKey
	version item.Version
	since   time.Duration
	until   time.Duration // when the want lapses, unless a read is waiting
	due     time.Duration

	waiting  float32 // reads, each counted by 1 / hops that the version must go on from here
	deadline time.Duration
	purpose  transfer.Purpose // of that wait
	reads    float32          // future reads behind a relayed want, counted likewise
	hops     int

	pulled   item.DeviceID
	pulledAt time.Duration
	ignored  int
	stalled  bool // the sender has said that it is done
	seeks    int
}

func (w *want) grade(reads float32, bytes int) transfer.Grade {
	if w.purpose == transfer.BeforeWrite {
		return math.MaxUint8 // it is sent as a write, so no price is too high for it
	}
	return transfer.GradeOf(reads+w.waiting, bytes)
}

// endWait forgets the reads, or the write, whose deadline has passed.
func (w *want) endWait() { w.waiting, w.purpose = 0, transfer.ForReads }

func (f *Fetcher) want(now time.Duration, key wantKey, until time.Duration) *want {
	w := f.wants[key]
	if w == nil {
		w = &want{wantKey: key, since: now, until: until, due: wire.Never, deadline: wire.LongAgo, pulledAt: wire.LongAgo}
		if len(f.wants) >= maxWants {
			f.Count("wants_refused", 1)
			return w
		}
		f.wants[key], f.wantList = w, append(f.wantList, w)
	}
	w.until = max(w.until, until)
	return w
}

func (f *Fetcher) at(w *want, due time.Duration) {
	w.due = min(w.due, due)
	f.wantDue = min(f.wantDue, due)
}

func own(i store.Index) wantKey { return wantKey{target: target{index: i}} }

// Await fetches an item for a read that waits until the deadline.
func (f *Fetcher) Await(now time.Duration, i store.Index, deadline time.Duration) {
	w := f.want(now, own(i), deadline)
	if now > w.deadline {
		w.endWait()
		w.seeks, w.pulledAt = 0, wire.LongAgo
	}
	w.waiting, w.deadline = w.waiting+f.insistence(now, i, deadline), max(w.deadline, deadline)
	f.at(w, now)
}

// Hurry fetches an item for a write that would otherwise replace it unseen, and forget its idempotency keys.
func (f *Fetcher) Hurry(now time.Duration, i store.Index, deadline time.Duration) {
	f.Await(now, i, deadline)
	w := f.want(now, own(i), deadline)
	w.purpose, w.waiting, w.pulledAt = transfer.BeforeWrite, vitalReads, wire.LongAgo
}

// Wanted reports whether this device has asked for an item, for itself or to pass it on.
func (f *Fetcher) Wanted(i store.Index) bool {
	return f.wants[own(i)] != nil || f.wants[wantKey{target{index: i}, true}] != nil
}

// wake has the wants for a target looked at again.
func (f *Fetcher) wake(now time.Duration, t target) {
	if w := f.wants[wantKey{t, true}]; w != nil {
		f.at(w, now)
	}
	if w := f.wants[own(t.index)]; w != nil && now < w.deadline {
		f.at(w, now)
	} else if w != nil {
		f.at(w, now+wire.Between(f.Rand, 0, gatherFor/2)) // so that one member asks for all
	}
}

// Arrived ends the wants that a version or its deltas have met, and answers those who sought it.
func (f *Fetcher) Arrived(now time.Duration, i store.Index, from item.DeviceID) {
	for _, w := range f.wantList {
		if w.index != i {
			continue
		}
		if from != 0 {
			w.until, w.deadline = wire.LongAgo, wire.LongAgo // even if it was not stored
		}
		if f.keeps(w) {
			f.keeping.flowUntil = now + pullAgain
		}
		if w.pulled != 0 && !w.relayed {
			f.aheadDue = now + tick
		}
		if w.pulled == from || from == 0 {
			w.pulled = 0
		}
		f.at(w, now)
	}
	for _, t := range []target{{index: i}, {i, f.Transfers.LatestBase(f.ref(i))}} {
		if tr := f.find(t); tr != nil && from != tr.asker && !f.Links.Linked(from, tr.asker) && f.knowsHolder(now, tr, hearsayLife) {
			f.answer(now, tr)
		}
	}
}

// Stalled asks for the last pieces of a version whose sender has stopped.
func (f *Fetcher) Stalled(now time.Duration, ref transfer.Ref, from item.DeviceID) {
	if c := f.collection(ref); c != nil {
		c.due = min(c.due, now+2*tick)
		return
	}
	i, known := f.Store.Find(ref.Key)
	progress, _ := f.Transfers.Progress(ref)
	if !known || f.ref(i) != ref {
		return
	}
	if !progress.Delta {
		tr := f.trail(now, target{index: i})
		tr.pulledAt = wire.LongAgo
		f.learn(now, tr, from, way{0, now}) // the rest of an overheard version competes with all other offers
	}
	for _, w := range f.wantList {
		if w.index == i {
			delay := wire.Between(f.Rand, 3*tick, gatherFor/2)
			if w.pulled == from {
				delay = 2 * tick
			}
			w.stalled, w.pulledAt, w.due = true, wire.LongAgo, wire.Never
			f.at(w, now+delay)
		}
	}
}

func (f *Fetcher) stepWants(now time.Duration) {
	f.wantDue = wire.Never
	f.wantList = slices.DeleteFunc(f.wantList, func(w *want) bool {
		if now >= w.due {
			if w.due = f.advance(now, w); w.due == wire.Never {
				f.withdraw(now, w)
				delete(f.wants, w.wantKey)
				return true
			}
		}
		f.wantDue = min(f.wantDue, w.due)
		return false
	})
}
