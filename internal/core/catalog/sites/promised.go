package sites

import (
	"slices"

	"example.com/cairn/internal/model/sparse"
)

// Promised returns the items that a far end is owed besides the Unfiltered ones, which spares asking Owes about a whole catalog.
// It reports false for a far end that is told everything.
func (s *Sites) Promised(farEnd string) (items sparse.Set, filtered bool) {
	b := s.bookOf(farEnd)
	if b == nil {
		return nil, false
	}
	items = slices.Clone(b.promised)
	for key := range b.ahead {
		if i, known := s.Store.Find(key); known {
			items.Put(int(i), true)
		}
	}
	return items, true
}
