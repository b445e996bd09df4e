package search

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// This file adds a chain of linked sites to a plan, and troubles all the plan's paths.

const (
	chainStream = 54
	// slowestPath is a round trip that a new connection still uses. The checker takes every path for a working one.
	slowestPath = 2300 * time.Millisecond
	// Only so many paths have queues, and none is longer. More may put an age out by over 2 s, and the checker heeds no mark of that.
	queuedPaths, longestQueue = 2, 1500 * time.Millisecond
)

// Trouble befalls a path. The checker is not told, since the path still joins its ends.
type Trouble struct {
	At     time.Duration
	Path   int
	Reset  bool             // its connections end
	Queued [2]time.Duration // or else other traffic holds up each direction for so long from now on
}

func (t Trouble) play(s *sim.Sim) {
	if path := s.Paths[t.Path]; t.Reset {
		s.Reset(path)
	} else {
		path.Queued = t.Queued
	}
}

// chained returns the plan with up to four more sites and bases, each linked to the one before.
func (plan *Plan) chained() *Plan {
	p := &planner{Plan: *plan, Rand: rand.New(rand.NewPCG(plan.Seed, chainStream)), spare: -1}
	first, last := p.Devices(), 1 // which is never lost for good
	for stop := range 1 + p.IntN(4) {
		added := p.addStop(mobility.Point{Y: float64(2+stop) * siteGapM})
		p.link(last, pick(p, added...))
		last = pick(p, added...)
	}
	p.devices = p.Devices()
	for n, l := range p.Links {
		if p.oneIn(4) { // each dials the other
			p.link(l.B, l.A)
		} else if p.oneIn(2) {
			p.Links[n].A, p.Links[n].B = l.B, l.A
		}
	}
	newcomer := func() int { return first + p.IntN(p.devices-first) }
	for n := range 1 + p.IntN(4) {
		p.Items = append(p.Items, scenario.Item{Owner: newcomer(), Name: fmt.Sprint("far/", n), Bytes: pick(p, plan.Items...).Bytes})
		for range 1 + p.IntN(8) {
			p.write(p.moment(), p.Items[len(p.Items)-1].Owner, len(p.Items)-1)
		}
	}
	p.drawReads()
	for range p.IntN(6) {
		pick(p, lasting(scenario.Kill, scenario.Start), lasting(scenario.Pause, scenario.Resume), (*planner).wipe, (*planner).rollback)(p, p.moment(), newcomer())
	}
	for range p.IntN(3) {
		lasting(scenario.Unlink, scenario.Relink)(p, p.moment(), pick(p, p.Links...).A)
	}
	p.drawTroubles()
	p.sort()
	return &p.Plan
}

// addStop adds a base with no radio, or a site, and returns its devices.
func (p *planner) addStop(at mobility.Point) (added []int) {
	devices := pick(p, 1, leastAtSite)
	if devices == 1 {
		p.Specials = append(p.Specials, scenario.Special{Device: p.Devices(), CopyBudgetBytes: roomyBudget, NoRadio: true})
	}
	for range devices {
		added, p.Movement = append(added, p.Devices()), append(p.Movement, mobility.Path{{Point: at}})
		at.X += 5
	}
	return added
}

// drawTroubles has routers reset connections, once or again and again, and other traffic queue in one direction.
func (p *planner) drawTroubles() {
	for range p.IntN(5) {
		path, every := p.IntN(len(p.Links)), pick(p, p.Storm, p.between(15*time.Second, 40*time.Second))
		for at := p.moment(); at < p.Storm; at += every {
			p.Troubles = append(p.Troubles, Trouble{At: at, Path: path, Reset: true})
		}
	}
	for range p.IntN(queuedPaths + 1) {
		path := p.IntN(len(p.Links))
		for range 1 + p.IntN(4) {
			t := Trouble{At: pick(p, 0, p.moment(), p.moment()), Path: path}
			t.Queued[p.IntN(2)] = min(p.between(100*time.Millisecond, longestQueue), slowestPath-p.Links[path].RoundTrip)
			p.Troubles = append(p.Troubles, t)
		}
	}
}
