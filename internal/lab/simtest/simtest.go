// Package simtest lets a test script a few simulated devices, and fails it when something unexpected happens.
package simtest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// Spacings of a Row, for the default radio.
const (
	Together = 10  // everyone hears everyone
	Hop      = 100 // each device hears only the next
)

// Away is out of range of any Row.
var Away = mobility.Point{Y: 2000}

// Row returns so many devices in a line, and an item of each size. Device 0 owns the items, and device 1 has their backups.
func Row(devices int, spacingM float64, sizes ...int) *scenario.Scenario {
	sc := &scenario.Scenario{Settings: scenario.DefaultSettings("story", 3600)}
	for device := range devices {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: spacingM * float64(device)})...)
	}
	for n, size := range sizes {
		sc.Items = append(sc.Items, scenario.Item{Name: fmt.Sprint("hazards/", n), Bytes: size, Exists: true})
	}
	return sc
}

// Script is a simulation under a test's control. A client has the number of the device that it sits at.
type Script struct {
	*sim.Sim
	T testing.TB

	breaches *[]*Breach
}

// Start starts the devices. The checker judges the script when its test ends, unless End or EndTogether has had it do so.
func Start(t testing.TB, sc *scenario.Scenario, options sim.Options) Script {
	t.Helper()
	s, err := sim.New(sc, options)
	if err != nil {
		t.Fatal(err)
	}
	script := Script{s, t, new([]*Breach)}
	// Package testing keeps a parallel test's cleanups until the process ends, and with them whatever they can reach.
	t.Cleanup(func() { *s = sim.Sim{} })
	t.Cleanup(script.Close)
	return script
}

// Begin starts the devices, and gives them ten seconds to meet.
func Begin(t testing.TB, sc *scenario.Scenario) Script {
	t.Helper()
	s := Start(t, sc, sim.Options{})
	s.RunFor(10 * time.Second)
	return s
}

// BeginOnDemand is Begin for devices that fetch only what they read or keep, so that all transfers are the test's.
func BeginOnDemand(t testing.TB, sc *scenario.Scenario) Script {
	t.Helper()
	s := Start(t, sc, sim.Options{Policy: "lru"})
	s.RunFor(10 * time.Second)
	return s
}

// Status returns what a running device says of itself.
func (s Script) Status(device int) core.Status { return s.Node(device).Status(s.Clock(device)) }

// Expect waits for a call, which must end in one of the outcomes.
func (s Script) Expect(c *sim.Call, outcomes ...record.Outcome) *sim.Call {
	s.T.Helper()
	if !slices.Contains(outcomes, s.Await(c).Outcome) {
		s.T.Fatalf("at %v, the %v of item %d on device %d ended %v, want %v (%v)", s.Now(), c.Kind, c.Item, c.Device, c.Outcome, outcomes, s.Err())
	}
	return c
}

// Edit starts a small change to an item.
func (s Script) Edit(device, item int) *sim.Call { return s.Write(device, device, item, 100) }

// Save makes a small change to an item, which must be saved.
func (s Script) Save(device, item int) *sim.Call {
	s.T.Helper()
	return s.Expect(s.Edit(device, item), record.Saved)
}

// Get reads an item, which must give a version.
func (s Script) Get(device, item int) *sim.Call {
	s.T.Helper()
	return s.Expect(s.Read(device, device, item), record.OK)
}

// ReadPatiently starts a read with so long a wait that a few lost frames do not decide it.
func (s Script) ReadPatiently(device, item int) *sim.Call {
	read := s.Read(device, device, item)
	read.ReadRequest.Wait = 30 * time.Second
	return read
}

// Holders returns the devices, running or not, on whose disks a version really lies.
func (s Script) Holders(item int, version uint64) (devices []int) {
	for device := range s.Devices() {
		if slices.Contains(s.Holds(device, item), version) {
			devices = append(devices, device)
		}
	}
	return devices
}

// Flush syncs every file of a device, so that a kill tears none of its copies.
func (s Script) Flush(device int) {
	s.T.Helper()
	folder := s.Disk(device)
	files, err := folder.List()
	for _, file := range files {
		err = errors.Join(err, folder.Sync(file.Name))
	}
	if err := errors.Join(err, folder.SyncDir()); err != nil {
		s.T.Fatal(err)
	}
}

// Within fails unless something comes true in time. It looks five times a second.
func (s Script) Within(limit time.Duration, what string, happened func() bool) {
	s.T.Helper()
	const lookEvery = 200 * time.Millisecond
	for end := s.Now() + limit; !happened(); s.RunFor(lookEvery) {
		if s.Now()+lookEvery > end {
			s.T.Fatalf("at %v, after %v, it is still not true that %s (%v)", s.Now(), limit, what, s.Err())
		}
	}
}
