package news

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/longtest"
)

// crawl has a row meet a holder of old news, which reaches each device only after its delay. It fails if
// a device that lacks the news a minute later is not in doubt, or if the doubt does not end.
func crawl(t *testing.T, seed uint64, devices int, busy bool, delayTo func(device int) time.Duration) {
	a := newAir(t, seed, slices.Repeat([][]store.Listing{catalogOf(10)}, devices)...)
	a.loss, a.blocked = 0.05, inChain
	a.runFor(10 * time.Second)
	a.blocked = func(from, to int, kind wire.Kind) bool { return inChain(from, to, kind) || from == 0 || to == 0 }
	edit := listing(3, 600)
	a.announce(0, edit)
	a.runFor(30 * time.Second)
	met := a.now
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return inChain(from, to, kind) || kind == wire.Notices && from < to && a.now < met+delayTo(to)
	}
	lacks := func(d *device) bool { return d.order.version(3) < edit.Version }
	arrived := func() bool {
		if at := slices.IndexFunc(a.devices, func(d *device) bool { return lacks(d) && !d.InDoubt() }); at >= 0 && a.now >= met+time.Minute {
			t.Fatalf("seed %d: %v after the meeting, device %d lacks the news and would still serve", seed, a.now-met, at)
		}
		return !slices.ContainsFunc(a.devices, lacks)
	}
	if busy {
		a.writeOn(delayTo(devices-1), arrived)
	}
	a.within(5*time.Minute, "all have the news", arrived)
	a.within(time.Minute, "the doubt has ended", func() bool { return !slices.ContainsFunc(a.devices, (*device).InDoubt) })
}

func TestDoubtCountsFromWhenNewsEnteredTheIsland(t *testing.T) {
	longtest.Slow(t)
	for name, c := range map[string]struct {
		devices, slowEvery int
		delay              time.Duration
		busy               bool
	}{
		"15 s at each hop":                  {8, 1, 15 * time.Second, false},
		"15 s at each hop, beside a writer": {8, 1, 15 * time.Second, true},
		"15 s at every third hop":           {16, 3, 15 * time.Second, false},
		"6 s at each hop":                   {15, 1, 6 * time.Second, false},
		"90 s at the first of 20 hops":      {21, 20, 90 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(100) {
				crawl(t, seed, c.devices, c.busy, func(device int) time.Duration { return time.Duration(1+(device-1)/c.slowEvery) * c.delay })
			}
		})
	}
}

// The others have long had the news, and always have gaps to the laggard, through which a writer's news comes.
func TestNewsThatComesLateToOnePutsNoOtherInDoubt(t *testing.T) {
	a := settled(t, 5, catalogOf(500), inChain)
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return inChain(from, to, kind) || from < to && to == 3 && kind == wire.Notices
	}
	a.announce(0, listing(3, 600))
	a.runFor(50 * time.Second)
	a.blocked = inChain
	if a.writeOn(2*time.Minute, func() bool { return slices.ContainsFunc(a.devices[:3], (*device).InDoubt) }) {
		t.Errorf("a device that had the news was in doubt at %v", a.now)
	}
}

// The reader would leave the alarm to the device between them, which cannot get level.
func TestANeighbourThatIsStartingIsNotReliedOnToRaiseTheAlarm(t *testing.T) {
	for seed := range uint64(100) {
		a := newAir(t, seed, catalogOf(10), catalogOf(10))
		standFor := func(seconds int) {
			for range seconds {
				for n, d := range a.devices {
					d.Links.Fix(a.now, item.PlaceAt(50+[]float64{0, 0.0008, 0.0004}[n], 10))
				}
				a.runFor(time.Second)
			}
		}
		standFor(10)
		a.blocked = func(from, _ int, kind wire.Kind) bool { return from == 0 && kind == wire.Notices }
		a.announce(0, listing(3, 600))
		a.start(catalogOf(10))
		if standFor(58); !a.devices[1].InDoubt() {
			t.Fatalf("seed %d: after a minute the reader would still serve", seed)
		}
	}
}

// Nothing crosses for 30 s, and then only states, among many frames that are lost. A third device shows the reader how far frames carry.
func TestDoubtAllowsForTheTimeBeforeACloseNeighbourIsFirstHeard(t *testing.T) {
	for seed := range uint64(100) {
		if !doubtsLateNeighbour(t, seed, 0, false) {
			t.Fatalf("seed %d: a minute after they met, the reader would still serve", seed)
		}
	}
}

// standInARow runs three devices that send many frames besides.
func (a *air) standInARow(seconds int) {
	for range seconds {
		for n, d := range a.devices {
			d.Links.Fix(a.now, item.PlaceAt(50+[]float64{0, 0.001, 0.003}[n], 10))
			d.counter += []uint64{10, 10, 100}[n]
		}
		a.runFor(time.Second)
	}
}

func doubtsLateNeighbour(t *testing.T, seed uint64, statesLateBy time.Duration, unproven bool) bool {
	a := newAir(t, seed, catalogOf(10), catalogOf(10), catalogOf(10))
	heardFrom := wire.Never
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return from+to == 2 || from+to == 1 && (a.now < heardFrom || kind != wire.Beacon && a.now-statesLateBy < heardFrom) || (from == 0 || unproven) && kind == wire.Notices
	}
	a.standInARow(120)
	a.announce(0, listing(3, 600))
	if unproven {
		a.devices[1].Proven = func(item.DeviceID) bool { return false }
		a.announce(1, listing(4, 900))
	}
	a.standInARow(30)
	heardFrom = a.now + 30*time.Second
	a.standInARow(59)
	return a.devices[1].InDoubt()
}

func TestAGapKeepsTheAgeOfALateVersionWhenALaterOneComesFirst(t *testing.T) {
	a := settled(t, 2, catalogOf(10), inChain)
	a.runFor(time.Minute)
	a.blocked = func(_, _ int, kind wire.Kind) bool { return kind == wire.Notices }
	first, second := listing(3, 600), listing(4, 600)
	a.announce(0, first)
	a.announce(0, second)
	a.runFor(5 * time.Second)
	peer, d := a.devices[0].self, a.devices[1]
	d.hearWitness(a.now, peer, witness{item.KeyOf(first.Owner, first.Name), first.Version, 35 * time.Second})
	d.hearWitness(a.now, peer, witness{item.KeyOf(second.Owner, second.Name), second.Version, 32 * time.Second})
	a.announce(1, second)
	if a.runFor(10 * time.Second); !d.InDoubt() {
		t.Error("it would still serve, though it has lacked a version for 45 s")
	}
}

// No notice reaches the third of a row. It lacks news from both sides, so neither has its catalog.
func TestAnAlarmCrossesADeviceThatIsStuckOnBothSides(t *testing.T) {
	for seed := range uint64(100) {
		for _, beyond := range []bool{true, false} {
			a := newAir(t, seed, slices.Repeat([][]store.Listing{catalogOf(10)}, 6)...)
			a.loss, a.blocked = 0.05, inChain
			a.runFor(20 * time.Second)
			a.blocked = func(from, to int, kind wire.Kind) bool {
				return inChain(from, to, kind) || to == 2 && kind == wire.Notices
			}
			if a.announce(5, listing(4, 600)); beyond {
				a.announce(0, listing(3, 600))
			}
			a.runFor(58 * time.Second)
			for _, d := range a.devices[3:] {
				if d.InDoubt() != beyond {
					t.Fatalf("seed %d: with news beyond it %v, a device's doubt is %v", seed, beyond, d.InDoubt())
				}
			}
		}
	}
}

// The fourth of the row lacks only what lies beyond it, so its own gaps do not show the news that the third waits for.
func TestAnAlarmCrossesTwoStuckDevicesAndEnds(t *testing.T) {
	for seed := range uint64(100) {
		a := newAir(t, seed, slices.Repeat([][]store.Listing{catalogOf(10)}, 6)...)
		a.loss, a.blocked = 0.05, inChain
		a.runFor(20 * time.Second)
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return inChain(from, to, kind) || (to == 2 || to == 3) && kind == wire.Notices
		}
		a.announce(3, listing(4, 600))
		a.announce(5, listing(5, 600))
		a.announce(0, listing(3, 600))
		if a.runFor(59 * time.Second); !a.devices[5].InDoubt() {
			t.Fatalf("seed %d: after a minute the last would still serve", seed)
		}
		a.blocked = inChain
		a.within(time.Minute, "the doubt has ended", func() bool { return !slices.ContainsFunc(a.devices, (*device).InDoubt) })
	}
}

// Only bare frames cross at first, so the gap opens when the link is no longer new.
func TestDoubtCountsFromACloseNeighboursFirstFrameThoughItsStateComesLate(t *testing.T) {
	for seed := range uint64(100) {
		if !doubtsLateNeighbour(t, seed, 20*time.Second, false) {
			t.Fatalf("seed %d: a minute after they met, the reader would still serve", seed)
		}
	}
}

// The reader has more news, of other items, so its neighbour's state might be a recording.
func TestDoubtDoesNotWaitForADrownedNeighbourToProveItselfLive(t *testing.T) {
	for seed := range uint64(100) {
		if !doubtsLateNeighbour(t, seed, 0, true) {
			t.Fatalf("seed %d: a minute after they met, the reader would still serve", seed)
		}
	}
}

// Nothing reaches the two empty devices, and the one between them has the reader's own catalog.
func TestAnAlarmCrossesEmptyRelaysWithALevelDeviceBetweenThem(t *testing.T) {
	for seed := range uint64(30) {
		edited := append(catalogOf(10), listing(3, 600))
		a := newAir(t, seed, edited, edited, nil, catalogOf(10), catalogOf(10), nil, catalogOf(10), catalogOf(10))
		a.loss, a.blocked = 0.1, func(from, to int, kind wire.Kind) bool {
			return inChain(from, to, kind) || (to == 2 || to == 5) && kind == wire.Notices
		}
		if a.runFor(59 * time.Second); !a.devices[7].Doubts(owner.DeviceID) {
			t.Fatalf("seed %d: after a minute the last would still serve", seed)
		}
		a.blocked = inChain
		a.within(time.Minute, "the doubt has ended", func() bool { return !slices.ContainsFunc(a.devices, (*device).InDoubt) })
	}
}

// A device leaves a crew that lacks its late version, and a frame of it is heard now and then. Their meeting begins a new minute.
func TestAWitnessDoesNotAgeWhileItsLinkJoinsNoIsland(t *testing.T) {
	longtest.Slow(t)
	parted := 0
	for seed := range uint64(150) {
		a := newAir(t, seed, slices.Repeat([][]store.Listing{catalogOf(10)}, 8)...)
		reader, edit, share := a.devices[1], listing(3, 600), uint64(100)
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return kind == wire.Notices || from*to == 0 && (from+to > 1 || item.Scramble(uint64(a.now)+seed)%100 >= share)
		}
		stand := func(north float64, seconds int) (doubted bool) {
			for range seconds {
				for n, d := range a.devices {
					d.Links.Fix(a.now, item.PlaceAt(50+[]float64{north, 0, -0.0005}[min(n, 2)], 10))
				}
				a.runFor(time.Second)
				doubted = doubted || reader.InDoubt()
			}
			return doubted
		}
		stand(0.0005, 30)
		a.announce(0, edit)
		stand(0.0005, 4)
		reader.hearWitness(a.now, a.devices[0].self, witness{item.KeyOf(edit.Owner, edit.Name), edit.Version, 5 * time.Second})
		share = 25
		stand(0.002, 120)
		if g := reader.gaps.byPeer[a.devices[0].self]; g == nil || g.credible || a.now > g.excusedAt+15*time.Second || len(reader.claims.Open(a.now)) > 0 {
			continue // chance has made the poor link look sound, one-way or gone
		}
		parted++
		share = 100
		if stand(0.0005, 20) {
			t.Fatalf("seed %d: it is in doubt within 20 s of the meeting", seed)
		}
		if stand(0.0005, 39); !reader.InDoubt() {
			t.Fatalf("seed %d: a minute after the meeting, it would still serve", seed)
		}
	}
	if parted < 10 {
		t.Errorf("the two parted on only %d seeds", parted)
	}
}
