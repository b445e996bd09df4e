package emu

import (
	"slices"
	"time"

	"example.com/cairn/internal/device/radio"
)

// devicesPerCourier spreads a tick over cores: each write also wakes a process.
const devicesPerCourier = 64

// courier hands ticks to a range of devices. Couriers do not wait for one another,
// and one that has fallen behind catches up by sending several ticks in one batch.
type courier struct {
	part    *part
	devices []*device
	ticks   chan *tick
	parcels []parcel // by place in devices
}

type parcel struct {
	radio.Input
	pid int // 0 if there is nothing to deliver
}

func (p *part) newCouriers() (couriers []*courier) {
	for devices := range slices.Chunk(p.devices, devicesPerCourier) {
		couriers = append(couriers, &courier{p, devices, make(chan *tick, tickBacklog), make([]parcel, len(devices))})
	}
	return couriers
}

// run returns when ticks is closed.
func (c *courier) run() {
	var late []time.Duration
	for first := range c.ticks {
		late = append(late[:0], c.pack(first))
		for range len(c.ticks) {
			late = append(late, c.pack(<-c.ticks))
		}
		c.deliver()
		now := c.part.clock.hub()
		for i, due := range late {
			late[i] = now - due
		}
		c.part.outbox.add(func(n *news) { n.Late = append(n.Late, late...) })
	}
}

// pack adds this courier's share of a tick to its parcels.
func (c *courier) pack(t *tick) (due time.Duration) {
	for i := range t.Deliveries {
		d := &t.Deliveries[i]
		place := d.Device - c.devices[0].number
		if place < 0 || place >= len(c.parcels) {
			continue
		}
		p := &c.parcels[place]
		if p.pid != d.Pid {
			*p = parcel{radio.Input{Frames: p.Frames[:0]}, d.Pid}
		}
		for _, n := range d.Frames {
			if uint(n) < uint(len(t.Frames)) {
				p.Frames = append(p.Frames, t.Frames[n])
			}
		}
		if p.Left += d.Left; d.HasFix {
			p.HasFix, p.Fix = true, d.Fix
		}
	}
	return t.Due
}

func (c *courier) deliver() {
	skew := c.part.clock.skew()
	for place, d := range c.devices {
		if p := &c.parcels[place]; p.pid != 0 {
			p.Skew = skew
			d.deliver(p.pid, p.Input)
			p.pid = 0
		}
	}
}
