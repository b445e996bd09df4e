package news

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Bug 1449. A row starts on old disks. Only its first hears the device with an edit, whose notices are lost for a while.
func TestARowThatStartsWaitsForTheNewsThatItsFirstLacks(t *testing.T) {
	old, edit := catalogOf(20), listing(3, 300)
	for _, lostFor := range []time.Duration{5 * time.Second, 25 * time.Second} {
		for seed := range uint64(30) {
			a := newAir(t, seed, old, old)
			a.runFor(5 * time.Second)
			a.announce(0, edit)
			a.runFor(30 * time.Second)
			began := a.now
			a.blocked = func(from, to int, kind wire.Kind) bool {
				return inChain(from, to, kind) || from == 1 && kind == wire.Notices && a.now < began+lostFor
			}
			row := []*device{a.start(old), a.start(old), a.start(old)}
			a.within(lostFor+15*time.Second, "all are level", func() bool {
				for n, d := range row {
					if d.Level() && newest(d.listings())[edit.Name].version != edit.Version {
						t.Fatalf("seed %d: device %d of the row is level without the edit after %v", seed, n, a.now-began)
					}
				}
				return row[0].Level() && row[1].Level() && row[2].Level()
			})
		}
	}
}

func TestAStartBehindOneThatIsStuckGoesOnItemByItem(t *testing.T) {
	stuck, fresh := item.KeyOf(owner.Device, listing(20, 0).Name), item.KeyOf(owner.Device, "new")
	for seed := range uint64(30) {
		a := newAir(t, seed, catalogOf(21), catalogOf(21))
		a.runFor(30 * time.Second)
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return inChain(from, to, kind) || from == 1 && kind == wire.Notices
		}
		a.start(catalogOf(20))
		d := a.start(catalogOf(20))
		a.within(15*time.Second, "it may read and write", func() bool {
			return b2i(d.LevelIn(a.now, thirdNote))+b2i(d.LevelToWrite(a.now, fresh)) == 2
		})
		for until := a.now + 50*time.Second; a.now < until; a.step() {
			if d.LevelIn(a.now, stuck) || d.LevelToWrite(a.now, stuck) {
				t.Fatalf("seed %d: it is level in an item whose news has not come", seed)
			}
		}
		if !d.InDoubt() {
			t.Fatalf("seed %d: it is in no doubt", seed)
		}
	}
}

func TestAStartBehindOneThatAwaitsDisplacedVersionsWaitsAsLong(t *testing.T) {
	a := newAir(t, 1, catalogOf(20), catalogOf(20), catalogOf(20))
	a.blocked, a.devices[0].items.awaits = inChain, true
	if a.runFor(2 * time.Minute); slices.ContainsFunc(a.devices, (*device).Level) {
		t.Error("a device would answer without word of a conflict")
	}
	a.devices[0].items.awaits = false
	a.within(5*time.Second, "the last is level", a.devices[2].Level)
}

// Bug 1831. A jam takes the level devices' states for a while, and the two that start have all of each other's news.
func TestStartsBesideALevelDeviceAreNotLevelOnEachOthersWord(t *testing.T) {
	for seed := range uint64(10) {
		a := newAir(t, seed, catalogOf(1300), catalogOf(1300))
		a.runFor(5 * time.Second)
		jammedAt := a.now + 4*time.Second
		a.blocked = func(from, _ int, kind wire.Kind) bool {
			return from < 2 && kind != wire.Beacon && (kind != wire.Level || a.now > jammedAt)
		}
		first, second := a.start(catalogOf(5)), a.start(catalogOf(5))
		if a.runFor(time.Minute); first.Level() || second.Level() {
			t.Fatalf("seed %d: one is level without the catalog", seed)
		}
	}
}

// Its first hears a level crew, which does not hear that one.
func TestACrewThatStartsWaitsForNoLevelDeviceThatDoesNotAnswer(t *testing.T) {
	for seed := range uint64(10) {
		a := newAir(t, seed, catalogOf(20), catalogOf(20))
		a.runFor(5 * time.Second)
		a.blocked = func(from, to int, _ wire.Kind) bool { return from > 1 && to < 2 || from < 2 && to > 2 }
		first, second := a.start(catalogOf(20)), a.start(catalogOf(20))
		a.devices[0].SendLevel(a.now)
		a.within(4*time.Second, "both are level", func() bool { return first.Level() && second.Level() })
	}
}
