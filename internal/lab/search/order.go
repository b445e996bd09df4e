package search

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

// orderStream is the random stream of these draws, which leave the rest of a seed's plan as it is.
const orderStream = 52

// withOrder adds what puts the edges of an owner's order to the test: requests that are pipelined or wait out a pause,
// and tables so small that they overflow.
func (plan *Plan) withOrder() *Plan {
	p := &planner{Plan: *plan, Rand: rand.New(rand.NewPCG(plan.Seed, orderStream))}
	p.Order, p.TableRows = true, pick(p, 0, 1, 2, 3, 8)
	for range 1 + p.IntN(4) {
		n := p.IntN(len(p.Items))
		if !p.isRenamed(p.Items[n].Owner) && !p.isLarge(n) {
			pick(p, (*planner).pipeline, (*planner).writeInPause, (*planner).queueAroundFlood, (*planner).editAroundFlood)(p, p.moment(), n)
		}
	}
	written := map[int]int{}
	for n, w := range p.Writes {
		// The lab's first versions have no receipts, so they pass for a lost disk's once a tiny table has dropped their names.
		if written[w.Item]++; p.TableRows != 0 && written[w.Item] == item.MaxPassed {
			p.Items[w.Item].Exists = false
		}
		for s := range p.Writes[n].Sendings {
			p.Writes[n].Sendings[s].InPieces = p.oneIn(2)
		}
	}
	slices.SortStableFunc(p.Writes, func(a, b Write) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(p.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
	return &p.Plan
}

func (p *planner) isRenamed(device int) bool {
	return slices.ContainsFunc(p.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.Become && f.Device == device })
}

// edits adds small writes of an item, each a gap after the last, and returns them and the time after.
func (p *planner) edits(at time.Duration, n, count int, gap time.Duration, queue bool) ([]Write, time.Duration) {
	from := len(p.Writes)
	for range count {
		if p.write(at, p.Items[n].Owner, n) {
			w := &p.Writes[len(p.Writes)-1]
			w.Changed, w.Dated, w.NamesVersion, w.Sendings[0].Queue = 16, true, p.oneIn(2), queue
		}
		at += gap
	}
	return p.Writes[from:], at
}

// pipeline sends several edits in one go on one connection.
func (p *planner) pipeline(at time.Duration, n int) {
	connection := 1 + uint64(len(p.Writes))
	writes, _ := p.edits(at, n, 2+p.IntN(6), 0, p.oneIn(2))
	for i := range writes {
		writes[i].Connection = connection
	}
}

func (p *planner) writeInPause(at time.Duration, n int) {
	p.play(at, p.Items[n].Owner, scenario.Pause)
	for range 1 + p.IntN(4) {
		if at += p.between(20*time.Millisecond, 4*time.Second); p.oneIn(3) {
			p.pipeline(at, n)
		} else {
			p.edits(at, n, 1, 0, p.oneIn(2))
		}
	}
	at += p.between(20*time.Millisecond, 3*time.Second)
	p.play(at, p.Items[n].Owner, scenario.Resume)
	p.edits(at+p.between(20*time.Millisecond, time.Second), n, p.IntN(3), 200*time.Millisecond, p.oneIn(2))
}

// queueAroundFlood has a lone owner queue an edit, forget what it can, and queue a correction.
func (p *planner) queueAroundFlood(at time.Duration, n int) {
	owner := p.Items[n].Owner
	p.play(at, owner, scenario.Mute)
	_, at = p.edits(at+time.Second, n, 1+p.IntN(3), 200*time.Millisecond, true)
	for range 1 + p.IntN(2) {
		if p.oneIn(2) {
			p.restart(at, owner)
		}
		_, at = p.edits(p.flood(at+time.Second, owner), n, p.IntN(3), 200*time.Millisecond, true)
	}
	p.play(at, owner, scenario.Unmute)
}

// editAroundFlood has an item outgrow the past that its commit can name, and edits it again once its owner has forgotten what it can.
func (p *planner) editAroundFlood(at time.Duration, n int) {
	_, at = p.edits(at, n, item.MaxPassed+p.IntN(2*item.MaxPassed), 300*time.Millisecond, false)
	p.edits(p.flood(at, p.Items[n].Owner), n, 1+p.IntN(2), time.Second, p.oneIn(4))
}

// flood writes a sensor's readings, whose keys and witnesses push others out of tiny tables.
func (p *planner) flood(at time.Duration, owner int) (end time.Duration) {
	sensor := scenario.Item{Owner: owner, Name: "readings", Bytes: 32}
	if !slices.Contains(p.Items, sensor) {
		p.Items = append(p.Items, sensor)
	}
	_, end = p.edits(at, slices.Index(p.Items, sensor), pick(p, 10, 40), 200*time.Millisecond, false)
	return end
}
