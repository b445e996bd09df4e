package sim

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/mesh/overlay"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/model/wire"
)

// virtualRadio is what a device's --mesh does, around the same overlay.
type virtualRadio struct {
	*overlay.Overlay
	queue   []core.Frame // the first is leaving, if that has begun
	leaving bool
	freeAt  time.Duration
	told    overlay.State
	revoked bool
	// The time and the purpose of what the overlay is sending.
	at      time.Duration
	purpose string
	packets []meshPacket
}

type meshPacket struct {
	at time.Duration
	to int
	core.Frame
}

// overlayPurpose is that of the packets by which devices find and measure each other.
const overlayPurpose = "beacon"

func (d *device) startMesh(now time.Duration) {
	v := &virtualRadio{purpose: overlayPurpose}
	v.Overlay = overlay.New(overlay.Config{
		Device: d.identity.DeviceID, FirstKey: d.identity.RadioKey, Ceiling: d.sim.Radio.BitsPerS, Rand: rand.New(rand.NewPCG(d.sim.Draw("mesh", d.index, d.starts), 0)),
		Send: func(_ overlay.Lane, address netip.Addr, packet []byte) {
			if !v.revoked {
				v.packets = append(v.packets, meshPacket{v.at, medium.DeviceAt(address), core.Frame{Bytes: packet, Purpose: v.purpose}})
				d.sim.reported[d.index] = true
			}
		},
	}, now)
	d.mesh = v
	d.sim.mesh.Power(d.index, true)
}

// tendMesh takes the overlay's own packets out of what was heard, unless it has had them at once, and steps it.
func (d *device) tendMesh(now time.Duration, atOnce bool) {
	v := d.mesh
	v.at = now
	if !atOnce {
		for i := range d.heard {
			d.heard[i].Bytes = v.hear(now, d.heard[i].Bytes)
		}
		d.heard = slices.DeleteFunc(d.heard, func(packet medium.Delivery) bool { return packet.Bytes == nil })
	}
	if now%overlay.StepEvery != time.Duration(d.index)*medium.Tick%overlay.StepEvery {
		return
	}
	s := d.node.Standing(d.clock(now))
	v.revoked = s.Revoked
	v.Step(now, overlay.Standing{Address: discovery.Address{V4: medium.AddressOf(d.index)}, Key: s.RadioKey, Crew: s.Crew, Sought: s.Sought, Place: s.Place})
	if state := v.State(); v.IsNews(state, v.told) {
		v.told = state
		d.node.AssignGroup(state.Cell, state.HearsPart, state.Apart)
		d.node.SetRate(state.Rate)
	}
}

// paceMesh lets out the frames whose turn comes before the next tick.
func (d *device) paceMesh(now time.Duration) {
	v := d.mesh
	for v.freeAt = max(v.freeAt, now); len(v.queue) > 0 && v.freeAt < now+medium.Tick; {
		if v.leaving {
			v.queue, v.leaving = v.queue[1:], false
			d.left++
			continue
		}
		v.at, v.purpose, v.leaving = v.freeAt, v.queue[0].Purpose, true
		v.freeAt += wire.Airtime(len(v.queue[0].Bytes), v.Broadcast(now, v.queue[0].Bytes))
	}
	v.purpose = overlayPurpose
}

// transmit gives a frame to a device's radio, and reports whether that had room for it.
func (s *Sim) transmit(d *device, frame core.Frame) bool {
	switch v := d.mesh; {
	case v == nil:
		return s.air.Send(d.index, frame.Bytes, frame.Purpose)
	case len(v.queue) < medium.QueueFrames:
		v.queue = append(v.queue, frame)
		return true
	}
	d.left++
	return false
}

// postToMesh hands over the packets that a device has made in this tick.
func (s *Sim) postToMesh(d *device) {
	if d.mesh == nil {
		return
	}
	if !d.paused && d.failure == nil {
		d.paceMesh(s.Now())
	}
	d.emptyMesh()
	s.reported[d.index] = len(d.mesh.queue) > 0
}

func (d *device) emptyMesh() {
	for _, p := range d.mesh.packets {
		d.sim.mesh.Send(p.at, d.index, p.to, p.Bytes, p.Purpose)
	}
	clear(d.mesh.packets)
	d.mesh.packets = d.mesh.packets[:0]
}

// hearsAtOnce is false while a fault may delay or lose packets.
func (d *device) hearsAtOnce() bool {
	return d.sim.Drop == nil && !d.paused && !d.ears.faulty() && len(d.ears.held) == 0
}

// hearAtOnce gives the overlay its packets between ticks, as a real driver does.
func (s *Sim) hearAtOnce(device int, packet []byte, at time.Duration) []byte {
	d := s.devices[device]
	if !d.hearsAtOnce() {
		return packet
	}
	d.mesh.at = at
	frame := d.mesh.hear(at, packet)
	d.emptyMesh()
	return frame
}

// hear returns the frame that a packet has for the core, or nil.
func (v *virtualRadio) hear(now time.Duration, packet []byte) []byte {
	if !discovery.IsEnvelope(packet) {
		return v.Frame(packet)
	}
	v.Hear(now, packet)
	return nil
}
