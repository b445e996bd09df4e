package core_test

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

func TestAFarDeviceKnowsWhereOneWasLastHeardAlsoAfterARestart(t *testing.T) {
	const far = 5
	s := simtest.Begin(t, simtest.Row(far+1, simtest.Hop, 100))
	seen := func() core.OtherDevice {
		for _, d := range s.Node(far).OtherDevices(s.Clock(far)) {
			if d.Name == s.Status(0).Device {
				return d
			}
		}
		return core.OtherDevice{}
	}
	s.Within(time.Minute, "its place has crossed the row", func() bool { return seen().Place.Known })
	was := s.Status(0).Place
	s.Place(0, simtest.Away)
	s.RunFor(3 * time.Minute)
	if d := seen(); d.Place.MetresFrom(was) > 30 || d.PlaceAgo < 3*time.Minute || d.PlaceAgoAtLeast {
		t.Errorf("it left %v three minutes ago, and is known as %+v", was, d)
	}
	s.Node(far).NoteDevices(s.Clock(far), true)
	s.RunFor(10 * time.Second)
	s.Place(far-1, simtest.Away)
	s.Play(far, scenario.Kill, scenario.Start)
	if d := seen(); d.Place.MetresFrom(was) > 30 || d.PlaceAgo < 3*time.Minute || !d.PlaceAgoAtLeast {
		t.Errorf("after a restart it is known as %+v", d)
	}
}

// A handheld has heard of thousands, and is asked every two seconds.
func TestNotingDevicesOfWhichThereIsNoNewWordReadsNoNote(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(4, simtest.Together))
	s.RunFor(10 * time.Second)
	node, clock := s.Node(0), s.Clock(0)
	if allocations := testing.AllocsPerRun(100, func() { node.NoteDevices(clock, false) }); allocations >= 3 || len(node.OtherDevices(clock)) != 3 {
		t.Errorf("noting three devices again takes %g allocations", allocations)
	}
}
