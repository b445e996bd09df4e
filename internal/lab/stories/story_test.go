package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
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

type story struct{ simtest.Script }

// crew returns so many devices in a row at the camp, 10 m apart, with one item of each size.
func crew(devices int, sizes ...int) *scenario.Scenario {
	sc := &scenario.Scenario{Settings: scenario.DefaultSettings("story", 3600)}
	sc.Seed = seed
	for device := range devices {
		sc.Movement = append(sc.Movement, mobility.Still(beside(camp, device))...)
	}
	for n, size := range sizes {
		sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: "hazards/north-quay-" + string(rune('a'+n)), Bytes: size, Exists: true})
	}
	return sc
}

// onBothRadios tells a story twice. A radio that loses only what the story drops must keep a tight time limit, and the usual one the promised minute.
func onBothRadios(t *testing.T, devices int, tight time.Duration, tell func(s story, limit time.Duration)) {
	t.Run("lossless", func(t *testing.T) {
		sc := crew(devices, 3000)
		sc.Radio.Loss, sc.Radio.Fade = 0, 0
		tell(begin(t, sc), tight)
	})
	t.Run("usual", func(t *testing.T) { tell(begin(t, crew(devices, 3000)), time.Minute) })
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
	s := simtest.Start(t, sc, sim.Options{Policy: policy})
	s.RunFor(10 * time.Second)
	return story{s}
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

// expectToRead checks that each of the devices gives the bytes of a write.
func (s story) expectToRead(write *sim.Call, devices ...int) {
	s.T.Helper()
	for _, device := range devices {
		if got := s.Get(device, int(write.Item)); got.Digest != write.Digest {
			s.T.Fatalf("at %v, device %d gave other bytes, of version %d, than were saved as %d", s.Now(), device, got.Version, write.Version)
		}
	}
}
