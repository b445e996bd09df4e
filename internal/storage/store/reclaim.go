package store

import (
	"slices"

	"example.com/cairn/internal/storage/disk/bundle"
)

// reclaim follows an eviction for a full disk. Its room comes only once the removals are made, and their bundles rewritten.
type reclaim struct {
	reclaiming  bool
	lastEvicted *change
}

// Reclaim has the room of all that has been removed so far freed at once.
func (s *Store) Reclaim() {
	if s.reclaiming, s.lastEvicted, s.tidyAfter = true, nil, 0; len(s.queue) > 0 {
		s.lastEvicted = s.queue[len(s.queue)-1]
	}
	_ = s.catchUp() // the next write meets any failure
}

// Reclaiming reports whether that is under way, so that a write is worth another try with no further eviction.
func (s *Store) Reclaiming() bool { return s.reclaiming && s.mayTidy() }

// stepReclaim is called while no batch is running.
func (s *Store) stepReclaim() {
	if s.reclaiming && !slices.Contains(s.queue, s.lastEvicted) {
		if s.reclaiming = s.bundles.Untidy(bundle.Outworn); s.reclaiming {
			s.tidyDue |= bundle.Outworn
		}
	}
}
