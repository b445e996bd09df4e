package group_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/peers/group"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

func TestOverPerfectLinksOnlyThoseAssignedTheSameLabelAreMembers(t *testing.T) {
	const self, mate = 1, 2
	links := link.New(self, rand.New(rand.NewPCG(1, 2)))
	g := group.New(self, links)
	var now time.Duration
	run := func(length time.Duration) {
		for end := now + length; now < end; now += time.Second {
			for id, label := range map[item.DeviceID]uint64{mate: 7, 3: 8, 4: 8, 5: 8, 6: 8} {
				var beacon wire.Writer
				beacon.Fixed(label, 4)
				beacon.Byte(4)
				r := wire.NewReader(beacon)
				links.Heard(now, id, uint64(now/time.Second))
				g.ReadBeacon(id, &r)
			}
			links.Tick(now)
			g.Tick(now)
		}
	}
	g.Assign(7)
	if run(20 * time.Minute); !slices.Equal(g.Members(), []item.DeviceID{self, mate}) || g.Changes() != 0 {
		t.Errorf("the members are %v, after %d changes", g.Members(), g.Changes())
	}
	g.Assign(8)
	if run(time.Second); !slices.Equal(g.Members(), []item.DeviceID{self, 3, 4, 5, 6}) || g.Changes() != 1 {
		t.Errorf("in another crew the members are %v, after %d changes", g.Members(), g.Changes())
	}
}
