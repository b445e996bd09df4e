package livemap

import (
	"context"
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/lab/mobility"
)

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
	Island  int     `json:"island"` // -1 while it has no good link to give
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
	island, count := islands(positions, d.Radio.GoodLinkM(), func(i int) bool { return devices[i].state() == "running" })
	v := view{Second: int(now / time.Second), Islands: count, HeldBytes: held}
	for i, at := range positions {
		v.Devices = append(v.Devices, deviceView{
			X: math.Round(at.X*10) / 10, Y: math.Round(at.Y*10) / 10, State: devices[i].state(), Island: island[i],
			Group: devices[i].group, Members: devices[i].members, Sent: devices[i].sentBytes,
		})
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.view, m.second(now).Islands = v, count
}

// islands names each device's island by its lowest member, or -1 if the device is off the air.
func islands(at []mobility.Point, linkM float64, onAir func(int) bool) (island []int, count int) {
	island = slices.Repeat([]int{-1}, len(at))
	var unplaced []int
	for i := range at {
		if onAir(i) {
			unplaced = append(unplaced, i)
		}
	}
	for ; len(unplaced) > 0; count++ {
		members := []int{unplaced[0]}
		unplaced = unplaced[1:]
		for next := 0; next < len(members); next++ {
			island[members[next]] = members[0]
			unplaced = slices.DeleteFunc(unplaced, func(other int) bool {
				step := at[other].Sub(at[members[next]])
				linked := step.X*step.X+step.Y*step.Y < linkM*linkM
				if linked {
					members = append(members, other)
				}
				return linked
			})
		}
	}
	return island, count
}
