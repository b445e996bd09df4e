package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/model/item"
)

// maxWaypoints bounds the memory of a generated movement, at 32 bytes each.
const maxWaypoints = 100_000_000

// BuiltIn is a scenario that is drawn from a seed.
type BuiltIn struct {
	Name    string `json:"name"`
	About   string `json:"about"`
	Crews   int    `json:"crews"`
	Seconds int    `json:"seconds"`

	model        string        // of a reference scenario, whose scenario.json names its model and size
	measureFromS int           // 0 for half way
	notice       time.Duration // of each crew's next block
	roam         roamer
	shape        func(*Settings, *load) // optional, before the overrides
	finish       func(*Scenario)        // optional
	sites        bool                   // it is a region, and not one district
}

// BuiltIns lists the built-in scenarios. Unless it says otherwise, each is
// harbor with one thing changed.
func BuiltIns() []BuiltIn {
	all := []BuiltIn{
		{Name: "harbor", About: "the reference: crews split to work their blocks and rejoin every 6 to 7 minutes", model: "groups-local"},
		{Name: "flat", About: "one popularity for all, wherever a crew is", model: "groups-flat", shape: func(_ *Settings, l *load) { l.flat = true }},
		{Name: "waypoint", About: "every device walks alone", model: "waypoint-local", roam: alone},
		{Name: "small", About: "harbor with 8 crews", model: "groups-local", Crews: 8},
		{Name: "large", About: "harbor with 63 crews", model: "groups-local", Crews: 63},
		{Name: "shift", About: "two hours of harbor, so that caches have long been full", model: "groups-local", Seconds: 7200, measureFromS: 5400},
		{Name: "laptop", About: "one split and rejoin, small enough for 2 cores", Crews: 3, Seconds: 480},
		{Name: "notice", About: "harbor, in which each crew is told its next block five minutes ahead", notice: 5 * time.Minute},

		{Name: "storms", About: "crews stand at the edge of each other's range, with full caches of 10 MB, and links flap", roam: atRangeEdge,
			shape: func(s *Settings, _ *load) { s.CopyBudgetBytes, s.Radio.Fade = 10_000_000, 0.25 }},
		{Name: "leavers", About: "the only holders of ten maps drive off a minute after everyone starts to read them", Seconds: 720,
			roam: withLeavers, finish: addLeavingMaps},
		{Name: "forks", About: "three islands rejoin after five minutes apart, at 20 writes a second", Seconds: 900, measureFromS: 600,
			roam: inThreeIslands, shape: func(_ *Settings, l *load) { l.setWrites(0.5) }},

		{Name: "opaque", About: "random names and device numbers, no places and no position fix", finish: obscure,
			shape: func(s *Settings, _ *load) { s.Radio.PositionErrorM = -1 }},
		{Name: "jumps", About: "popularity is dealt afresh every 7 minutes", shape: func(_ *Settings, l *load) { l.jumpEveryS = 420 }},
		{Name: "edits", About: "ten times the writes", shape: func(_ *Settings, l *load) { l.setWrites(10 * writesPerCrew) }},
		{Name: "notes", About: "twice the items: nine in ten are 100 to 4,000 bytes, the rest 200 to 262 KB",
			shape: func(_ *Settings, l *load) { l.items, l.size = 2*l.items, noteSizes }},
		{Name: "photos", About: "half the items, all 100 to 262 KB", shape: func(_ *Settings, l *load) { l.items, l.size = l.items/2, photoSizes }},
		{Name: "patrol", About: "crews drive across the district at 4 to 12 m/s and never gather", roam: onPatrol},
		{Name: "rota", About: "crews never rally, and relieve one another at their worksites", roam: onRota},
		{Name: "calls", About: "crews never rally; a few at a time gather for a call, and part again", roam: onCall},
		{Name: "road", About: "crews stand 100 m apart in one line, so paths are dozens of hops long", roam: inLine},
		{Name: "crowd", About: "every device is in range of every other", roam: inCrowd},

		{Name: "region", About: "five sites of uneven size, whose vans dial a base; links fail, a shift rests, couriers drive, and the load peaks", Crews: 200,
			measureFromS: 600, shape: regionLoad, sites: true},
	}
	all = append(all, failures()...)
	for i := range all {
		b := &all[i]
		b.Crews, b.Seconds = cmp.Or(b.Crews, 40), cmp.Or(b.Seconds, 1800)
		if b.roam == nil {
			b.roam = inRounds
		}
	}
	return all
}

func noteSizes(rng *rand.Rand) (string, int) {
	if rng.Float64() < 0.9 {
		return "note", logUniform(rng, 100, 4000)
	}
	return "scan", logUniform(rng, 200e3, item.MaxBodyBytes)
}

func photoSizes(rng *rand.Rand) (string, int) {
	return "photo", logUniform(rng, 100e3, item.MaxBodyBytes)
}

func (b BuiltIn) draw(o Overrides) (*Scenario, error) {
	if replace(&b.Crews, o.Crews); b.Crews < 2 || b.Crews > mobility.MaxDevices/CrewSize {
		return nil, fmt.Errorf("%d crews: want 2 to %d", b.Crews, mobility.MaxDevices/CrewSize)
	}
	s, l := &Scenario{Settings: DefaultSettings(b.Name, b.Seconds)}, referenceLoad(b.Crews*CrewSize)
	if s.MeasureFromS = cmp.Or(b.measureFromS, b.Seconds/2); b.model != "" {
		s.Name = fmt.Sprintf("%s-%d", b.model, b.Crews*CrewSize)
	}
	if b.shape != nil {
		b.shape(&s.Settings, &l)
	}
	if err := o.shape(&s.Settings, &l); err != nil {
		return nil, err
	}
	if b.sites {
		if o.Notice != nil {
			return nil, errors.New("--notice is for a scenario of one site")
		} else if err := s.drawRegion(l); err != nil {
			return nil, err
		}
		return o.addEvents(s)
	}
	source := rand.NewPCG(s.Seed, generatorStream)
	rng, d := rand.New(source), newDistrict(b.Crews)
	g := d.ground(rng, b.roam(rng, d, s.Seconds))
	if err := s.populate(source, g, l); err != nil {
		return nil, err
	}
	if b.finish != nil {
		b.finish(s)
	}
	if err := s.addForecasts(g, *cmp.Or(o.Notice, &b.notice)); err != nil {
		return nil, err
	}
	return o.addEvents(s)
}

// shape applies the overrides to a scenario that is about to be generated.
func (o Overrides) shape(s *Settings, l *load) error {
	if err := cmp.Or(o.apply(s), l.override(o)); err != nil {
		return err
	}
	devices := int(l.crews * CrewSize)
	waypoints := devices * (s.Seconds / stepS)
	if waypoints > maxWaypoints {
		return fmt.Errorf("%d devices for %d seconds is too much to generate; lower --seconds to %d", devices, s.Seconds, maxWaypoints/devices*stepS)
	}
	if waypoints > 1_000_000 || l.items > 50_000 {
		fmt.Fprintf(o.progress(), "drawing %d devices and %d items over %d s\n", devices, l.items, s.Seconds)
	}
	return nil
}
