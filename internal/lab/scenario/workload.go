package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// The reference load, for each crew.
const (
	itemsPerCrew   = 500
	readsPerCrew   = 75.0 // a second, as are the next two
	editsPerCrew   = 0.05
	createsPerCrew = 0.0075
	writesPerCrew  = editsPerCrew + createsPerCrew
)

const (
	borrowShare   = 0.01 // of reads, made on a device that is not the client's
	rewriteShare  = 0.1  // of edits; the rest change 100 to 2,000 bytes
	newsS         = 10   // until anybody asks for a new item
	maxOpsPerS    = 1e6
	minBlockItems = 2 // so that a block has one that exists from the start
)

// Streams of random numbers that must not disturb each other.
const generatorStream, faultStream, variantStream, urgentStream = 0, 1, 2, 3

// ground is where a workload takes place.
type ground struct {
	roaming
	pitch    float64
	centres  []point // of the blocks
	beside   [][]int // the blocks beside each block; never empty
	author   func(rng *rand.Rand, block int) (device int)
	borrowed func(rng *rand.Rand, client int, t float64) (device int)
}

// load shapes a workload. Its rates are for each crew's worth of devices, a second.
type load struct {
	crews                 float64
	items                 int
	reads, edits, creates float64
	flat                  bool // one popularity for all, instead of reads about the block at hand
	jumpEveryS            int  // how often popularity is dealt afresh; 0 for never
	size                  func(*rand.Rand) (kind string, bytes int)
}

func referenceLoad(devices int) load {
	crews := float64(devices) / CrewSize
	return load{
		crews: crews, items: int(math.Ceil(crews * itemsPerCrew)),
		reads: readsPerCrew, edits: editsPerCrew, creates: createsPerCrew, size: mixedSizes,
	}
}

// setWrites sets a crew's writes a second, keeping the mix of edits and new items.
func (l *load) setWrites(perCrew float64) {
	l.edits, l.creates = perCrew*editsPerCrew/writesPerCrew, perCrew*createsPerCrew/writesPerCrew
}

func (l *load) override(o Overrides) error {
	replace(&l.items, o.Items)
	if o.ReadsPerS != nil {
		l.reads = *o.ReadsPerS / l.crews
	}
	if o.WritesPerS != nil {
		l.setWrites(*o.WritesPerS / l.crews)
	}
	if l.items < minBlockItems || l.items > maxItems {
		return fmt.Errorf("%d items: want %d to %d", l.items, minBlockItems, maxItems)
	}
	if rate := (l.reads + l.edits) * l.crews; l.reads < 0 || l.edits < 0 || rate <= 0 || rate > maxOpsPerS {
		return fmt.Errorf("want rates of 0 or more, whose sum is above 0 and at most %.0f a second", maxOpsPerS)
	}
	return nil
}

func logUniform(rng *rand.Rand, lo, hi float64) int { return int(lo * math.Pow(hi/lo, rng.Float64())) }

func mixedSizes(rng *rand.Rand) (string, int) {
	switch r := rng.Float64(); {
	case r < 0.25:
		return "map", logUniform(rng, 60e3, 200e3)
	case r < 0.70:
		return "victim", logUniform(rng, 10e3, 120e3)
	}
	return "hazard", logUniform(rng, 5e3, 30e3)
}

// topic is what only the generator knows of an item.
type topic struct {
	block, rank int
	bornS       float64 // negative: saved before the run
}

type workload struct {
	ground
	load
	seconds int
	list    []Item
	topics  []topic
	skew    float64
}

// populate gives the scenario the ground's movement, and items and operations drawn from source.
func (s *Scenario) populate(source *rand.PCG, g ground, l load) error {
	if least := minBlockItems * len(g.centres); l.items < least {
		return fmt.Errorf("%d items are too few for %d blocks; want %d or more", l.items, len(g.centres), least)
	}
	w := &workload{ground: g, load: l, seconds: s.Seconds}
	w.drawItems(rand.New(source))
	w.fitSkew()
	s.Movement, s.Items = g.paths, append([]Item(nil), w.list...)
	s.Source = func(yield func(Op) bool) error {
		replay := *source
		w.drawOps(rand.New(&replay), yield)
		return nil
	}
	if l.jumpEveryS == 0 {
		s.idealMiss = w.idealMiss
	}
	return nil
}

func (w *workload) drawItems(rng *rand.Rand) {
	created := min(int(w.creates*(w.crews*float64(w.seconds))), w.items/2)
	for i, rank := range rng.Perm(w.items) {
		about := topic{block: i % len(w.centres), rank: rank + 1, bornS: -1}
		it := Item{Owner: w.author(rng, about.block), Placed: true, Exists: i < w.items-created}
		if !it.Exists {
			about.bornS, it.Owner = rng.Float64()*float64(w.seconds), rng.IntN(len(w.paths))
			about.block = w.interest[it.Owner][int(about.bornS)/stepS]
		}
		it.At = rounded(w.centres[about.block].Add(inDisc(rng, w.pitch/2)), 0)
		kind, bytes := w.size(rng)
		it.Name, it.Bytes = fmt.Sprintf("block-%03d/%s-%05d", about.block, kind, i), bytes
		w.list, w.topics = append(w.list, it), append(w.topics, about)
	}
}

// births lists the items that are created during the run, in time order.
func (w *workload) births() (items []int) {
	for i, it := range w.list {
		if !it.Exists {
			items = append(items, i)
		}
	}
	sort.Slice(items, func(i, j int) bool { return w.topics[items[i]].bornS < w.topics[items[j]].bornS })
	return items
}

// drawOps yields Poisson arrivals of reads and edits, and each new item's first write.
func (w *workload) drawOps(rng *rand.Rand, yield func(Op) bool) {
	births, popular, jumps := w.births(), w.popularity(w.ranks(), w.skew), 0
	rate := (w.reads + w.edits) * w.crews
	for t := rng.ExpFloat64() / rate; t < float64(w.seconds); t += rng.ExpFloat64() / rate {
		at := time.Duration(t*1000) * time.Millisecond
		write := func(i, changed int) Op {
			return Op{At: at, Kind: Write, Client: w.list[i].Owner, Device: w.list[i].Owner, Item: i, Changed: changed}
		}
		for ; len(births) > 0 && w.topics[births[0]].bornS <= t; births = births[1:] {
			if !yield(write(births[0], w.list[births[0]].Bytes)) {
				return
			}
		}
		if w.jumpEveryS > 0 && int(t)/w.jumpEveryS > jumps {
			ranks := w.ranks()
			rng.Shuffle(len(ranks), func(i, j int) { ranks[i], ranks[j] = ranks[j], ranks[i] })
			popular, jumps = w.popularity(ranks, w.skew), int(t)/w.jumpEveryS
		}
		op := Op{At: at}
		if rng.Float64()*(w.reads+w.edits) < w.edits {
			op = write(w.existing(rng, &popular.edited, t), logUniform(rng, 100, 2000))
			if rng.Float64() < rewriteShare {
				op.Changed = w.list[op.Item].Bytes
			}
		} else {
			op.Client = rng.IntN(len(w.paths))
			if op.Device = op.Client; rng.Float64() < borrowShare {
				op.Device = w.borrowed(rng, op.Client, t)
			}
			op.Item = w.existing(rng, w.readFrom(rng, popular, w.interest[op.Device][int(t)/stepS]), t)
		}
		if !yield(op) {
			return
		}
	}
}

// readFrom picks the set of items that the next read of a device in this block goes to.
func (w *workload) readFrom(rng *rand.Rand, p *popularity, block int) *picker {
	switch r := rng.Float64(); {
	case w.flat || r >= ownBlockShare+nextBlockShare:
		return &p.all
	case r < ownBlockShare:
		return &p.inBlock[block]
	}
	return &p.inBlock[w.beside[block][rng.IntN(len(w.beside[block]))]]
}

// existing draws until it finds an item that people can have heard of by t.
func (w *workload) existing(rng *rand.Rand, p *picker, t float64) int {
	for {
		if i := p.pick(rng); w.topics[i].bornS < 0 || w.topics[i].bornS < t-newsS {
			return i
		}
	}
}
