package holding

import (
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// A replaced body is the latest edit if all the writes above it turn out to be repeats, so nothing
// takes its room. Writes that would keep more than these limits allow are refused instead.
const (
	ReplacedShare = 0.5  // of the copy budget, for other owners'
	MaxReplaced   = 4096 // own ones, and as many of others'
)

// ReplacedOf returns the own or the other owners' replaced bodies, and their bytes, leaving out those of one item.
func (s *Shelf) ReplacedOf(own bool, but item.Key) (bodies []store.Body, bytes int64) {
	s.Bodies()
	for _, b := range s.replaced {
		if s.Owns(b.Index) == own && s.KeyOf(b.Index) != but {
			bodies, bytes = append(bodies, b), bytes+int64(b.Bytes)
		}
	}
	return bodies, bytes
}

// CanKeepOwn needs no limit on bytes: each write has found room for as many on another device.
func (s *Shelf) CanKeepOwn() bool {
	bodies, _ := s.ReplacedOf(true, 0)
	return len(bodies) < MaxReplaced
}

// hasHadItsTime returns what tells whether a replaced body may go. An owner that finds a repeat out, however late, needs what
// lies under it. So it keeps its own for as long as it knows of forgotten writes, or has room to spare.
// That holds under a deletion too: nothing tells a repeated one from a real one, and people can discard what it keeps.
func (s *Shelf) hasHadItsTime() func(store.Body) bool {
	own, bytes := s.ReplacedOf(true, 0)
	spare := len(own) <= MaxReplaced/2 && bytes <= int64(ReplacedShare*float64(s.budget))
	return func(b store.Body) bool {
		return s.aDayHasPassed(b.Since) && !s.lists.Gaps.any(s.KeyOf(b.Index)) && !(spare && s.Owns(b.Index))
	}
}

// canKeepOthers reports whether another owner's body of this size could stay once it is replaced.
func (s *Shelf) canKeepOthers(size int) bool {
	bodies, bytes := s.ReplacedOf(false, 0)
	return len(bodies) < MaxReplaced && bytes+int64(size) <= int64(ReplacedShare*float64(s.budget))
}
