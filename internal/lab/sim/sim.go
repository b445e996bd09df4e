package sim

import (
	"cmp"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/report"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/disk/fake"
)

// devicesPerWorker is the fewest devices that are worth a goroutine of their own.
const devicesPerWorker = 16

// Options says how to play a scenario. The zero value plays the product's policy with no files.
type Options struct {
	Dir       string // the run's folder, or "" to keep its records in memory
	Policy    string
	Plain     bool
	Workers   int   // goroutines that step the nodes; 0 for one a core
	InMemory  []int // devices that take their disks for memory
	TableRows int   // as in core.Config
	// From is a folder with the disks to start from, and SaveTo one in which Run leaves them.
	From, SaveTo string
}

// Sim is a district at a moment of virtual time. It is for one goroutine.
type Sim struct {
	*district.District

	// Drop, if set, loses the frames for which it returns true. With more than
	// one worker, it is called for several receivers at once.
	Drop func(frame medium.Delivery, to int) bool
	// Rewrite, if set, gives the packet that arrives in place of one that a device has sent on a link.
	Rewrite func(from int, packet []byte) []byte
	// OnSend, if set, sees every frame that a node hands to its radio.
	OnSend func(from int, frame core.Frame)
	// OnHear, if set, sees every frame that a node is given. It is called as Drop is.
	OnHear func(to int, frame medium.Delivery)
	// OnFault and OnHoldings, if set, see those as they are recorded.
	OnFault    func(device int, kind string)
	OnHoldings func(device int, holdings []core.Holding)
	// QueuesHeld stops all outboxes from trying their writes.
	QueuesHeld bool
	// QueuesLarge lets the writes of WriteLarge wait in the outbox.
	QueuesLarge bool
	// Paths are the scenario's links over IP.
	Paths []*Path

	options     Options
	air         *medium.Medium
	mesh        *medium.Mesh // nil unless the radios are one
	cursor      *mobility.Cursor
	placed      map[int]mobility.Point // devices that have left their paths
	ops         *scenario.OpStream
	closeOps    func() error
	faults      []scenario.Fault    // still to come
	forecasts   []scenario.Forecast // still to come
	clients     *district.Clients
	recorder    *district.Recorder
	digests     digests
	devices     []*device
	reported    []bool // by device: it has something for collect
	workers     *workers
	camp        camp
	calls       uint64        // made so far
	connections core.UplinkID // likewise
	open        int           // calls without an outcome
	finishing   bool
	tally       Tally
	counters    map[string]uint64 // of nodes that have stopped
	err         error
}

// New prepares the devices' disks and starts their nodes, at time 0. The caller must Close the Sim.
func New(sc *scenario.Scenario, options Options) (*Sim, error) {
	d, err := district.New(sc)
	if err != nil {
		return nil, err
	}
	options.Policy = cmp.Or(options.Policy, policy.Default)
	s := &Sim{
		District: d, options: options, air: medium.New(sc.Radio, sc.Devices(), d.Draw("air", 0, 0)),
		cursor: sc.Movement.Cursor(), placed: map[int]mobility.Point{}, faults: sc.Faults, forecasts: sc.Forecasts, clients: d.NewClients(),
		digests: make(digests, len(sc.Items)), reported: make([]bool, sc.Devices()), counters: map[string]uint64{},
	}
	if sc.Radio.UnicastBitsPerS > 0 {
		s.mesh = medium.NewMesh(s.air)
		s.mesh.Intercept = s.hearAtOnce
	}
	for _, l := range sc.Links {
		s.Paths = append(s.Paths, &Path{Link: l})
	}
	positions := s.move()
	goroutines := max(1, min(cmp.Or(options.Workers, runtime.GOMAXPROCS(0)), sc.Devices()/devicesPerWorker))
	if err := s.prepare(goroutines); err != nil {
		if s.recorder != nil {
			err = errors.Join(err, s.recorder.Abandon())
		}
		return nil, err
	}
	s.ops = sc.Ops()
	s.closeOps = sync.OnceValue(s.ops.Close)
	s.workers = startWorkers(goroutines, len(s.devices), func(i int) { s.devices[i].tick() })
	s.recorder.Second(s.air.Totals(), positions)
	s.stepDevices()
	return s, nil
}

func (s *Sim) prepare(goroutines int) error {
	pool := fake.NewPool()
	for i := range s.Devices() {
		s.devices = append(s.devices, newDevice(s, i, pool))
	}
	past, err := s.resume()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(goroutines + 1)
	group.Go(func() (err error) {
		if s.recorder, err = s.NewRecorder(s.options.Dir, s.options.Policy, s.options.Plain, false); err == nil {
			s.recorder.EarlierWrites(past)
		}
		return err
	})
	for i, d := range s.devices {
		group.Go(func() error {
			if s.options.From == "" {
				if err := s.Provision(i, d.disk); err != nil {
					return err
				}
			}
			return d.start()
		})
	}
	return group.Wait()
}

// Now returns the virtual time.
func (s *Sim) Now() time.Duration { return s.air.Now() }

// Node returns a device's node, or nil while it is stopped. Its methods take Clock(device).
func (s *Sim) Node(device int) *core.Node { return s.devices[device].node }

// Awake reports whether a device's node may be looked at: it runs, is not paused, and has not just lost its power.
func (s *Sim) Awake(device int) bool {
	d := s.devices[device]
	return d.node != nil && !d.paused && d.failure == nil
}

// Clock returns the time as a device sees it.
func (s *Sim) Clock(device int) core.Clock { return s.devices[device].clock(s.Now()) }

// Disk returns a device's disk.
func (s *Sim) Disk(device int) *fake.Disk { return s.devices[device].disk }

// Holds returns the versions of an item whose bytes really lie whole on a device's disk.
func (s *Sim) Holds(device, item int) (versions []uint64) {
	bodies, _ := s.InspectWith(device, s.Disk(device), s.digests.of) // a fake disk reads every file that it lists
	for _, body := range bodies {
		if int(body.Item) == item && !body.Bare {
			versions = append(versions, body.Version)
		}
	}
	return versions
}

// Place takes a device off its path and puts it at a point, from the next step on.
func (s *Sim) Place(device int, at mobility.Point) { s.placed[device] = at }

// Err returns what has ruined the run, such as a node's panic. After that, time passes and nothing else happens.
func (s *Sim) Err() error { return s.err }

// RunFor steps through that much virtual time.
func (s *Sim) RunFor(d time.Duration) { s.RunUntil(d, func() bool { return false }) }

// RunUntil steps until done returns true, and reports whether it did so within the limit.
func (s *Sim) RunUntil(limit time.Duration, done func() bool) bool {
	for end := s.Now() + limit; !done(); s.Step() {
		if s.Now() >= end {
			return false
		}
	}
	return true
}

// Step plays one tick: the air, then the operations and nodes, then the faults that are due.
func (s *Sim) Step() {
	if s.air.Step(); s.mesh != nil {
		s.mesh.Step()
	}
	if s.err != nil {
		return
	}
	if !s.finishing {
		for op := range s.ops.Until(s.Now()) {
			s.begin(op)
		}
	}
	wholeSecond := s.Now()%time.Second == 0
	if wholeSecond {
		s.probe()
	}
	s.carry()
	s.carryLAN()
	s.stepDevices()
	s.playForecasts()
	if positions := s.move(); wholeSecond {
		s.recorder.Second(s.air.Totals(), positions)
	}
}

// stepDevices runs the nodes in parallel, and then takes their outputs in
// device order. That order is what makes the history independent of the cores.
func (s *Sim) stepDevices() {
	s.workers.run()
	for i, reported := range s.reported {
		if reported {
			s.reported[i] = false
			s.collect(s.devices[i])
		}
	}
	for ; len(s.faults) > 0 && s.faults[0].At <= s.Now(); s.faults = s.faults[1:] {
		s.Inject(s.faults[0])
	}
}

func (s *Sim) collect(d *device) {
	if out := &d.output; len(out.Frames)+len(out.Holdings)+out.Regroups > 0 {
		for _, frame := range out.Frames {
			if s.OnSend != nil {
				s.OnSend(d.index, frame)
			}
			if s.transmit(d, frame) {
				s.recorder.Sent(s.Now(), d.index, frame.Bytes, frame.Purpose)
			}
		}
		if s.OnHoldings != nil {
			s.OnHoldings(d.index, out.Holdings)
		}
		s.recordLastingDamage(d, out.Holdings)
		s.recorder.Reported(s.Now(), d.index, out.Holdings, out.Regroups)
		clear(out.Frames)
		out.Frames, out.Holdings, out.Regroups = out.Frames[:0], out.Holdings[:0], 0
	}
	s.postToMesh(d)
	s.post(d)
	s.endCalls(d)
	s.handleFailure(d)
}

func (s *Sim) move() []mobility.Point {
	positions := s.cursor.Positions(s.Now())
	for device, at := range s.placed {
		positions[device] = at
	}
	s.air.Move(positions)
	return positions
}

// Finish lets the open calls end, records what is on every disk, and checks the
// run. Calm says that all devices have been together and free of faults for so
// long that everything must have converged and be on two devices.
func (s *Sim) Finish(calm bool) (*report.Report, error) {
	s.finishing = true // under load some call would always be open, and so be left out of the records
	s.RunUntil(max(s.ReadDeadline(), district.WriteWait)+2*district.Patience, func() bool { return s.open == 0 })
	if err := errors.Join(s.err, s.closeOps()); err != nil {
		return nil, err
	}
	if err := s.inspectDisks(); err != nil {
		return nil, err
	}
	for _, d := range s.devices {
		if d.node != nil && !d.paused {
			s.recorder.Group(d.index, d.node.Status(s.Clock(d.index)).Group)
		}
	}
	return report.Finish(s.recorder.Writer, record.Ending{End: record.MsOf(s.Now()), Inspected: true, Calm: calm})
}

// Finished reports whether Finish has been called.
func (s *Sim) Finished() bool { return s.finishing }

func (s *Sim) inspectDisks() error {
	found := make([][]record.Body, len(s.devices))
	var group errgroup.Group
	group.SetLimit(len(s.workers.shares))
	for i := range s.devices {
		group.Go(func() (err error) {
			s.devices[i].completeDiskWork()
			found[i], err = s.InspectWith(i, s.Disk(i), s.digests.of)
			return err
		})
	}
	err := group.Wait()
	for _, body := range slices.Concat(found...) {
		s.recorder.Body(body)
	}
	return err
}

// Counters returns the nodes' counters, summed over devices and restarts. A power loss loses that node's.
func (s *Sim) Counters() map[string]uint64 {
	sum := maps.Clone(s.counters)
	for _, d := range s.devices {
		d.addCounters(sum)
	}
	return sum
}

// Close ends the Sim's goroutines. The records of a run that was not finished are given up.
func (s *Sim) Close() {
	s.workers.stop()
	for _, d := range s.devices {
		d.card.abandon()
	}
	// Finish has reported any error that matters.
	_, _ = s.closeOps(), s.recorder.Abandon()
}
