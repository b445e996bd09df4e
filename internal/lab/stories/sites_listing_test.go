package stories

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
)

func TestAListingThatIsPolledWhileItsItemsChangeStaysWhole(t *testing.T) { // bug 1922
	t.Parallel()
	for _, every := range []int{9, 25} {
		s := beginFed(t, namedSites(simtest.Together, notes(3, 100)...))
		for second := range 120 {
			if second%2 == 0 {
				s.Save(owner, second/2%3)
			}
			if second%every == 0 {
				if reach := s.listAbroad(eastReader, core.Selection{}); reach != core.ReachWhole {
					t.Fatalf("polled every %d s, it has the reach %d at %v", every, reach, s.Now())
				}
			}
			s.RunFor(time.Second)
		}
		s.End()
	}
}

func TestASitesCatalogPassesForTheWholeIncidentOnlyOnceAllIsListed(t *testing.T) { // bugs 2340, 2341
	t.Parallel()
	s := beginFed(t, namedSites(simtest.Together, notes(1, 100)...))
	expect := func(device int, q core.Query, lacks bool) {
		t.Helper()
		if got := s.Node(device).List(s.Clock(device), q).Sites != core.ReachWhole; got != lacks {
			t.Errorf("at %v, device %d says %v of %+v", s.Now(), device, got, q)
		}
		if got := s.Node(device).Library(s.Clock(device)).Behind(); q == (core.Query{}) && got != lacks {
			t.Errorf("at %v, device %d says %v of its library", s.Now(), device, got)
		}
	}
	edit, all, some := s.Save(owner, 0), core.Query{}, core.Query{Prefix: "none/"}
	s.awaitNews(20*time.Second, theBase, edit)
	expect(theBase, all, false)
	expect(eastReader, all, true)
	expect(eastReader, core.Query{Owner: s.NameOf(eastMate)}, false)
	s.listAbroad(eastReader, core.Selection{Prefix: some.Prefix})
	expect(eastReader, some, false)
	expect(eastReader, all, true)
	s.RunFor(5 * time.Second)
	s.expectUnheard(eastVan, edit)

	s.listAbroad(eastReader, core.Selection{})
	expect(eastReader, all, false)
	expect(eastReader, core.Query{Prefix: "other/"}, false)
	s.RunFor(30 * time.Second)
	expect(eastReader, all, true)
	s.Play(eastVan, scenario.Unlink)
	s.RunFor(90 * time.Second)
	expect(eastReader, all, true)
	s.End()
}

// manyMaps has more at the west than a listing brings whole, with names that do not compress.
func manyMaps() *scenario.Scenario {
	sc := namedSites(simtest.Together, notes(core.MaxListedAbroad+200, 40)...)
	for n := range sc.Items {
		sc.Items[n].Name = fmt.Sprintf("map/%x", sha256.Sum256(fmt.Append(nil, n)))
	}
	return sc
}

func TestWhatIsNewAmongTooManyComesFirstAndTheListingStillSaysSo(t *testing.T) { // bug 2342
	t.Parallel()
	const made, edited, deleted, other = 2000, 2001, 2002, 2003
	sc, maps := manyMaps(), core.Selection{Prefix: "map/"}
	sc.Items[made].Exists, sc.Items[other].Name = false, "other"
	s := beginFed(t, sc)
	unselected := s.Save(owner, other)
	s.editMany(0, 600) // more than the instalments of this story bring
	look := func(writes ...*sim.Call) {
		t.Helper()
		s.RunFor(11 * time.Second)
		if reach := s.listAbroad(eastReader, maps); reach != core.ReachTooMany {
			t.Fatalf("at %v, the listing has the reach %d", s.Now(), reach)
		}
		for _, write := range writes {
			s.awaitNews(8*time.Second, eastReader, write)
		}
	}
	look(s.Save(owner, made), s.Save(owner, edited), s.Expect(s.Delete(owner, owner, deleted), record.Saved))
	for range 3 { // beyond the one successor that is promised
		look(s.Save(owner, made))
	}
	s.expectUnheard(eastVan, unselected)
	s.End()
}

func TestTooManyComeAtABoundedPaceAndNoneIsPassedOver(t *testing.T) { // bug 2342
	t.Parallel()
	const edits = 200
	s := beginFed(t, manyMaps())
	before := s.Node(eastVan).List(s.Clock(eastVan), core.Query{}).Items
	come := func() (count int) {
		for at, l := range s.Node(eastVan).List(s.Clock(eastVan), core.Query{}).Items {
			if l.Version > before[at].Version {
				count++
			}
		}
		return count
	}
	s.awaitNews(20*time.Second, theBase, s.editMany(0, edits))
	for second := range 45 {
		for _, device := range []int{eastVan, eastMate, eastReader} {
			s.Node(device).AskSites(s.Clock(device), core.Query{})
		}
		if s.RunFor(time.Second); come() > 64*(1+second/10) {
			t.Fatalf("%d have come after %d s", come(), second)
		}
	}
	if come() != edits {
		t.Errorf("%d of %d edits have come", come(), edits)
	}
	s.End()
}

func TestInstalmentsLeaveMostOfASlowLinkToTheReads(t *testing.T) {
	t.Parallel()
	sc := manyMaps()
	sc.Links[1].BitsPerS = 9600
	s := beginFed(t, sc)
	var reads []*sim.Call
	for second := range 120 {
		if second%5 == 0 {
			reads = append(reads, s.Read(eastReader, eastReader, second))
		}
		if behind := s.linkTo(eastVan, theBase).Behind; behind > 30*time.Second {
			t.Fatalf("at %v, the link is %v behind", s.Now(), behind)
		}
		for _, words := range []string{"", "m", "map"} {
			s.Node(eastVan).AskSites(s.Clock(eastVan), core.Query{Contains: words})
		}
		s.RunFor(time.Second)
	}
	missed := 0
	for _, read := range reads {
		if read.Outcome != record.OK {
			missed++
		}
	}
	if missed > len(reads)/2 {
		t.Errorf("%d of %d far reads missed", missed, len(reads))
	}
	s.End()
}

// Bug 2342. Eight other items are edited each second, which is more than the instalments bring.
func TestAVersionAmongTooManyComesThoughNewerOnesNeverEnd(t *testing.T) {
	t.Parallel()
	s := beginFed(t, manyMaps())
	hazard := s.Save(owner, 40)
	s.awaitNews(20*time.Second, theBase, s.editMany(100, 100))
	for round := range 5 {
		s.Node(eastVan).AskSites(s.Clock(eastVan), core.Query{})
		until := s.Now() + 11*time.Second
		s.editMany(200+88*round, 88)
		s.RunFor(max(until-s.Now(), 0))
	}
	if s.listedAt(eastVan, 40) != hazard.Version {
		t.Error("it has not come")
	}
	s.Close()
}
