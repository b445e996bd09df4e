package search

import (
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

// This file draws what only a wide plan has.

const (
	// leastAtSite leaves a site two holders if it loses a device.
	leastAtSite = 3
	siteGapM    = 20_000
	largeName   = "large"
	largestBody = 900_000
)

// drawLinks moves some devices to a second site for good. One or two links join the sites, perhaps through a base with no radio.
func (p *planner) drawLinks() {
	if p.devices < 2*leastAtSite || p.oneIn(4) {
		return
	}
	p.East = leastAtSite + p.IntN(p.devices-2*leastAtSite+1)
	for _, path := range p.Movement[p.East:] {
		for n := range path {
			path[n].Y += siteGapM
		}
	}
	if base := p.devices; p.oneIn(3) {
		p.Movement = append(p.Movement, mobility.Path{{Point: mobility.Point{Y: -siteGapM}}})
		p.Specials = append(p.Specials, scenario.Special{Device: base, CopyBudgetBytes: roomyBudget, NoRadio: true})
		p.link(p.East-1, base)
		p.link(p.East, base)
	} else {
		p.link(p.East-1, p.East)
	}
	if p.oneIn(3) {
		p.link(p.East+1, p.East-2)
	}
	for range p.IntN(5) {
		lasting(scenario.Unlink, scenario.Relink)(p, p.moment(), pick(p, p.Links...).A)
	}
}

func (p *planner) link(a, b int) {
	p.Links = append(p.Links, scenario.Link{A: a, B: b, BitsPerS: int(p.logUniform(256e3, 4e6)), RoundTrip: p.between(20*time.Millisecond, 1500*time.Millisecond)})
}

// drawLarge adds an item with a large body, which is edited, replaced, deleted, and read whole and in parts.
func (p *planner) drawLarge() {
	owner := p.IntN(p.devices)
	if p.oneIn(2) || owner == p.spare {
		return
	}
	p.CopyBudgetBytes = roomyBudget // the checker knows only the size of a list
	n := len(p.Items)
	p.Items = append(p.Items, scenario.Item{Owner: owner, Name: largeName, Bytes: 1000})
	for range 1 + p.IntN(4) {
		if !p.write(p.moment(), owner, n) || p.oneIn(6) { // which leaves it small
			continue
		}
		w := &p.Writes[len(p.Writes)-1]
		w.Sendings, w.LargeBytes, w.PowerCut = w.Sendings[:1], int(p.logUniform(item.MaxBodyBytes+1, largestBody)), p.oneIn(3)
	}
	for range 1 + p.IntN(30) {
		from := pick(p, 0, p.IntN(item.MaxBodyBytes))
		p.Ranges = append(p.Ranges, Range{
			Op: scenario.Op{At: p.moment(), Client: p.IntN(4), Device: p.IntN(p.devices), Item: n}, From: from, To: from + pick(p, 1, 70_000, largestBody),
		})
	}
}

// drawCrewFailures has several devices fail within a moment of each other.
func (p *planner) drawCrewFailures() {
	for range p.IntN(3) {
		at, fail := p.moment(), pick(p, lasting(scenario.Kill, scenario.Start), (*planner).powerLoss, (*planner).wipe, (*planner).runFlat, (*planner).runFlat)
		for _, device := range p.Perm(p.devices)[:2+p.IntN(p.devices-1)] {
			if device != p.spare {
				fail(p, at+time.Duration(p.IntN(2)*p.IntN(2000))*time.Millisecond, device)
			}
		}
	}
}

// runFlat has a device warned that its battery ends, and later gives it a new one.
func (p *planner) runFlat(at time.Duration, device int) {
	left := 1 + p.IntN(90)
	p.fault(at, device, scenario.LowBattery, left)
	lasting(scenario.Kill, scenario.Start)(p, at+time.Duration(left)*time.Second, device)
}

// drawFading picks those whose batteries run low after the calm. Each site keeps two with charge, and room for all.
func (p *planner) drawFading() {
	if p.CopyBudgetBytes != roomyBudget || p.Duration() > p.Storm+calm || p.oneIn(2) {
		return
	}
	charged := map[bool]int{}
	for _, device := range p.Perm(p.devices) {
		if site := device >= p.East; charged[site] < 2 || p.oneIn(4) {
			charged[site]++
		} else {
			p.Fading = append(p.Fading, device)
		}
	}
}
