package writing

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const aboveAnyVersion = 1 << 63 // in a mark, since a commit of format 1 goes by its number

// identify names a write by its key and its request together, so that another under the same key is not taken for its repeat.
func (wr *Writer) identify(w *write) {
	if w.IdempotencyKey == "" {
		w.Mark = item.Mark(wr.Rand.Uint64() | aboveAnyVersion)
		return
	}
	w.receipt, w.request = ReceiptName(w.IdempotencyKey), w.Identity(wr.Identity.Device)
	if w.Mark = markOf(w.IdempotencyKey, w.request); w.Unread {
		w.Mark = w.unreadMark()
	}
}

// unreadMark names a write whatever its body.
func (w *write) unreadMark() item.Mark { return markOf(w.IdempotencyKey, uint64(w.key)) }

func markOf(idempotencyKey string, request uint64) item.Mark {
	return item.Mark(binary.BigEndian.Uint64(hash(binary.BigEndian.AppendUint64(hash([]byte(idempotencyKey)), request))) | aboveAnyVersion)
}

// recognizeAfter lets a write pass the held version if that is a write that it was made over, though this disk has no receipt that says so.
func (wr *Writer) recognizeAfter(w *write) {
	held := wr.HeldOf(w.key)
	if w.After == "" && w.OrAfter == nil || w.sealed != nil || held.Version == w.IfMatch || held.Version == w.notAfter {
		return
	}
	if s := wr.shelf.Read(held); s != nil {
		r := requestFor(s)
		request := r.Identity(wr.Identity.Device)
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
	holding.WriteFlag(&head, r.Delete)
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
func (wr *Writer) answerRepeat(w *write) bool {
	if earlier := holding.First(wr.Writes, func(other *write) bool { return other.receipt == w.receipt }); earlier != nil {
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
func (wr *Writer) resume(w *write, stage history.Stage, r receipt) {
	w.stage, w.signedAs, w.over, w.created, w.escaped = stage, r.version, r.over, r.created, r.version != 0
	if w.sending() != history.Undated || r.at >= w.timing.At {
		return
	}
	if w.timing.At = r.at; r.at < wr.StartedAt {
		w.timing.Trust = min(w.timing.Trust, history.WallClock)
	}
}

func (wr *Writer) join(earlier, repeat *write) {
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
func (wr *Writer) isUnsynced(key item.Key) bool {
	i, known := wr.Store.Find(key)
	return known && wr.Store.Writing(i)
}

func (wr *Writer) listed(w *write) bool { return w.receipt != "" && wr.lists.Of[w.key].Names(w.Mark) }

// mayExist reports whether an unsigned write may have been saved all the same, by a disk that is gone.
func (wr *Writer) mayExist(w *write) bool { return wr.decide(w).MayExist }

// putOff keeps an undated write going that must be called unconfirmed with nothing signed.
// Its key is noted, or after a restart its repeat could pass a later write.
func (wr *Writer) putOff(w *write) {
	if w.stage == history.Fresh && w.sending() == history.Undated && !w.escaped && !w.Retried && wr.mayExist(w) && !wr.listed(w) {
		w.stage, w.over = history.PutOff, wr.Highest(w.key)
		wr.receipts.put(w.receipt, receipt{at: w.timing.At, request: w.request, over: w.over})
		wr.Store.Flush()
	}
}
