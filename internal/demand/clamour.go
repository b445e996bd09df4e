package demand

// Fewer recent misses in the group, or reads by strangers, say nothing.
const leastMisses, leastReadsAbroad = 3.5, 2.5

// unheardReads weighs down a share of the reads of strangers who are seldom heard.
const unheardReads = 300

// Missed notes that a read by this device or a member found no copy on the reader's device.
func (m *Model) Missed(i int) { m.items[i].count[missed] += m.unit[missed] }

// Clamour tells of an item that the group is missing right now and other groups read too, which
// shows in seconds where Rate takes a minute. It returns the group's misses a second, and
// their share of its reads or the item's share of the strangers' reads, whichever is less.
func (m *Model) Clamour(i int) (missesPerSecond, share float32) {
	e := &m.items[i]
	if e.count[missed] < leastMisses*m.unit[missed] || e.count[abroad] < leastReadsAbroad*m.unit[abroad] {
		return 0, 0
	}
	misses, reads := e.count[missed]/m.unit[missed], e.count[abroad]/m.unit[abroad]
	return misses / float32(tallyMemory[missed]), min(misses/float32(m.total[missed]+1), reads/float32(m.total[abroad]+unheardReads))
}
