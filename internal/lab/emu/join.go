package emu

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/cairn/internal/radio"
)

const (
	// joinLimit lets the machines of a run be started in any order.
	joinLimit = 5 * time.Minute
	joinRetry = 250 * time.Millisecond
	// deliveriesPerWorker spreads a tick over cores: each write also wakes a process.
	deliveriesPerWorker = 128
)

func (p *part) hello(l *link) (w welcome, err error) {
	if err := l.send(hello{p.terms, p.Part}); err != nil {
		return w, err
	}
	if err := l.receive(&w); err != nil {
		return w, err
	}
	if w.Refusal != "" {
		return w, fmt.Errorf("the hub refuses: %s", w.Refusal)
	}
	if len(w.Played) != p.district.Devices() {
		return w, errors.New("the hub plays another scenario")
	}
	return w, nil
}

func (p *part) playLocal(ctx context.Context, l *link) error {
	w, err := p.hello(l)
	if err != nil {
		return err
	}
	return p.play(ctx, l, w)
}

// playRemote calls the hub until it answers.
func (p *part) playRemote(ctx context.Context) error {
	var shown time.Time
	for began := time.Now(); ; {
		l, err := dialHub(ctx, p.Config)
		var w welcome
		if err == nil {
			if w, err = p.hello(l); err == nil {
				return p.play(ctx, l, w)
			}
			l.close()
		}
		if errors.Is(err, errWrongSecret) || w.Refusal != "" && !w.Taken || time.Since(began) > joinLimit {
			return fmt.Errorf("join %s: %w", p.Hub, err)
		}
		if !sleep(ctx, joinRetry) {
			return ErrInterrupted
		}
		if time.Since(shown) > progressEvery {
			p.say("waiting to join %s (%v)", p.Hub, err)
			shown = time.Now()
		}
	}
}

// listen takes in the hub's ticks until the link fails.
func (p *part) listen(ctx context.Context, l *link) error {
	for {
		var t tick
		if err := l.receive(&t); err != nil {
			return err
		}
		p.clock.follow(&t, radio.Uptime())
		p.deliver(&t)
		if t.Due != 0 {
			late := p.clock.hub() - t.Due
			p.outbox.add(func(n *news) { n.Late = append(n.Late, late) })
		}
		p.load.raise(t.Floors)
		for _, probe := range t.Probes {
			go p.load.probe(ctx, probe)
		}
		p.timed.reach(true)
		p.level.reach(t.Level)
		p.planned.reach(t.Schedule.Planned != 0)
		p.begun.reach(t.Schedule.Zero != 0)
		p.over.reach(t.Over)
		p.released.reach(t.Released)
	}
}

func (p *part) deliver(t *tick) {
	skew := p.clock.skew()
	var workers sync.WaitGroup
	for deliveries := range slices.Chunk(t.Deliveries, deliveriesPerWorker) {
		workers.Go(func() {
			var frames [][]byte
			for _, next := range deliveries {
				frames = frames[:0]
				for _, n := range next.Frames {
					if uint(n) < uint(len(t.Frames)) {
						frames = append(frames, t.Frames[n])
					}
				}
				if d := p.device(next.Device); d != nil {
					d.deliver(next.Pid, radio.Input{Frames: frames, Left: next.Left, HasFix: next.HasFix, Fix: next.Fix, Skew: skew})
				}
			}
		})
	}
	workers.Wait()
}
