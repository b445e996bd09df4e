package emu

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
)

const (
	// notice is how far ahead the hub fixes a time, so that every part hears of it first.
	notice = 200 * time.Millisecond
	// floorsPerTick lets a part that rejoins catch up at a million floors a second.
	floorsPerTick = 20_000
	inboxLength   = 256
	forever       = time.Duration(math.MaxInt64 / 2)
)

// hub is the goroutine that plays the air and takes in the parts' news. It leaves the records to their clerk.
type hub struct {
	*Config
	district *district.District
	terms    terms
	run      string
	born     time.Duration // uptime
	flip     Switch

	calls chan call
	inbox chan message
	seats []*seat
	paths switchboard

	schedule schedule
	over     bool
	air      *air
	stills   *sync.Pool
	played   []int   // by device
	floors   []floor // all that have been raised, if there are other parts to tell

	cluster     Cluster
	clusterFile *clusterWriter
	records     *records      // nil in an idle run
	shownAt     time.Duration // of the last line of progress, on the hub's clock
	failures    []error
}

func newHub(c *Config, d *district.District, t terms, flip Switch) (h *hub, err error) {
	h = &hub{
		Config: c, district: d, terms: t, run: rand.Text(), born: radio.Uptime(), flip: flip,
		calls: make(chan call), inbox: make(chan message, inboxLength),
		schedule: schedule{End: forever}, air: newAir(d.Scenario), stills: newStills(d.Scenario), played: make([]int, d.Devices()),
		cluster: Cluster{Devices: make([]Device, d.Devices())},
	}
	for number, devices := range c.shares() {
		h.seats = append(h.seats, &seat{number: number, share: devices})
	}
	// Scripts wait for this file, and must not find an earlier run's.
	if err := os.Remove(filepath.Join(c.Out, clusterFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if !c.Idle {
		h.schedule.End = d.Duration()
		if h.records, err = newRecords(c, d); err != nil {
			return nil, err
		}
	}
	h.clusterFile = newClusterWriter(c.Out)
	return h, nil
}

func (h *hub) clock() time.Duration { return radio.Uptime() - h.born }

// now returns the scenario's time, once Zero is fixed.
func (h *hub) now() time.Duration { return h.clock() - h.schedule.Zero }

func (h *hub) begun() bool { return h.schedule.Zero != 0 }

// behind is how much of the air is due and has not been played.
func (h *hub) behind() time.Duration { return h.now() - h.air.Now() }

// hopelesslyLate reports whether reads end before the air has come to their start. Their figures then say nothing of Cairn.
func (h *hub) hopelesslyLate() bool { return !h.over && h.behind() > h.district.ReadDeadline() }

// play returns when every part that is present has sent its last records.
func (h *hub) play(ctx context.Context, interrupt <-chan struct{}) error {
	defer func() {
		for _, s := range h.seats {
			if s.link != nil {
				close(s.ticks)
			}
		}
	}()
	timer := time.NewTimer(0)
	for !h.over || !h.allSeats(func(s *seat) bool { return s.link == nil }) {
		select {
		case <-timer.C:
			// Frames that have arrived belong to this tick.
			for range len(h.inbox) {
				h.take(<-h.inbox)
			}
			timer.Reset(h.tick())
		case m := <-h.inbox:
			h.take(m)
		case c := <-h.calls:
			if err := h.admit(ctx, c); err != nil {
				return err
			}
		case <-interrupt:
			if interrupt = nil; !h.begun() {
				return ErrInterrupted
			}
			if h.records != nil && h.hopelesslyLate() {
				h.say("stopping with no report, since the lab is %.0f s behind", h.behind().Seconds())
				return ErrInterrupted
			}
			h.say("stopping")
			h.schedule.End = min(h.schedule.End, max(h.now(), 0)+notice)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// tick does what is due, sends every part a tick, and returns the wait for the next.
func (h *hub) tick() time.Duration {
	if !h.begun() {
		h.prepare()
	}
	due := h.schedule.Zero + h.air.Now() + medium.Tick
	stepped := h.begun() && !h.over && h.clock() >= due
	var probes []record.Op
	if stepped {
		probes = h.step()
	}
	var outcome *still
	if stepped && h.air.mesh == nil {
		outcome = h.air.keep(h.stills, len(h.seats))
	}
	for _, s := range h.seats {
		if s.link == nil {
			if outcome != nil {
				outcome.release()
			}
			continue
		}
		t := &tick{Schedule: h.schedule, Over: h.over, Released: s.done, air: outcome}
		if stepped {
			if t.Due, t.Probes = due, probes; outcome == nil { // a mesh cannot be copied
				new(sorter).fill(t, h.air, s.share)
			}
		}
		t.Floors = h.floors[s.floorsSent:min(s.floorsSent+floorsPerTick, len(h.floors))]
		s.floorsSent += len(t.Floors)
		t.Level, t.Sent = s.floorsSent == len(h.floors), h.clock()
		// The hub's own part is waited for: it falls this far behind only when the whole machine has slept.
		if s.link.remote && len(s.ticks) == cap(s.ticks) {
			h.vacate(s, errors.New("it has stopped reading"))
		} else {
			s.ticks <- t
		}
	}
	if stepped && h.records != nil {
		h.records.airLate.add(h.clock() - due)
	}
	h.showProgress()
	if !h.begun() || h.over {
		return medium.Tick
	}
	return min(h.air.Now()+medium.Tick-h.now(), medium.Tick)
}

// prepare fixes the schedule as the parts get ready. The seeded items must be of
// age 0 at time 0, so that time is planned before the devices' clocks start.
func (h *hub) prepare() {
	if h.schedule.Planned == 0 && h.allSeats(func(s *seat) bool { return s.startsIn > 0 }) {
		for _, s := range h.seats {
			h.schedule.Planned = max(h.schedule.Planned, h.clock()+s.startsIn)
		}
		h.say("the run begins in about %.0f s", (h.schedule.Planned - h.clock()).Seconds())
	}
	if !h.allSeats(func(s *seat) bool { return s.ready }) || h.clock()+notice+medium.Tick < h.schedule.Planned {
		return
	}
	h.schedule.Zero = max(h.schedule.Planned, h.clock()+notice)
	h.cluster.StartedUnixMs = time.Now().Add(-h.now()).UnixMilli()
	h.clusterFile.write(h.cluster)
	h.say("all %d devices answer; they are listed in %s", h.district.Devices(), filepath.Join(h.Out, clusterFile))
	if h.records != nil {
		h.records.begin(h.schedule.Zero-h.schedule.Planned, h.air)
	}
	if h.Watcher != nil {
		h.Watcher.Started(h.district, h.cluster, h.flip)
	}
}

// step plays one tick of the air, and returns any spot checks that are due.
func (h *hub) step() (probes []record.Op) {
	h.air.step()
	h.over = h.air.Now() >= h.schedule.End
	if h.records == nil {
		return nil
	}
	var parts []presence
	for _, s := range h.seats {
		parts = append(parts, presence{s.end, s.ready, s.from, s.lostAt})
	}
	h.records.step(h.air, h.schedule.End, parts)
	h.over = h.over && h.records.settled.Load()
	for range len(h.records.probes) {
		if probe := <-h.records.probes; h.air.Now() < h.schedule.End {
			probes = append(probes, probe)
		}
	}
	return probes
}

// abandon closes the files of a run that failed with err.
func (h *hub) abandon(err error) error {
	err = errors.Join(err, h.clusterFile.close())
	if h.records != nil {
		err = errors.Join(err, h.records.abandon())
	}
	return err
}

// failure sums up what failed besides the promises.
func (h *hub) failure() error {
	if len(h.failures) < 2 {
		return errors.Join(h.failures...)
	}
	return fmt.Errorf("%w (and %d more failures)", h.failures[0], len(h.failures)-1)
}
