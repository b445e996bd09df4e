package overlay

import (
	"net/netip"
	"slices"
	"time"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
)

// bridge carries a network's packets over the simulator's mesh. As in Linux, a packet for a new address waits while a
// question for its hardware address is flooded, once a second and up to three times.
type bridge struct {
	*network
	air       *medium.Medium
	mesh      *medium.Mesh
	landings  map[*byte]func(at int)
	lookups   []*lookup
	confirmed map[entry]time.Duration
	questions int
}

// entry is an address in a device's table of hardware addresses.
type entry struct {
	device  int
	address netip.Addr
}

type lookup struct {
	entry
	asked   int
	dueAt   time.Duration
	waiting [][]byte
}

// nextCrewMetres is within the range of a radio, and twice that is not.
const nextCrewMetres = 90

// overBridge puts the devices on a mesh of 20 Mbit/s, in crews that stand in a row. Each hears the next.
func (n *network) overBridge(crew int) *bridge {
	radio := scenario.DefaultRadio()
	radio.Fade, radio.SenseRangeM, radio.UnicastBitsPerS = 0, radio.RangeM, 20_000_000
	b := &bridge{network: n, air: medium.New(radio, len(n.devices), n.rand.Uint64()), landings: map[*byte]func(int){}, confirmed: map[entry]time.Duration{}}
	b.mesh, n.bridge = medium.NewMesh(b.air), b
	b.mesh.Intercept = func(at int, packet []byte, _ time.Duration) []byte {
		b.landings[&packet[0]](at)
		return nil
	}
	for i := range n.devices {
		b.mesh.Power(i, true)
	}
	b.space(crew, nextCrewMetres)
	return b
}

func (b *bridge) space(crew int, metres float64) {
	var places []mobility.Point
	for i := range b.devices {
		places = append(places, mobility.Point{X: float64(i/crew) * metres})
	}
	b.air.Move(places)
}

func (b *bridge) put(from, to, bytes int, lands func(at int)) {
	packet := make([]byte, bytes)
	b.landings[&packet[0]] = lands
	b.mesh.Send(b.now, from, to, packet, "")
}

func (b *bridge) deliver(from, to int, packet []byte) {
	b.put(from, to, len(packet), func(at int) {
		if d := b.devices[at]; d.Overlay != nil && discovery.IsEnvelope(packet) {
			d.Hear(b.now, packet)
		}
	})
}

func (b *bridge) send(from int, to netip.Addr, packet []byte) {
	const entryLasts = 30 * time.Second
	e := entry{from, to}
	at, known := b.confirmed[e]
	switch {
	case to.IsMulticast():
		b.deliver(from, medium.Everyone, packet)
	case known && (b.now < at+entryLasts || b.reaches(b.devices[from], b.devices[numberOf(to)])):
		b.deliver(from, numberOf(to), packet)
	default:
		if i := slices.IndexFunc(b.lookups, func(l *lookup) bool { return l.entry == e }); i >= 0 {
			b.lookups[i].waiting = append(b.lookups[i].waiting, packet)
		} else {
			b.lookups = append(b.lookups, &lookup{entry: e, waiting: [][]byte{packet}})
		}
	}
}

func (b *bridge) learn(e entry) {
	b.confirmed[e] = b.now
	if i := slices.IndexFunc(b.lookups, func(l *lookup) bool { return l.entry == e }); i >= 0 {
		for _, packet := range b.lookups[i].waiting {
			b.deliver(e.device, numberOf(e.address), packet)
		}
		b.lookups = slices.Delete(b.lookups, i, i+1)
	}
}

// ask floods a question. The device that it is for also learns the asker's address.
func (b *bridge) ask(e entry) {
	own, bytes := addressOf(e.device).V4, 1 // beyond the medium's headers
	if e.address.Is6() {
		own, bytes = addressOf(e.device).V6, 42
	}
	b.questions++
	b.put(e.device, medium.Everyone, bytes, func(at int) {
		if at == numberOf(e.address) {
			b.put(at, e.device, bytes, func(int) { b.learn(e) })
			b.learn(entry{at, own})
		}
	})
}

func (b *bridge) step() {
	b.lookups = slices.DeleteFunc(b.lookups, func(l *lookup) bool { return l.asked == 3 && b.now >= l.dueAt })
	for _, l := range b.lookups {
		if b.now >= l.dueAt {
			l.asked, l.dueAt = l.asked+1, b.now+time.Second
			b.ask(l.entry)
		}
	}
	for i, d := range b.devices {
		if d.Overlay != nil && (b.now+time.Duration(i)*tick)%time.Second == 0 {
			d.Broadcast(b.now, make([]byte, 100)) // the core's beacon
		}
	}
	if b.now >= b.air.Now() {
		b.air.Step()
		b.mesh.Step()
	}
}
