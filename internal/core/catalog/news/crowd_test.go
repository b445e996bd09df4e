package news

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

// load describes a long strip of devices on the lab's radio. One in 16 fills the air with bulk outside a quiet window.
type load struct {
	name                string
	devices, neighbours int
	writesPerSecond     int
	forked              int // edits that each half has made apart
	bitsPerSecond       int
}

const (
	crowdItems = 3000
	// The rest of a beacon, and of a frame's header.
	otherBeaconBytes, frameBytes = 150, 30
	newsFrames                   = 5
)

// crowd is an air with contention, positions and steady writes.
type crowd struct {
	*air
	load
	channel *medium.Medium
	queued  []int
	saved   map[store.Index][]time.Duration // when each of an item's versions was written
	// The longest that a device lacked a version, and the device-seconds spent in doubt.
	slowest time.Duration
	doubted int
}

func newCrowd(t testing.TB, seed uint64, l load) *crowd {
	radio := scenario.DefaultSettings("crowd", 1).Radio
	radio.BitsPerS = cmp.Or(l.bitsPerSecond, radio.BitsPerS)
	c := &crowd{
		air: newAir(t, seed), load: l, channel: medium.New(radio, l.devices, seed),
		queued: make([]int, l.devices), saved: map[store.Index][]time.Duration{},
	}
	// The strip is narrow enough for all but those at its ends to have so many neighbours.
	const width = 100
	length := 2 * radio.RangeM * float64(l.devices) / float64(l.neighbours)
	var places []mobility.Point
	for device := range l.devices {
		places = append(places, mobility.Point{X: length * float64(device/4*4) / float64(l.devices), Y: width * c.rand.Float64()})
		d := c.start(catalogOf(crowdItems))
		d.BitsPerSecond = radio.BitsPerS
		d.Learned = func(now, _ time.Duration, i store.Index) { c.learned(d, now, i) }
	}
	c.channel.Move(places)
	return c
}

func (c *crowd) learned(d *device, now time.Duration, i store.Index) {
	last := d.changes[(d.count-1)%rememberedChanges]
	for _, at := range c.saved[i] {
		if c.edit(int(i), at).Version > last.from {
			c.slowest = max(c.slowest, now-at)
			return
		}
	}
}

func (c *crowd) edit(n int, at time.Duration) store.Listing {
	l := listing(n, crowdItems+int(at/time.Second))
	l.SavedAt = at
	return l
}

func (c *crowd) write(n int) store.Listing {
	c.saved[store.Index(n)] = append(c.saved[store.Index(n)], c.now)
	return c.edit(n, c.now)
}

// fork gives each half of the strip edits that the other has not heard of.
func (c *crowd) fork() {
	for n := range 2 * c.forked {
		l := c.write(n)
		l.SavedAt -= time.Minute
		for _, d := range c.air.devices[n%2*c.load.devices/2:][:c.load.devices/2] {
			_, _, _ = d.learn(c.now, c.now, l, store.Measured, 0)
		}
	}
}

func (c *crowd) send(from int, messages []byte, purpose string) {
	d := c.air.devices[from]
	d.counter++
	c.queued[from]++
	frame := binary.BigEndian.AppendUint64(make([]byte, 0, frameBytes+len(messages)), d.counter)
	if frame = append(frame[:frameBytes], messages...); purpose == "bulk" {
		frame = append(frame, make([]byte, wire.MaxFrameBytes-frameBytes)...)
	}
	c.channel.Send(from, frame, purpose)
}

func (c *crowd) play(span time.Duration, writing bool) {
	var heard []medium.Delivery
	frameTime := wire.Airtime(wire.MaxFrameBytes, c.air.devices[0].BitsPerSecond)
	period := max(500*time.Millisecond, min(40*frameTime, 2*time.Second)).Round(500 * time.Millisecond)
	c.period = period
	for end := c.now + span; c.now < end; {
		c.channel.Step()
		c.now += tick
		for due := int(math.Ceil(float64(c.writesPerSecond)*tick.Seconds() - c.rand.Float64())); writing && due > 0; due-- {
			c.announce(c.rand.IntN(c.load.devices), c.write(c.rand.IntN(crowdItems)))
		}
		for i, d := range c.air.devices {
			c.queued[i] -= c.channel.Left(i)
			heard = c.channel.Heard(i, heard[:0])
			for _, frame := range heard {
				from := c.air.devices[frame.From].self
				d.Links.Heard(c.now, from, binary.BigEndian.Uint64(frame.Bytes))
				if frame.Purpose == "bulk" {
					continue
				}
				for m := range wire.AllMessages(frame.Bytes[frameBytes:]) {
					d.hearMessage(c.now, from, m)
				}
			}
			if c.channel.FixDue(i) {
				d.Links.Fix(c.now, c.channel.Fix(i))
				d.Links.Tick(c.now)
				d.Tick(c.now)
				c.doubted += b2i(d.InDoubt())
			}
			quiet := c.now%period < period*12/100
			purpose := "news"
			if c.now >= d.beaconAt && quiet {
				interval := min(max(time.Duration(len(d.Links.Neighbours()))*240*time.Millisecond, 3*time.Second), 8*time.Second)
				d.beaconAt, purpose = c.now+wire.Between(c.rand, interval*3/4, interval), "beacon"
				var w wire.Writer
				d.Links.AppendBeacon(c.now, &w, interval)
				d.Out.Add(wire.Beacon, w)
				d.SendBeacon(c.now)
				d.Out.Add(wire.Reads, make([]byte, otherBeaconBytes))
			}
			d.Step(c.now, max(newsFrames-c.queued[i], 0), c.queued[i] == 0)
			d.Out.Flush()
			for _, messages := range d.queue {
				for kind, payload := range wire.Messages(messages) {
					c.bytes[kind] += len(payload)
				}
				c.send(i, messages, purpose)
			}
			if d.queue = nil; i%16 == 0 && !quiet && c.now%period < period-8*frameTime {
				for c.queued[i] < 2 {
					c.send(i, nil, "bulk")
				}
			}
		}
	}
}

// run plays 90 s of the load, and on until all catalogs are the same, and returns the channels that news filled meanwhile.
func (c *crowd) run() float64 {
	for _, d := range c.air.devices {
		d.beaconAt = wire.Between(c.rand, 0, 3*time.Second)
	}
	c.play(40*time.Second, false)
	before := c.channel.Airtime()["news"]
	clear(c.bytes)
	c.fork()
	c.play(90*time.Second, true)
	aired := c.channel.Airtime()["news"] - before
	for end := c.now + time.Minute; !c.level(); c.play(time.Second, false) {
		if c.now > end {
			c.slowest = time.Hour
			break
		}
	}
	return aired.Seconds() / 90
}

var loads = []load{
	{name: "a slow radio", devices: 64, neighbours: 30, writesPerSecond: 2, forked: 100, bitsPerSecond: 250_000},
	{name: "a calm district", devices: 160, neighbours: 40, writesPerSecond: 2},
	{name: "a long chain", devices: 96, neighbours: 14, writesPerSecond: 20, forked: 500},
	{name: "a merge", devices: 240, neighbours: 60, writesPerSecond: 20, forked: 1400},
	{name: "a gathering", devices: 320, neighbours: 220, writesPerSecond: 1, forked: 400},
	{name: "among 60", devices: 240, neighbours: 60, writesPerSecond: 55},
	{name: "among 130", devices: 400, neighbours: 130, writesPerSecond: 55},
}

func TestNewsKeepsUpBesideBulkSenders(t *testing.T) {
	for _, l := range loads {
		t.Run(l.name, func(t *testing.T) {
			if l.devices > 64 {
				longtest.Only(t, "it plays hundreds of devices")
			}
			t.Parallel()
			c := newCrowd(t, 1, l)
			channels := c.run()
			t.Logf("the slowest notice took %v; news filled %.2f channels", c.slowest, channels)
			if c.slowest > doubtAfter || c.doubted > 0 {
				t.Errorf("the slowest notice took %v, and devices were in doubt for %d s in all", c.slowest, c.doubted)
			}
		})
	}
}

// News that comes after about 30 s is in time, and must leave no doubt behind.
func TestNoAlarmOutlastsItsCauseInAGathering(t *testing.T) {
	longtest.Only(t, "it plays hundreds of devices")
	t.Parallel()
	c := newCrowd(t, 4, loads[slices.IndexFunc(loads, func(l load) bool { return l.name == "a gathering" })])
	if c.run(); c.doubted > 0 {
		t.Errorf("the slowest notice took %v, and devices were in doubt for %d s in all", c.slowest, c.doubted)
	}
}

// Few seeds show it, and nearly any change redraws them, so the mark allows a pass.
func TestASmotheredNeighbourCastsNoDoubtInAGathering(t *testing.T) {
	longtest.Only(t, "it plays hundreds of devices")
	t.Parallel()
	c := newCrowd(t, 9, loads[slices.IndexFunc(loads, func(l load) bool { return l.name == "a gathering" })])
	if c.run(); c.doubted > 0 {
		knownbug.Expect(t, 1820, `^devices were in doubt for 1?\d s in all$`).Errorf("devices were in doubt for %d s in all", c.doubted)
	}
}
