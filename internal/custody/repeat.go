package custody

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const aboveAnyVersion = 1 << 63 // in a mark, since a commit of format 1 goes by its number

// identify names a write by its key and its request together, so that another under the same key is not taken for its repeat.
func (wr *writer) identify(w *write) {
	if w.IdempotencyKey == "" {
		w.mark = item.Mark(wr.rand.Uint64() | aboveAnyVersion)
		return
	}
	w.receipt, w.request = receiptName(w.IdempotencyKey), w.Identity(wr.identity.Device)
	if w.mark = markOf(w.IdempotencyKey, w.request); w.Unread {
		w.mark = w.unreadMark()
	}
}

// unreadMark names a write whatever its body.
func (w *write) unreadMark() item.Mark { return markOf(w.IdempotencyKey, uint64(w.key)) }

func markOf(idempotencyKey string, request uint64) item.Mark {
	return item.Mark(binary.BigEndian.Uint64(hash(binary.BigEndian.AppendUint64(hash([]byte(idempotencyKey)), request))) | aboveAnyVersion)
}

// recognizeAfter lets a write pass the held version if that is a write that it was made over, though this disk has no receipt that says so.
func (wr *writer) recognizeAfter(w *write) {
	held := wr.heldOf(w.key)
	if w.After == "" && w.OrAfter == nil || w.sealed != nil || held.Version == w.IfMatch || held.Version == w.notAfter {
		return
	}
	if s := wr.shelf.read(held); s != nil {
		r := requestFor(s)
		request := r.Identity(wr.identity.Device)
		if isHeld := func(key string) bool { return s.Mark == markOf(key, request) }; isHeld(w.After) || slices.ContainsFunc(w.OrAfter, isHeld) {
			w.IfMatch, w.InPlaceOf = held.Version, nil
		} else {
			w.notAfter = held.Version
		}
	}
}

// Identity tells one of an owner's requests from another under the same key.
func (r *Request) Identity(owner string) uint64 {
	var head wire.Writer
	head.Fixed(uint64(item.KeyOf(owner, r.Name)), 8)
	writeFlag(&head, r.Delete)
	return binary.BigEndian.Uint64(hash(head, r.Body))
}

func hash(parts ...[]byte) []byte {
	h := sha256.New()
	for _, part := range parts {
		h.Write(part)
	}
	return h.Sum(nil)[:8]
}

// answerRepeat deals with a write whose key this disk has seen, and reports whether nothing is left to do for it.
func (wr *writer) answerRepeat(w *write) bool {
	if earlier := first(wr.writes, func(other *write) bool { return other.receipt == w.receipt }); earlier != nil {
		wr.join(earlier, w)
		return true
	}
	switch r, known := wr.receipts.get(w.receipt); {
	case !known:
		return false
	case r.request != w.request:
		wr.answer(w, Result{Outcome: KeyReused})
	case r.saved:
		wr.answer(w, Result{Outcome: Saved, Version: r.version, Created: r.created})
	case r.version == 0:
		wr.resume(w, history.PutOff, r)
		return false
	case wr.isUnsynced(w.key):
		wr.answer(w, Result{Outcome: Unconfirmed, Reason: InProgress})
	default:
		wr.resume(w, history.Dropped, r)
		result, decided := wr.resultOf(w, wr.decide(w))
		if decided {
			wr.answer(w, result)
		}
		return decided
	}
	return true
}

// resume gives a repeat what its receipt says, and the time of the earlier sending.
func (wr *writer) resume(w *write, stage history.Stage, r receipt) {
	w.stage, w.signedAs, w.over, w.created, w.escaped = stage, r.version, r.over, r.created, r.version != 0
	if w.sending() != history.Undated || r.at >= w.timing.At {
		return
	}
	if w.timing.At = r.at; r.at < wr.startedAt {
		w.timing.Trust = min(w.timing.Trust, history.WallClock)
	}
}

func (wr *writer) join(earlier, repeat *write) {
	switch {
	case earlier.request != repeat.request:
		wr.answer(repeat, Result{Outcome: KeyReused})
	case len(earlier.waiters) >= maxWaiters:
		wr.answer(repeat, Result{Outcome: Busy})
	default:
		earlier.waiters, earlier.Retried = append(earlier.waiters, repeat.waiters...), earlier.Retried || repeat.Retried
	}
}

// isUnsynced reports whether the disk has yet to take what this device holds of an item.
func (wr *writer) isUnsynced(key item.Key) bool {
	i, known := wr.store.Find(key)
	return known && wr.store.Writing(i)
}

func (wr *writer) listed(w *write) bool { return w.receipt != "" && wr.lists.of[w.key].Names(w.mark) }

// mayExist reports whether an unsigned write may have been saved all the same, by a disk that is gone.
func (wr *writer) mayExist(w *write) bool { return wr.decide(w).MayExist }

// putOff keeps an undated write going that must be called unconfirmed with nothing signed.
// Its key is noted, or after a restart its repeat could pass a later write.
func (wr *writer) putOff(w *write) {
	if w.stage == history.Fresh && w.sending() == history.Undated && !w.escaped && !w.Retried && wr.mayExist(w) && !wr.listed(w) {
		w.stage, w.over = history.PutOff, wr.highest(w.key)
		wr.receipts.put(w.receipt, receipt{at: w.timing.At, request: w.request, over: w.over})
		wr.store.Flush()
	}
}
