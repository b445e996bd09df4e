package group_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/peers/group"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const crewSize = 12

// crews returns crews whose members mill about within 40 m of a point that follows route.
func crews(count int, route func(device int, seconds float64) mobility.Point) (m mobility.Movement) {
	rng := rand.New(rand.NewPCG(1, 1))
	for device := range count * crewSize {
		var milling, path mobility.Path
		for t := 0.0; t < 1500; t += 30 + 30*rng.Float64() {
			radius, angle := 40*math.Sqrt(rng.Float64()), 2*math.Pi*rng.Float64()
			milling = append(milling, mobility.Waypoint{T: t, Point: mobility.Point{X: radius * math.Cos(angle), Y: radius * math.Sin(angle)}})
		}
		for t := 0.0; t < 1500; t += 5 {
			path = append(path, mobility.Waypoint{T: t, Point: milling.At(t).Add(route(device, t))})
		}
		m = append(m, path)
	}
	return m
}

// ramp rises from 0 to 1 between two times.
func ramp(seconds, from, to float64) float64 { return min(max((seconds-from)/(to-from), 0), 1) }

func withAndWithoutFix(t *testing.T, movement mobility.Movement, test func(*testing.T, *district)) {
	for name, positionError := range map[string]float64{"fix": 5, "no fix": -1} {
		radio := scenario.DefaultRadio()
		radio.PositionErrorM = positionError
		t.Run(name, func(t *testing.T) { test(t, newDistrict(radio, movement, 1)) })
	}
}

// expect fails unless every device's members are exactly those with the same value of side.
func (d *district) expect(t *testing.T, side func(device int) int) {
	t.Helper()
	for i, dev := range d.devices {
		var want []item.DeviceID
		for j, other := range d.devices {
			if side(i) == side(j) {
				want = append(want, other.id)
			}
		}
		slices.Sort(want)
		if got := dev.group.Members(); !slices.Equal(got, want) {
			t.Fatalf("at %v device %d has %d members, and not the %d that it belongs with", d.air.Now(), i, len(got), len(want))
		}
	}
}

func crewOf(device int) int { return device / crewSize }

func TestCrewsAtTheEdgeOfRangeStayApartAndSteady(t *testing.T) {
	movement := crews(4, func(device int, _ float64) mobility.Point {
		return mobility.Point{X: 145 * float64(crewOf(device)%2), Y: 145 * float64(crewOf(device)/2)}
	})
	withAndWithoutFix(t, movement, func(t *testing.T, d *district) {
		d.runUntil(2 * time.Minute)
		d.expect(t, crewOf)
		before := d.changes()
		d.runUntil(12 * time.Minute)
		d.expect(t, crewOf)
		if changes := d.changes() - before; changes > len(d.devices)/10 {
			t.Errorf("%d changes of group in 10 minutes", changes)
		}
	})
}

func TestCrewsThatMeetForAMinuteDoNotMerge(t *testing.T) {
	movement := crews(2, func(device int, s float64) mobility.Point {
		return mobility.Point{X: float64(crewOf(device)) * 300 * (1 - ramp(s, 400, 440) + ramp(s, 500, 540))}
	})
	withAndWithoutFix(t, movement, func(t *testing.T, d *district) {
		d.runUntil(500 * time.Second)
		d.expect(t, crewOf)
	})
}

func TestCrewsThatStartTogetherPartAndStayApart(t *testing.T) {
	movement := crews(2, func(device int, s float64) mobility.Point {
		return mobility.Point{X: float64(crewOf(device)) * 300 * (ramp(s, 60, 100) - ramp(s, 700, 740))}
	})
	withAndWithoutFix(t, movement, func(t *testing.T, d *district) {
		d.runUntil(time.Minute)
		d.expect(t, func(int) int { return 0 })
		d.runUntil(3 * time.Minute)
		d.expect(t, crewOf)
		d.runUntil(790 * time.Second)
		d.expect(t, crewOf)
	})
}

func TestSquadLeavesAndReturns(t *testing.T) {
	inSquad := func(device int) int { return min(device/4, 1) ^ 1 }
	movement := crews(1, func(device int, s float64) mobility.Point {
		return mobility.Point{X: float64(inSquad(device)) * 280 * (ramp(s, 300, 360) - ramp(s, 480, 540))}
	})
	withAndWithoutFix(t, movement, func(t *testing.T, d *district) {
		d.runUntil(400 * time.Second)
		d.expect(t, inSquad)
		d.runUntil(580 * time.Second)
		d.expect(t, crewOf)
	})
}

func TestDeviceChangesCrewAndAnotherRestarts(t *testing.T) {
	movement := crews(2, func(device int, s float64) mobility.Point {
		if device == 0 {
			return mobility.Point{X: 160 * ramp(s, 300, 360)}
		}
		return mobility.Point{X: 160 * float64(crewOf(device))}
	})
	withAndWithoutFix(t, movement, func(t *testing.T, d *district) {
		d.runUntil(450 * time.Second)
		d.restart(5)
		d.runUntil(500 * time.Second)
		d.expect(t, func(device int) int {
			if device == 0 {
				return 1
			}
			return crewOf(device)
		})
		if changes := d.devices[0].group.Changes(); changes == 0 {
			t.Error("the change of crew was not counted")
		}
	})
}

func TestCrowdIsSplitIntoBoundedGroups(t *testing.T) {
	d := newDistrict(scenario.DefaultRadio(), crews(8, func(int, float64) mobility.Point { return mobility.Point{} }), 1)
	d.runUntil(3 * time.Minute)
	before := d.changes()
	d.runUntil(5 * time.Minute)
	for i, dev := range d.devices {
		if size := len(dev.group.Members()); size < 2 || size > group.MaxMembers {
			t.Fatalf("device %d has %d members", i, size)
		}
	}
	if changes := d.changes() - before; changes > len(d.devices)/5 {
		t.Errorf("%d changes of group in 2 minutes", changes)
	}
}

func TestBadBeaconIsRefused(t *testing.T) {
	links := link.New(1, rand.New(rand.NewPCG(1, 1)))
	links.Heard(0, 2, 1)
	for _, beacon := range [][]byte{{}, {0, 0, 0, 1}, {0, 0, 0, 1, 0}, {0, 0, 0, 1, group.MaxMembers + 1}} {
		r := wire.NewReader(beacon)
		if group.New(1, links).ReadBeacon(2, &r); r.OK() {
			t.Errorf("%v was accepted", beacon)
		}
	}
}

func TestGroupsFormOnALossyChannelWithoutFix(t *testing.T) {
	radio := scenario.DefaultRadio()
	radio.PositionErrorM, radio.Loss = -1, 0.3
	d := newDistrict(radio, crews(2, func(device int, _ float64) mobility.Point { return mobility.Point{X: 160 * float64(crewOf(device))} }), 1)
	d.runUntil(5 * time.Minute)
	var mates, strangers share
	for i, dev := range d.devices {
		for j, other := range d.devices {
			if crewOf(i) == crewOf(j) {
				mates.add(dev.group.Contains(other.id))
			} else {
				strangers.add(dev.group.Contains(other.id))
			}
		}
	}
	if mates.percent() < 90 || strangers.hits > 0 {
		t.Errorf("members: %.0f%% of the same crew, %.0f%% of the other", mates.percent(), strangers.percent())
	}
}
