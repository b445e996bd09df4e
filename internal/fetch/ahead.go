package fetch

import (
	"slices"
	"time"

	"example.com/cairn/internal/store"
	"example.com/cairn/internal/transfer"
)

const (
	// pullsAhead is how many fetches a device keeps going that no read is waiting for.
	pullsAhead = 2
	// seeksAhead is how many holders the devices in one place start looking for in a second.
	seeksAhead = 35

	// A seek ahead must be worth passing on at half its worth, since inventories cover the first hop.
	aheadMargin = passMargin - transfer.Octave

	maxOffers = 192
	// What is worth this many reads is sought at once, whatever the pace.
	insistentReads = 100
)

// seekAhead looks for the holders of the next few wishes.
func (f *Fetcher) seekAhead(now time.Duration) {
	neighbours := len(f.Links.Neighbours())
	if neighbours == 0 {
		return
	}
	seeks := int(seeksAhead/float64(max(min(neighbours+1, 16), neighbours*16/usualNeighbours)) + f.Rand.Float64())
	wishes, round := f.Valuer.Wishes()
	if round != f.wishRound {
		f.wishRound, f.nextWish = round, 0
	}
	// Where the air is idle and nobody new has come, a seek that has failed is likely to fail again.
	pause := seekAgain
	if f.idle(now) && now > f.arrivedAt+regainOver {
		pause = regainOver
	}
	for looks := 3*seeks + 2; seeks > 0 && looks > 0 && f.nextWish < len(wishes); f.nextWish++ {
		i := wishes[f.nextWish]
		if f.Prospect(now, i) < float32(pause)/float32(regainOver) || f.upToDate(i) || f.base(i, f.Store.Entry(i).Version) != 0 {
			continue // outdated copies are pursued
		}
		looks--
		tr := f.find(target{index: i})
		gain := f.gain(now, i, tr)
		if f.cost(now, tr) >= noRoute && f.affordable(now, f.wholeGrade(i, gain), aheadMargin) {
			f.seek(now, f.trail(now, target{index: i}), gain, false)
			if seeks--; gain >= insistentReads {
				seeks, looks = seeks+1, looks+1
			}
		}
	}
}

// lookAhead finds the wishes that neighbours hold.
func (f *Fetcher) lookAhead(now time.Duration) {
	wishes, _ := f.Valuer.Wishes()
	for _, i := range wishes {
		if !f.Inventory.Near(i) || f.cost(now, f.find(target{index: i})) < noRoute {
			continue
		}
		if _, held := f.Store.Held(i); !held && f.affordable(now, f.wholeGrade(i, f.gain(now, i, nil)), pullMargin) {
			f.lookUp(now, i, 0)
		}
	}
}

func (f *Fetcher) wholeGrade(i store.Index, reads float32) transfer.Grade {
	return transfer.GradeOf(reads, transfer.WholeBytes(f.Store.Entry(i).Size))
}

// offer notes a trail to something that may be worth fetching.
func (f *Fetcher) offer(tr *trail) {
	if !tr.offered && tr.base == 0 && len(f.offers) < 2*maxOffers && !f.upToDate(tr.index) {
		tr.offered, f.offers = true, append(f.offers, tr)
	}
}

// pullAhead starts to fetch the offers that are worth most for the air that they would take.
func (f *Fetcher) pullAhead(now time.Duration) {
	f.aheadDue = 0
	room := pullsAhead
	for _, w := range f.wantList {
		if !w.relayed && w.pulled != 0 && w.waiting == 0 {
			room--
		}
	}
	if room <= 0 && len(f.offers) < maxOffers {
		return
	}
	f.offers = slices.DeleteFunc(f.offers, func(tr *trail) bool {
		tr.grade = 0
		if cost := f.cost(now, tr); cost < noRoute && !f.upToDate(tr.index) && tr.version == f.Store.Entry(tr.index).Version {
			bytes := tr.bytes
			if progress, ok := f.Transfers.Progress(f.ref(tr.index)); ok && tr.beyond == 0 {
				bytes = max(progress.MissingBytes, bytes/8)
			}
			tr.grade = transfer.GradeOf(f.gain(now, tr.index, tr), bytes*cost/hopCost)
		}
		tr.offered = f.affordable(now, tr.grade, pullMargin+2*transfer.Octave)
		return !tr.offered
	})
	slices.SortStableFunc(f.offers, func(a, b *trail) int { return int(b.grade) - int(a.grade) })
	for ; len(f.offers) > maxOffers/2; f.offers = f.offers[:len(f.offers)-1] {
		f.offers[len(f.offers)-1].offered = false
	}
	for _, tr := range f.offers {
		if room <= 0 || !f.affordable(now, tr.grade, pullMargin) {
			return
		}
		if now >= tr.pulledAt+pullAgain && f.wants[own(tr.index)] == nil {
			f.at(f.want(now, own(tr.index), now+transfer.RequestLife), now)
			room--
		}
	}
}
