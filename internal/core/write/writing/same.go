package writing

import (
	"crypto/sha256"

	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// typeToSign returns a write's type, which names the version that it only repeats, if there is one.
func (wr *Writer) typeToSign(w *write) string {
	if w.Delete {
		return w.Type
	}
	if w.again != nil {
		same := w.again.SameAs(0)
		same.Restored = w.again.IsRestored()
		return item.MarkSame(w.Type, same)
	}
	if same := wr.sameButForUrgency(w); same.Version != 0 {
		same.Guess = 0 // it gets only the room that the other marks leave
		return item.MarkSame(w.Type, same)
	}
	return w.Type
}

// withGuess completes the mark of typeToSign.
func (wr *Writer) withGuess(storedType string, w *write) string {
	if same := wr.sameButForUrgency(w); same.Guess != 0 {
		return item.MarkSame(storedType, same)
	}
	return storedType
}

// sameButForUrgency says of a follow-up how much of its age was guessed, since the new version's own age would have it all pass for measured.
func (wr *Writer) sameButForUrgency(w *write) item.SameAs {
	parent := wr.head(w.key)
	if parent == nil || !changesOnlyUrgency(&w.Request, parent) {
		return item.SameAs{}
	}
	held := wr.HeldOf(w.key)
	at, guess := wr.shelf.Timing(held).At, store.Measured
	if _, _, isFollowUp := item.Followed(w.Name); isFollowUp && w.timing.Trust == history.Measured && wr.shelf.Timing(held).Trust != history.Measured {
		at, guess = wr.Store.Entry(held.Index).SavedAt, wr.Store.Guess(held.Index)
	}
	same := parent.SameAs(w.timing.At - at)
	same.Guess += int64(guess)
	return same
}

// changesOnlyUrgency is false for a write that changes nothing: the same words again are news that they still hold.
func changesOnlyUrgency(r *Request, parent *item.Commit) bool {
	return item.IsUrgent(r.Type) != item.IsUrgent(parent.Type) && item.SameAsOf(r.Type).Version == 0 && !parent.Deleted &&
		item.ServedType(r.Type) == item.ServedType(parent.Type) && r.Place == parent.Place && sha256.Sum256(r.Body) == parent.Digest
}
