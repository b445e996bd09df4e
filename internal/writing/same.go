package writing

import (
	"crypto/sha256"

	"example.com/cairn/internal/item"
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
	if parent := wr.head(w.key); parent != nil && changesOnlyUrgency(&w.Request, parent) {
		return item.MarkSame(w.Type, parent.SameAs(w.timing.At-wr.shelf.Timing(wr.HeldOf(w.key)).At))
	}
	return w.Type
}

// changesOnlyUrgency is false for a write that changes nothing: the same words again are news that they still hold.
func changesOnlyUrgency(r *Request, parent *item.Commit) bool {
	return item.IsUrgent(r.Type) != item.IsUrgent(parent.Type) && item.SameAsOf(r.Type).Version == 0 && !parent.Deleted &&
		item.ServedType(r.Type) == item.ServedType(parent.Type) && r.Place == parent.Place && sha256.Sum256(r.Body) == parent.Digest
}
