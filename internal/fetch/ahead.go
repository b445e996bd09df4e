package fetch

import (
	"time"

	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
	"example.com/cairn/internal/tune"
)

var (
	// pullsAhead is how many fetches a device keeps going that no read is waiting for.
	pullsAhead = tune.I("pullsAhead", 2)
	// seeksAhead is how many holders it starts looking for in a second, with a group of one. Members share the work.
	seeksAhead = tune.F("seeksAhead", 16)
)

// fetchAhead seeks the worthiest wishes, and pulls the best of those that have a holder.
func (f *Fetcher) fetchAhead(now time.Duration) {
	neighbours := len(f.Links.Neighbours())
	if neighbours == 0 {
		return
	}
	running := 0
	for _, w := range f.wantList {
		if !w.relayed && w.pulled != 0 && w.waiting == 0 {
			running++
		}
	}
	seeks := int(seeksAhead/float64(min(neighbours+1, 16)) + f.Rand.Float64())
	price := int(f.Transfers.Price(now))
	var best store.Index
	var bestGrade transfer.Grade
	for _, i := range f.Valuer.Wishes() {
		if f.current(i) || f.base(i, f.Store.Entry(i).Version) != 0 {
			continue // outdated copies are pursued
		}
		bytes := transfer.WholeBytes(f.Store.Entry(i).Size)
		gain := f.Valuer.Gain(i, false)
		grade := transfer.GradeOf(gain, bytes)
		if int(grade)+2*transfer.Octave < max(price, int(bestGrade)) && (seeks == 0 || int(grade)+2*transfer.Octave < price) {
			break
		}
		tr := f.find(target{index: i})
		if cost := f.cost(now, tr); cost < noRoute {
			if running >= pullsAhead || now < tr.pulledAt+pullAgain || f.wants[own(i)] != nil {
				continue
			}
			grade = transfer.GradeOf(f.Valuer.Gain(i, tr.near(now)), bytes*cost/hopCost)
			if grade > bestGrade {
				best, bestGrade = i, grade
			}
		} else if seeks > 0 && (tr == nil || now >= tr.soughtAt+f.seekPause(tr)) && f.affordable(now, grade, seekMargin) {
			f.seek(now, f.trail(now, target{index: i}), gain, false)
			seeks--
		}
	}
	if f.affordable(now, bestGrade, pullMargin) {
		f.at(f.want(now, own(best), now+transfer.RequestLife), now)
	}
}
