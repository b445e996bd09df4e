package livemap

import (
	"context"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/timeline"
)

// maxRecount bounds the seconds that are made up after the lab has been held up.
const maxRecount = 60

// view is the district at one moment. It is replaced whole, and never changed.
type view struct {
	Second    int          `json:"second"`
	Islands   int          `json:"islands"`
	HeldBytes int64        `json:"held_bytes"` // on all disks together
	Devices   []deviceView `json:"devices"`
}

type deviceView struct {
	X       float64 `json:"x"`
	Y       float64 `json:"y"`
	State   string  `json:"state"`
	Island  int     `json:"island"` // -1 while it is stopped or paused
	Group   int     `json:"group"`
	Members int     `json:"members"` // 0 if it has not been asked
	Sent    int     `json:"sent"`    // bytes in the last second
}

func (d device) state() string {
	switch {
	case d.stopped:
		return "stopped"
	case d.paused:
		return "paused"
	case d.muted:
		return "muted"
	case d.deaf:
		return "deaf"
	}
	return "running"
}

// everySecond keeps the view and the count of islands current.
func (m *Map) everySecond(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			m.look()
		}
	}
}

func (m *Map) look() {
	m.mu.Lock()
	d, now, devices := m.district, max(time.Since(m.zero), 0), slices.Clone(m.devices)
	// The last look saw only a part of its second, so that is counted again.
	first, faults := m.view.Second, m.faults
	for i := range m.devices {
		m.devices[i].sentBytes = 0
	}
	if d == nil {
		m.mu.Unlock()
		return
	}
	var held int64
	for i := range m.items {
		held += int64(len(m.items[i].holders) * d.Items[i].Bytes)
	}
	m.mu.Unlock()
	positions := d.Movement.Cursor().Positions(now)
	v := view{Second: int(now / time.Second), HeldBytes: held}
	first = min(max(first, v.Second-maxRecount), v.Second)
	seconds := replay(d, faults, first, v.Second)
	var counts []int
	for second := range seconds.Seconds() {
		counts = append(counts, report.CountIslands(seconds, second))
	}
	island := seconds.Islands(v.Second - first)
	v.Islands = counts[len(counts)-1]
	for i, at := range positions {
		v.Devices = append(v.Devices, deviceView{
			X: math.Round(at.X*10) / 10, Y: math.Round(at.Y*10) / 10, State: devices[i].state(), Island: int(island[i]),
			Group: devices[i].group, Members: devices[i].members, Sent: devices[i].sentBytes,
		})
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.view = v
	for i, count := range counts {
		m.second(time.Duration(first+i) * time.Second).Islands = count
	}
}

// replay rebuilds the seconds from first to last as the report will, counting from 0.
func replay(d *district.District, faults []record.Fault, first, last int) *timeline.Timeline {
	run := &record.Run{Setup: record.Setup{Devices: d.Devices(), RangeM: d.Radio.RangeM}, Ending: record.Ending{End: record.Ms(1000 * (last - first))}}
	for _, f := range faults {
		f.At -= record.Ms(1000 * first)
		run.Faults.Add(f)
	}
	movement := d.Movement.Cursor()
	for second := first; second <= last+1; second++ {
		var points []record.Point
		for _, at := range movement.Positions(time.Duration(second) * time.Second) {
			points = append(points, record.Point{X: float32(at.X), Y: float32(at.Y)})
		}
		run.Positions = append(run.Positions, points)
	}
	return timeline.New(run)
}
