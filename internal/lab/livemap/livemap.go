// Package livemap shows a run in a browser while it plays: devices, groups,
// islands, traffic, miss over time, and who holds which version of an item.
package livemap

import (
	"slices"
	"sync"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/emu"
	"example.com/cairn/internal/lab/record"
)

// maxSeconds bounds the chart of an idle run, which may last for days.
const maxSeconds = 24 * 3600

// Map is an emu.Watcher that keeps what the page shows. The hub calls it between
// ticks, so whoever else takes mu only copies.
type Map struct {
	mu       sync.Mutex
	district *district.District // nil until the run has started
	cluster  emu.Cluster
	flip     emu.Switch
	zero     time.Time
	picture  string // the URL of a rescuer's map, if the run has one

	devices []device
	faults  []record.Fault // only ever appended to
	items   []itemState
	seconds []second
	view    view // as of the last whole second

	watchedAt time.Time // when a page last asked
	finished  bool      // the report has been written
}

type device struct {
	stopped, paused, muted, deaf bool
	sentBytes                    int // since the last whole second
	group                        int // its lowest member's number, as the device last told it
	members                      int
}

type itemState struct {
	reads, missed int
	holders       map[int32]holding
}

type holding struct {
	version         uint64
	pinned, retired bool
}

// second is one point of the chart. Reads count in the second that they were scheduled in.
type second struct {
	Reads   int `json:"reads"`
	Missed  int `json:"missed"`
	Islands int `json:"islands"`
}

// LinkPicture makes the page lead to a rescuer's map. It must come before Started.
func (m *Map) LinkPicture(url string) { m.picture = url }

// Started is part of emu.Watcher.
func (m *Map) Started(d *district.District, cluster emu.Cluster, flip emu.Switch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.district, m.cluster, m.flip, m.zero = d, cluster, flip, time.UnixMilli(cluster.StartedUnixMs)
	m.cluster.Devices = slices.Clone(cluster.Devices)
	m.devices = make([]device, d.Devices())
	for i := range m.devices {
		m.devices[i].group = i
	}
}

// item returns an item's state. The table grows as needed, since devices report before the start.
func (m *Map) item(i int) *itemState {
	if i >= len(m.items) {
		m.items = append(m.items, make([]itemState, i+1-len(m.items))...)
	}
	return &m.items[i]
}

func (m *Map) second(at time.Duration) *second {
	i := min(int(at/time.Second), maxSeconds)
	if i >= len(m.seconds) {
		m.seconds = append(m.seconds, make([]second, i+1-len(m.seconds))...)
	}
	return &m.seconds[i]
}

// Op is part of emu.Watcher.
func (m *Map) Op(op record.Op) {
	if op.Kind != record.Read {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s, it := m.second(time.Duration(op.Start)*time.Millisecond), m.item(int(op.Item))
	s.Reads++
	it.reads++
	if op.Missed(record.MsOf(m.district.ReadDeadline())) {
		s.Missed++
		it.missed++
	}
}

// Fault is part of emu.Watcher.
func (m *Map) Fault(f record.Fault) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.faults = append(m.faults, f)
	switch d := &m.devices[f.Device]; f.Kind {
	case record.Kill:
		d.stopped, d.paused, d.members = true, false, 0
	case record.Start:
		d.stopped = false
		m.forgetHoldings(f.Device) // it will report all that it still has
	case record.Wipe, record.Rollback:
		m.forgetHoldings(f.Device)
	case record.Pause, record.Resume:
		d.paused = f.Kind == record.Pause
	case record.Mute, record.Unmute:
		d.muted = f.Kind == record.Mute
	case record.Deafen, record.Undeafen:
		d.deaf = f.Kind == record.Deafen
	}
}

func (m *Map) forgetHoldings(device int32) {
	for i := range m.items {
		delete(m.items[i].holders, device)
	}
}

// Holds is part of emu.Watcher.
func (m *Map) Holds(device, item int, h core.Holding) {
	m.mu.Lock()
	defer m.mu.Unlock()
	it := m.item(item)
	if h.State != core.Evicted && h.State != core.Dropped {
		if it.holders == nil {
			it.holders = map[int32]holding{}
		}
		it.holders[int32(device)] = holding{uint64(h.Version), h.Pinned, h.State == core.Retired}
	} else if it.holders[int32(device)].version <= uint64(h.Version) {
		delete(it.holders, int32(device))
	}
}

// Sent is part of emu.Watcher.
func (m *Map) Sent(device, frameBytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.district != nil {
		m.devices[device].sentBytes += frameBytes
	}
}
