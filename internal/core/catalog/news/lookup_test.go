package news

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

var thirdNote = item.KeyOf(owner.Device, listing(3, 0).Name)

// items says the same of every item.
type items struct {
	displaced, held bool
	awaits          bool
	awaited         []uint32 // the sums that it was told to wait for
	followUps       []store.Index
	holders         []item.DeviceID
}

func (s *items) Displaced(store.Index) bool              { return s.displaced }
func (s *items) DisplacedSum() uint32                    { return 0 }
func (s *items) ForgoDisplaced(func(item.DeviceID) bool) {}
func (s *items) AwaitsDisplaced() bool                   { return s.awaits }
func (s *items) FollowUps(store.Index) []store.Index     { return s.followUps }
func (s *items) Checked(store.Index)                     {}
func (s *items) Holds(store.Index) bool                  { return s.held }
func (s *items) HeldBy(id item.DeviceID, _ store.Index)  { s.holders = append(s.holders, id) }

func (s *items) HearDisplacedSum(_ item.DeviceID, sum uint32, vouches bool) {
	if vouches {
		s.awaited = append(s.awaited, sum)
	}
}

// Bugs 3082 and 3320.
func TestOnlyTheFirstAnswerToALookupHoldsAStartUp(t *testing.T) {
	a := newAir(t, 1, catalogOf(20), catalogOf(20))
	a.runFor(5 * time.Second)
	d := a.start(catalogOf(20))
	answer := func(from int, sum byte) {
		d.hearBacking(a.now, a.devices[from].self, field.List("").With(tagDisplaced, string([]byte{0, 0, 0, sum})))
	}
	answer(0, 1)
	answer(0, 2)
	a.within(5*time.Second, "it is level", d.Level)
	if answer(1, 3); !slices.Equal(d.items.awaited, []uint32{1}) {
		t.Errorf("it waits for the sums %v", d.items.awaited)
	}
}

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

// The first starts beside a level device, and the second hears only the first. Each new answer must come all the way.
func TestAWordThatIsPassedOnIsNoOlderThanItsQuestion(t *testing.T) {
	for seed := range uint64(10) {
		a := newAir(t, seed, catalogOf(1300), catalogOf(1300))
		a.runFor(5 * time.Second)
		cut := false
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return inChain(from, to, kind) || kind == wire.Ask || kind == wire.Filter || kind == wire.Pages || cut && from == 1 && kind == wire.Found
		}
		first, second := a.start(nil), a.start(nil)
		confirmed := func() bool {
			first.LevelIn(a.now, thirdNote)
			i, _ := second.find(thirdNote)
			return second.LevelIn(a.now, thirdNote) && second.Confirmed(a.now, i)
		}
		a.runFor(45 * time.Second)
		a.within(5*time.Second, "the second may serve it in spite of its doubt", confirmed)
		cut = true
		for cutAt := a.now; a.now < cutAt+10*time.Second; a.step() {
			if confirmed() && a.now > cutAt+confirmedFor || !second.InDoubt() {
				t.Fatalf("seed %d: it is out of doubt %v after the level device last answered", seed, a.now-cutAt)
			}
		}
	}
}

func TestInACrowdOfStartsAnItemIsLevelOnlyAtTheHighestVersion(t *testing.T) {
	edit := listing(3, 2000)
	for name, ofAStart := range map[string]bool{"of another level island": false, "of another start": true} {
		for seed := range uint64(15) {
			other := catalogOf(1200)
			if !ofAStart {
				other = append(other, edit)
			}
			a := newAir(t, seed, catalogOf(1300), catalogOf(1300), other, other)
			split := func(from, to int, kind wire.Kind) bool {
				// Only a lookup brings the edit.
				return max(from, to) < 4 && from/2 != to/2 || kind == wire.Pages || kind == wire.Want || kind == wire.Sketch
			}
			a.blocked = split
			a.runFor(5 * time.Second)
			d := a.neverLevel(split)
			for range fewStarts {
				a.neverLevel(split)
			}
			last := catalogOf(5)
			if ofAStart {
				last = append(last, edit)
			}
			a.start(last)
			a.loss = 0.1
			a.runFor(12 * time.Second)
			a.within(5*time.Second, "the item is level", func() bool { return d.LevelIn(a.now, thirdNote) })
			if _, got := d.find(thirdNote); got != edit.Version || d.Level() || !d.inCrowd() {
				t.Fatalf("seed %d: it lacks the edit %s, or is level in all: %v, or sees no crowd", seed, name, d.Level())
			}
		}
	}
}

func TestAWriteNeedsALevelNeighbourButNoneThatIsFreeOfDoubt(t *testing.T) {
	a := newAir(t, 1, catalogOf(1300), catalogOf(1300))
	a.runFor(5 * time.Second)
	a.devices[0].HearTooNew(a.now, true)
	a.runFor(3 * time.Second)
	d := a.neverLevel(func(_, _ int, kind wire.Kind) bool { return kind == wire.Pages })
	for until := a.now + 10*time.Second; a.now < until; a.step() {
		if d.LevelToWrite(a.now, thirdNote); d.LevelIn(a.now, thirdNote) {
			t.Fatal("it may serve what its neighbours doubt")
		}
	}
	if !d.LevelToWrite(a.now, thirdNote) {
		t.Error("it may not write")
	}
	if d.items.awaits = true; d.LevelToWrite(a.now, thirdNote) {
		t.Error("it may write without word of displaced versions")
	}
}

func FuzzTheFieldsOfAStart(f *testing.F) {
	f.Add(byte(wire.Found), []byte{1, 2, 10, 3, 2, 1, 255, 4, 4, 1, 2, 3, 4}, make([]byte, 28))
	f.Add(byte(wire.Lookup), []byte{1, 0, 3, 0, 5, 0}, make([]byte, 15))
	f.Fuzz(func(t *testing.T, kind byte, fields, payload []byte) {
		a := newAir(t, 1, catalogOf(20), catalogOf(10))
		for range 100 {
			for from, d := range a.devices {
				d.LevelIn(a.now, thirdNote)
				r := wire.NewReader(payload)
				d.hearOfStart(a.now, a.devices[1-from].self, wire.Message{Kind: wire.Kind(kind), Fields: field.List(fields)}, &r)
			}
			a.step()
		}
		a.converge(time.Minute, catalogOf(20))
	})
}

// Bug 1830. Only the beacons of those that have an edit cross at first, and a level neighbour that lacks it answers.
func TestALookupWaitsForARicherNeighbourThatHasNotEchoed(t *testing.T) {
	old, edit := catalogOf(20), listing(3, 300)
	for seed := range uint64(10) {
		a := newAir(t, seed, old, old, append(old, edit), append(old, edit))
		split := func(from, to int, _ wire.Kind) bool { return max(from, to) < 4 && from/2 != to/2 }
		a.blocked = split
		a.runFor(5 * time.Second)
		began, d := a.now, a.start(old)
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return split(from, to, kind) || from == 4 && to > 1 && a.now < began+4*time.Second
		}
		a.runFor(time.Second)
		a.devices[2].SendLevel(a.now)
		a.within(15*time.Second, "the item is level", func() bool { return d.LevelIn(a.now, thirdNote) })
		if _, got := d.find(thirdNote); got != edit.Version {
			t.Fatalf("seed %d: it is level after %v without the edit", seed, a.now-began)
		}
	}
}

// Bug 1920. Only one neighbour has an edit, and it is not heard for the first 2 s of the lookup.
func TestInACrowdOfStartsANeighboursSilenceIsNoAnswer(t *testing.T) {
	edit := listing(3, 2000)
	for name, holder := range map[string]int{"a level neighbour of the checker": 1, "another start": 2} {
		for seed := range uint64(5) {
			a := newAir(t, seed, catalogOf(1300), catalogOf(1300))
			a.runFor(5 * time.Second)
			fadesUntil := time.Duration(0)
			blocked := func(from, _ int, kind wire.Kind) bool {
				return kind == wire.Pages || kind == wire.Want || kind == wire.Sketch || from == holder && a.now < fadesUntil
			}
			if holder == 2 {
				a.start(append(catalogOf(5), edit))
			}
			var d *device
			for range fewStarts + 2 {
				d = a.neverLevel(blocked)
			}
			a.runFor(12 * time.Second)
			fadesUntil = a.now + 2*time.Second
			if holder == 1 {
				a.announce(holder, edit)
			}
			a.within(10*time.Second, "the item is level", func() bool { return d.LevelIn(a.now, thirdNote) })
			if _, got := d.find(thirdNote); got != edit.Version || !d.inCrowd() {
				t.Errorf("seed %d: it lacks the edit of %s, or sees no crowd", seed, name)
			}
		}
	}
}

// Bug 2071. The first start meets the level devices too late to take their word against its doubt. The second hears only the first.
func TestAWordThatOutweighsNoDoubtIsStillPassedOn(t *testing.T) {
	a := newAir(t, 1, catalogOf(1300), catalogOf(1300))
	a.runFor(5 * time.Second)
	metAt := a.now + 6*time.Second
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return inChain(from, to, kind) || kind == wire.Ask || kind == wire.Filter || kind == wire.Pages || a.now < metAt && from+to == 3
	}
	a.start(nil)
	second := a.start(nil)
	for _, d := range a.devices[2:] {
		d.FindsWithin = 10 * time.Second // so that the two do not get level with each other
	}
	a.runFor(20 * time.Second)
	a.within(5*time.Second, "the item is level", func() bool { return second.LevelIn(a.now, thirdNote) })
	if i, _ := second.find(thirdNote); second.Level() || second.Confirmed(a.now, i) {
		t.Errorf("it is level in all: %v, or may serve the item in doubt", second.Level())
	}
}
