package custody

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/custody/life"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// A replaced body is the latest edit if all the writes above it turn out to be repeats, so no write
// takes its room. Writes that would keep more than these limits allow are refused instead.
const (
	replacedShare = 0.5  // of the copy budget, for other owners'
	maxReplaced   = 4096 // own ones, and as many of others'
)

// replacedOf returns the own or the other owners' replaced bodies, and their bytes, leaving out those of one item.
func (s *shelf) replacedOf(own bool, but item.Key) (bodies []store.Body, bytes int64) {
	s.bodies()
	for _, b := range s.replaced {
		if s.owns(b.Index) == own && s.keyOf(b.Index) != but {
			bodies, bytes = append(bodies, b), bytes+int64(b.Bytes)
		}
	}
	return bodies, bytes
}

// canKeepOwn needs no limit on bytes: each write has found room for as many on another device.
func (s *shelf) canKeepOwn() bool {
	bodies, _ := s.replacedOf(true, 0)
	return len(bodies) < maxReplaced
}

// hasHadItsTime returns what tells whether a replaced body may go. An owner that finds a repeat out, however late, needs what
// lies under it. So it keeps its own for as long as it knows of forgotten writes, or has room to spare and no deletion to carry out.
func (s *shelf) hasHadItsTime() func(store.Body) bool {
	own, bytes := s.replacedOf(true, 0)
	spare := len(own) <= maxReplaced/2 && bytes <= int64(replacedShare*float64(s.budget))
	return func(b store.Body) bool {
		return s.aDayHasPassed(b.Since) && !s.lists.gaps.any(s.keyOf(b.Index)) && !(spare && s.owns(b.Index) && !s.store.Entry(b.Index).Deleted)
	}
}

// canKeepOthers reports whether another owner's body of this size could stay once it is replaced.
func (s *shelf) canKeepOthers(size int) bool {
	bodies, bytes := s.replacedOf(false, 0)
	return len(bodies) < maxReplaced && bytes+int64(size) <= int64(replacedShare*float64(s.budget))
}

// crowdOut drops other owners' replaced bodies until they and the backups take at most so much, and reports whether it dropped any.
// Only saved versions that need a holder can cause that. The owners keep theirs, so it takes two lost disks for this to matter.
// Those under the most writes go first: each is needed only if all of those are repeats.
func (s *shelf) crowdOut(limit int64) (dropped bool) {
	bodies, bytes := s.replacedOf(false, 0)
	if len(bodies) == 0 {
		return false
	}
	excess := bytes + s.backupBytes() - limit
	if excess <= 0 {
		return false
	}
	depths, seen := map[store.Body]int{}, map[store.Index]int{}
	slices.SortStableFunc(bodies, func(a, b store.Body) int { return cmp.Compare(b.Version, a.Version) })
	for _, b := range bodies {
		seen[b.Index]++
		depths[b] = seen[b.Index]
	}
	slices.SortStableFunc(bodies, func(a, b store.Body) int { return cmp.Or(depths[b]-depths[a], cmp.Compare(a.Since, b.Since)) })
	for ; excess > 0 && len(bodies) > 0; bodies = bodies[1:] {
		excess -= int64(bodies[0].Bytes)
		s.drop(bodies[0], life.CrowdOut)
	}
	return true
}
