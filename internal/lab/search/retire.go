package search

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

// This file draws the office's orders, and two bases that fail while those are drafted and obeyed.

const (
	retireStream = 66
	// The office tries again so often, while the bases are not ready.
	retireTries, retireEvery = 8, 4 * time.Second
)

// withRetirements adds those to a plan, from a random stream of its own.
func (plan *Plan) withRetirements() *Plan {
	p := &planner{Plan: *plan, Rand: rand.New(rand.NewPCG(plan.Seed, retireStream)), spare: -1}
	p.Retire = true
	p.addMates()
	p.devices = p.Devices()
	unlucky := pick(p, p.bases...) // the other keeps its disk, or what is retired would be gone
	p.Faults = slices.DeleteFunc(p.Faults, func(f scenario.Fault) bool {
		return f.Device != unlucky && slices.Contains(p.bases, f.Device) && (f.Kind == scenario.Wipe || f.Kind == scenario.Rollback)
	})
	for range 1 + p.IntN(4) {
		at := p.moment()
		p.drawOrder(at)
		for range p.IntN(4) {
			soon := at + p.between(10*time.Millisecond, 20*time.Second)
			switch device := pick(p, p.bases[0], p.bases[1], p.IntN(p.devices)); {
			case soon >= p.Storm:
			case p.oneIn(3):
				lose, loser := pick(p, (*planner).wipe, (*planner).rollback), pick(p, unlucky, p.IntN(3))
				if p.isRenamed(loser) { // an old folder may be of its other name, and it would never start again
					lose = (*planner).wipe
				}
				lose(p, soon, loser)
			case p.oneIn(3):
				lasting(scenario.Unlink, scenario.Relink)(p, soon, pick(p, p.Links...).A)
			default:
				pick(p, lasting(scenario.Kill, scenario.Start), lasting(scenario.Pause, scenario.Resume), lasting(scenario.FailSync, scenario.DiskOK), (*planner).powerLoss)(p, soon, device)
			}
		}
	}
	if p.Holders {
		p.tryBases(unlucky)
	}
	for device := range p.devices {
		p.play(p.Storm, device, scenario.DiskOK, scenario.Resume, scenario.Start, scenario.Start)
	}
	p.Seconds = int((p.Storm + calm) / time.Second) // since that has brought back any device that was lost for good
	p.sort()
	return &p.Plan
}

// tryBases fills the bases' cards for a while, and has bodies rot at rest on the one that may lose its disk.
func (p *planner) tryBases(unlucky int) {
	for range p.IntN(3) {
		at, base := p.moment(), pick(p, p.bases...)
		until := min(at+p.awhile(), p.Storm)
		p.deeds = append(p.deeds, deed{at, func(g *game) {
			if g.Now() < until {
				g.FillCard(base)
			}
		}})
		p.play(until, base, scenario.DiskOK)
	}
	for range p.IntN(2) * p.IntN(8) {
		n := p.IntN(1000)
		p.deeds = append(p.deeds, deed{p.moment(), func(g *game) { g.office.rotAtRest(unlucky, n) }})
	}
	p.play(p.Storm, unlucky, scenario.Kill) // after a start it reads all back, for which the calm is otherwise too short
}

// addMates gives the plan two bases that are linked to each other.
func (p *planner) addMates() {
	for device := range p.Devices() {
		if item.IsBase(p.NameOf(device)) {
			p.bases = append(p.bases, device)
		}
	}
	for len(p.bases) < 2 {
		p.Specials = append(p.Specials, scenario.Special{Device: p.Devices(), CopyBudgetBytes: 4 * roomyBudget, NoRadio: true})
		p.SetSite(item.AllSites, p.Devices(), 1)
		p.bases = append(p.bases, p.addRow(mobility.Point{X: -siteGapM}, 1, 0)...)
		if len(p.bases) == 1 || p.oneIn(2) {
			p.link(1, p.bases[len(p.bases)-1]) // which is never lost for good
		}
	}
	if !slices.ContainsFunc(p.Links, func(l scenario.Link) bool { return l.A == p.bases[0] && l.B == p.bases[1] }) {
		p.link(p.bases[0], p.bases[1])
	}
}

// drawOrder has one drafted from a time on. It is given to its base at once, or later to any device, and perhaps once more.
func (p *planner) drawOrder(at time.Duration) {
	o := &decree{base: pick(p, p.bases...), selection: core.Retiring{OlderThan: pick(p, 0, 0, p.between(time.Second, time.Minute)), Final: true}}
	switch it := pick(p, p.Items...); p.IntN(4) {
	case 0:
		o.selection.Owners = []string{p.NameOf(it.Owner)}
	case 1:
		o.selection.Prefix = it.Name[:1+p.IntN(len(it.Name))]
	}
	if o.taker = o.base; p.oneIn(3) {
		o.taker, o.delay = p.IntN(p.devices), p.between(100*time.Millisecond, 20*time.Second)
	}
	for try := range time.Duration(retireTries) {
		if at+try*retireEvery < p.Storm {
			p.deeds = append(p.deeds, deed{at + try*retireEvery, func(g *game) { g.office.draft(o) }})
		}
	}
	device := p.IntN(p.devices)
	p.deeds = append(p.deeds, deed{p.moment(), func(g *game) { _ = g.GiveOrder(device, o.signed) }}) // an error is what a replay should get
}
