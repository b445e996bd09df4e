package demand

import "math"

// Predictors are numbered: one for each of an item's counts, then for each view
// one for each of a cluster's counts and one for each of its zone's.
const (
	perSet     = int(circles) * spans
	predictors = foretelling + views*2*perSet
)

const (
	// Weights follow the last so many of this device's reads.
	blendMemory float32 = 100
	// Every predictor keeps this much weight, so that it can come back when demand changes.
	minWeight float32 = 0.001
)

// blend is the weight of each predictor, learned by online expectation-maximisation.
type blend struct {
	weight [predictors]float32
	scale  [predictors]float32 // turns a predictor's raw count into a share of reads
	credit [predictors]float32 // for reads since the last refresh
	whole  traffic
}

func newBlend() (b blend) {
	for k := range b.weight {
		b.weight[k] = 1 / float32(predictors)
	}
	return b
}

func setOf(view, level int) int { return foretelling + (2*view+level)*perSet }

// learn credits each predictor with its part in foretelling a read of this device.
func (m *Model) learn(e entry) {
	b := &m.blend
	m.course.read(&m.views[byPlace].clusters[e.cluster[byPlace]])
	var part [predictors]float32
	popularity := m.popularity(e)
	part[everyone] = popularity
	for k := own; k < foretelling; k++ {
		part[k] = e.count[k] / m.unit[k]
	}
	for v := range m.views {
		c := &m.views[v].clusters[e.cluster[v]]
		for level, t := range [2]*traffic{&c.traffic, &m.views[v].zones[c.home]} {
			share := popularity / t.mass()
			for k, reads := range t.reads {
				part[setOf(v, level)+k] = share * reads
			}
		}
	}
	var sum float32
	for k := range part {
		part[k] *= b.weight[k] * b.scale[k]
		sum += part[k]
	}
	if sum > 0 {
		for k := range part {
			b.credit[k] += part[k] / sum
		}
	}
}

// reweigh takes in the credit earned since the last refresh.
func (m *Model) reweigh() {
	b := &m.blend
	var sum float32
	for k := range b.weight {
		b.weight[k] = max(b.weight[k]+b.credit[k]/blendMemory, minWeight)
		b.credit[k] = 0
		sum += b.weight[k]
	}
	for k := range b.weight {
		b.weight[k] /= sum
		switch {
		case k == everyone:
			b.scale[k] = 1 / (b.whole.mass() + 1)
		case k < foretelling:
			b.scale[k] = 1 / float32(m.total[k]+1)
		default:
			b.scale[k] = 1 / (b.whole.reads[(k-foretelling)%perSet] + 1)
		}
	}
}

// ReadRate returns this device's reads a second. One that has only just started is taken to read as its members do.
func (m *Model) ReadRate() float32 {
	const assumedSeconds = 10
	if m.resting {
		return restingReadRate
	}
	perMember := m.total[pooled] / max(m.span[pooled], 1) / float64(m.members)
	return float32((m.total[own] + assumedSeconds*perMember) / (m.span[own] + assumedSeconds))
}

// refresh folds the latest reads into the clusters, and works out what Rate multiplies by.
func (m *Model) refresh(seconds float64) {
	b := &m.blend
	keep := decay{all: float32(math.Exp(-m.aging(everyone, seconds) / m.memory(everyone)))}
	for k := range keep.reads {
		keep.reads[k] = float32(math.Exp(-seconds / spanMemory[k%spans]))
	}
	b.whole.items = float32(len(m.clusters))
	b.whole.add(widen([circles]float32{float32(m.unfolded[Own]), float32(m.unfolded[Member]), float32(m.unfolded[Stranger])}))
	b.whole.decay(&keep)
	m.reweigh()

	rate, ahead := m.ReadRate(), m.course.share()
	var gain [predictors]float32
	for k := range gain {
		gain[k] = rate * (1 - ahead) * b.weight[k] * b.scale[k]
	}
	m.perRead, m.perBurst = 1/m.unit[everyone], 1/m.unit[burst]
	m.perPopular, m.perCount[everyone] = rate*b.scale[everyone], gain[everyone]
	for k := own; k < foretelling; k++ {
		m.perCount[k] = gain[k] / m.unit[k]
	}
	for v := range m.views {
		view := &m.views[v]
		view.fold(&keep)
		for i := range view.clusters {
			c := &view.clusters[i]
			view.factors[i] = factors{
				lift:     c.rate(gain[setOf(v, 0):], &b.whole) + view.zones[c.home].rate(gain[setOf(v, 1):], &b.whole),
				perBurst: c.mass() / (jumpMargin * (c.reads[int(Stranger)*spans+burstSpan] + jumpReads)),
			}
		}
	}
	if ahead > 0 {
		m.course.spread(&m.views[byPlace], rate*ahead)
	}
}
