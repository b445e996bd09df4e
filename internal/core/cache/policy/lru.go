package policy

import (
	"time"

	"example.com/cairn/internal/storage/store"
)

// overheardAge is how old a copy that nobody here has read counts as when it arrives.
const overheardAge = 200 * time.Second

// lru fetches on demand, and evicts the copy that has gone unread on this device for longest.
type lru struct {
	onDemand
	arrivals
}

func newLRU(v *View) Policy {
	return &lru{onDemand{frequencies: newFrequencies(v)}, arrivals{view: v}}
}

func (l *lru) Hold(i store.Index) float32 {
	age := l.heldFor(i) + overheardAge
	if l.counts.get(i) > 0 {
		age = min(age, l.Now-l.readAt.get(i))
	}
	return newestFirst(age)
}

// newestFirst makes a rank of an age.
func newestFirst(age time.Duration) float32 { return 1 / float32(1+age.Seconds()) }

// arrivals remembers when each copy was stored.
type arrivals struct {
	view *View
	at   column[time.Duration]
}

func (a *arrivals) Stored(i store.Index) { a.at.set(i, a.view.Now) }

// heldFor returns the time since an item's copy was stored, or 0 if there is none.
// Copies from before the latest start count as oldest.
func (a *arrivals) heldFor(i store.Index) time.Duration {
	if _, held := a.view.Catalog.Held(i); !held {
		return 0
	}
	return max(a.view.Now-a.at.get(i), 0)
}
