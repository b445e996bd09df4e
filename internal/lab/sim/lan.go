package sim

import (
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/lan"
	"example.com/cairn/internal/lab/scenario"
)

// camp is the scenario's LAN. Its packets wait in one queue, whoever sends them.
type camp struct {
	paths  []*Path // each with one connection
	freeAt time.Duration
}

// port is a device's side of it.
type port struct {
	plugged bool
	finder  lan.Finder
	base    lan.Base // that path leads to
	path    *Path    // nil unless it has dialled, and its end is open

	sentBytes int
}

func (d *device) member() lan.Member {
	m := d.sim.Member(d.index)
	m.ID = d.identity.DeviceID
	return m
}

func (d *device) onLAN() bool { return d.port.plugged && !d.unlinked }

// carryLAN plays what every device's --lan does.
func (s *Sim) carryLAN() {
	if s.LAN == (scenario.LAN{}) {
		return
	}
	for _, p := range s.camp.paths {
		s.deliverAll(p, s.devices[p.A].onLAN() && s.devices[p.B].onLAN())
	}
	s.camp.paths = slices.DeleteFunc(s.camp.paths, func(p *Path) bool { return len(p.connections) == 0 })
	if s.Now()%lan.AnnounceEvery != 0 {
		return
	}
	var present []*device
	for _, d := range s.devices {
		if d.onLAN() && s.Awake(d.index) {
			present = append(present, d)
		}
	}
	announced := map[lan.Base]*device{}
	for _, b := range present {
		if base := (lan.Base{Member: b.port.finder.Self, Run: uint32(b.starts)}); base.IsBase() {
			announced[base] = b
			for _, d := range present {
				if d != b {
					d.port.finder.RevokedKeys = s.Node(d.index).RevokedKeys()
					d.port.finder.Hear(s.Now(), base)
					d.port.finder.HearState(s.Now(), base, lan.State{RevokedKeys: s.Node(b.index).RevokedKeys()})
				}
			}
		}
	}
	for _, d := range present {
		s.findBase(d, announced)
	}
}

func (s *Sim) findBase(d *device, announced map[lan.Base]*device) {
	p := &d.port
	if p.path != nil && !p.path.dialled() {
		p.finder.Rest(p.base, s.Now()+redialPause/2)
		p.path = nil
	}
	base, found := p.finder.Choice(s.Now())
	if !found || announced[base] == nil || p.path != nil && base == p.base {
		return
	}
	if p.path != nil {
		s.Reset(p.path)
	}
	p.base = base
	p.path = &Path{Link: scenario.Link{A: d.index, B: announced[base].index, BitsPerS: s.LAN.BitsPerS, RoundTrip: s.LAN.RoundTrip()}, camp: &s.camp}
	s.camp.paths = append(s.camp.paths, p.path)
	s.connect(p.path)
}

// expectLAN adds what the flag says of a device's links.
func (d *device) expectLAN(e core.ExpectedLinks) core.ExpectedLinks {
	if d.sim.LAN != (scenario.LAN{}) {
		e.LAN, e.Listens = true, e.Listens || d.member().IsBase()
	}
	return e
}

// LANBytes returns how many bytes a device has sent on the LAN.
func (s *Sim) LANBytes(device int) int { return s.devices[device].port.sentBytes }
