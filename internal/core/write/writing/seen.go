package writing

import (
	"slices"

	"example.com/cairn/internal/model/item"
)

// Seen is what a write's user has been shown of its item, or has written. As a condition, it lets the write go over nothing later.
// Unlike a version that must match, it holds over the user's own waiting writes, and on a disk that has forgotten the item.
// It erases only what it names.
type Seen struct {
	Versions []item.Version `json:"versions"`
	Keys     []string       `json:"keys"` // of writes whose versions the user has not been told
	OnlyNow  bool           `json:"-"`    // it ends once Accept has judged it
}

// OnceAccepted returns what is left of the condition, which may be nil, while its write is queued.
func (s *Seen) OnceAccepted() *Seen {
	if s == nil || s.OnlyNow {
		return nil
	}
	return s
}

// mayBeOwn reports whether only the tip's commit, which is not at hand, could show that a write's user has made it.
func (wr *Writer) mayBeOwn(w *write, t tip) bool {
	return w.sealed == nil && t.Commit == nil && t.receipt == nil && !wr.isOverSeen(w, t) && len(w.Seen.Keys) > 0
}

// missesQueued reports whether a write's user has not made a queued one. That may yet go ahead, or be needed back once it is refused.
func (wr *Writer) missesQueued(w, other *write) bool {
	return other.queued && !wr.isOverSeen(w, other.asTip())
}

// isOverSeen reports whether a write has no such condition, or meets it over a tip.
func (wr *Writer) isOverSeen(w *write, t tip) bool {
	return w.Seen == nil || t.isNothing() || wr.namesSeen(w, t) || t.Version != 0 && slices.ContainsFunc(w.Seen.Versions, func(v item.Version) bool { return t.Version < v })
}

// namesSeen reports whether a write's user has seen or written that very tip. A lower number shows nothing,
// since a disk that has lost its past, or has a slow clock, gives one to a new write.
func (wr *Writer) namesSeen(w *write, t tip) bool {
	repeats := func(v item.Version) bool { return v != 0 && v == t.Same.Version }
	return slices.ContainsFunc(w.Seen.Versions, func(v item.Version) bool { return t.Version != 0 && (t.Is(v) || repeats(v)) }) ||
		slices.ContainsFunc(w.Seen.Keys, func(key string) bool {
			own := wr.receiptOf(hashKey(key))
			return own != nil && repeats(own.version) || wr.isWriteOf(key, w, t)
		})
}
