package search

import (
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// drawRepeats has some seeds put an owner's order of writes to the test.
func (p *planner) drawRepeats() {
	if p.oneIn(2) {
		return
	}
	from := len(p.Writes)
	for range 1 + p.IntN(3) {
		if n := p.IntN(len(p.Items)); p.Items[n].Owner != p.spare {
			p.repeatAfterEdit(p.moment(), p.Items[n].Owner, n)
		}
	}
	dated, queued, abandoned := pick(p, 0, 0.5, 1, 1), pick(p, 0, 0.1, 0.5, 1), pick(p, 0, 0.1, 0.3)
	for n := range p.Writes {
		w := &p.Writes[n]
		if n >= from {
			w.Dated = p.Float64() < dated
		}
		w.Guessed, w.NamesVersion = w.Dated && p.oneIn(6), w.Dated && p.oneIn(2)
		for s := range w.Sendings {
			if w.Sendings[s].Queue = p.Float64() < queued; p.Float64() < abandoned {
				w.Sendings[s].HangUpAfter = p.between(time.Millisecond, 4*time.Second)
			}
		}
	}
}

// repeatAfterEdit sends writes that may fail, then newer edits, and then the first ones again. Before each of
// these the owner may be hindered.
func (p *planner) repeatAfterEdit(at time.Duration, owner, n int) {
	var early []int
	phases := []func(){
		func() {
			if p.write(at, owner, n) {
				early = append(early, len(p.Writes)-1)
			}
		},
		func() { p.write(at, owner, n) },
		func() {
			if len(early) > 0 {
				p.repeat(pick(p, early...), at)
			}
		},
	}
	for _, send := range phases {
		end := p.hinder(at, owner)
		for range int(p.logUniform(1, 5)) {
			at += p.between(20*time.Millisecond, 6*time.Second)
			send()
		}
		at += p.between(20*time.Millisecond, 8*time.Second)
		end(at)
		if at += p.between(20*time.Millisecond, 8*time.Second); p.oneIn(3) {
			p.restart(at, owner)
		}
	}
}

// hinder may begin a fault under which a device saves nothing, and returns how to end it.
func (p *planner) hinder(at time.Duration, device int) (end func(time.Duration)) {
	if p.oneIn(3) {
		return func(time.Duration) {}
	}
	fault := pick(p, [2]scenario.FaultKind{scenario.Mute, scenario.Unmute}, [2]scenario.FaultKind{scenario.Deafen, scenario.Undeafen},
		[2]scenario.FaultKind{scenario.Pause, scenario.Resume}, [2]scenario.FaultKind{scenario.Kill, scenario.Start})
	p.play(at, device, fault[0])
	return func(at time.Duration) { p.play(at, device, fault[1]) }
}

// restart may change the device's clock while it is off.
func (p *planner) restart(at time.Duration, device int) {
	if p.play(at, device, scenario.Kill); p.oneIn(2) {
		p.wrongClock(at, device)
	}
	p.play(at, device, scenario.Start)
}
