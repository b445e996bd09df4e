package custody

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// requestLag is how long a request may have been on its way, which its client cannot count.
const requestLag = 2 * time.Second

// identify names a write by its key and its request together, so that another under the same key is not taken for its repeat.
func (wr *writer) identify(w *write) {
	const aboveAnyVersion = 1 << 63 // since a commit of format 1 goes by its number
	if w.IdempotencyKey == "" {
		w.mark = item.Mark(wr.rand.Uint64() | aboveAnyVersion)
		return
	}
	key := hash([]byte(w.IdempotencyKey))
	w.receipt, w.request = receiptNotes+hex.EncodeToString(key), requestOf(w)
	w.mark = item.Mark(binary.BigEndian.Uint64(hash(binary.BigEndian.AppendUint64(key, w.request))) | aboveAnyVersion)
}

// requestOf tells one request from another under the same key.
func requestOf(w *write) uint64 {
	var head wire.Writer
	head.Fixed(uint64(w.key), 8)
	writeFlag(&head, w.Delete)
	return binary.BigEndian.Uint64(hash(head, w.Body))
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
	r, known := wr.receipts.get(w.receipt)
	_, listed := wr.lists.of[w.key].Search(r.version)
	switch {
	case !known:
		return false
	case r.request != w.request:
		wr.answer(w, Result{Outcome: KeyReused})
	case !r.saved && wr.isUnsynced(w.key):
		wr.answer(w, Result{Outcome: Unconfirmed, Reason: InProgress})
	case r.saved || listed && wr.heldOf(w.key).Version >= r.version:
		wr.answer(w, Result{Outcome: Saved, Version: r.version, Created: r.created})
	case wr.highest(w.key) == r.version && wr.lacksHighest(w.key): // another device has it, and this one has yet to get it back
		wr.answer(w, Result{Outcome: Unconfirmed, Reason: InProgress})
	case wr.isOnTop(w):
		wr.answer(w, Result{Outcome: Saved, Version: wr.highest(w.key), Created: r.created})
	case wr.highest(w.key) > r.over || wr.writing(w.key) != nil:
		wr.answer(w, Result{Outcome: Unconfirmed, Reason: Superseded})
	default: // its pending body is gone, and nothing has been written since
		w.escaped, w.created, w.over = true, r.created, &r.over
		return false
	}
	return true
}

func (wr *writer) join(earlier, repeat *write) {
	switch {
	case earlier.request != repeat.request:
		wr.answer(repeat, Result{Outcome: KeyReused})
	case len(earlier.waiters) >= maxWaiters:
		wr.answer(repeat, Result{Outcome: Busy})
	default:
		earlier.waiters = append(earlier.waiters, repeat.waiters...)
	}
}

// isUnsynced reports whether the disk has yet to take what this device holds of an item.
func (wr *writer) isUnsynced(key item.Key) bool {
	i, known := wr.store.Find(key)
	return known && wr.store.Writing(i)
}

// isOnTop reports whether w made the item's highest version, which is here.
func (wr *writer) isOnTop(w *write) bool {
	head := wr.head(w.key)
	return head != nil && head.Mark == w.mark && !wr.lacksHighest(w.key)
}

// settleRepeat answers an outdated write whose receipt was lost with a disk.
func (wr *writer) settleRepeat(w *write) Result {
	switch i, _ := wr.store.Find(w.key); {
	case wr.lacksHighest(w.key) || wr.isUnsynced(w.key):
		return Result{Outcome: Unconfirmed, Reason: InProgress}
	case !wr.isOnTop(w):
		return Result{Outcome: Unconfirmed, Reason: Superseded}
	case w.Queued:
		wr.started[i] = wr.highest(w.key) // so the next in the queue may follow
	}
	return Result{Outcome: Saved, Version: wr.highest(w.key)}
}

// outdated reports whether w must not be signed: it has been saved, or a newer edit has.
func (wr *writer) outdated(w *write) bool { return wr.listed(w) || wr.editedSince(w) }

func (wr *writer) listed(w *write) bool { return w.receipt != "" && wr.lists.of[w.key].Names(w.mark) }

// editedSince reports whether w is a dated repeat, and its item has a version that was handed over no earlier.
func (wr *writer) editedSince(w *write) bool {
	i, known := wr.store.Find(w.key)
	if !known || w.RepeatAfter == 0 {
		return false
	}
	e, since := wr.store.Entry(i), w.timing.At
	if wr.lacksHighest(w.key) {
		since -= requestLag // it may be w's own first save
	}
	fromThisDisk := e.Version == wr.started[i] || e.Version == wr.signed[i].Last
	return e.Version != 0 && e.SavedAt >= since && !(w.Queued && fromThisDisk)
}

// predatesRun reports whether w is a dated repeat that an earlier run may have signed, on a disk that is gone.
func (wr *writer) predatesRun(w *write) bool {
	return w.RepeatAfter > 0 && w.timing.At < wr.startedAt+requestLag
}

// mayRepeat reports whether w could be a write that this disk has forgotten.
func (wr *writer) mayRepeat(w *write) bool {
	return w.receipt != "" && (w.RepeatAfter == 0 && !w.First || wr.predatesRun(w))
}
