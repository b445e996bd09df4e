package news

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

var thirdNote = item.KeyOf(owner.Device, listing(3, 0).Name)

// items says the same of every item.
type items struct {
	displaced, held bool
	awaits          bool
	followUps       []store.Index
	holders         []item.DeviceID
}

func (s *items) Displaced(store.Index) bool                   { return s.displaced }
func (s *items) DisplacedSum() uint32                         { return 0 }
func (s *items) HearDisplacedSum(item.DeviceID, uint32, bool) {}
func (s *items) ForgoDisplaced(func(item.DeviceID) bool)      {}
func (s *items) AwaitsDisplaced() bool                        { return s.awaits }
func (s *items) FollowUps(store.Index) []store.Index          { return s.followUps }
func (s *items) Holds(store.Index) bool                       { return s.held }
func (s *items) HeldBy(id item.DeviceID, _ store.Index)       { s.holders = append(s.holders, id) }

// neverLevel starts a device with a part of the catalog beside the others, and keeps it from asking for the rest.
func (a *air) neverLevel(alsoBlocked func(from, to int, kind wire.Kind) bool) *device {
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return kind == wire.Ask || kind == wire.Filter || alsoBlocked != nil && alsoBlocked(from, to, kind)
	}
	return a.start(catalogOf(5))
}

func TestAnItemIsLevelOnlyAtTheHighestVersionOfAnyNeighbour(t *testing.T) {
	edit := listing(3, 2000)
	for seed := range uint64(40) {
		fuller, edited := catalogOf(1300), append(catalogOf(1200), edit)
		a := newAir(t, seed, fuller, fuller, edited, edited)
		split := func(from, to int, _ wire.Kind) bool { return max(from, to) < 4 && from/2 != to/2 }
		a.blocked = split
		a.runFor(5 * time.Second)
		a.loss = 0.3
		d := a.neverLevel(split)
		a.within(15*time.Second, "the item is level", func() bool { return d.LevelIn(a.now, thirdNote) })
		if _, got := d.find(thirdNote); got != edit.Version || d.Level() {
			t.Fatalf("seed %d: it has version %d and not %d, or is level in all: %v", seed, got, edit.Version, d.Level())
		}
	}
}

func TestSomeItemsWaitForTheWholeCatalog(t *testing.T) {
	for name, prepare := range map[string]func(a *air) item.Key{
		"nobody has it": func(*air) item.Key { return 7 },
		"readers must be told of a displaced version": func(a *air) item.Key {
			a.devices[0].items.displaced, a.devices[1].items.displaced = true, true
			return thirdNote
		},
		"readers must be told of a follow-up": func(a *air) item.Key {
			a.devices[0].items.followUps, a.devices[1].items.followUps = []store.Index{9}, []store.Index{9}
			return thirdNote
		},
		"no neighbour is level": func(a *air) item.Key {
			a.devices = a.devices[:1]
			a.devices[0].Resume(a.now)
			return thirdNote
		},
	} {
		a := newAir(t, 1, catalogOf(1300), catalogOf(1300))
		a.runFor(5 * time.Second)
		key := prepare(a)
		d := a.neverLevel(func(from, _ int, kind wire.Kind) bool { return from == 0 && kind == wire.Hello })
		for range 20 * time.Second / tick {
			if a.step(); d.LevelIn(a.now, key) {
				t.Fatalf("an item is level though %s", name)
			}
		}
	}
}

func TestALookupBringsFollowUpsAndFindsAHolder(t *testing.T) {
	a := newAir(t, 1, catalogOf(1300), catalogOf(1300), catalogOf(1300))
	a.runFor(5 * time.Second)
	holder := a.devices[2]
	holder.items = items{held: true, followUps: []store.Index{900}}
	d := a.neverLevel(func(from, _ int, kind wire.Kind) bool { return from == 2 && kind == wire.Level })
	a.within(5*time.Second, "both have come", func() bool {
		d.LevelIn(a.now, thirdNote)
		_, followUp := d.find(holder.Store.Entry(900).Key)
		return followUp > 0 && slices.Contains(d.items.holders, holder.self)
	})
}

// The starting device has as many follow-ups as its neighbours, but one of them has changed since.
func TestAnItemIsLevelOnlyWithItsFollowUpsLatestVersions(t *testing.T) {
	edit := listing(4, 2000)
	for seed := range uint64(10) {
		edited := append(catalogOf(1300), edit)
		a := newAir(t, seed, edited, edited)
		a.runFor(5 * time.Second)
		a.loss = 0.3
		d := a.neverLevel(nil)
		for _, each := range a.devices {
			each.items.followUps = []store.Index{4}
		}
		a.within(15*time.Second, "the item is level", func() bool { return d.LevelIn(a.now, thirdNote) })
		if got := d.Store.Entry(4).Version; got != edit.Version || d.Level() {
			t.Fatalf("seed %d: the follow-up has version %d and not %d, or all is level: %v", seed, got, edit.Version, d.Level())
		}
	}
}

func TestARecordedAnswerLevelsNothing(t *testing.T) {
	a := newAir(t, 1, catalogOf(1300), catalogOf(1300))
	a.runFor(5 * time.Second)
	d := a.neverLevel(func(_, _ int, kind wire.Kind) bool { return kind == wire.Found })
	var recorded []byte
	a.within(5*time.Second, "a neighbour answers", func() bool {
		for _, packed := range append(a.devices[0].queue, a.devices[1].queue...) {
			for kind, payload := range wire.Messages(packed) {
				if kind == wire.Found {
					recorded = payload
				}
			}
		}
		return d.LevelIn(a.now, thirdNote) || recorded != nil
	})
	d.Resume(a.now)
	for range 20 * time.Second / tick {
		d.hear(a.now, a.devices[0].self, wire.Found, recorded)
		if a.step(); d.LevelIn(a.now, thirdNote) {
			t.Fatal("it has")
		}
	}
}
