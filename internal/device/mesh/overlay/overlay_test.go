package overlay

import (
	"bytes"
	"encoding/binary"
	"flag"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/mesh/choice"
	"example.com/cairn/internal/model/item"
)

var seeds = flag.Uint64("seeds", 20, "how many networks to draw")

// joinWithin is the driver's part of the promised minute.
const joinWithin = 15 * time.Second

func (n *network) mustJoin(t *testing.T, after string) time.Duration {
	t.Helper()
	took := n.settle(2 * joinWithin)
	if took > joinWithin {
		t.Errorf("after %s the graph was not joined for %v", after, took)
	}
	return took
}

// upset splits the network in up to four, and kills or restarts some devices. The first stays, as a seed must.
func (n *network) upset() {
	parts, byCrew := 1+n.rand.IntN(4), n.rand.IntN(2) == 0
	for i, d := range n.devices {
		if d.island = n.rand.IntN(parts); byCrew {
			d.island = i / 6 % parts
		}
		switch fate := n.rand.IntN(12); {
		case i == 0:
		case fate == 0 || d.Overlay != nil && d.chooses() && fate < 6:
			d.Overlay = nil
		case fate == 1 || d.Overlay == nil:
			n.start(d, incidentKey)
		}
	}
}

func (n *network) merge() {
	for _, d := range n.devices {
		d.island = 0
	}
}

func TestEveryIslandIsJoinedWithin15Seconds(t *testing.T) {
	var merges []time.Duration
	for seed := range *seeds {
		n := newNetwork(seed, 2+int(seed*7%47))
		n.loss, n.delay = 0.1*n.rand.Float64(), time.Duration(n.rand.IntN(200))*time.Millisecond
		if seed%2 == 0 {
			n.nameCrews(6)
		}
		for i, d := range n.devices {
			if seed%3 == 0 {
				d.Address.V6 = netip.Addr{}
			} else if seed%3 == 1 && i%2 == 0 {
				d.Address.V4 = netip.Addr{}
			}
			if seed%5 < 2 {
				d.Place = item.PlaceAt(37, 36).Moved(float64(i/6)*400, 50*n.rand.Float64())
			}
		}
		n.mustJoin(t, "the start")
		for range 2 {
			n.upset()
			if n.rand.IntN(2) == 0 {
				n.mustJoin(t, "a split")
			} else {
				n.run(time.Duration(n.rand.IntN(12_000)) * time.Millisecond) // they meet again in the midst of it
			}
			n.merge()
			merges = append(merges, n.mustJoin(t, "a merge"))
		}
		if t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
	slices.Sort(merges)
	t.Logf("of %d merges, half took %v and the longest %v", len(merges), merges[len(merges)/2], merges[len(merges)-1])
}

func TestSeedsJoinANetworkThatPassesNoMulticast(t *testing.T) {
	for seed := range *seeds / 2 {
		n := newNetwork(seed, 2+int(seed*7%47))
		n.noMulticast, n.loss = true, 0.1*n.rand.Float64()
		for _, d := range n.devices {
			d.Seeds = []netip.Addr{addressOf(0).V4}
		}
		n.mustJoin(t, "the start")
		n.upset()
		n.run(time.Duration(n.rand.IntN(30_000)) * time.Millisecond)
		n.merge()
		n.mustJoin(t, "a merge")

		n.devices[0].Overlay = nil
		for i, d := range n.devices {
			d.island = i % 3
		}
		n.mustJoin(t, "a split without the seed")
		n.merge()
		if n.mustJoin(t, "a merge without the seed"); t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}

func TestCrewsInARowAreJoinedWhereNothingRoutes(t *testing.T) {
	for seed := range *seeds / 4 {
		n := newNetwork(seed, 24)
		n.nameCrews(6)
		n.reaches = func(a, b *device) bool {
			apart := slices.Index(n.devices, a)/6 - slices.Index(n.devices, b)/6
			return apart*apart <= 1
		}
		if n.run(2 * time.Minute); n.settle(time.Minute) > 0 {
			t.Errorf("with seed %d they are not", seed)
		}
		if !slices.ContainsFunc(n.devices, func(d *device) bool { return d.State().Rival }) {
			t.Errorf("with seed %d nobody notices", seed)
		}
	}
}

func (n *network) seats() (all []choice.Seat) {
	for _, d := range n.devices {
		if d.Overlay != nil {
			all = append(all, d.seat)
		}
	}
	return all
}

func TestASettledCampKeepsItsSeatsAndSeldomMulticasts(t *testing.T) {
	n := newNetwork(1, 120)
	n.nameCrews(6)
	n.run(45 * time.Second)
	before := n.seats()
	n.multicasts = 0
	if n.run(time.Minute); n.multicasts > 2*int(time.Minute/announceEvery) || !reflect.DeepEqual(before, n.seats()) {
		t.Errorf("%d multicasts; the seats were %v, and are %v", n.multicasts, before, n.seats())
	}
	chooser := slices.IndexFunc(n.devices, func(d *device) bool { return d.chooses() })
	n.devices[chooser].Overlay, n.multicasts = nil, 0
	if n.settle(joinWithin) > 0 || n.multicasts > 30 {
		t.Errorf("the chooser's death parted the graph, or cost %d multicasts", n.multicasts)
	}
	for i, d := range n.devices {
		if i != chooser && (d.seat.Cell != before[i].Cell || len(d.neighbours) > choice.MaxMates+choice.MaxTies) {
			t.Errorf("%d had %v, and has %v", i, before[i], d.seat)
		}
	}
}

func TestANamedCrewIsSeatedTogetherWithinThreeSeconds(t *testing.T) {
	n := newNetwork(1, 30)
	n.run(joinWithin)
	lead := n.devices[0]
	for _, d := range n.devices[25:] {
		lead.Crew = append(lead.Crew, d.name)
	}
	n.run(3 * time.Second)
	for _, d := range n.devices[25:] {
		if !n.linked(lead, d) || d.seat.Cell != lead.seat.Cell {
			t.Errorf("the lead has %v, and a member %v", lead.seat, d.seat)
		}
	}
}

// The core listens for 2 s before a device that may have an old disk takes itself to be alone.
func TestADeviceThatRestartsHasNeighboursWithinASecond(t *testing.T) {
	n := newNetwork(1, 18)
	n.nameCrews(6)
	for round := range 3 {
		for i, d := range n.devices {
			n.run(4 * time.Second)
			n.start(d, incidentKey)
			if n.run(time.Second); !n.joined() {
				t.Errorf("in round %d, %d has %v", round, i, d.seat)
			}
		}
	}
}

func TestAnotherIncidentIsCountedAndLearnsNothing(t *testing.T) {
	n := newNetwork(1, 7)
	outsider := n.devices[6]
	outsider.Key = [32]byte{2}
	n.start(outsider, outsider.Key)
	n.tap = func(from *device, to netip.Addr, packet []byte) {
		if from != outsider && outsider.Address.Has(to) || bytes.Contains(packet, binary.BigEndian.AppendUint32(nil, uint32(from.name))) {
			t.Fatalf("%x is sent to %v", packet, to)
		}
	}
	n.run(time.Minute)
	for _, d := range n.devices {
		if s := d.State(); d.Dropped == 0 || !s.Strangers || s.Neighbours != 5 && d != outsider || s.Neighbours != 0 && d == outsider {
			t.Errorf("%d dropped: %+v", d.Dropped, s)
		}
	}
}

func TestARevokedDeviceNeitherChoosesNorIsSeated(t *testing.T) {
	n := newNetwork(1, 12)
	n.run(joinWithin)
	lost := n.devices[slices.IndexFunc(n.devices, func(d *device) bool { return d.chooses() })]
	for _, d := range n.devices {
		if d != lost {
			d.Key = [32]byte{3}
		}
	}
	n.run(joinWithin)
	for _, d := range n.devices {
		if d != lost && (d.following.chooser.id == lost.self.id || slices.Contains(slices.Concat(d.seat.Mates, d.seat.Ties), lost.self.id)) {
			t.Errorf("a device follows %v, with %v", d.following.chooser, d.seat)
		}
	}
	lost.island = 1
	if !n.joined() {
		t.Error("the rest are not joined")
	}
}

func TestFramesPassToAnIslandThatLacksARevocation(t *testing.T) {
	for _, seeded := range []bool{false, true} {
		n := newNetwork(1, 12)
		for i, d := range n.devices {
			if d.island = i / 6; d.island == 1 {
				d.Key = [32]byte{3}
			}
			if n.noMulticast = seeded; seeded {
				d.Seeds = []netip.Addr{addressOf(0).V4, addressOf(6).V4}
			}
		}
		n.run(joinWithin)
		n.merge()
		n.mustJoin(t, "a merge")
	}
}

func TestARecordingOfADeadChooserMovesNobody(t *testing.T) {
	n := newNetwork(1, 12)
	var recording [][]byte
	n.tap = func(_ *device, _ netip.Addr, packet []byte) { recording = append(recording, packet) }
	n.run(joinWithin)
	n.tap, n.devices[slices.IndexFunc(n.devices, func(d *device) bool { return d.chooses() })].Overlay = nil, nil
	n.run(3 * joinWithin)
	before := n.seats()
	for packets := range slices.Chunk(recording, 20) {
		for _, d := range n.devices {
			for _, packet := range packets {
				if d.Overlay != nil {
					d.Hear(n.now, packet)
				}
			}
		}
		if n.run(StepEvery); !reflect.DeepEqual(before, n.seats()) {
			t.Fatalf("the seats were %v, and are %v", before, n.seats())
		}
	}
}

func TestTablesStayBoundedAmongCountlessDevices(t *testing.T) {
	n := newNetwork(1, 1)
	d := n.devices[0]
	n.run(time.Second)
	for i := range 3 * MaxDevices {
		c := contact{d.self.id + 1 + choice.ID(i), addressOf(1 + i)}
		for k := announce; k <= host; k++ {
			m, seal := message{kind: k, from: c, chooser: c, echo: uint64(n.now) + d.offset, check: d.present.Check + uint32(i%2)}, d.present
			if k.isHint() {
				seal = d.first
			}
			d.Hear(n.now, seal.Close(m.encode()))
		}
	}
	if len(d.choosing.followers) != MaxDevices || len(d.remembered) != MaxDevices || len(d.knocked) != maxKnocks || len(d.ways) > maxWays || len(d.uses) > maxAddresses || len(d.rivals) != maxRivals || len(d.neighbours) != maxGuests*maxIslands || !d.State().Full {
		t.Errorf("%d followers, %d addresses, %d knocks, %d rivals, %d neighbours", len(d.choosing.followers), len(d.remembered), len(d.knocked), len(d.rivals), len(d.neighbours))
	}
}

func TestAChangedOrCutEnvelopeIsDroppedAndCounted(t *testing.T) {
	n := newNetwork(1, 2)
	var envelope []byte
	n.tap = func(_ *device, _ netip.Addr, packet []byte) { envelope = packet }
	n.run(joinWithin)
	d := n.devices[0]
	for at := range envelope {
		changed := slices.Clone(envelope)
		changed[at] ^= 1
		d.Hear(n.now, changed)
		d.Hear(n.now, envelope[:at])
	}
	// Those with the first key alone can give hints, and no more. And no device is at a group's address.
	d.Hear(n.now, d.first.Close((&message{kind: welcome}).encode()))
	d.Hear(n.now, d.first.Close((&message{kind: announce, from: contact{1, discovery.Everyone}}).encode()))
	if want := uint64(2*len(envelope) + 2); d.Dropped != want {
		t.Errorf("%d of %d were dropped", d.Dropped, want)
	}
}

// addSamples adds one message of each kind that a small network sends.
func addSamples(f *testing.F) {
	n, samples := newNetwork(1, 3), map[byte][]byte{}
	n.nameCrews(2)
	n.tap = func(from *device, _ netip.Addr, packet []byte) {
		for _, seal := range []discovery.Seal{from.first, from.present} {
			if plain, ok := seal.Open(packet); ok {
				samples[plain[0]] = plain
			}
		}
	}
	n.run(6 * time.Second)
	for _, k := range slices.Sorted(maps.Keys(samples)) {
		f.Add(samples[k])
	}
}

func FuzzDecode(f *testing.F) {
	addSamples(f)
	f.Fuzz(func(t *testing.T, plain []byte) {
		if m, ok := decode(plain); ok {
			if again, _ := decode(m.encode()); !reflect.DeepEqual(m, again) {
				t.Fatalf("%+v became %+v", m, again)
			}
		}
	})
}

// FuzzHear gives a chooser and its followers any message that an enrolled device could seal, at the time of the samples.
func FuzzHear(f *testing.F) {
	addSamples(f)
	f.Fuzz(func(t *testing.T, plain []byte) {
		n := newNetwork(1, 3)
		n.run(6 * time.Second)
		for _, d := range n.devices {
			for _, packet := range [][]byte{plain, d.first.Close(plain), d.present.Close(plain)} {
				d.Hear(n.now, packet)
			}
		}
		n.mustJoin(t, "the message")
	})
}

func TestLargeIslandsAnnounceLessAndStillMeetInTime(t *testing.T) {
	for seed := range *seeds / 10 {
		n := newNetwork(seed, 100)
		n.loss = 0.05
		for i, d := range n.devices {
			d.island = i % 2
		}
		n.run(15 * time.Second)
		n.multicasts = 0
		if n.run(30 * time.Second); n.multicasts > 16 {
			t.Errorf("with seed %d, two islands multicast %d times in 30 s", seed, n.multicasts)
		}
		n.merge()
		n.mustJoin(t, "a merge")
	}
}
