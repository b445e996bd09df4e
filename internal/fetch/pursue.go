package fetch

import (
	"time"

	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// Pursuits fill the table of wants only this far, which leaves room for reads and relays.
	maxPursuits = maxWants * 3 / 4
	// What the user keeps does not have to take turns with retired copies.
	maxKeptPursuits = maxWants * 15 / 16
	// pursuitTurn is how long one that finds no holder keeps its place while others wait.
	pursuitTurn = 30 * time.Second
)

// Pursue fetches an item's current version whenever that is worth the air, for as long as it is worth anything.
func (f *Fetcher) Pursue(now time.Duration, i store.Index) {
	limit := maxPursuits
	if f.Valuer.Kept(i) {
		limit = maxKeptPursuits
	}
	if len(f.wants) >= limit && f.wants[own(i)] == nil {
		f.postpone(i)
		return
	}
	w := f.want(now, own(i), wire.Never)
	w.due = wire.Never
	f.at(w, now+wire.Between(f.Rand, 0, gatherFor))
}

func (f *Fetcher) postpone(i store.Index) {
	if m := f.memory(i); !m.postponed {
		m.postponed, f.postponed = true, append(f.postponed, i)
	}
}

// takeTurns starts postponed pursuits, in place of those that have come to nothing.
func (f *Fetcher) takeTurns(now time.Duration) {
	for len(f.postponed) > 0 && len(f.wants) < maxPursuits {
		i := f.postponed[0]
		f.postponed, f.memory(i).postponed = f.postponed[1:], false
		if !f.upToDate(i) {
			f.Pursue(now, i)
		}
	}
	waiting := len(f.postponed)
	for _, w := range f.wantList {
		if waiting == 0 {
			return
		}
		if w.until == wire.Never && w.pulled == 0 && now > w.since+pursuitTurn && (!f.Valuer.Kept(w.index) || f.Valuer.Kept(f.postponed[0])) {
			w.until = wire.LongAgo
			f.at(w, now)
			f.postpone(w.index)
			waiting--
		}
	}
}
