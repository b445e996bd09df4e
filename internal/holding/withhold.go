package holding

import "example.com/cairn/internal/store"

// Withholds reports whether a current version goes to no further holder until the news has come.
func (h *Holder) Withholds(b store.Body) bool { return h.spread.withheld(b) }
