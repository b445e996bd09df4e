package exchange

import (
	"maps"
	"time"

	"example.com/cairn/internal/storage/store"
)

// Idle air fills free room in any case, but only after the next ranking of wishes and the next list, at each hop.
// A version that has just been saved is asked for at once, while most of its pieces are still here from its write.

// freshFor is how long after it was saved. By then the wishes have it.
const freshFor = 10 * time.Second

// Fresh takes the news of a version.
func (x *Exchange) Fresh(now time.Duration, i store.Index) {
	until := x.Store.Entry(i).SavedAt + freshFor
	if now >= until || !x.idle(now) || x.upToDate(i) || x.Host.Worth(i).Each == 0 {
		return
	}
	maps.DeleteFunc(x.fresh, func(_ store.Index, until time.Duration) bool { return now >= until })
	x.fresh[i] = until
	x.prompt(x.table.entry(i), now+x.turnToSpeak()/4)
}

// idle reports whether a want that can wait takes nothing from one that cannot.
func (x *Exchange) idle(now time.Duration) bool {
	return x.Air.Price(now) == 0 && !x.Air.Busy(now) && now >= x.patientUntil && x.Air.Allowance(now) >= worthAFrame
}

// isFresh reports whether to ask for such a version now: once, and again if a holder is in reach or has begun to send.
func (x *Exchange) isFresh(now time.Duration, e *entry) bool {
	until := x.fresh[e.index]
	return now < until && x.idle(now) && (e.toldAt < until-freshFor || e.airedAt > e.toldAt || x.InReach(e.index))
}
