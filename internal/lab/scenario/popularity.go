package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

// Where a device's reads go unless demand is flat; the rest go district-wide.
const ownBlockShare, nextBlockShare = 0.6, 0.15

// wantedHotShare is the share of reads that the hottest 5% of items draw.
const wantedHotShare = 0.6

// picker draws item numbers by weight.
type picker struct {
	items []int
	upTo  []float64
	total float64
}

func (p *picker) add(item int, weight float64) {
	p.total += weight
	p.items, p.upTo = append(p.items, item), append(p.upTo, p.total)
}

func (p *picker) pick(rng *rand.Rand) int {
	return p.items[sort.SearchFloat64s(p.upTo, rng.Float64()*p.total)]
}

// spread adds each item's part of share to chance.
func (p *picker) spread(share float64, chance []float64) {
	var before float64
	for k, i := range p.items {
		chance[i] += share * (p.upTo[k] - before) / p.total
		before = p.upTo[k]
	}
}

// popularity is a Zipf law over the items' ranks.
type popularity struct {
	weights     []float64
	all, edited picker
	inBlock     []picker
}

func (w *workload) ranks() (ranks []int) {
	for _, about := range w.topics {
		ranks = append(ranks, about.rank)
	}
	return ranks
}

func (w *workload) popularity(ranks []int, skew float64) *popularity {
	p := &popularity{inBlock: make([]picker, len(w.centres))}
	for i, rank := range ranks {
		weight := math.Pow(float64(rank), -skew)
		p.weights = append(p.weights, weight)
		p.all.add(i, weight)
		p.inBlock[w.topics[i].block].add(i, weight)
		p.edited.add(i, math.Sqrt(weight))
	}
	return p
}

// fitSkew finds the Zipf exponent that gives wantedHotShare.
func (w *workload) fitSkew() {
	visits := make([]float64, len(w.centres))
	for _, blocks := range w.interest {
		for _, b := range blocks {
			visits[b] += ownBlockShare / float64(len(w.interest)*len(blocks))
			for _, n := range w.beside[b] {
				visits[n] += nextBlockShare / float64(len(w.interest)*len(blocks)*len(w.beside[b]))
			}
		}
	}
	ranks, expected := w.ranks(), make([]float64, w.items)
	lo, hi := 0.0, 2.0
	for range 20 {
		w.skew = (lo + hi) / 2
		p := w.popularity(ranks, w.skew)
		for i, about := range w.topics {
			expected[i] = p.weights[i] / p.all.total
			if !w.flat {
				expected[i] = expected[i]*(1-ownBlockShare-nextBlockShare) + visits[about.block]*p.weights[i]/p.inBlock[about.block].total
			}
		}
		if hotShare(expected) < wantedHotShare {
			lo = w.skew
		} else {
			hi = w.skew
		}
	}
}

// hotShare returns the share of reads that goes to the most-read 5% of items. It sorts reads.
func hotShare(reads []float64) float64 {
	var hot, all float64
	slices.Sort(reads)
	for i, r := range reads {
		all += r
		if i >= len(reads)-len(reads)/20 {
			hot += r
		}
	}
	return hot / cmp.Or(all, 1)
}

// idealMiss is the share of scored reads that would miss if every device always
// held the copies that are best for its true demand, got them for free, and fetched nothing.
func (w *workload) idealMiss(s Settings) (miss float64) {
	visits := make([]float64, len(w.centres))
	for _, blocks := range w.interest {
		scored := blocks[s.MeasureFromS/stepS:]
		for _, b := range scored {
			visits[b] += 1 / float64(len(w.interest)*len(scored))
		}
	}
	p := w.popularity(w.ranks(), w.skew)
	order, chance, perByte := slices.Clone(p.all.items), make([]float64, w.items), make([]float64, w.items)
	for b, share := range visits {
		clear(chance)
		if w.flat {
			p.all.spread(1, chance)
		} else {
			p.all.spread(1-ownBlockShare-nextBlockShare, chance)
			p.inBlock[b].spread(ownBlockShare, chance)
			for _, n := range w.beside[b] {
				p.inBlock[n].spread(nextBlockShare/float64(len(w.beside[b])), chance)
			}
		}
		for i, it := range w.list {
			perByte[i] = chance[i] / float64(it.Bytes)
		}
		slices.SortFunc(order, func(i, j int) int { return cmp.Compare(perByte[j], perByte[i]) })
		room := int64(float64(s.CopyBudgetBytes) * max(s.Packs, 1))
		for _, i := range order {
			if room -= int64(w.list[i].Bytes); room < 0 {
				miss += share * chance[i]
			}
		}
	}
	return miss
}
