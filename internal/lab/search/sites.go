package search

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

// This file adds sites that are enrolled as such, with bases that give each only its share of the news, and couriers between them.

const sitesStream = 64

// withSites makes the plan's devices one site of two or three, from a random stream of its own.
func (plan *Plan) withSites() *Plan {
	p := &planner{Plan: *plan, Rand: rand.New(rand.NewPCG(plan.Seed, sitesStream)), spare: -1}
	first, places := p.Devices(), []mobility.Point{{X: 5, Y: 5}}
	vans := [][]int{{1}} // which is never lost for good
	p.SetSite("site-0", 0, first)
	for number := range 1 + p.IntN(2) {
		at := mobility.Point{Y: -float64(2+number) * siteGapM}
		crew := p.addRow(at, leastAtSite+p.IntN(2), pick(p, 5.0, 5, 45))
		p.SetSite(fmt.Sprint("site-", number+1), crew[0], len(crew))
		vans, places = append(vans, crew[:1+p.IntN(2)]), append(places, at)
	}
	for range p.IntN(3) {
		p.addCourier(places)
	}
	owners := p.Devices()
	for range p.IntN(3) { // a visitor, or one that is at home everywhere
		p.SetSite(pick(p, "", "site-0", "site-1"), p.IntN(owners), 1)
	}
	p.addBases(vans)
	p.devices = p.Devices()
	p.drawSiteLoad(first, owners)
	for range p.IntN(6) {
		fault := pick(p, lasting(scenario.Kill, scenario.Start), lasting(scenario.Pause, scenario.Resume), (*planner).wipe, (*planner).rollback)
		fault(p, p.moment(), pick(p, owners, first+p.IntN(p.devices-first)))
	}
	for range p.IntN(3) {
		lasting(scenario.Unlink, scenario.Relink)(p, p.moment(), pick(p, p.Links...).A)
	}
	if len(p.Troubles) == 0 {
		p.drawTroubles()
	}
	p.sort()
	return &p.Plan
}

func (p *planner) addRow(at mobility.Point, devices int, spacingM float64) (added []int) {
	for range devices {
		added, p.Movement = append(added, p.Devices()), append(p.Movement, mobility.Path{{Point: at}})
		at.X += spacingM
	}
	return added
}

// addCourier adds a device that goes from site to site, at once or with a time on the road, and stays at the last.
func (p *planner) addCourier(places []mobility.Point) {
	home := p.IntN(len(places))
	at, road := places[home], mobility.Point{X: siteGapM * float64(1+p.Devices())}
	path := mobility.Path{{Point: at}}
	jump := func(t time.Duration, to mobility.Point) {
		path, at = append(path, mobility.Waypoint{T: t.Seconds(), Point: at}, mobility.Waypoint{T: t.Seconds(), Point: to}), to
	}
	for t := p.moment(); t < p.Storm; t += p.between(10*time.Second, 2*time.Minute) {
		jump(t, road)
		t = min(t+pick(p, 0, p.between(5*time.Second, 2*time.Minute)), p.Storm)
		jump(t, pick(p, places...))
	}
	p.SetSite(fmt.Sprint("site-", home), p.Devices(), 1)
	p.Movement = append(p.Movement, path)
}

// addBases links every site to one of up to two. Those are linked to each other, or joined only by a site.
func (p *planner) addBases(vans [][]int) {
	var bases []int
	for range pick(p, 1, 1, 2) {
		p.Specials = append(p.Specials, scenario.Special{Device: p.Devices(), CopyBudgetBytes: roomyBudget, NoRadio: true})
		p.SetSite(item.AllSites, p.Devices(), 1)
		bases = append(bases, p.addRow(mobility.Point{X: -siteGapM}, 1, 0)...)
	}
	for _, site := range vans {
		base := pick(p, bases...)
		for _, van := range site {
			p.link(van, base)
		}
	}
	if len(bases) > 1 && p.oneIn(2) {
		p.link(bases[0], bases[1])
	} else if len(bases) > 1 {
		site := pick(p, vans...)
		p.link(site[0], bases[0])
		p.link(site[len(site)-1], bases[1])
	}
}

// drawSiteLoad adds items that are edited early, so that a copy of one can be a minute behind, and reads of all items.
func (p *planner) drawSiteLoad(first, owners int) {
	for n := range 2 + p.IntN(5) {
		it := scenario.Item{Owner: first + p.IntN(owners-first), Name: fmt.Sprint("site/", n), Bytes: pick(p, p.Items...).Bytes, Exists: !p.oneIn(3), Urgent: p.oneIn(8)}
		it.Urgent = it.Urgent && it.Bytes <= item.MaxUrgentBytes/2
		p.Items = append(p.Items, it)
		for range 1 + p.IntN(5) {
			p.write(p.moment(), it.Owner, len(p.Items)-1)
		}
	}
	p.drawReads()
}
