package medium

import (
	"cmp"
	"slices"
	"time"
)

// idleTurns is how many ticks it takes to have listened at every device. It is prime, so that no device is always met in the same part of a period.
const idleTurns = 31

// Idle is for how long the usual device has sensed no frame so far. It is measured at a few devices in each tick, in turn.
func (m *Medium) Idle() time.Duration { return m.idle }

// measureIdle is for the end of a Step.
func (m *Medium) measureIdle() {
	m.played = append(append(m.played[:0], m.ended...), m.onAir...)
	slices.SortFunc(m.played, func(a, b *transmission) int { return cmp.Compare(a.start, b.start) })
	m.sensed.clear()
	for _, t := range m.played {
		m.sensed.add(t.at, t)
	}
	var idle, devices time.Duration
	for device := int(m.now/Tick) % min(idleTurns, len(m.stations)); device < len(m.stations); device += idleTurns {
		busyUntil := m.now - Tick
		for _, t := range m.sensed.near(m.stations[device].at) {
			if m.senses(m.stations[device].at, t) {
				idle, busyUntil = idle+max(t.start-busyUntil, 0), max(busyUntil, t.end)
			}
		}
		idle, devices = idle+max(m.now-busyUntil, 0), devices+1
	}
	m.idle += idle / devices
}
