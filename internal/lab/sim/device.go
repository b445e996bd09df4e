package sim

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/lan"
	"example.com/cairn/internal/device/mesh/overlay"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
)

// maxStepsPerTick keeps time passing even if a node and an instant disk answer each other for ever.
const maxStepsPerTick = 4

// device is one node with its driver. During a tick's parallel part it reads
// the air and touches nothing but its own fields.
type device struct {
	sim        *Sim
	index      int
	node       *core.Node // nil while stopped
	paused     bool
	pausedAt   time.Duration
	wake       time.Duration
	skew       time.Duration
	left       int // frames that the node has not been told of
	heard      []medium.Delivery
	ears       ears
	linkEvents []linkEvent
	unlinked   bool
	ends       map[core.UplinkID]*connection // of which this device has an end that was opened in this run
	port       port
	noRadio    bool
	mesh       *virtualRadio // nil unless it runs on one
	unsent     []*Call
	waiting    []*Call
	hungUp     []hangUp // that the node has yet to notice
	refusals   []refusal
	queue      queue
	ended      []*Call     // for collect
	output     core.Output // for collect
	failure    error       // for collect: errPowerLoss, or a panic
	identity   *identity.Identity
	disk       *fake.Disk
	card       card
	spoilt     map[item.Key]item.Key // chunks that were damaged, and whose they are
	starts     int
	doomed     bool  // its power is set to fail
	refusal    error // of its last start
}

func newDevice(s *Sim, index int, pool *fake.Pool) *device {
	random := rand.New(rand.NewPCG(s.Draw("ears", index, 0), 0))
	return &device{sim: s, index: index, noRadio: s.Device(index).NoRadio, identity: s.Identities[index], disk: pool.NewDisk(s.Draw("tears", index, 0)), card: card{syncTime: s.SyncTime()},
		ears: ears{random: random}, queue: queue{folder: pool.NewDisk(s.Draw("tears", index, 1)), calls: map[string]*Call{}}}
}

func (d *device) clock(now time.Duration) core.Clock {
	return core.Clock{Running: now, Wall: district.Wall(now + d.skew)}
}

// start returns the node's reason for not starting. A power loss or a panic ends up in failure.
func (d *device) start() error {
	defer d.catch()
	s := d.sim
	d.starts++
	clock := d.clock(s.Now())
	var findsWithin time.Duration
	if s.mesh != nil && !d.noRadio {
		findsWithin = overlay.FindsWithin
	}
	node, err := core.Start(core.Config{
		Identity: d.identity, Disk: d.disk, Template: s.Template(d.index), Seed: s.Secret("node", d.index, d.starts),
		BudgetBytes: s.Device(d.index).CopyBudgetBytes, NoRadio: d.noRadio, Links: d.expectLAN(s.expectedLinks(d.index)), BitsPerSecond: s.Radio.BitsPerS, Policy: s.options.Policy, Plain: s.options.Plain,
		InMemory: slices.Contains(s.options.InMemory, d.index), TableRows: s.options.TableRows, FindsWithin: findsWithin,
	}, clock)
	if err != nil {
		return err
	}
	node.Fix(clock, s.air.Fix(d.index))
	if d.node, d.wake = node, 0; findsWithin > 0 {
		d.startMesh(s.Now())
	}
	d.ends, d.port.finder, d.port.path = map[core.UplinkID]*connection{}, lan.Finder{Self: d.member()}, nil
	return nil
}

// catch is deferred around every call into a node.
func (d *device) catch() {
	switch cause := recover().(type) {
	case nil:
		return
	case fake.PowerLoss:
		d.failure = errPowerLoss
	default:
		d.failure = fmt.Errorf("%s panicked at %v: %v\n%s", d.identity.Device, d.sim.Now(), cause, debug.Stack())
	}
	d.sim.reported[d.index] = true
}

// tick gives the node what has come since the last tick, and steps it if there was anything or it asked to be woken.
func (d *device) tick() {
	if d.node == nil {
		return
	}
	defer d.catch()
	air := d.sim.air
	now := air.Now()
	atOnce := d.hearsAtOnce()
	if !d.noRadio {
		d.listen(now)
	}
	d.left += air.Left(d.index)
	fixDue := air.FixDue(d.index)
	if fixDue || d.impatient() { // once a second will do for the others
		d.giveUpCalls(now)
	}
	if d.paused {
		return
	} else if d.mesh != nil {
		d.tendMesh(now, atOnce)
	}
	due := d.card.work != nil && d.workDisk(now) || len(d.unsent)+len(d.hungUp)+len(d.refusals) > 0 || len(d.heard)+len(d.linkEvents) > 0 || d.left > 0 || d.wake <= now
	if !due && !fixDue {
		return
	}
	d.node.DriveDisk(true)
	d.sendCalls(now)
	clock := d.clock(now)
	if fixDue {
		d.node.Fix(clock, air.Fix(d.index))
	}
	if d.tendOutbox() || due {
		d.step(clock)
	}
	d.tellRefusals(now)
	d.driveSlowDisk()
}

// driveSlowDisk is for a script that calls the node between ticks. Only an instant disk has then done its part on return.
func (d *device) driveSlowDisk() { d.node.DriveDisk(d.card.syncTime > 0 || d.card.work != nil) }

func (d *device) step(clock core.Clock) {
	for _, frame := range d.heard {
		if d.sim.OnHear != nil {
			d.sim.OnHear(d.index, frame)
		}
		d.node.Hear(clock, frame.Bytes)
	}
	d.tellLinks(clock)
	if d.left > 0 {
		d.node.Left(d.left)
		d.left = 0
	}
	for range maxStepsPerTick {
		if d.take(d.node.Step(clock)); !d.workDisk(clock.Running) {
			return
		}
	}
	d.wake = clock.Running
}

func (d *device) take(out *core.Output) {
	d.wake = out.Wake
	for i := range out.Reads {
		d.readAnswered(&out.Reads[i])
	}
	for i := range out.Writes {
		d.writeAnswered(&out.Writes[i])
	}
	if len(out.Frames)+len(out.Packets)+len(out.Holdings)+out.Regroups > 0 {
		d.output.Packets = append(d.output.Packets, out.Packets...)
		d.output.Frames, d.output.Holdings = append(d.output.Frames, out.Frames...), append(d.output.Holdings, out.Holdings...)
		d.output.Regroups += out.Regroups
		d.sim.reported[d.index] = true
	}
}

func (d *device) addCounters(sum map[string]uint64) {
	if d.node != nil && d.failure == nil {
		for name, n := range d.node.Status(d.clock(d.sim.Now())).Counters {
			sum[name] += n
		}
	}
}
