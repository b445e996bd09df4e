package news

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// settled returns devices with the same catalog that have known each other for a while.
func settled(t *testing.T, devices int, catalog []store.Listing, blocked func(int, int, wire.Kind) bool) *air {
	a := newAir(t, 1, slices.Repeat([][]store.Listing{catalog}, devices)...)
	if blocked != nil {
		a.blocked = blocked
	}
	a.runFor(30 * time.Second)
	clear(a.bytes)
	return a
}

func TestANoticeRunsDownAChainAndKeepsItsAge(t *testing.T) {
	catalog := catalogOf(10)
	a, edit := settled(t, 12, catalog, inChain), listing(3, 100)
	edit.SavedAt = a.now
	a.announce(0, edit)
	a.converge(6*time.Second, append(catalog, edit))
	if off := a.devices[11].listings()[3].SavedAt - edit.SavedAt; off.Abs() > 500*time.Millisecond {
		t.Errorf("after 11 hops the age is off by %v", off)
	}
}

// A neighbour's measured age has the error of its hop, which would add up if each start took it over.
func TestADelayedNoticeBendsNoAgeAfterAStart(t *testing.T) {
	a, edit := settled(t, 2, catalogOf(10), inChain), listing(3, 100)
	edit.SavedAt = a.now - 10*time.Second
	d := a.devices[0]
	if err := d.AnnounceGuessed(a.now, edit, store.GuessFor(time.Second)); err != nil {
		t.Fatal(err)
	}
	var delayed notice
	delayed.SavedAt, delayed.guess = edit.SavedAt+300*time.Millisecond, store.Measured
	d.takeAge(a.now, 3, &delayed)
	if off := d.Store.Entry(3).SavedAt - edit.SavedAt; off != 0 || d.Store.Guess(3) != store.Measured {
		t.Errorf("the age is off by %v, with the guess %d", off, d.Store.Guess(3))
	}
}

func TestALowerBoundDoesNotGrowDownAChain(t *testing.T) {
	catalog := catalogOf(10)
	a, edit := settled(t, 12, catalog, inChain), listing(3, 100)
	edit.SavedAt = a.now - 10*time.Second
	if err := a.devices[0].AnnounceGuessed(a.now, edit, store.BlindGuess(1)); err != nil {
		t.Fatal(err)
	}
	a.converge(time.Minute, append(catalog, edit))
	for hops, d := range a.devices {
		if short := d.listings()[3].SavedAt - edit.SavedAt; short < 0 || short > time.Second || !d.Store.Guess(3).AtLeast() {
			t.Errorf("after %d hops it is short by %v, with the guess %d", hops, short, d.Store.Guess(3))
		}
	}
}

func TestNobodyRepeatsANoticeThatAllHaveHeard(t *testing.T) {
	catalog := catalogOf(10)
	a, edit := settled(t, 16, catalog, nil), listing(3, 100)
	a.blocked = func(from, _ int, kind wire.Kind) bool {
		if from != 0 && kind == wire.Notices {
			t.Fatalf("device %d repeats it", from)
		}
		return false
	}
	a.announce(0, edit)
	a.runFor(10 * time.Second)
	a.converge(0, append(catalog, edit))
	if spent := a.bytes[wire.Notices]; spent > 3*(24+item.HallmarkBytes) {
		t.Errorf("one edit, told three times, took %d bytes of notices", spent)
	}
}

func TestEveryNeighbourHasANewVersionsNoticeAtOnce(t *testing.T) {
	a := settled(t, 3, catalogOf(10), nil)
	a.loss = 0.02
	for second := range 1000 {
		a.announce(0, listing(3, 100+second))
		if a.runFor(2 * tick); !a.level() {
			t.Fatalf("a neighbour lacks edit %d", second)
		}
		a.runFor(time.Second)
	}
}

func TestALostNoticeIsMadeUpFor(t *testing.T) {
	catalog := catalogOf(10)
	a, missed := settled(t, 2, catalog, inChain), []store.Listing{listing(3, 100), listing(10, 101), deletionOf(listing(4, 102))}
	a.loss = 1
	for _, l := range missed {
		a.announce(0, l)
	}
	a.runFor(time.Second)
	a.loss = 0
	a.converge(10*time.Second, append(catalog, missed...))
}

func TestAMissedChangeOfTypeAndPlaceIsMadeUpFor(t *testing.T) {
	catalog, moved := catalogOf(10), listing(3, 100)
	moved.Type, moved.Place = "image/png", item.PlaceAt(1, 2)
	// The first has always known the item so, and sees no reason to spell it out.
	a := newAir(t, 1, append(slices.Delete(slices.Clone(catalog), 3, 4), moved), catalog)
	moved.Version++
	a.announce(0, moved)
	a.converge(20*time.Second, append(catalog, moved))
}

func TestAChangeOfPlaceNeedsNoQuestionHoweverManyItemsHaveChanged(t *testing.T) {
	catalog := catalogOf(5000)
	a := newAir(t, 1, catalog, catalog, catalog)
	a.blocked = inChain
	a.runFor(10 * time.Second)
	for n := range catalog {
		catalog[n] = listing(n, 10_000+n)
		catalog[n].Place = item.PlaceAt(1, 2)
		if a.announce(0, catalog[n]); n%10 == 0 {
			a.step()
		}
	}
	a.converge(30*time.Second, catalog)
	moved := listing(4999, 20_000)
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return inChain(from, to, kind) || kind != wire.Beacon && kind != wire.Notices
	}
	a.announce(0, moved)
	a.converge(5*time.Second, append(catalog, moved))
}

func TestAStartingDeviceIsLevelOnlyWithItsNeighboursNews(t *testing.T) {
	for seed := range uint64(20) {
		catalog := append(catalogOf(200), listing(3, 300), deletionOf(listing(4, 301)))
		a := newAir(t, seed, catalog, catalog)
		a.runFor(10 * time.Second)
		a.loss = 0.1
		a.within(10*time.Second, "the old disk is level", a.start(catalog[:150]).Level)
		a.converge(0, catalog)
	}
}

func TestADeviceThatStartsBetweenTwoIslandsIsLevelOnlyWithBoth(t *testing.T) {
	for seed := range uint64(20) {
		old := catalogOf(200)
		fuller, own := append(slices.Clone(old), listing(3, 90_000)), append(slices.Clone(old), listing(4, 300))
		a := newAir(t, seed, fuller, own)
		const startAt = 10 * time.Second
		a.blocked = func(from, to int, kind wire.Kind) bool { // at first, only the fuller island's notices get through
			return from != 2 && to != 2 || from != 0 && kind == wire.Notices && a.now < startAt+1500*time.Millisecond
		}
		a.runFor(startAt)
		d := a.start(old)
		a.within(10*time.Second, "the old disk is level", d.Level)
		if got := d.listings(); got[3].Version != fuller[200].Version || got[4].Version != own[200].Version {
			t.Errorf("seed %d: it is level with versions %d and %d", seed, got[3].Version, got[4].Version)
		}
	}
}

func TestANeighbourThatHasMissedTheSameNewsDoesNotMakeADeviceLevel(t *testing.T) {
	old, edit := catalogOf(20), listing(3, 300)
	for name, mates := range map[string]store.Listing{"it has less": old[4], "it has more of other news": listing(4, 90_000)} {
		for seed := range uint64(200) {
			a := newAir(t, seed, old, old)
			a.runFor(5 * time.Second)
			a.blocked = apart
			a.announce(0, edit)
			a.announce(1, mates)
			a.runFor(20 * time.Second)
			a.blocked, a.loss = func(int, int, wire.Kind) bool { return false }, 0.1
			d := a.start(old)
			if a.within(15*time.Second, "the old disk is level", d.Level); d.listings()[3].Version != edit.Version {
				t.Errorf("%s, seed %d: it is level without the edit", name, seed)
			}
		}
	}
}

func TestANeighbourThatHasJustMetOthersVouchesOnlyOnceItHasTheirNews(t *testing.T) {
	old, edit := catalogOf(20), listing(3, 300)
	for seed := range uint64(100) {
		a := newAir(t, seed, old, old)
		a.runFor(5 * time.Second)
		a.blocked = apart
		a.announce(0, edit)
		for n := range 100 { // more than a digest can explain
			a.announce(0, listing(20+n, 400))
		}
		a.runFor(20*time.Second + wire.Between(a.rand, 0, 3*time.Second))
		a.blocked, a.loss = inChain, 0.05
		d := a.start(nil)
		a.within(15*time.Second, "the empty disk is level", d.Level)
		if got := newest(d.listings())[edit.Name]; got.version != edit.Version {
			t.Errorf("seed %d: it is level without the edit", seed)
		}
	}
}

func TestANeighbourThatCannotHearKeepsNoDeviceFromGettingLevel(t *testing.T) {
	for seed := range uint64(20) {
		a := newAir(t, seed, catalogOf(21), catalogOf(20))
		a.blocked = func(from, to int, kind wire.Kind) bool { return to == 0 || from == 0 && kind == wire.Notices }
		a.runFor(time.Minute)
		a.within(20*time.Second, "it is level with the other", a.start(catalogOf(20)).Level)
	}
}

func TestARecordingOfNeighboursDoesNotMakeADeviceLevel(t *testing.T) {
	a := settled(t, 2, catalogOf(10), nil)
	d := a.start(catalogOf(10))
	a.blocked = func(from, _ int, _ wire.Kind) bool { return from == 2 } // a recording hears nothing
	if a.runFor(ListenFor / 2); d.Unvouched(a.now) {
		t.Error("it did not wait for an answer")
	}
	if a.runFor(20 * time.Second); d.Level() || !d.Unvouched(a.now) {
		t.Errorf("level is %v, unvouched %v", d.Level(), d.Unvouched(a.now))
	}
	a.blocked = inChain
	a.within(10*time.Second, "it is level with a live neighbour", d.Level)
}

func TestADeviceThatCannotCatchUpIsInDoubtWithinThePromise(t *testing.T) {
	a := settled(t, 2, catalogOf(10), nil)
	d := a.devices[1]
	a.blocked = func(_, _ int, kind wire.Kind) bool { return kind == wire.Notices }
	a.announce(0, listing(3, 100))
	a.within(15*time.Second, "it knows that it is behind", func() bool { return d.Behind() })
	a.within(40*time.Second, "it is in doubt", func() bool { return d.InDoubt() })
	if spent := a.questionBytes(); spent > 5000 {
		t.Errorf("fruitless comparisons took %d bytes", spent)
	}
	a.blocked = apart
	a.within(20*time.Second, "the doubt has left with the neighbour", func() bool { return !d.InDoubt() })
}

func TestChangesAreRememberedInOrderUpToALimit(t *testing.T) {
	a := newAir(t, 1, nil)
	d := a.devices[0]
	for _, l := range catalogOf(rememberedChanges + 5) {
		a.announce(0, l)
		a.announce(0, l)
	}
	for number, want := range map[uint64]bool{4: false, 5: true, d.Count() - 1: true, d.Count(): false} {
		if i, ok := d.Change(number); ok != want || ok && uint64(i) != number {
			t.Errorf("change %d of %d: item %d, remembered %v", number, d.Count(), i, ok)
		}
	}
}

// noticesOf returns the message in which a device would describe the listings.
func noticesOf(t testing.TB, listings ...store.Listing) wire.Writer {
	var w wire.Writer
	var last notice
	d := newAir(t, 1, listings).devices[0]
	for i := range store.Index(len(listings)) {
		d.writeNotice(&w, &last, 0, i, described)
	}
	return w
}

func TestNoticesThatBreakTheRulesChangeNothing(t *testing.T) {
	stranger := must(must(identity.NewIncident("flood", rand.NewChaCha8([32]byte{9}))).Enroll(owner.Device, rand.NewChaCha8([32]byte{9})))
	forged := store.ListingOf(stranger.Seal(item.Commit{Name: "notes/0", Version: 2 * thisMorning, Deleted: true}, nil), 0)
	badName := noticesOf(t, listing(5, 5))
	badName[slices.Index(badName, '/')] = '\x1b'
	for name, payload := range map[string][]byte{
		"a forged deletion":   noticesOf(t, forged),
		"a control character": badName,
		"an older version":    noticesOf(t, listing(1, 0)),
		"a notice cut short":  noticesOf(t, listing(5, 5))[:30],
	} {
		d := newAir(t, 1, catalogOf(2)).devices[0]
		if d.hear(0, 7, wire.Notices, payload); d.learned > 0 || !maps.Equal(newest(d.listings()), newest(catalogOf(2))) {
			t.Errorf("%s changed the catalog", name)
		}
	}
}

func FuzzHear(f *testing.F) {
	catalog := append(catalogOf(60), deletionOf(listing(4, 100)))
	a := newAir(f, 1, catalog, append(catalogOf(50), listing(3, 200), listing(70, 201)))
	for range 100 {
		a.step()
		for _, packed := range slices.Concat(a.devices[0].queue, a.devices[1].queue) {
			for kind, payload := range wire.Messages(packed) {
				f.Add(byte(kind), payload)
			}
		}
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		a := newAir(t, 1, catalog, catalog)
		d, payload := a.devices[0], payload[:min(len(payload), wire.MaxMessageBytes)]
		brings := d.Brings(payload)
		d.hear(0, a.devices[1].self, wire.Kind(kind), payload)
		if d.learned > 0 && !brings {
			t.Error("Brings overlooked a notice")
		}
		a.converge(time.Minute, append(d.listings(), catalog...))
		if fresh := newOrder(d.Store); !d.order.sums(fresh) {
			t.Errorf("the digest is %+v, but the catalog's is %+v", d.order.state, fresh.state)
		}
	})
}
