package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/longtest"
)

func TestTwinsFarFromTheVansOfLargeSitesNoticeEachOther(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const each, spacingM, twin = 40, simtest.Hop / 3, 40 // so 13 hops from each twin to its van
	sc := simtest.Row(each, spacingM, 1000)
	sc.Seed, sc.Links = seed, []scenario.Link{satellite(each-1, 2*each-1)}
	addSite(sc, 1, each, spacingM)
	s := onDemand(t, sc)
	seesTwin := func(device int) bool {
		return slices.ContainsFunc(s.Status(device).Risks, func(risk string) bool { return strings.Contains(risk, "this one's name") })
	}
	s.RunFor(time.Minute)
	s.become(twin, owner)
	begun := s.Now()
	s.Within(3*time.Minute, "both report it", func() bool { return s.Now()%time.Second == 0 && seesTwin(owner) && seesTwin(twin) })
	t.Logf("noticed after %v", s.Now()-begun)
	for range 12 {
		s.RunFor(10 * time.Second)
		s.Expect(s.Edit(owner, 0), record.NotSaved)
		s.Expect(s.Edit(twin, 0), record.NotSaved)
	}
	s.Play(twin, scenario.Kill)
	s.RunFor(2 * time.Minute)
	s.Save(owner, 0)
	s.End()
}

func TestBaseWithAnEmptyDiskIsFilledByAllItsLinksTogether(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	for name, links := range map[string]func(base int) []scenario.Link{
		"a quick one beside a slow one": func(base int) []scenario.Link {
			return []scenario.Link{satellite(westVan, base), slowest(eastVan, base)}
		},
		"four slow ones": func(base int) []scenario.Link {
			return []scenario.Link{slowest(westVan, base), slowest(colleague, base), slowest(eastVan, base), slowest(eastMate, base)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := sitesWithLongNames(2 * manyNames) // five minutes of one slow link
			base := addBase(sc)
			sc.Links = links(base)
			s := onDemand(t, sc)
			s.Expect(s.ReadPatiently(eastReader, 0), record.OK)
			s.Play(base, scenario.Kill, scenario.Wipe)
			edit := s.Save(owner, 0)
			s.Play(base, scenario.Start)
			var behind time.Duration
			for second := time.Second; second < 5*time.Minute; second += time.Second {
				if s.RunFor(time.Second); s.Status(base).Behind || s.Status(owner).Behind || s.Status(eastReader).Behind {
					behind = second
				}
			}
			if t.Logf("behind for %v", behind); behind > 150*time.Second {
				t.Error("that is over half of what one slow link would need")
			}
			s.expectToRead(edit, eastReader)
			s.End()
		})
	}
}

// The straggler has no news that the others lack, but lacks more than a digest reaches.
func TestStragglerAtOneSiteStopsNoReadsAtAnother(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const edits, straggler = 1100, eastReader
	sc := twoSites(simtest.Together, notes(edits+2, 200)...)
	sc.Items[edits+1].Owner = straggler
	s := onDemand(t, sc)
	s.Expect(s.ReadPatiently(colleague, edits), record.OK)
	s.walk(simtest.Away, straggler)
	s.awaitNews(time.Minute, eastMate, s.editMany(0, edits))
	s.Play(owner, scenario.Kill) // or it would vouch for its item
	s.RunFor(30 * time.Second)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return to == straggler && frame.Purpose == wire.Notices.Purpose()
	}
	s.walk(siteAt(1), straggler)
	s.RunFor(10 * time.Second)
	s.awaitNews(10*time.Second, colleague, s.Save(straggler, edits+1))
	for range 30 {
		s.RunFor(3 * time.Second)
		if read := s.Await(s.Read(colleague, colleague, edits)); !read.Served() {
			t.Fatalf("at %v the other site's read ended %v", s.Now(), read.Outcome)
		}
	}
}

// Bug 773. Claims confine this doubt to the owner whose news is stuck.
func TestNewsThatIsStuckAtOneSiteSparesAnothersItemsAmidManyWrites(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const untallied = "many, and no tally crosses"
	const edited, westMap, eastNote, straggler = 10, 10, 11, eastReader
	for name, editsPerSecond := range map[string]int{"few": 1, "many": edited, untallied: edited} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := twoSites(simtest.Together, notes(edited+2, 200)...)
			for number := range edited {
				sc.Items[number].Owner = backup
			}
			sc.Items[eastNote].Owner = straggler
			s := onDemand(t, sc)
			s.Expect(s.ReadPatiently(colleague, westMap), record.OK)
			s.Play(owner, scenario.Kill) // or it would vouch for its item
			s.Drop = func(frame medium.Delivery, to int) bool {
				return frame.From == eastMate && to != straggler && (s.bringsNews(frame) || name == untallied && s.mayHaveTally(frame))
			}
			s.walk(simtest.Away, straggler, eastMate)
			s.Save(straggler, eastNote)
			s.Play(straggler, scenario.Kill)
			s.Play(eastMate, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
			s.RunFor(time.Minute)
			metAt := s.Now()
			s.walk(siteAt(1), eastMate)
			readOwnItem := func() {
				if read := s.Await(s.Read(colleague, colleague, westMap)); !read.Served() {
					t.Errorf("the other site's read of its own item ended %v after %v", read.Outcome, s.Now()-metAt)
				}
			}
			for end := s.Now() + time.Minute; s.Now() < end; s.RunFor(time.Second) {
				for number := range editsPerSecond {
					s.Edit(backup, number)
				}
				readOwnItem()
			}
			if name != untallied { // which can lose so many beacons that its link counts as poor
				s.Expect(s.Read(colleague, colleague, eastNote), record.CatchingUp)
			} else {
				s.Expect(s.Read(colleague, colleague, eastNote), record.CatchingUp, record.NoHolder)
			}
		})
	}
}
