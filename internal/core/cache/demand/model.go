// Package demand predicts how often this device will be asked for each item,
// from its own reads and those that it overhears.
//
// One device's reads are too few to rank a catalog, and other devices' reads
// may be about other things. So the estimate is a blend of simple predictors,
// each weighted by how well it has foretold this device's own reads. Most are
// of one form: an item's long-run share of the reads in its cluster (a folder
// or a patch of ground), times the cluster's recent share of somebody's reads.
package demand

import (
	"math"
	"math/bits"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/prefetch"
	"example.com/cairn/internal/model/sparse"
)

// Who says whose read was observed.
type Who uint8

// The readers, from the nearest outwards.
const (
	Own Who = iota
	Member
	Stranger
	circles // each Who also names the circle of readers up to and including it
)

// Each item has one decayed count of each kind.
const (
	everyone = iota // all reads, for long: the item's popularity
	own
	pooled // own and members' reads
	burst  // all reads, briefly: demand that has just jumped
	missed // all reads that found no copy on the reader's device, very briefly
	tallies

	foretelling = missed // the kinds before this one are predictors
)

// tallyMemory is the time constant of each kind of count, in seconds.
var tallyMemory = [tallies]float64{everyone: 3600, own: 900, pooled: 300, burst: burstMemory, missed: 20}

const (
	// PriorReads is how many reads every item is credited with before any is seen.
	PriorReads float32 = 0.3
	// When the latest reads predict better than popularity does, demand is moving,
	// and popularity is forgotten faster: by this much a second for each unit of
	// their weight above calmUnrest, averaged over unrestMemory seconds.
	unrestDecay, calmUnrest, unrestMemory = 0.04, 0.05, 200.0
	// LongRate gives this share to popularity, since interest moves on.
	popularShare = 0.15
	// A longer pause counts as this long: nothing was heard in it that is newer than what is known.
	maxPause = time.Minute
	// burstMemory is the time constant, in seconds, of an item's latest reads. They show
	// a jump only beyond jumpReads, and beyond jumpMargin times what popularity explains.
	burstMemory           = 80
	jumpReads, jumpMargin = 3, 1.3
	// recovery is the time constant, in seconds, with which a device's weight returns: a flood stays in the counts for minutes.
	recovery = 30
	// refreshEvery is how often clusters and weights catch up with the counts.
	refreshEvery = 4 * time.Second
)

// entry is what is known of one item.
type entry struct {
	// Counts are kept in units that shrink over time, which decays all without touching any.
	count   *[tallies]float32
	cluster *[views]uint16
}

// unread are the counts of an item that has none.
var unread [tallies]float32

// entry copies nothing, and so stays in registers: reading a copy back took most of the time of a ranking.
func (m *Model) entry(i int) (e entry) {
	if e.count, e.cluster = m.counts.Find(i), &m.clusters[i]; e.count == nil {
		e.count = &unread
	}
	return e
}

// Prefetch asks for what is known of an item.
func (m *Model) Prefetch(i int) {
	if m.counts.Prefetch(i); i < len(m.clusters) {
		prefetch.Value(&m.clusters[i])
	}
}

// Model holds the estimates of one device. It is not safe for concurrent use.
type Model struct {
	clusters [][views]uint16 // by item
	counts   sparse.Table[[tallies]float32]
	lent     sparse.Table[float32] // the part of each count of everyone's that Lend has given
	forecast sparse.Set

	unit   [tallies]float32 // what one read adds to a count now
	total  [tallies]float64 // decayed sums over all items, in reads; for missed, of all the group's reads
	span   [tallies]float64 // decayed seconds that they cover
	views  [views]view
	blend  blend
	course course

	members            int
	expected           int // items that a forecast covers
	unrest             float64
	liveliness, weight float32
	started            bool
	atCamp, resting    bool // it rests while it is at camp and nobody reads
	observed           int
	last               time.Duration // of the latest refresh
	unfolded           [circles]int  // reads since then, by Who

	// These turn an item's counts into a rate.
	perRead, perBurst       float32 // reads for each unit of the long and the brief count of everyone's
	perCount                [foretelling]float32
	perPopular, perExpected float32
}

// New returns a model that knows no items.
func New() *Model {
	m := &Model{blend: newBlend(), members: 1, liveliness: 1, weight: 1, perRead: 1}
	for k := range m.unit {
		m.unit[k] = 1
	}
	for v := range m.views {
		m.views[v] = newView()
	}
	return m
}

// Add makes item i known. Items are numbered densely and added in order; one that is known already is left as it is.
func (m *Model) Add(i int, name string, place item.Place) {
	for len(m.clusters) <= i {
		m.clusters = append(m.clusters, [views]uint16{
			byName:  m.views[byName].addByName(name),
			byPlace: m.views[byPlace].addByPlace(place),
		})
	}
}

// Observe notes one read of item i.
func (m *Model) Observe(i int, who Who) {
	count := m.counts.At(i)
	e := m.entry(i)
	if who == Own {
		m.learn(e)
		count[own] += m.unit[own]
	}
	if who != Stranger {
		count[pooled] += m.unit[pooled]
	}
	count[everyone] += m.unit[everyone]
	count[burst] += m.unit[burst]
	m.unfolded[who]++
	m.observed++
	m.views[byName].unfolded[e.cluster[byName]][who]++
	m.views[byPlace].unfolded[e.cluster[byPlace]][who]++
}

// SetMembers says how many devices the group has, this one included.
func (m *Model) SetMembers(members int) { m.members = max(members, 1) }

// Limit says for what share of its reads this device may ask the air, beside its neighbours'.
func (m *Model) Limit(weight float32) { m.weight = min(m.weight, weight) }

// Tick lets time pass. Call it about once a second.
func (m *Model) Tick(now time.Duration) {
	if !m.started {
		m.started, m.last = true, now
	}
	resting := m.atCamp && !m.reading() && m.unfolded == [circles]int{}
	// At first each second's reads add much to what is known.
	if now-m.last < refreshEvery && (m.resting && resting || m.span[everyone] > 5*refreshEvery.Seconds()) || now <= m.last {
		return
	}
	seconds := min(now-m.last, maxPause).Seconds()
	m.last, m.resting = now, resting
	m.unrest += (float64(m.blend.weight[burst]) - m.unrest) * min(seconds/unrestMemory, 1)
	m.decay(seconds)
	m.refresh(seconds)
	m.weighForecast()
	m.weight = min(m.weight*float32(math.Exp(seconds/recovery)), 1)
	m.liveliness, m.unfolded = m.findLiveliness(), [circles]int{}
}

// memory returns the present time constant of a kind of count.
func (m *Model) memory(tally int) float64 {
	if tally != everyone {
		return tallyMemory[tally]
	}
	return 1 / (1/tallyMemory[everyone] + unrestDecay*max(m.unrest-calmUnrest, 0))
}

func (m *Model) decay(seconds float64) {
	const maxUnit = 1e12 // far from overflow, and reached so seldom that rescaling costs nothing
	ownReads := float64(m.unfolded[Own])
	pooledReads := ownReads + float64(m.unfolded[Member])
	all := pooledReads + float64(m.unfolded[Stranger])
	for k, reads := range [tallies]float64{everyone: all, own: ownReads, pooled: pooledReads, burst: all, missed: pooledReads} {
		seconds := m.aging(k, seconds)
		keep := math.Exp(-seconds / m.memory(k))
		m.total[k] = (m.total[k] + reads) * keep
		m.span[k] = (m.span[k] + seconds) * keep
		unit := float64(m.unit[k]) / keep
		if unit > maxUnit {
			for count := range m.counts.Values {
				count[k] = flush(float32(float64(count[k]) / unit))
			}
			if k == everyone {
				for count := range m.lent.Values {
					*count = flush(float32(float64(*count) / unit))
				}
			}
			unit = 1
		}
		m.unit[k] = float32(unit)
	}
}

// flush rounds a negligible count to zero, since arithmetic on denormal numbers is slow.
func flush(count float32) float32 {
	if count < 1e-9 {
		return 0
	}
	return count
}

// Rate returns the reads a second that this device should expect of item i over the next few minutes.
func (m *Model) Rate(i int) float32 {
	e := m.entry(i)
	return m.rate(e, m.popularity(e))
}

func (m *Model) rate(e entry, popularity float32) float32 {
	return popularity*m.lift(e.cluster) + e.count[own]*m.perCount[own] + e.count[pooled]*m.perCount[pooled] + e.count[burst]*m.perCount[burst]
}

// lift is the rate that each read of an item's popularity stands for.
func (m *Model) lift(cluster *[views]uint16) float32 {
	return m.perCount[everyone] + m.views[byName].factors[cluster[byName]].lift + m.views[byPlace].factors[cluster[byPlace]].lift
}

// Liveliness is 1 while the group reads at half its usual pace or more, and falls as it stops reading, or as this device reads far more than its neighbours.
func (m *Model) Liveliness() float32 { return m.liveliness * m.weight }

func (m *Model) findLiveliness() float32 {
	const least = 1.0 / 256
	lately, usually := m.total[missed]*m.span[pooled], m.total[pooled]*m.span[missed]
	if 2*lately >= usually {
		return 1
	}
	return float32(max(2*lately/usually, least))
}

// LongRate is Rate for the next half hour or more.
func (m *Model) LongRate(i int) float32 {
	share := m.popularShare()
	e, perPopular := m.entry(i), share*m.perPopular
	if m.forecast.Has(i) {
		perPopular += m.perExpected
	}
	popularity := m.popularity(e)
	return (1-share)*m.rate(e, popularity) + popularity*perPopular
}

func (m *Model) popularShare() float32 {
	if m.resting {
		return 1
	}
	return popularShare
}

// LongRates gives the LongRate of the items from 64*w on, of which there are at most 64, and has a bit for each whose MissRate is not 0.
// Most of a large catalog has never been read in earshot, and those take a few instructions each.
func (m *Model) LongRates(w int, rates []float32) (missedNow uint64) {
	share, clusters := m.popularShare(), m.clusters[min(64*w, len(m.clusters)):min(64*w+len(rates), len(m.clusters))]
	clear(rates[len(clusters):]) // of items that are yet to be added
	for k := range clusters {
		rates[k] = (1-share)*(PriorReads*m.lift(&clusters[k])) + PriorReads*(share*m.perPopular)
	}
	m.counts.Prefetch(64 * (w + 1))
	for met := (m.counts.Word(w) | m.forecast.Word(w)) & (1<<len(clusters) - 1); met != 0; met &= met - 1 {
		k := bits.TrailingZeros64(met)
		if rates[k] = m.LongRate(64*w + k); m.MissRate(64*w+k) > 0 {
			missedNow |= 1 << k
		}
	}
	return missedNow
}

// CommonRate is the rate to expect of a device of which nothing is known.
func (m *Model) CommonRate(i int) float32 { return m.popularity(m.entry(i)) * m.perPopular }

// popularity is an item's long-run count of reads, unless its latest share of its
// clusters' reads is higher than chance can explain: then that share counts at once.
func (m *Model) popularity(e entry) float32 {
	usual := e.count[everyone]*m.perRead + PriorReads
	excess := e.count[burst]*m.perBurst - jumpReads
	if excess <= 0 {
		return usual
	}
	return max(usual, excess*min(m.views[byName].factors[e.cluster[byName]].perBurst, m.views[byPlace].factors[e.cluster[byPlace]].perBurst))
}
