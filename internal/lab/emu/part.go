package emu

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/lab/district"
)

const measureEvery = 5 * time.Second

// part runs one machine's share of the devices.
type part struct {
	*Config
	district *district.District
	folder   *folder
	terms    terms

	first   int
	devices []*device
	named   map[string]*device

	clock    clock
	outbox   outbox
	launcher *launcher
	paths    []*path
	client   *client
	load     *load
	stop     context.CancelCauseFunc
	closing  atomic.Bool // the devices are being stopped for good, which is no fault

	// The stages that the hub's ticks announce, in order.
	timed, level, planned, begun, over, released stage
}

// stage is closed when the run has reached it.
type stage chan struct{}

// reach is for one goroutine.
func (s stage) reach(reached bool) {
	select {
	case <-s:
	default:
		if reached {
			close(s)
		}
	}
}

func newPart(c *Config, d *district.District, f *folder, t terms) *part {
	own := c.shares()[c.Part]
	p := &part{
		Config: c, district: d, folder: f, terms: t, first: own.first, named: map[string]*device{},
		timed: make(stage), level: make(stage), planned: make(stage), begun: make(stage), over: make(stage), released: make(stage),
	}
	for number := own.first; number < own.end; number++ {
		d := &device{part: p, number: number, name: p.district.NameOf(number)}
		p.devices, p.named[d.name] = append(p.devices, d), d
	}
	p.client = newClient(p)
	p.load = &load{part: p, clients: d.NewClients()}
	return p
}

// device returns nil for another part's device.
func (p *part) device(number int) *device {
	if number < p.first || number >= p.first+len(p.devices) {
		return nil
	}
	return p.devices[number-p.first]
}

// eachDevice calls do for every device, so many at a time, until one fails or
// ctx ends. A step that takes long shows how far it has come.
func (p *part) eachDevice(ctx context.Context, doing string, workers int, do func(*device) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	shown := time.Now()
	for i, d := range p.devices {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return do(d)
		})
		if time.Since(shown) > 2*time.Second && ctx.Err() == nil {
			p.say("%s: %d of %d", doing, i+1, len(p.devices))
			shown = time.Now()
		}
	}
	return group.Wait()
}

// play takes the part through a run that it has been welcomed to.
func (p *part) play(ctx context.Context, l *link, w welcome) error {
	if err := p.district.Enrol(w.Run); err != nil {
		return err
	}
	ctx, p.stop = context.WithCancelCause(ctx)
	var talking sync.WaitGroup
	talking.Go(func() { p.stop(fmt.Errorf("lost the hub: %w", p.listen(ctx, l))) })
	talking.Go(func() {
		every := flushEvery
		if p.BareHub {
			every = bareFlushEvery
		}
		if await(ctx, p.timed) == nil {
			p.stop(fmt.Errorf("lost the hub: %w", p.outbox.flush(ctx, l, &p.clock, every)))
		}
	})
	err := p.takePart(ctx, w)
	p.stop(nil)
	l.close()
	talking.Wait()
	// A part that fails keeps its disks: it may be started again, and rejoin with them.
	if !p.KeepData && (err == nil || p.Part == 0) {
		p.say("deleting the data folders")
		err = errors.Join(err, p.folder.remove())
	}
	return err
}

func (p *part) takePart(ctx context.Context, w welcome) (err error) {
	release, err := p.prepareDisks(ctx, w)
	defer release()
	if err != nil {
		return err
	}
	closePaths, err := p.openPaths(ctx)
	defer closePaths()
	if err != nil {
		return err
	}
	if p.launcher, err = newLauncher(p, w.Rejoin); err != nil {
		return err
	}
	err = p.runDevices(ctx, w)
	p.stopDevices()
	if err = errors.Join(err, p.launcher.close()); err != nil {
		return err
	}
	if !p.Idle {
		if err := p.inspectDisks(ctx); err != nil {
			return err
		}
	}
	p.outbox.add(func(n *news) { n.Done = true })
	return await(ctx, p.released)
}

// startingTime estimates generously how long the devices need to open their stores.
func (p *part) startingTime() time.Duration {
	each := 40*time.Millisecond + time.Duration(len(p.district.Items))*10*time.Microsecond
	return 500*time.Millisecond + each*time.Duration(len(p.devices))/time.Duration(runtime.GOMAXPROCS(0))
}

func (p *part) runDevices(ctx context.Context, w welcome) (err error) {
	p.outbox.add(func(n *news) { n.StartsIn = p.startingTime() })
	if err := errors.Join(await(ctx, p.level), await(ctx, p.planned)); err != nil {
		return context.Cause(ctx)
	}
	if !p.Idle {
		p.load.ops = p.district.Ops()
		defer func() { err = errors.Join(err, p.load.ops.Close()) }()
		p.load.skip(p.clock.now())
	}
	scripts := p.newScripts(w.Played)
	p.say("starting %d devices", len(p.devices))
	err = p.eachDevice(ctx, "starting devices", 2*runtime.GOMAXPROCS(0), func(d *device) error {
		return scripts[d.number-p.first].boot(ctx, p.clock.now())
	})
	if err != nil {
		return err
	}
	p.announce(w.Rejoin)
	if err := await(ctx, p.begun); err != nil {
		return err
	}

	playing, stopPlaying := context.WithCancel(ctx)
	var players sync.WaitGroup
	for _, s := range scripts {
		players.Go(func() { s.play(playing) })
	}
	if !p.Idle {
		players.Go(func() { p.load.play(playing) })
		players.Go(func() { p.playForecasts(playing) })
		players.Go(func() { p.measure(playing) })
	}
	err = await(ctx, p.over)
	stopPlaying()
	players.Wait()
	p.load.requests.Wait()
	if err == nil && !p.Idle {
		p.reportGroups(ctx)
	}
	return err
}

// announce tells the hub that the devices answer. After a rejoin, the operations up to now are the hub's to record.
func (p *part) announce(rejoin bool) {
	r := new(ready)
	if rejoin && !p.Idle {
		r.From = (p.clock.now() + notice).Truncate(time.Millisecond)
		p.load.skip(r.From)
	}
	for _, d := range p.devices {
		r.Devices = append(r.Devices, d.describe())
	}
	p.outbox.add(func(n *news) { n.Ready = r })
}

func (p *part) measure(ctx context.Context) {
	for nap.For(ctx, measureEvery) {
		for _, d := range p.devices {
			d.measure()
		}
	}
}

// stopDevices kills rather than asks, so that the disks are inspected as a crash would leave them.
func (p *part) stopDevices() {
	p.closing.Store(true)
	var stopping sync.WaitGroup
	for _, d := range p.devices {
		stopping.Go(func() {
			d.faulting.Lock()
			defer d.faulting.Unlock()
			d.kill()
		})
	}
	stopping.Wait()
	p.client.transport.CloseIdleConnections()
}
