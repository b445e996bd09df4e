package news

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

var coverSeeds = flag.Int("cover-seeds", 4, "how many random incidents try whom a level device covers")

// slowStream has so many level devices, whose stream brings no piece, and the catalog of those who come back to them.
func slowStream(t *testing.T, seed uint64, devices int) (a *air, old []store.Listing) {
	old, current := catalogOf(300), catalogOf(300+2*streamFrom)
	a = newAir(t, seed, slices.Repeat([][]store.Listing{current}, devices)...)
	a.runFor(5 * time.Second)
	a.lostOps = []byte{opPiece}
	return a, old
}

// asksAgain reports a device that has given up waiting for its stream.
func (a *air) asksAgain(from int, kind wire.Kind) bool {
	return kind == wire.Filter && a.devices[from].start.streamed
}

// read keeps a lookup open for a while.
func (a *air) read(d *device, key item.Key, span time.Duration) {
	for end := a.now + span; a.now < end; a.step() {
		d.LevelIn(a.now, key)
	}
}

// Only the first to start hears a level device. The crew has different disks, and has heard fresh news and each other's writes since.
func TestBesideAStreamALookupNeedsOnlyItsChecker(t *testing.T) {
	for seed := range uint64(3) {
		a, old := slowStream(t, seed, 3)
		const first, last = 3, 9
		a.loss, a.blocked = 0.1, func(from, to int, kind wire.Kind) bool {
			return max(from, to) > first && min(from, to) < first || a.asksAgain(from, kind)
		}
		for n, disk := range [][]store.Listing{old, old, nil, old[:200], old[:250], nil} {
			a.start(disk)
			a.runFor(time.Second / 2)
			a.announce(n%2*(3+n), listing(20+n, 20_000))
		}
		d := a.start(old)
		for n := range 20 {
			a.read(d, keyOf(listing(100+n, 0)), time.Second)
		}
		a.loss = 0
		apart := a.blocked
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return apart(from, to, kind) || to == last && kind == wire.Found && from != first
		}
		a.within(time.Second, "an item is level", func() bool { return d.LevelIn(a.now, thirdNote) })
		if d.Level() {
			t.Fatal("the backlog has come")
		}
	}
}

// The reader is device 5. Only its neighbour 4 has an edit, which it can neither hand over nor tell for the first 2 s of the lookup.
func TestBesideAStreamNoLevelDeviceAnswersForNewsThatItLacks(t *testing.T) {
	const island, holder, reader = 2, 4, 5
	edit := listing(3, 30_000)
	for name, gets := range map[string]func(a *air, old []store.Listing){
		"from its disk": func(a *air, old []store.Listing) { a.start(append(old, edit)) },
		"by its own write": func(a *air, old []store.Listing) {
			a.start(old)
			a.runFor(8 * time.Second)
			a.announce(holder, edit)
		},
		"from another island's flood": func(a *air, old []store.Listing) {
			a.start(old)
			a.runFor(8 * time.Second)
			a.announce(island, edit)
		},
		"from another island's stream": func(a *air, _ []store.Listing) {
			a.announce(island, edit)
			a.runFor(time.Second)
			apart := a.blocked
			a.lostOps, a.blocked = nil, func(from, to int, kind wire.Kind) bool {
				return apart(from, to, kind) || from == holder && to < island || to == holder && from < island
			}
			d := a.start(nil)
			a.within(10*time.Second, "a block has come", func() bool { return d.order.items() > blockNotices/2 })
			a.lostOps, a.blocked = []byte{opPiece}, apart
		},
		"as a level device": func(a *air, _ []store.Listing) {
			a.start(append(a.devices[0].listings(), edit))
			a.runFor(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, old := slowStream(t, 1, 4)
			fadesUntil := wire.Never
			a.blocked = func(from, to int, kind wire.Kind) bool {
				low, high := min(from, to), max(from, to)
				return low/2 == 0 && high/2 == 1 || low/2 == 1 && high == reader || a.asksAgain(from, kind) ||
					from == holder && (kind == wire.Notices || kind == wire.Found) && (to != reader || a.now < fadesUntil)
			}
			gets(a, old)
			a.runFor(time.Second)
			d := a.start(old)
			for n := range 12 {
				a.read(d, keyOf(listing(100+n, 0)), time.Second)
			}
			fadesUntil = a.now + 2*time.Second
			a.within(10*time.Second, "the item is level", func() bool { return d.LevelIn(a.now, thirdNote) })
			if _, got := d.find(thirdNote); got != edit.Version || d.Level() || !d.start.streamed {
				t.Errorf("it has version %d and not %d, or waits for no stream", got, edit.Version)
			}
		})
	}
}

// Devices of two islands and a shift meet, part, lose their disks, get images and twins, and write. Pieces cross now and then.
func TestALevelDeviceHasAllTheNewsOfThoseWhomItCovers(t *testing.T) {
	const level, devices, edited = 4, 10, 12
	covered := 0
	for seed := range uint64(*coverSeeds) {
		a, old := slowStream(t, seed, level)
		var cut [devices][devices]byte
		redraw := func(from int) {
			for to := range devices {
				cut[from][to] = byte(a.rand.IntN(6))
				cut[to][from] = cut[from][to]
			}
		}
		a.loss, a.blocked = 0.3*a.rand.Float64(), func(from, to int, kind wire.Kind) bool {
			return max(from, to) < level && from/2 != to/2 || cut[from][to] == 0 || cut[from][to] == 1 && kind == wire.Notices || a.asksAgain(from, kind)
		}
		runs, writes := map[source]*device{}, 0
		had := map[source][][edited]item.Version{} // by each run, at each tick
		edit := func() store.Listing { writes++; return listing(a.rand.IntN(edited), 20_000+writes) }
		began := a.now
		for ; a.now < began+30*time.Second; a.step() {
			switch at := a.rand.IntN(devices); a.rand.IntN(250) {
			case 0, 1, 2, 3:
				if disk := [][]store.Listing{nil, old, old, old[:200], append(slices.Clone(old), edit())}[a.rand.IntN(5)]; len(a.devices) < devices {
					a.start(disk)
					redraw(len(a.devices) - 1)
				} else if at >= level && a.rand.IntN(4) == 0 {
					a.restart(at, at-a.rand.IntN(4)/3, disk)
				}
			case 4:
				redraw(at)
			case 5, 6:
				a.announce(at%len(a.devices), edit())
			}
			if a.lostOps = []byte{opPiece}; a.now%(10*time.Second) < 300*time.Millisecond {
				a.lostOps = nil
			}
			tickNow := int((a.now - began) / tick)
			for _, d := range a.devices {
				d.LevelIn(a.now, keyOf(listing(100+int(a.now/time.Second), 0)))
				var versions [edited]item.Version
				for n := range versions {
					_, versions[n] = d.find(keyOf(listing(n, 0)))
				}
				run := d.ownSource()
				runs[run], had[run] = d, append(append(had[run], make([][edited]item.Version, tickNow-len(had[run]))...), versions)
			}
			for _, d := range a.devices {
				for _, known := range d.start.neighbours {
					for by := range known.covered {
						covered++
						then := had[known.source]
						for n, version := range then[min(int((known.metAt-began)/tick), len(then))-1] {
							if version > max(had[by][len(had[by])-1][n], had[d.ownSource()][tickNow][n]) {
								t.Fatalf("seed %d, at %v: %s takes %s to cover %s, who had more of item %d", seed, a.now, d.Identity.Device, runs[by].Identity.Device, runs[known.source].Identity.Device, n)
							}
						}
					}
				}
			}
		}
	}
	if covered == 0 {
		t.Error("nobody was covered")
	}
}

// restart puts a new run in a device's place. With another's name, it is a twin.
func (a *air) restart(at, name int, disk []store.Listing) {
	d := a.startAs(enroll(fmt.Sprint("device-", name)), disk)
	d.Run = a.rand.Uint32()
	a.devices[at], a.devices, d.counter = d, a.devices[:len(a.devices)-1], uint64(d.Run)<<32
}

// Bug 2070. Device 1 is level and does not hear the start, which hears it. The checker, device 0, hears no claim.
func TestAClaimOnANeighbourThatHearsNoStartStopsOneOnlyIfItsCheckerLacksThatNews(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		a, old := slowStream(t, 1, 3)
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return from == 3 && to == 1 || stuck && (from == 1 && to == 0 || from == 0 && to == 1) || min(from, to) != 1 && (from == 2 || to == 2) ||
				from == 1 && kind == wire.Notices || from == 3 && kind == wire.Level || a.asksAgain(from, kind)
		}
		if stuck {
			a.announce(1, listing(3, 30_000))
		}
		d := a.start(old)
		a.runFor(50 * time.Second)
		served := false
		for end := a.now + 5*time.Second; a.now < end; a.step() {
			i, _ := d.find(thirdNote)
			served = served || d.LevelIn(a.now, thirdNote) && d.Confirmed(a.now, i)
		}
		if served == stuck || len(d.beyondAsking) == 0 {
			t.Errorf("with stuck news %v and %d such claims, it may serve the item: %v", stuck, len(d.beyondAsking), served)
		}
	}
}

// Bug 2070. The same, but the start has been reading all along.
func TestAStartMakesNoClaimOnANeighbourThatHearsItNotIfItsCheckerKeepsUpWithThat(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		a, old := slowStream(t, 1, 3)
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return from == 3 && to == 1 || stuck && (from == 1 && to == 0 || from == 0 && to == 1) || min(from, to) != 1 && (from == 2 || to == 2) ||
				from == 1 && kind == wire.Notices || a.asksAgain(from, kind)
		}
		if stuck {
			a.announce(1, listing(3, 30_000))
		}
		d := a.start(old)
		for n := range 55 {
			a.read(d, keyOf(listing(100+n, 0)), time.Second)
		}
		if claimed := len(d.beyondAsking) > 0; claimed != stuck || a.devices[0].Doubts(owner.DeviceID) != stuck {
			t.Errorf("with stuck news %v, it has such a claim: %v", stuck, claimed)
		}
	}
}
