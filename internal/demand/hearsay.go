package demand

import "math"

// A Level is a count of reads on a logarithmic scale: the top of its float32, from 1/256 up.
type Level uint8

const levelShift, levelBias = 23 - 3, (127 - 8) << 3

// Level returns an item's popularity, for other devices.
func (m *Model) Level(i int) Level {
	reads := m.items[i].count[district] / m.unit[district]
	return Level(min(max(int(math.Float32bits(reads)>>levelShift)-levelBias, 0), math.MaxUint8))
}

// Hear takes in another device's Level of an item.
func (m *Model) Hear(i int, l Level) {
	e := &m.items[i]
	var theirs float32
	if l > 0 {
		theirs = math.Float32frombits(uint32(int(l)+levelBias) << levelShift)
	}
	more := max(theirs-e.count[district]/m.unit[district], 0)
	e.count[district] += more * m.unit[district]
	m.blend.whole.all += more
	for v := range m.views {
		m.views[v].hearsay[e.cluster[v]] += more
	}
}
