// Package node runs the core as a real device, with a disk, a radio and clocks.
//
// There is no loop and no ticker. Whoever has something for the core (the
// radio, a request, or the timer that the core asked for) takes the lock, hands
// it over and runs one step. Writes and syncs run without the lock, one batch at a time.
package node

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/storage/disk"
)

// The core is built for a radio that ticks. Its timer fires a little after a
// tick, so that a batch usually comes first and one wake-up serves both.
const (
	tick      = 20 * time.Millisecond
	tickGrace = 6 * time.Millisecond
)

// longestSleep bounds how late the core notices a suspend, which Go's timers do not count.
const longestSleep = 10 * time.Second

// noteDevicesEvery is how often the core notes who has been heard of.
const noteDevicesEvery = 2 * time.Second

// Config describes a device.
type Config struct {
	Identity      *identity.Identity
	DataDir       string
	RevokedDir    string // for a copy of the revocation that outlives DataDir; empty for none
	BudgetBytes   int64
	BitsPerSecond int
	Policy        string
	Plain         bool
	NoRadio       bool               // it has only links
	FindsWithin   time.Duration      // as in core.Config
	Links         core.ExpectedLinks // that Link will keep up
	ClockStops    bool               // see core.Config
	NoOutbox      bool               // as in core.Config
	Unwatched     bool               // no lab checks what it holds
	HeedsMemory   bool               // it takes no backups if its folder is only in memory
	Skew          time.Duration      // of the wall clock, until the radio says otherwise

	WithholdPosition bool // see core.Config
}

// Device is a core with its disk. It is safe for concurrent use.
type Device struct {
	places namedPlaces

	identity *identity.Identity
	dir      *disk.Dir
	folder   disk.FS    // the view of dir that the core has
	hasty    disk.Hasty // the same for the core, which reads under the lock
	writer   sync.WaitGroup
	staging  sync.Mutex // see Stage
	inMemory bool
	noRadio  bool
	stopped  chan struct{} // closed when Run has returned

	mu        sync.Mutex
	core      *core.Node
	radio     radio.Radio // nil unless Run is running; without it the core never steps
	skew      time.Duration
	timer     *time.Timer
	lastInput time.Duration
	lastHeard time.Duration
	lastNoted time.Duration
	lateDrops uint64
	forged    uint64
	links     links
	spare     spareList
	output    radio.Output
	lastID    uint64
	reads     map[uint64]chan core.ReadResult
	writes    map[uint64]chan core.WriteResult
	settled   []core.WriteResult // of queued writes
	settling  chan struct{}      // has a token if there are new ones
	diskWaits []*diskWait
	imported  bool
	news      chan struct{} // closed when there is news; nil if nobody waits for it

	ownBattery, toldBattery *core.Battery // the latest readings, or nil
	unreadBatteries         []string
	outbox                  *outbox.Outbox // nil until FollowOutbox
}

// Open locks a data folder and starts the core on it.
func Open(config Config) (*Device, error) {
	return open(config, bootID(), asItIs)
}

func asItIs(folder disk.FS) disk.FS {
	return folder
}

func open(config Config, boot string, view func(disk.FS) disk.FS) (*Device, error) {
	dir, err := disk.Open(config.DataDir)
	if err != nil {
		return nil, err
	}
	d := &Device{
		identity: config.Identity, dir: dir, folder: view(dir), skew: config.Skew, noRadio: config.NoRadio, stopped: make(chan struct{}),
		reads: map[uint64]chan core.ReadResult{}, writes: map[uint64]chan core.WriteResult{}, settling: make(chan struct{}, 1),
	}
	d.hasty.FS, d.inMemory = d.folder, config.HeedsMemory && disk.InMemory(config.DataDir)
	start := core.Config{
		Identity: config.Identity, Disk: &d.hasty, BudgetBytes: config.BudgetBytes,
		BitsPerSecond: config.BitsPerSecond, Policy: config.Policy, Plain: config.Plain, ClockStops: config.ClockStops, Boot: boot,
		Stamp: dir.Stamp, Unwatched: config.Unwatched, NoOutbox: config.NoOutbox, NoRadio: config.NoRadio, FindsWithin: config.FindsWithin, Links: config.Links, InMemory: d.inMemory, WithholdPosition: config.WithholdPosition,
	}
	rand.Read(start.Seed[:])
	if d.core, err = core.Start(start, d.clock()); err != nil {
		return nil, errors.Join(err, dir.Close())
	}
	if config.BudgetBytes != core.LastBudget {
		d.core.NoteBudget()
	}
	if config.RevokedDir != "" {
		d.takeSpareList(config.RevokedDir)
	}
	return d, nil
}

// OpenStopped opens the folder of a device that is not running, for an import. It has the copy budget of the last run.
// It names no boot, so that the device's next start still notices one.
func OpenStopped(id *identity.Identity, dataDir string) (*Device, error) {
	return open(stoppedConfig(id, dataDir), "", asItIs)
}

// Inspect is OpenStopped for an export. It shows what the device would have after a start, and changes nothing in the folder.
func Inspect(id *identity.Identity, dataDir string, clockStops bool) (*Device, error) {
	config := stoppedConfig(id, dataDir)
	config.ClockStops = clockStops
	return open(config, bootID(), disk.Draft)
}

func stoppedConfig(id *identity.Identity, dataDir string) Config {
	return Config{Identity: id, DataDir: dataDir, BudgetBytes: core.LastBudget, BitsPerSecond: core.DefaultBitsPerSecond, NoOutbox: true}
}

// Close makes everything durable and unlocks the folder. Run must have returned.
func (d *Device) Close() error {
	d.writer.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.core.NoteDevices(d.clock(), true)
	err := d.core.Close(d.clock())
	if !d.imported {
		err = nil // all that anybody was told is durable, and a disk that takes no more can still be served and exported
	}
	return errors.Join(err, d.dir.Close())
}

// Run keeps the device on the air until ctx ends or the radio fails, and closes the radio. A device runs only once.
func (d *Device) Run(ctx context.Context, r radio.Radio) error {
	defer close(d.stopped)
	closeRadio := sync.OnceFunc(func() { r.Close() })
	defer closeRadio()
	defer context.AfterFunc(ctx, closeRadio)()
	d.do(func(core.Clock) {
		d.radio, d.timer = r, time.AfterFunc(longestSleep, d.wake)
		d.hasty.Hurry()
		d.core.DriveDisk(true)
	})
	defer d.do(func(core.Clock) { d.radio = nil; d.timer.Stop() })
	for {
		in, err := r.Receive()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		d.take(in)
	}
}

func (d *Device) clock() core.Clock {
	// Round(0) drops the monotonic reading, which would hide jumps of the wall clock.
	return core.Clock{Running: radio.Uptime(), Wall: time.Now().Round(0).Add(d.skew)}
}

// do gives the core something, and steps it.
func (d *Device) do(give func(core.Clock)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	clock := d.clock()
	give(clock)
	d.step(clock)
}

// look asks the core something that needs no step.
func look[T any](d *Device, ask func(core.Clock) T) T {
	d.mu.Lock()
	defer d.mu.Unlock()
	return ask(d.clock())
}

func (d *Device) wake() { d.do(func(core.Clock) {}) }

func (d *Device) take(in *radio.Input) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.skew, d.lastInput = in.Skew, in.At
	clock := d.clock()
	d.lateDrops += uint64(in.Late)
	if d.forged += uint64(in.Forged); in.Forged > 0 {
		d.lastHeard = clock.Running
	}
	if in.Group != 0 {
		d.core.AssignGroup(in.Group, in.HearsPart, in.Apart)
	}
	if in.Rate > 0 {
		d.core.SetRate(in.Rate)
	}
	if in.Left > 0 {
		d.core.Left(in.Left)
	}
	if clock.Running-in.At > radio.MaxFrameWait {
		d.lateDrops += uint64(len(in.Frames))
	} else {
		if in.HasFix {
			d.core.Fix(clock, in.Fix)
		}
		if d.noRadio { // the lab gives every device one
			in.Frames = nil
		}
		for _, frame := range in.Frames {
			d.core.Hear(clock, frame)
			d.lastHeard = clock.Running
		}
	}
	d.step(clock)
}

func (d *Device) step(clock core.Clock) {
	defer d.startDiskWork()
	if d.radio == nil {
		return
	}
	if clock.Running >= d.lastNoted+noteDevicesEvery {
		d.lastNoted = clock.Running
		d.core.NoteDevices(clock, false)
		d.tellOutbox()
	}
	d.keepSpareList(clock.Running)
	out := d.core.Step(clock)
	// The radio comes first, so that the lab has heard of a holding before any client has.
	d.output = radio.Output{Frames: out.Frames, Holdings: out.Holdings, Regroups: out.Regroups, At: clock.Running}
	if !d.output.Empty() {
		_ = d.radio.Send(&d.output) // a broken radio also fails Receive, which ends Run
	}
	d.links.send(out.Packets)
	for _, result := range out.Reads {
		answer(d.reads, result.ID, result)
	}
	for _, result := range out.Writes {
		if outbox.Owns(result) {
			d.settle(result)
		} else {
			answer(d.writes, result.ID, result)
		}
	}
	if out.News && d.news != nil {
		close(d.news)
		d.news = nil
	}
	d.setTimer(clock.Running, out.Wake)
}

func (d *Device) setTimer(now, wake time.Duration) {
	wake = min(max(wake, now), now+longestSleep)
	ticks := (wake - d.lastInput + tick - 1) / tick
	d.timer.Reset(d.lastInput + ticks*tick + tickGrace - now)
}
