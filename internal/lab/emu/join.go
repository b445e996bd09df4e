package emu

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/device/radio"
)

const (
	// joinLimit lets the machines of a run be started in any order.
	joinLimit = 5 * time.Minute
	joinRetry = 250 * time.Millisecond
)

func (p *part) hello(l *link) (w welcome, err error) {
	if err := l.send(hello{Terms: p.terms, Part: p.Part}); err != nil {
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
				if err = p.play(ctx, l, w); err != nil && ctx.Err() == nil {
					_ = p.sayGivenUp(ctx, p.terms, err) // the hub's end may be why
				}
				return err
			}
			l.close()
		}
		if errors.Is(err, errWrongSecret) || w.Refusal != "" && !w.Taken || time.Since(began) > joinLimit {
			return fmt.Errorf("join %s: %w", p.Hub, err)
		}
		if !nap.For(ctx, joinRetry) {
			return ErrInterrupted
		}
		if time.Since(shown) > progressEvery {
			p.say("waiting to join %s (%v)", p.Hub, err)
			shown = time.Now()
		}
	}
}

// GiveUp tells the hub why a part cannot play, so that it does not wait for it. It calls until the hub answers.
func GiveUp(ctx context.Context, c *Config, why error) {
	if c.Part == 0 {
		return
	}
	c.say("telling the hub that this part cannot start: %v", why)
	agreed, err := c.terms()
	for began := time.Now(); err == nil && time.Since(began) < joinLimit; {
		if err := c.sayGivenUp(ctx, agreed, why); err == nil || errors.Is(err, errWrongSecret) || !nap.For(ctx, joinRetry) {
			return
		}
	}
}

func (c *Config) sayGivenUp(ctx context.Context, agreed terms, why error) error {
	l, err := dialHub(ctx, c)
	if err != nil {
		return err
	}
	defer l.close()
	if err := l.send(hello{Terms: agreed, Part: c.Part, GivesUp: why.Error()}); err != nil {
		return err
	}
	_ = l.receive(new(welcome)) // the hub hangs up once it has read it
	return nil
}

// listen takes in the hub's ticks until the link fails. It takes no lock: on a
// busy machine each wait for one can last longer than a tick, and they add up.
func (p *part) listen(ctx context.Context, l *link) error {
	couriers := p.newCouriers()
	for _, c := range couriers {
		go c.run()
		defer close(c.ticks)
	}
	forLoad := make(chan *tick, tickBacklog)
	go p.load.follow(ctx, forLoad)
	defer close(forLoad)
	for {
		var t tick
		if err := l.receive(&t); err != nil {
			return err
		}
		p.clock.follow(&t, radio.Uptime())
		if t.Due != 0 {
			for _, c := range couriers {
				c.ticks <- &t
			}
		}
		forLoad <- &t
		p.timed.reach(true)
		p.planned.reach(t.Schedule.Planned != 0)
		p.begun.reach(t.Schedule.Zero != 0)
		p.over.reach(t.Over)
		p.released.reach(t.Released)
	}
}
