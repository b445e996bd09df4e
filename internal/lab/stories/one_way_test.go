package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
)

const colleaguesMate = 4

// partedWithTheNote has the colleague leave with a copy and a mate. It and the newcomer each own five other items.
func partedWithTheNote(t *testing.T) (s story, owned map[int][]int) { return partedOnSeed(t, seed) }

func partedOnSeed(t *testing.T, seed uint64) (s story, owned map[int][]int) {
	sc := crew(5, 3000)
	sc.Seed = seed
	owned = map[int][]int{colleague: addItems(sc, colleague, "notes/", 5, 100)}
	owned[newcomer] = addItems(sc, newcomer, "notes/", 5, 100)
	s = begin(t, sc)
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.walk(hill, colleague, colleaguesMate)
	return s, owned
}

// hearOneWay has the colleague hear the backup, which hears only the newcomer. The checker cannot see such a link.
func (s story) hearOneWay(meanwhile func()) {
	s.MayBreak("converged/still-serving", "no frame of the colleague's reaches them", backup, newcomer)
	s.RunFor(time.Minute)
	s.Drop = func(frame medium.Delivery, to int) bool {
		from, at := frame.From == colleague || frame.From == colleaguesMate, to == colleague || to == colleaguesMate
		return from && !at || frame.From == newcomer && at
	}
	s.walk(hill, backup, newcomer)
	s.RunFor(55 * time.Second)
	meanwhile()
	s.Drop = nil
}

func TestALouderRadioWithOtherNewsStopsNoCurrentRead(t *testing.T) { // bug 1342
	t.Parallel()
	s, owned := partedWithTheNote(t)
	s.Save(newcomer, owned[newcomer][0])
	s.hearOneWay(func() {
		if got := s.Await(s.Read(colleague, colleague, note)); got.Outcome != record.OK {
			t.Errorf("a current note is refused as %v", got.Outcome)
		}
	})
}

func TestAHolderThatHearsOnlyOthersLeavesNoOldCopyWithABusierReader(t *testing.T) { // bug 1322
	t.Parallel()
	s, owned := partedWithTheNote(t)
	edit := s.Save(owner, note)
	s.Expect(s.ReadPatiently(backup, note), record.OK)
	for _, own := range owned[colleague] {
		s.Save(colleague, own)
	}
	s.hearOneWay(func() {
		s.RunFor(4 * time.Second)
		for range 300 { // in which a filter is likely to list it by chance
			if s.RunFor(time.Second); s.servesOlderThan(edit, colleague) {
				t.Fatalf("at %v the old version is served", s.Now())
			}
		}
	})
}

func TestALouderRadioThatLacksAnEditDoesNotStopItsReads(t *testing.T) { // bug 1342
	t.Parallel()
	s, owned := partedWithTheNote(t)
	s.Save(newcomer, owned[newcomer][0])
	s.walk(hill, owner)
	var edit *sim.Call
	for range 40 { // more than a digest reaches
		edit = s.Save(owner, note)
	}
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.Play(owner, scenario.Kill)
	s.Save(newcomer, owned[newcomer][1])
	s.hearOneWay(func() {
		for range 30 {
			if got := s.Await(s.Read(colleague, colleague, note)); got.Version != edit.Version || !got.Served() {
				t.Fatalf("at %v a current note is refused as %v", s.Now(), got.Outcome)
			}
			s.RunFor(2 * time.Second)
		}
	})
}

func TestALouderRadioThatIsOnlyBehindStopsNoReadOfALaterEditAfterARestart(t *testing.T) { // bug 1342
	t.Parallel()
	s, _ := partedWithTheNote(t)
	s.walk(hill, owner)
	s.Save(owner, note)
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.Play(owner, scenario.Kill)
	s.RunFor(time.Minute) // until its copy is on the card
	s.Play(colleague, scenario.Kill, scenario.Start)
	s.hearOneWay(func() { s.Expect(s.Read(colleague, colleague, note), record.OK) })
}

func TestAMateOutOfALouderRadiosEarshotServesNoOldCopy(t *testing.T) { // bug 1322
	t.Parallel()
	s, _ := partedWithTheNote(t)
	s.Expect(s.ReadPatiently(colleaguesMate, note), record.OK)
	edit := s.Save(owner, note)
	s.Expect(s.ReadPatiently(backup, note), record.OK)
	s.Inject(scenario.Fault{Kind: scenario.Deaf, Device: colleaguesMate, Arg: backup})
	s.hearOneWay(func() {
		if s.RunFor(30 * time.Second); s.servesOlderThan(edit, colleaguesMate) {
			t.Errorf("the old version is still served")
		}
	})
}

// Bug 1342. After its restart the colleague cannot tell the van's tally from that of one with an edit of the note, but its mate can.
func TestAMateClearsWhatARestartedDeviceCannotOfALouderRadio(t *testing.T) {
	t.Parallel()
	s, owned := partedWithTheNote(t)
	s.walk(hill, owner)
	s.Save(owner, note)
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.Expect(s.ReadPatiently(colleaguesMate, note), record.OK)
	s.Play(owner, scenario.Kill)
	s.RunFor(time.Minute) // until its copy is on the card
	s.Save(newcomer, owned[newcomer][0])
	s.Play(colleague, scenario.Kill, scenario.Start)
	s.Inject(scenario.Fault{Kind: scenario.Deaf, Device: colleaguesMate, Arg: backup})
	s.hearOneWay(func() {
		for range 120 {
			if s.RunFor(time.Second); !s.peek(colleague, note).Served() || !s.peek(colleaguesMate, note).Served() {
				t.Fatalf("at %v a current note is refused", s.Now())
			}
		}
	})
}

// The same, where only a linked base remembers the lot as the van has it.
func TestAFarEndClearsWhatARestartedDeviceCannotOfALouderRadio(t *testing.T) {
	t.Parallel()
	sc := crew(4, 3000)
	other := addItems(sc, newcomer, "notes/", 1, 100)[0]
	base := addBase(sc, colleague)
	s := begin(t, sc)
	s.walk(hill, colleague, owner)
	s.Save(owner, note)
	s.RunFor(time.Minute)
	s.Play(owner, scenario.Kill)
	s.Save(newcomer, other)
	s.Play(colleague, scenario.Kill, scenario.Start)
	s.hearOneWay(func() {
		for range 120 {
			if s.RunFor(time.Second); !s.peek(colleague, note).Served() || !s.peek(base, note).Served() {
				t.Fatalf("at %v a current note is refused", s.Now())
			}
		}
	})
}

// Bug 1322. Only device 0 hears the van. Six hops and a link lie between it and the last reader.
func TestALouderRadiosDoubtCrossesTheIslandAndSparesOtherOwners(t *testing.T) {
	t.Parallel()
	const island, van, vansMate, writer, other = 8, 8, 9, 10, 11
	const edited, current = 0, 1
	sc := twoSites(simtest.Hop)
	addSite(sc, 0, 4, 1)
	sc.Items = []scenario.Item{{Owner: writer, Name: "edited", Bytes: 300, Exists: true}, {Owner: other, Name: "current", Bytes: 300, Exists: true}}
	s := onDemand(t, sc)
	for device := range island {
		s.Expect(s.ReadPatiently(device, edited), record.OK)
		s.Expect(s.ReadPatiently(device, current), record.OK)
	}
	s.walk(hill, van, vansMate, writer, other)
	edit := s.Save(writer, edited)
	s.awaitNews(30*time.Second, van, edit)
	s.expectToRead(edit, van)
	s.RunFor(time.Minute)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return frame.From < island != (to < island) && (frame.From != van || to != 0)
	}
	s.Place(van, mobility.Point{X: -60})
	s.Place(vansMate, mobility.Point{X: -70})
	watch := func(seconds int, devices ...int) {
		for range seconds {
			s.RunFor(time.Second)
			for _, device := range devices {
				if s.peek(device, edited).Served() || !s.peek(device, current).Served() {
					t.Fatalf("at %v device %d answers %v for the edited item, and %v for the other", s.Now(), device, s.peek(device, edited).Outcome, s.peek(device, current).Outcome)
				}
			}
		}
	}
	s.RunFor(58 * time.Second)
	watch(60, upTo(0, island)...)
	for _, restarted := range []int{1, 0} {
		s.Play(restarted, scenario.Kill, scenario.Start)
		watch(50, upTo(2, island)...)
	}
	s.Play(0, scenario.Pause)
	watch(7, upTo(1, island)...)
	s.Play(0, scenario.Resume)
	watch(50, upTo(1, island)...)
	s.Play(eastVan, scenario.Kill, scenario.Start)
	watch(50, upTo(eastReader, eastVan)...)
	if !s.Status(eastReader).Behind {
		t.Error("its status says that it lacks no news")
	}
	s.Drop = nil
	s.awaitNews(30*time.Second, eastReader, edit)
	s.Within(20*time.Second, "the doubt has ended", func() bool { return s.peek(eastReader, edited).Outcome != record.CatchingUp })
}

// Bug 1322. The colleague and its mate hear the van by turns, each for less time than doubt takes.
func TestALouderRadioThatIsHeardByTurnsLeavesNoOldCopyServed(t *testing.T) {
	t.Parallel()
	s, _ := partedWithTheNote(t)
	s.hearByTurns(t)
}

// Bug 1322. On these seeds the next hearer loses many of the van's first frames. A change to the node may redraw them.
func TestALouderRadioThatIsHeardBadlyAtATurnLeavesNoOldCopyServed(t *testing.T) {
	t.Parallel()
	for _, lossy := range []uint64{33, 43} {
		t.Run(fmt.Sprint(lossy), func(t *testing.T) {
			s, _ := partedOnSeed(t, lossy)
			s.hearByTurns(t)
		})
	}
}

func (s story) hearByTurns(t testing.TB) {
	edit := s.Save(owner, note)
	s.Expect(s.ReadPatiently(backup, note), record.OK)
	s.RunFor(time.Minute)
	met := s.Now()
	s.Drop = func(frame medium.Delivery, to int) bool {
		inVan := func(device int) bool { return device == backup || device == newcomer }
		hearer := []int{colleague, colleaguesMate}[(s.Now()-met)/(25*time.Second)%2]
		return inVan(frame.From) != inVan(to) && (frame.From != backup || to != hearer)
	}
	s.walk(hill, backup, newcomer)
	for s.RunFor(44 * time.Second); s.Now() < met+4*time.Minute; s.RunFor(time.Second) {
		if s.servesOlderThan(edit, colleague) {
			t.Fatalf("after %v the old version is served", s.Now()-met)
		}
	}
}

// The same, but only a third device joins the two.
func TestALouderRadioThatIsHeardByTurnsTwoHopsApartLeavesNoOldCopyServed(t *testing.T) {
	t.Parallel()
	const between = 5
	s := begin(t, crew(6, 3000))
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	s.walk(hill, colleague, colleaguesMate, between)
	edit := s.Save(owner, note)
	s.RunFor(time.Minute)
	met, hearers := s.Now(), []int{colleague, colleaguesMate}
	s.Drop = func(frame medium.Delivery, to int) bool {
		inVan := func(device int) bool { return device == backup || device == newcomer }
		apart := slices.Contains(hearers, frame.From) && slices.Contains(hearers, to)
		return apart || inVan(frame.From) != inVan(to) && (frame.From != backup || to != hearers[(s.Now()-met)/(21*time.Second)%2])
	}
	s.walk(hill, backup, newcomer)
	for s.RunFor(44 * time.Second); s.Now() < met+2*time.Minute; s.RunFor(time.Second) {
		if s.servesOlderThan(edit, colleague) {
			t.Fatalf("after %v the old version is served", s.Now()-met)
		}
	}
}

// Bug 1322. The van passes from one earshot to the next, and never comes back to any.
func TestALouderRadioThatNobodyHearsForLongLeavesNoOldCopyServed(t *testing.T) {
	t.Parallel()
	const hearers, turn = 16, 6 * time.Second
	s := begin(t, crew(colleaguesMate+hearers, 3000))
	s.Expect(s.ReadPatiently(colleague, note), record.OK)
	for hearer := range hearers {
		s.Place(colleaguesMate+hearer, hill.Add(mobility.Point{Y: 3 * float64(hearer)}))
	}
	s.walk(hill, colleague)
	edit := s.Save(owner, note)
	s.Expect(s.ReadPatiently(backup, note), record.OK)
	s.RunFor(time.Minute)
	met := s.Now()
	s.Drop = func(frame medium.Delivery, to int) bool {
		inVan := func(device int) bool { return device == backup || device == newcomer }
		crosses := frame.From == backup && to == colleaguesMate+int((s.Now()-met)/turn)
		return inVan(frame.From) != inVan(to) && !crosses
	}
	s.walk(hill, backup, newcomer)
	for s.RunFor(55 * time.Second); s.Now() < met+hearers*turn; s.RunFor(time.Second) {
		if s.servesOlderThan(edit, colleague) {
			t.Fatalf("after %v the old version is served", s.Now()-met)
		}
	}
}
