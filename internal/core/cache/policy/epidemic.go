package policy

import "example.com/cairn/internal/storage/store"

// epidemicReads is the claim on the air of any item that is not here. Lower is
// better, and this is about the least that the cache acts on.
const epidemicReads = 0.1

// epidemic copies every item that it can reach, smallest first, and evicts the copy that arrived first.
type epidemic struct{ arrivals }

func newEpidemic(v *View) Policy { return &epidemic{arrivals{view: v}} }

func (e *epidemic) Hold(i store.Index) float32 { return newestFirst(e.heldFor(i)) }

func (e *epidemic) Gain(store.Index, bool) float32 { return epidemicReads }
