package medium

import (
	"math"
	"net/netip"
	"slices"
	"time"
)

// Everyone is the address of a packet that a mesh floods.
const Everyone = -1

// AddressOf returns a device's address on a mesh.
func AddressOf(device int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 0, byte(device >> 8), byte(device)})
}

// DeviceAt is the reverse, for an IPv4 address. It returns Everyone for a group's.
func DeviceAt(address netip.Addr) int {
	if address.IsMulticast() {
		return Everyone
	}
	bytes := address.As4()
	return int(bytes[2])<<8 | int(bytes[3])
}

const (
	// A sender's pace rests on round trips, which whole ticks would lengthen by more than its threshold for a queue.
	meshStep     = 2 * time.Millisecond
	maxTries     = 7   // of a unicast packet on one hop, as in 802.11
	floodRepeats = 3   // by every device, as in batman-adv
	queuePackets = 256 // at each device
	// A fast radio sends many packets after one preamble, so each pays less for that and its acknowledgement.
	slowOverhead, fastOverhead, fastAbove = 250 * time.Microsecond, 20 * time.Microsecond, 10_000_000
)

// Mesh is a network of radios that route by themselves, in place of a Medium's broadcasts. It has that one's devices,
// ranges, fades and losses. A sender waits until neither it nor its next hop senses another, so nothing collides.
//
// A driver repeats: Send packets, Step the Medium and then this, and collect Heard for each device.
type Mesh struct {
	// Intercept, if set, sees each packet as it reaches its device, and may Send. Heard has the bytes that it returns, unless those are nil.
	Intercept func(device int, packet []byte, at time.Duration) []byte

	air             *Medium
	now             time.Duration
	routers         []router
	routes          routes
	waiting         []int // the devices that have packets, in the order of their turns
	flying, landing []flight
}

type router struct {
	on        bool
	packets   []packet
	busyUntil time.Duration
	senses    []int32 // itself too
	heard     []Delivery
}

type packet struct {
	Delivery
	to, tries int
	readyAt   time.Duration
	flooded   []bool // by device
}

// flight is a packet that reaches a device after the step in which it was sent.
type flight struct {
	packet
	at int
}

// NewMesh returns one in which every device is off.
func NewMesh(air *Medium) *Mesh {
	n := len(air.stations)
	return &Mesh{air: air, routers: make([]router, n), routes: routes{at: -routesLast, edges: make([][]edge, n), nextHop: make([][]int32, n)}}
}

// Power switches a device's radio on or off, which empties its queue.
func (m *Mesh) Power(device int, on bool) { m.routers[device].on, m.routers[device].packets = on, nil }

func (m *Mesh) works(device int) bool {
	s := &m.air.stations[device]
	return m.routers[device].on && !s.muted && !s.deaf
}

// Send queues a packet at a time, for a device or for Everyone, and keeps its bytes. Nothing tells the sender if it is lost.
func (m *Mesh) Send(at time.Duration, from, to int, bytes []byte, purpose string) {
	p := packet{Delivery: Delivery{from, purpose, bytes}, to: to, readyAt: at}
	if to == Everyone {
		p.flooded = make([]bool, len(m.routers))
		p.flooded[from] = true
	}
	m.flying = append(m.flying, flight{p, from})
}

func (m *Mesh) enqueue(device int, p packet) {
	if r := &m.routers[device]; len(r.packets) < queuePackets && r.on && !m.air.stations[device].muted {
		if r.packets = append(r.packets, p); len(r.packets) == 1 && !slices.Contains(m.waiting, device) {
			m.waiting = append(m.waiting, device)
		}
	}
}

// Heard appends the packets that reached a device during the last step. Many goroutines may call it at once.
func (m *Mesh) Heard(device int, packets []Delivery) []Delivery {
	return append(packets, m.routers[device].heard...)
}

// Step plays the tick that the Medium has just ended.
func (m *Mesh) Step() {
	if m.air.now >= m.routes.at+routesLast {
		m.findEdges()
		m.findSensing()
	}
	for i := range m.routers {
		m.routers[i].heard = m.routers[i].heard[:0]
	}
	for m.now < m.air.now {
		m.now += meshStep
		m.flying, m.landing = m.landing[:0], m.flying
		for _, f := range m.landing {
			m.arrive(f.at, f.packet)
		}
		for sent := true; sent; {
			sent = m.round()
		}
	}
}

// round gives one try to each device that can begin within the step, so that all who share a channel get equal turns.
func (m *Mesh) round() (sent bool) {
	turns := m.waiting
	m.waiting = nil
	var served []int
	for _, device := range turns {
		switch r := &m.routers[device]; {
		case len(r.packets) == 0:
		case m.try(device):
			served = append(served, device)
		case !slices.Contains(m.waiting, device):
			m.waiting = append(m.waiting, device)
		}
	}
	for _, device := range served {
		if len(m.routers[device].packets) > 0 && !slices.Contains(m.waiting, device) {
			m.waiting = append(m.waiting, device)
		}
	}
	return len(served) > 0
}

func (m *Mesh) findSensing() {
	reach := m.air.radio.SenseRangeM
	for a := range m.routers {
		r := &m.routers[a]
		r.senses = r.senses[:0]
		for b := range m.routers {
			if m.air.stations[a].at.squaredDistance(m.air.stations[b].at) <= max(reach*reach, m.air.longestLink()*m.air.longestLink()) {
				r.senses = append(r.senses, int32(b))
			}
		}
	}
}

// try sends a device's first packet once, and reports whether the step had time for that.
func (m *Mesh) try(device int) bool {
	r := &m.routers[device]
	p := &r.packets[0]
	begins, takes, hop := max(r.busyUntil, p.readyAt), FrameTime(m.air.radio, len(p.Bytes)), noRoute
	if p.to != Everyone {
		if hop = m.routes.next(device, p.to); hop == noRoute {
			r.packets = r.packets[1:]
			return true
		}
		begins, takes = max(begins, m.routers[hop].busyUntil), m.unicastTime(len(p.Bytes))
	}
	if begins >= m.now {
		return false
	}
	var sensed time.Duration
	for _, other := range r.senses {
		busyUntil := &m.routers[other].busyUntil
		sensed, *busyUntil = sensed+min(max(begins+takes-*busyUntil, 0), takes), max(*busyUntil, begins+takes)
	}
	m.air.idle -= sensed / time.Duration(len(m.routers)) // the Medium has heard nothing, and counted the whole tick
	m.air.airtime[p.Purpose] += takes
	p.tries++
	onward := packet{p.Delivery, p.to, 0, begins + takes, p.flooded}
	if p.to == Everyone {
		if p.tries == floodRepeats {
			r.packets = r.packets[1:]
		}
		for _, other := range r.senses {
			if !onward.flooded[other] && m.crosses(device, int(other), onward.readyAt) {
				onward.flooded[other] = true
				m.arrive(int(other), onward)
			}
		}
	} else if crossed := m.crosses(device, hop, onward.readyAt); crossed || p.tries == maxTries {
		if r.packets = r.packets[1:]; crossed {
			m.arrive(hop, onward)
		}
	}
	return true
}

func (m *Mesh) unicastTime(bytes int) time.Duration {
	rate, overhead := m.air.radio.UnicastBitsPerS, slowOverhead
	if rate > fastAbove {
		overhead = fastOverhead
	}
	return overhead + time.Duration(bytes+headerBytes)*8*time.Second/time.Duration(rate)
}

func (m *Mesh) crosses(from, to int, at time.Duration) bool {
	distance := math.Sqrt(m.air.stations[from].at.squaredDistance(m.air.stations[to].at))
	return m.works(to) && m.air.random.Float64() >= m.air.lossChance(to, from, at, distance)
}

func (m *Mesh) arrive(device int, p packet) {
	if p.readyAt > m.now {
		m.flying = append(m.flying, flight{p, device})
		return
	}
	if r := &m.routers[device]; r.on && device != p.From && (p.to == device || p.to == Everyone) {
		heard := p.Delivery
		if m.Intercept != nil {
			heard.Bytes = m.Intercept(device, p.Bytes, p.readyAt)
		}
		if heard.Bytes != nil {
			r.heard = append(r.heard, heard)
		}
	}
	if p.to != device {
		m.enqueue(device, p)
	}
}
