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
	"time"

	"example.com/cairn/internal/item"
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
	tallies
)

// tallyMemory is the time constant of each kind of count, in seconds.
var tallyMemory = [tallies]float64{everyone: 3600, own: 900, pooled: 400, burst: 60}

var (
	// priorReads is how many reads every item is credited with before any is seen.
	priorReads float32 = 0.3
	// refreshEvery is how often clusters and weights catch up with the counts.
	refreshEvery = 4 * time.Second
)

type entry struct {
	// Counts are kept in units that shrink over time, which decays all without touching any.
	count   [tallies]float32
	cluster [views]uint16
}

// Model holds the estimates of one device. It is not safe for concurrent use.
type Model struct {
	items []entry
	unit  [tallies]float32 // what one read adds to a count now
	total [tallies]float64 // decayed sums over all items, in reads
	span  [tallies]float64 // decayed seconds that they cover
	views [views]view
	blend blend

	members   int
	started   bool
	last      time.Duration // of the latest refresh
	unfolded  [circles]int  // reads since then, by Who
	soon, far forecast
}

// forecast turns an item's counts into a rate.
type forecast struct {
	perCount   [tallies]float32
	popularity float32 // turns the count of everyone's reads into reads
}

// New returns a model that knows no items.
func New() *Model {
	m := &Model{blend: newBlend(), members: 1}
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
	for len(m.items) <= i {
		m.items = append(m.items, entry{cluster: [views]uint16{
			byName:  m.views[byName].addByName(name),
			byPlace: m.views[byPlace].addByPlace(place),
		}})
	}
}

// Observe notes one read of item i.
func (m *Model) Observe(_ time.Duration, i int, who Who) {
	e := &m.items[i]
	if who == Own {
		m.learn(e)
		e.count[own] += m.unit[own]
	}
	if who != Stranger {
		e.count[pooled] += m.unit[pooled]
	}
	e.count[everyone] += m.unit[everyone]
	e.count[burst] += m.unit[burst]
	m.unfolded[who]++
	m.views[byName].unfolded[e.cluster[byName]][who]++
	m.views[byPlace].unfolded[e.cluster[byPlace]][who]++
}

// SetCrowd says how many members, this device among them, and how many strangers are being heard.
func (m *Model) SetCrowd(members, _ int) { m.members = max(members, 1) }

// Tick lets time pass. Call it about once a second.
func (m *Model) Tick(now time.Duration) {
	if !m.started {
		m.started, m.last = true, now
	}
	if now-m.last < refreshEvery {
		return
	}
	seconds := (now - m.last).Seconds()
	m.last = now
	m.decay(seconds)
	m.refresh(seconds)
	m.unfolded = [circles]int{}
}

func (m *Model) decay(seconds float64) {
	const maxUnit = 1e12 // far from overflow, and reached so seldom that rescaling costs nothing
	ownReads := float64(m.unfolded[Own])
	pooledReads := ownReads + float64(m.unfolded[Member])
	all := pooledReads + float64(m.unfolded[Stranger])
	for k, reads := range [tallies]float64{everyone: all, own: ownReads, pooled: pooledReads, burst: all} {
		keep := math.Exp(-seconds / tallyMemory[k])
		m.total[k] = (m.total[k] + reads) * keep
		m.span[k] = (m.span[k] + seconds) * keep
		unit := float64(m.unit[k]) / keep
		if unit > maxUnit {
			for i := range m.items {
				m.items[i].count[k] = flush(float32(float64(m.items[i].count[k]) / unit))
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
func (m *Model) Rate(i int) float32 { return m.rate(&m.items[i], &m.soon, 0) }

// LongRate is Rate for the next half hour or more.
func (m *Model) LongRate(i int) float32 { return m.rate(&m.items[i], &m.far, 1) }

func (m *Model) rate(e *entry, f *forecast, horizon int) float32 {
	lift := f.perCount[everyone] + m.views[byName].lift[e.cluster[byName]][horizon] + m.views[byPlace].lift[e.cluster[byPlace]][horizon]
	return (e.count[everyone]*f.popularity+priorReads)*lift +
		e.count[own]*f.perCount[own] + e.count[pooled]*f.perCount[pooled] + e.count[burst]*f.perCount[burst]
}

// OwnRate returns the reads a second of item i on this device lately.
func (m *Model) OwnRate(i int) float32 { return m.plainRate(i, own) }

// PooledRate returns the reads a second of item i in the whole group lately.
func (m *Model) PooledRate(i int) float32 { return m.plainRate(i, pooled) }

func (m *Model) plainRate(i, tally int) float32 {
	return m.items[i].count[tally] / (m.unit[tally] * float32(max(m.span[tally], 1)))
}
