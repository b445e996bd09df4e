package search

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/wire"
)

// This file begins a plan in the middle of an incident, with a shift that is about to come back.

const (
	shiftStream = 64
	longestOff  = 24 * time.Hour
	// leastAtWork gives what is saved meanwhile two holders.
	leastAtWork = 2
	// streamedItems fill more than one block of a stream.
	streamedItems = 4200
)

// withShift returns the plan with some devices that have been off, and lack the news since. They start within moments of each other.
// With streamed, that news is enough for a stream.
func (plan *Plan) withShift(streamed bool) *Plan {
	p := &planner{Plan: *plan, Rand: rand.New(rand.NewPCG(plan.Seed, shiftStream)), spare: -1}
	p.devices, p.CopyBudgetBytes = p.Devices(), roomyBudget
	radios := slices.DeleteFunc(p.Perm(p.devices), func(device int) bool {
		return slices.ContainsFunc(p.Specials, func(s scenario.Special) bool { return s.Device == device && s.NoRadio })
	})
	atWork := radios[:leastAtWork+p.IntN(len(radios)-leastAtWork)]
	off, shift, back := make([]time.Duration, p.devices), p.between(time.Minute, longestOff/2).Truncate(time.Second), p.moment()/4
	var faults []scenario.Fault
	for _, device := range radios[len(atWork):] {
		off[device] = shift + time.Duration(p.IntN(2)*p.IntN(int(shift/time.Second)))*time.Second
		faults = append(faults, scenario.Fault{Kind: scenario.BeenOff, Device: device, Arg: int64(off[device] / time.Second)})
		p.play(back+time.Duration(p.IntN(2)*p.IntN(3000))*time.Millisecond, device, scenario.Start)
	}
	p.Faults = append(faults, p.Faults...)
	secondsBelow := func(limit time.Duration) time.Duration {
		return time.Duration(p.Int64N(int64(limit/time.Second))) * time.Second
	}
	for n := range p.Items {
		if it := &p.Items[n]; it.Exists {
			it.Edited = off[it.Owner] + secondsBelow(2*shift)
			it.Made = it.Edited + secondsBelow(4*shift)
		}
	}
	meanwhile := 150 + p.IntN(150)
	if streamed {
		meanwhile += streamedItems
	}
	for n := range meanwhile {
		made := secondsBelow(shift)
		p.Items = append(p.Items, scenario.Item{Owner: pick(p, atWork...), Name: fmt.Sprint("meanwhile/", n), Bytes: 32, Exists: true, Edited: made, Made: made})
	}
	if !p.oneIn(4) {
		p.BacklogAt = min(back+p.between(5*time.Second, 3*time.Minute), p.Storm)
	}
	p.sort()
	return &p.Plan
}

// holdBacklogs stands in for a catalog of hundreds of thousands, which takes minutes to come. A starting device meanwhile goes by lookups.
func (g *game) holdBacklogs() {
	cipher := wire.NewCipher(g.Identities[0].RadioKey, 0, 0)
	isHeld := func(frame medium.Delivery, to int) bool {
		if node := g.Node(to); g.Now() >= g.plan.BacklogAt || node == nil || node.Level() {
			return false
		}
		_, messages, _ := cipher.Open(new([wire.MaxFrameBytes]byte), frame.Bytes)
		for kind, payload := range wire.Messages(messages) {
			if (kind == wire.Notices || kind == wire.Pages) && len(payload) > wire.MaxMessageBytes/2 {
				return true
			}
		}
		return false
	}
	next := g.Drop // the watch of holders learns by it who has heard whom
	g.Drop = func(frame medium.Delivery, to int) bool { return isHeld(frame, to) || next != nil && next(frame, to) }
}
