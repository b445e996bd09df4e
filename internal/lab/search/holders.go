package search

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/store"
)

// This file draws what tries the holders: handovers, rotten chunks, full cards, and reads that take an older version.

const (
	holdersStream = 51
	// handoverFor is how long a person waits for "safe".
	handoverFor = 40 * time.Second
)

// deed is something that a game does at a time.
type deed struct {
	at time.Duration
	do func(*game)
}

// withHolders adds those to a plan, from a random stream of its own.
func (plan *Plan) withHolders() *Plan {
	p := &planner{Plan: *plan, Rand: rand.New(rand.NewPCG(plan.Seed, holdersStream))}
	p.Holders = true
	add := func(at time.Duration, do func(*game)) {
		if at < p.Storm {
			p.deeds = append(p.deeds, deed{at, do})
		}
	}
	for range p.IntN(4) {
		at, h := p.moment(), &handover{device: p.IntN(p.Devices())}
		for after := time.Duration(0); after < handoverFor; after += time.Second {
			add(at+after, h.renew)
		}
	}
	for range p.IntN(2) * p.IntN(6) {
		device, n := p.IntN(p.Devices()), p.IntN(1000)
		add(p.moment(), func(g *game) { g.rotChunk(device, n) })
	}
	for range p.IntN(2) * p.IntN(4) {
		at, device := p.moment(), p.IntN(p.Devices())
		until := min(at+p.awhile(), p.Storm)
		add(at, func(g *game) {
			if g.Now() < until { // a large write may have held it up
				g.FillCard(device)
			}
		})
		p.play(until, device, scenario.DiskOK)
	}
	for range p.IntN(100) {
		device, n := p.IntN(p.Devices()), p.IntN(len(p.Items))
		add(p.moment(), func(g *game) { g.readOlder(device, n) })
	}
	p.sort()
	return &p.Plan
}

type handover struct {
	device int
	ended  bool
}

// renew restarts the device once it is called safe.
func (h *handover) renew(g *game) {
	if h.ended || g.Now() >= g.plan.Storm {
		return
	}
	if h.ended = g.HandOver(h.device); h.ended {
		g.watch.checkSafe(h.device)
		g.Play(h.device, scenario.Kill, scenario.Start)
	}
}

func (g *game) rotChunk(device, n int) {
	files, _ := store.BodyFiles(g.Disk(device)) // a fake disk always lists
	files = slices.DeleteFunc(files, func(f store.BodyFile) bool { _, isItem := g.ItemOf(f.Key); return isItem })
	if len(files) > 0 && g.Now() < g.plan.Storm {
		g.Spoil(device, files[n%len(files)].Name, false)
		g.rotten = append(g.rotten, device)
	}
}

func (g *game) readOlder(device, item int) {
	call := g.Read(0, device, item)
	call.Unrecorded, call.ReadRequest.OlderOK, call.ReadRequest.Min, call.ReadRequest.Wait = true, true, 0, 0
	g.when(call, func() { g.watch.checkNotDeleted(call) })
}
