package group_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/core/peers/group"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// device runs a link table and a group, and nothing else of a node.
type device struct {
	id         item.DeviceID
	links      *link.Table
	group      *group.Group
	counter    uint64
	nextBeacon time.Duration
	burst      int // frames of other traffic still to send
}

// district plays devices' beacons, and some competing traffic, on the lab's radio.
type district struct {
	air                  *medium.Medium
	radio                scenario.Radio
	movement             mobility.Movement
	cursor               *mobility.Cursor
	devices              []*device
	numberOf             map[item.DeviceID]int
	rng                  *rand.Rand
	beacons, beaconBytes int
	heard                []medium.Delivery
}

func newDistrict(radio scenario.Radio, movement mobility.Movement, seed uint64) *district {
	d := &district{
		air: medium.New(radio, len(movement), seed), radio: radio, movement: movement, cursor: movement.Cursor(),
		numberOf: map[item.DeviceID]int{}, rng: rand.New(rand.NewPCG(seed, 0)),
	}
	for i := range movement {
		d.devices = append(d.devices, nil)
		d.restart(i)
	}
	return d
}

func (d *district) restart(i int) {
	id := item.IDOf(fmt.Sprint("device ", i))
	links := link.New(id, d.rng)
	d.devices[i] = &device{
		id: id, links: links, group: group.New(id, links), counter: d.rng.Uint64(),
		nextBeacon: d.air.Now() + time.Duration(d.rng.Int64N(int64(2*time.Second))),
	}
	d.numberOf[id] = i
}

// runUntil plays whole seconds.
func (d *district) runUntil(end time.Duration) {
	const burstEverySeconds, burstFrames = 60, 30
	for d.air.Now() < end {
		now := d.air.Now()
		d.air.Move(d.cursor.Positions(now))
		for i, dev := range d.devices {
			dev.links.Fix(now, d.air.Fix(i))
			dev.links.Tick(now)
			dev.group.Tick(now)
			if d.rng.IntN(burstEverySeconds) == 0 {
				dev.burst = burstFrames
			}
		}
		for range time.Second / medium.Tick {
			d.step()
		}
	}
}

var otherTraffic = make([]byte, medium.MaxFrameBytes-counterBytes)

const counterBytes = 8

func (d *district) step() {
	now := d.air.Now()
	for i, dev := range d.devices {
		if now >= dev.nextBeacon {
			interval := 4 * time.Second
			if now < 20*time.Second {
				interval /= 2
			}
			dev.nextBeacon = now + interval - time.Duration(d.rng.Int64N(int64(interval/5)))
			var w wire.Writer
			dev.links.AppendBeacon(now, &w, interval)
			dev.group.AppendBeacon(&w)
			d.beacons, d.beaconBytes = d.beacons+1, d.beaconBytes+len(w)
			d.send(i, w)
		} else if dev.burst > 0 {
			dev.burst--
			d.send(i, otherTraffic)
		}
	}
	d.air.Step()
	for i, dev := range d.devices {
		d.heard = d.air.Heard(i, d.heard[:0])
		for _, frame := range d.heard {
			from := d.devices[frame.From].id
			dev.links.Heard(now, from, binary.BigEndian.Uint64(frame.Bytes))
			if len(frame.Bytes) < medium.MaxFrameBytes {
				r := wire.NewReader(frame.Bytes[counterBytes:])
				dev.links.ReadBeacon(now, from, &r)
				dev.group.ReadBeacon(from, &r)
			}
		}
	}
}

func (d *district) send(i int, payload []byte) {
	d.devices[i].counter++
	d.air.Send(i, append(binary.BigEndian.AppendUint64(nil, d.devices[i].counter), payload...), "")
}

// reach returns the distance between two devices at some time, as a share of the radio's range.
func (d *district) reach(a, b int, at time.Duration) float64 {
	return d.movement.At(a, at).Distance(d.movement.At(b, at)) / d.radio.RangeM
}

func (d *district) changes() (total int) {
	for _, dev := range d.devices {
		total += dev.group.Changes()
	}
	return total
}
