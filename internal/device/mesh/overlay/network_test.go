package overlay

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/model/item"
)

const tick = 10 * time.Millisecond

var incidentKey = [32]byte{1}

// network carries packets between overlays in virtual time.
type network struct {
	rand        *rand.Rand
	now         time.Duration
	devices     []*device
	arrivals    map[time.Duration][]func()
	loss        float64 // of multicast; unicast loses a fifth of that
	delay       time.Duration
	noMulticast bool
	reaches     func(a, b *device) bool
	answersAt   func(from *device, to netip.Addr) []*device // who gets a packet for an IPv4 address, if not its numbered device
	holder      func(from *device, to netip.Addr) []*device // if not nil, it decides who gets each unicast
	bridge      *bridge                                     // if any, it carries all packets

	multicasts int
	tap        func(from *device, to netip.Addr, packet []byte)
}

type device struct {
	*Overlay // nil while it is off
	Standing
	name   item.DeviceID
	island int
	phase  time.Duration
}

func addressOf(i int) discovery.Address {
	return discovery.Address{V4: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), V6: netip.AddrFrom16([16]byte{0xfe, 0x80, 14: byte(i >> 8), 15: byte(i)})}
}

func numberOf(address netip.Addr) int {
	bytes := address.As16()
	return int(bytes[14])<<8 | int(bytes[15])
}

func newNetwork(seed uint64, count int) *network {
	n := &network{rand: rand.New(rand.NewPCG(seed, 0)), arrivals: map[time.Duration][]func(){}, delay: 20 * time.Millisecond}
	n.reaches = func(a, b *device) bool { return a.island == b.island }
	for i := range count {
		d := &device{name: item.DeviceID(n.rand.Uint32()), Standing: Standing{Address: addressOf(i), Key: incidentKey}, phase: time.Duration(n.rand.IntN(10)) * tick}
		n.devices = append(n.devices, d)
		n.start(d, incidentKey)
	}
	return n
}

// start also restarts. An overlay keeps nothing on a disk.
func (n *network) start(d *device, firstKey [32]byte) {
	d.Overlay = New(Config{Device: d.name, FirstKey: firstKey, Ceiling: 2e6, Rand: n.rand, Send: func(_ Lane, to netip.Addr, packet []byte) { n.carry(d, to, packet) }}, n.now)
}

func (n *network) nameCrews(size int) {
	for crew := range slices.Chunk(n.devices, size) {
		for _, d := range crew {
			for _, mate := range crew {
				if mate != d {
					d.Crew = append(d.Crew, mate.name)
				}
			}
		}
	}
}

func (n *network) carry(from *device, to netip.Addr, packet []byte) {
	if n.tap != nil {
		n.tap(from, to, packet)
	}
	if n.bridge != nil {
		n.bridge.send(slices.Index(n.devices, from), to, packet)
		return
	}
	hearers, loss := n.devices, n.loss
	if to.IsMulticast() {
		if n.multicasts++; n.noMulticast {
			return
		}
	} else if n.holder != nil {
		hearers, loss = n.holder(from, to), loss/5
	} else if to.Is4() && n.answersAt != nil {
		hearers, loss = n.answersAt(from, to), loss/5
	} else if numberOf(to) < len(n.devices) {
		hearers, loss = n.devices[numberOf(to):][:1], loss/5
	} else {
		return
	}
	for _, d := range hearers {
		if (to.Is4() && d.Address.V4.IsValid() || to.Is6() && d.Address.V6.IsValid()) && n.reaches(from, d) && n.rand.Float64() >= loss {
			at := n.now + tick + time.Duration(n.rand.Float64()*float64(n.delay)).Truncate(tick)
			n.arrivals[at] = append(n.arrivals[at], func() {
				if d.Overlay != nil {
					d.Hear(n.now, packet)
				}
			})
		}
	}
}

func (n *network) run(length time.Duration) {
	for end := n.now + length; n.now < end; n.now += tick {
		for _, arrive := range n.arrivals[n.now] {
			arrive()
		}
		if delete(n.arrivals, n.now); n.bridge != nil {
			n.bridge.step()
		}
		for _, d := range n.devices {
			if d.Overlay != nil && n.now%StepEvery == d.phase {
				d.Step(n.now, d.Standing)
			}
		}
	}
}

// linked reports whether frames pass both ways.
func (n *network) linked(a, b *device) bool {
	return a.Overlay != nil && b.Overlay != nil && n.reaches(a, b) && a.sendsTo(b) && b.sendsTo(a)
}

func (d *device) sendsTo(other *device) bool {
	return d.neighbour(other.self.id) != nil && (d.isOpen(other.Address.V4) || d.isOpen(other.Address.V6))
}

// joined reports whether neighbours join all the running devices of each island.
func (n *network) joined() bool {
	reached, islands := map[*device]bool{}, map[int]bool{}
	for _, first := range n.devices {
		if first.Overlay == nil || reached[first] {
			continue
		} else if islands[first.island] {
			return false
		}
		islands[first.island], reached[first] = true, true
		for queue := []*device{first}; len(queue) > 0; queue = queue[1:] {
			for _, d := range n.devices {
				if !reached[d] && n.linked(queue[0], d) {
					reached[d], queue = true, append(queue, d)
				}
			}
		}
	}
	return true
}

// settle runs for a time, and returns after how long the graph was joined for good.
func (n *network) settle(length time.Duration) (after time.Duration) {
	for began := n.now; n.now < began+length; {
		if n.run(250 * time.Millisecond); !n.joined() {
			after = n.now - began + 250*time.Millisecond
		}
	}
	return after
}
