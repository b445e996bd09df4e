package demand

// chanceMisses is how many of an item's latest misses may be chance.
const chanceMisses = 2

// Missed notes that a read in earshot found no copy on the reader's device.
func (m *Model) Missed(i int) { m.counts.At(i)[missed] += m.unit[missed] }

// MissRate returns how often a second an item is being missed in earshot, which shows in seconds where Rate takes a minute.
func (m *Model) MissRate(i int) float32 {
	return max(m.counts.Get(i)[missed]/m.unit[missed]-chanceMisses, 0) / float32(tallyMemory[missed])
}
