package demand

import (
	"iter"

	"example.com/cairn/internal/model/sparse"
)

// An item's popularity is the one count that is worth keeping from shift to shift. Part of it may be lent: that is
// what others know of the item. It is kept apart, so that a base is never told its own counts back as news.

// restingReadRate is the reads a second by which a device at camp is stocked. Only the order of the ranks depends on it.
const restingReadRate = 0.1

// Rest says whether the device is at camp. While nobody reads there it forgets nothing that lasts, and expects each item to be read as it is popular.
func (m *Model) Rest(atCamp bool) { m.atCamp = atCamp }

// reading reports whether the group has read in about the last minute.
func (m *Model) reading() bool { return m.total[missed] > 0.1 }

// AtWork reports whether the group is reading, or the device is on its way somewhere.
func (m *Model) AtWork() bool {
	const walking = 0.3 // metres a second
	v := m.course.velocity()
	return m.reading() || m.course.known && v.dot(v) > walking*walking
}

// aging returns for how many of some seconds a kind of count decays.
func (m *Model) aging(tally int, seconds float64) float64 {
	if m.resting && tally < burst {
		return 0
	}
	return seconds
}

// Observed counts the reads that Observe has been given.
func (m *Model) Observed() int { return m.observed }

// Heard returns the decayed reads of item i that this device has made or overheard.
func (m *Model) Heard(i int) float32 {
	return max(m.counts.Get(i)[everyone]-m.lent.Get(i), 0) / m.unit[everyone]
}

// Lent returns what is left of the reads that Lend has credited item i with.
func (m *Model) Lent(i int) float32 { return m.lent.Get(i) / m.unit[everyone] }

// Recall credits items with reads that were Heard before a restart.
func (m *Model) Recall(reads iter.Seq2[int, float32]) {
	for i, count := range reads {
		m.credit(i, count)
	}
}

// Lend credits items with reads that this device has not heard, in place of all that it was lent before.
func (m *Model) Lend(reads iter.Seq2[int, float32]) {
	for i := range m.clusters {
		if count := m.Lent(i); count > 0 {
			m.credit(i, -count)
		}
	}
	m.lent = sparse.Table[float32]{}
	for i, count := range reads {
		m.credit(i, count)
		*m.lent.At(i) += count * m.unit[everyone]
	}
}

// credit adds to an item's popularity, and to that of the sets which it is in. Rounding must not take any below zero.
func (m *Model) credit(i int, reads float32) {
	add := func(count *float32, more float32) { *count = max(*count+more, 0) }
	add(&m.counts.At(i)[everyone], reads*m.unit[everyone])
	add(&m.blend.whole.all, reads)
	for v := range m.views {
		c := &m.views[v].clusters[m.clusters[i][v]]
		add(&c.all, reads)
		for _, z := range c.within {
			add(&m.views[v].zones[z].all, reads)
		}
	}
}
