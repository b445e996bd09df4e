package custody

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/store"
)

const (
	// Replaced bodies of other owners take at most this part of the budget. A device's own take as
	// much again, or minOwnReplacedBytes.
	replacedPart        = 4
	minOwnReplacedBytes = 4_000_000
	maxReplaced         = 4096
)

func (s *shelf) roomForOwnReplaced() int64 { return max(s.budget/replacedPart, minOwnReplacedBytes) }

// roomForReplaced is what the backups leave for other owners' replaced bodies, once so many more bytes have come.
func (s *shelf) roomForReplaced(coming int) int64 {
	return min(s.budget/replacedPart, min(s.backupAllowance(), s.uncrowdedBytes())-s.backupBytes()-int64(coming))
}

// trimReplaced drops own or other owners' replaced bodies until they fit, and reports whether it dropped any.
// Those under the most writes go first: each is needed only if all of those turn out to be repeats.
func (s *shelf) trimReplaced(own bool, room int64) (dropped bool) {
	s.bodies()
	var bodies []store.Body
	for _, b := range s.replaced {
		if s.owns(b.Index) == own {
			bodies, room = append(bodies, b), room-int64(b.Bytes)
		}
	}
	if room >= 0 && len(bodies) <= maxReplaced {
		return false
	}
	depths, seen := map[store.Body]int{}, map[store.Index]int{}
	slices.SortStableFunc(bodies, func(a, b store.Body) int { return cmp.Compare(b.Version, a.Version) })
	for _, b := range bodies {
		seen[b.Index]++
		depths[b] = seen[b.Index]
	}
	slices.SortStableFunc(bodies, func(a, b store.Body) int { return cmp.Or(depths[b]-depths[a], cmp.Compare(a.Since, b.Since)) })
	vital, count := s.vitalReplaced(), len(bodies)
	for _, b := range bodies {
		if (room < 0 || count > maxReplaced) && !vital[b] {
			room, count, dropped = room+int64(b.Bytes), count-1, true
			_ = s.remove(b) // it is gone even so
		}
	}
	return dropped
}

// vitalReplaced returns the own replaced bodies that must stay whatever room there is, since
// their items have writes that this device is known to have forgotten, and that may have been repeated.
func (s *shelf) vitalReplaced() map[store.Body]bool {
	s.bodies()
	vital, doubted := map[store.Body]bool{}, map[store.Index]bool{}
	for _, b := range s.replaced {
		if _, asked := doubted[b.Index]; !asked {
			doubted[b.Index] = s.owns(b.Index) && s.mayHideRepeat(b.Index)
		}
		if doubted[b.Index] {
			vital[b] = true
		}
	}
	return vital
}

// canKeepReplaced reports whether an own held body could stay for as long as it must, once it is replaced.
func (s *shelf) canKeepReplaced(held store.Body) bool {
	if held.Version == 0 || !s.mayHideRepeat(held.Index) {
		return true
	}
	vital, bytes := s.vitalReplaced(), int64(held.Bytes)
	for b := range vital {
		bytes += int64(b.Bytes)
	}
	return len(vital) < maxReplaced && bytes <= s.roomForOwnReplaced()
}
