package demand

import "math"

// Predictors are numbered: one for each of an item's counts, then for each view
// one for each of a cluster's counts and one for each of its zone's.
const (
	perSet     = int(circles) * spans
	predictors = tallies + views*2*perSet
)

var (
	// Weights follow the last so many of this device's reads.
	blendMemory float32 = 200
	// Every predictor keeps this much weight, so that it can come back when demand changes.
	minWeight float32 = 0.001
	// LongRate gives this share to what is read now, and the rest to the longest memories.
	presentShare float32 = 0.5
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

func setOf(view, level int) int { return tallies + (2*view+level)*perSet }

// learn credits each predictor with its part in foretelling a read of this device.
func (m *Model) learn(e *entry) {
	b := &m.blend
	var part [predictors]float32
	popularity := e.count[everyone]/m.unit[everyone] + priorReads
	part[everyone] = popularity
	for k := own; k < tallies; k++ {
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

func (m *Model) refresh(seconds float64) {
	b := &m.blend
	var keep decay
	keep.all = float32(math.Exp(-seconds / tallyMemory[everyone]))
	for k := range keep.reads {
		keep.reads[k] = float32(math.Exp(-seconds / spanMemory[k%spans]))
	}
	b.whole.items = float32(len(m.items))
	b.whole.add(widen([circles]float32{float32(m.unfolded[Own]), float32(m.unfolded[Member]), float32(m.unfolded[Stranger])}))
	b.whole.decay(&keep)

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
		case k < tallies:
			b.scale[k] = 1 / float32(m.total[k]+1)
		default:
			b.scale[k] = 1 / (b.whole.reads[(k-tallies)%perSet] + 1)
		}
	}

	// A device that has read little is taken to read as its members do.
	const assumedSeconds = 10
	readRate := float32((m.total[own] + assumedSeconds*m.total[pooled]/m.span[pooled]/float64(m.members)) / (m.span[own] + assumedSeconds))
	var gain [2][predictors]float32
	for k, w := range b.weight {
		gain[0][k] = readRate * w * b.scale[k]
		gain[1][k] += presentShare * gain[0][k]
		longest := k
		if k == burst {
			longest = everyone
		} else if k >= tallies {
			longest = k - (k-tallies)%spans + spans - 1
		}
		gain[1][longest] += (1 - presentShare) * readRate * w * b.scale[longest]
	}
	for horizon, f := range [2]*forecast{&m.soon, &m.far} {
		f.popularity = 1 / m.unit[everyone]
		f.perCount[everyone] = gain[horizon][everyone]
		for k := own; k < tallies; k++ {
			f.perCount[k] = gain[horizon][k] / m.unit[k]
		}
	}
	for v := range m.views {
		view := &m.views[v]
		view.fold(&keep)
		for c := range view.clusters {
			cluster := &view.clusters[c]
			var lift [2]float32
			for level, t := range [2]*traffic{&cluster.traffic, &view.zones[cluster.home]} {
				var soon, far float32
				for k, reads := range t.reads {
					soon += reads * gain[0][setOf(v, level)+k]
					far += reads * gain[1][setOf(v, level)+k]
				}
				mass := max(t.mass(), priorReads)
				lift[0] += soon / mass
				lift[1] += far / mass
			}
			view.lift[c] = lift
		}
	}
}
