package stories

import (
	"os"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/policy"
)

// The cast. Every item starts on the owner and on the device nearest to it.
const (
	owner = iota
	backup
	colleague
	newcomer
)

// The first item of a story.
const note, theMap = 0, 0

// Places that are out of each other's range, which is 150 m.
var (
	camp    = mobility.Point{}
	harbour = mobility.Point{X: 2000}
	hill    = mobility.Point{Y: 2000}
)

// story is a simulation that fails its test when something unexpected happens.
type story struct {
	*sim.Sim
	t *testing.T
}

// crew returns so many devices in a row at the camp, 10 m apart, with one item of each size.
func crew(devices int, sizes ...int) *scenario.Scenario {
	sc := &scenario.Scenario{Settings: scenario.DefaultSettings("story", 3600)}
	for device := range devices {
		sc.Movement = append(sc.Movement, mobility.Still(beside(camp, device))...)
	}
	for n, size := range sizes {
		sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: "hazards/north-quay-" + string(rune('a'+n)), Bytes: size, Exists: true})
	}
	return sc
}

func beside(place mobility.Point, device int) mobility.Point {
	return place.Add(mobility.Point{X: 10 * float64(device)})
}

// begin starts a story, and gives its devices ten seconds to meet.
func begin(t *testing.T, sc *scenario.Scenario) story {
	t.Helper()
	return beginUnder(t, policy.Default, sc)
}

func beginUnder(t *testing.T, policy string, sc *scenario.Scenario) story {
	t.Helper()
	s, err := sim.New(sc, sim.Options{Policy: policy})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	s.RunFor(10 * time.Second)
	return story{s, t}
}

func long(t *testing.T) {
	if os.Getenv("CAIRN_LONG") == "" {
		t.Skip("set CAIRN_LONG=1 to run it")
	}
}

// walk moves devices to a place, and gives them time to notice.
func (s story) walk(to mobility.Point, devices ...int) {
	for _, device := range devices {
		s.Place(device, beside(to, device))
	}
	s.RunFor(15 * time.Second)
}

func (s story) setClock(device int, offBy time.Duration) {
	s.Inject(scenario.Fault{Kind: scenario.Skew, Device: device, Skew: offBy})
}

// become restarts a device with an empty disk and another's identity file.
func (s story) become(device, other int) {
	s.Play(device, scenario.Kill)
	s.Inject(scenario.Fault{Kind: scenario.Become, Device: device, Arg: int64(other)})
	s.Play(device, scenario.Start)
}

func (s story) status(device int) core.Status { return s.Node(device).Status(s.Clock(device)) }

// expect waits for a call, which must end in one of the outcomes.
func (s story) expect(c *sim.Call, outcomes ...record.Outcome) *sim.Call {
	s.t.Helper()
	if !slices.Contains(outcomes, s.Await(c).Outcome) {
		s.t.Fatalf("at %v, the %v of item %d on device %d ended %v, want %v (%v)", s.Now(), c.Kind, c.Item, c.Device, c.Outcome, outcomes, s.Err())
	}
	return c
}

// edit starts a small change to an item, for the client that sits at a device.
func (s story) edit(device, item int) *sim.Call { return s.Write(device, device, item, 100) }

func (s story) save(device, item int) *sim.Call {
	s.t.Helper()
	return s.expect(s.edit(device, item), record.Saved)
}

// read has the client that sits at a device read an item.
func (s story) read(device, item int) *sim.Call {
	s.t.Helper()
	return s.expect(s.Read(device, device, item), record.OK)
}

// expectToRead checks that each of the devices gives the bytes of a write.
func (s story) expectToRead(write *sim.Call, devices ...int) {
	s.t.Helper()
	for _, device := range devices {
		if got := s.read(device, int(write.Item)); got.Digest != write.Digest {
			s.t.Fatalf("at %v, device %d gave other bytes, of version %d, than were saved as %d", s.Now(), device, got.Version, write.Version)
		}
	}
}

// holders returns the devices, running or not, on whose disks a version really lies.
func (s story) holders(item int, version uint64) (devices []int) {
	for device := range s.Devices() {
		if slices.Contains(s.Holds(device, item), version) {
			devices = append(devices, device)
		}
	}
	return devices
}

// within fails unless something comes true in time. It looks five times a second.
func (s story) within(limit time.Duration, what string, happened func() bool) {
	s.t.Helper()
	const lookEvery = 200 * time.Millisecond
	for end := s.Now() + limit; !happened(); s.RunFor(lookEvery) {
		if s.Now()+lookEvery > end {
			s.t.Fatalf("at %v, after %v, it is still not true that %s (%v)", s.Now(), limit, what, s.Err())
		}
	}
}

// end has the checker judge the whole story.
func (s story) end() {
	s.t.Helper()
	s.check(false)
}

// endTogether lets the devices, which must be in one island, rest. Then every
// item must also have converged, and lie on two of them.
func (s story) endTogether() {
	s.t.Helper()
	s.RunFor(70 * time.Second)
	s.check(true)
}

func (s story) check(calm bool) {
	s.t.Helper()
	r, err := s.Finish(calm)
	if err != nil {
		s.t.Fatal(err)
	}
	if r.Failed() {
		s.t.Fatal(r.Verdict(10))
	}
}
