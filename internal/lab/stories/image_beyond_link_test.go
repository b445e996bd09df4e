package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/testing/longtest"
)

// Bug 1459. The owner edits the note in the east, behind minutes of other news. It is then in the west again, on an image from before.
func TestNoSiteServesOnTheWordOfAnImageBehindALinksBacklog(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	const backlog = 800
	for name, c := range map[string]struct{ restart, base, again, vans bool }{
		"after an outage": {}, "in a comparison": {restart: true}, "through a base": {base: true},
		"after another write and start": {again: true}, "through a site with two vans": {vans: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := twoSites(simtest.Together, notes(1+backlog, 200)...)
			for n := 1; n < len(sc.Items); n++ {
				sc.Items[n] = scenario.Item{Owner: eastReader, Name: fmt.Sprintf("%03d%s", n, strings.Repeat("x", 250)), Bytes: 20}
			}
			if c.base {
				sc.Links = nil
				addBase(sc, eastVan, westVan)
			}
			if c.vans {
				addSite(sc, 2, 2, simtest.Together)
				sc.Links = []scenario.Link{satellite(eastVan, eastVan+1), satellite(westVan, eastVan+2)}
			}
			other := addItems(sc, owner, "notes/", 1, 200)[0]
			sc.Links[0].BitsPerS = core.MinLinkBitsPerSecond
			s := onDemand(t, sc)
			s.Expect(s.ReadPatiently(colleague, note), record.OK)
			s.Play(eastVan, scenario.Unlink)
			s.Play(owner, scenario.Kill, scenario.Snapshot)
			s.Place(owner, siteAt(1))
			s.Play(owner, scenario.Start)
			s.RunFor(10 * time.Second)
			s.editMany(1, backlog)
			edit := s.Save(owner, note)
			s.RunFor(20 * time.Second)
			s.Play(owner, scenario.Kill, scenario.Rollback)
			s.Place(owner, siteAt(0))
			if s.Play(owner, scenario.Start); c.restart {
				s.Flush(eastVan)
				s.Play(eastVan, scenario.Kill, scenario.Start)
			}
			if c.again {
				s.RunFor(10 * time.Second)
				s.Save(owner, other)
				s.Play(owner, scenario.Kill, scenario.Start)
			}
			s.RunFor(time.Minute)
			s.Play(eastVan, scenario.Relink)
			s.RunFor(59 * time.Second)
			if !s.Status(colleague).Behind {
				t.Fatal("the link has caught up, so this shows nothing")
			}
			for _, device := range []int{owner, backup, colleague} {
				if s.servesOlderThan(edit, device) {
					t.Errorf("device %d still serves a version before %d", device, edit.Version)
				}
			}
		})
	}
}

func TestNoSiteServesOnTheWordOfAnImageWhileAnothersRadioHoldsTheEditUp(t *testing.T) { // bug 1459
	t.Parallel()
	for _, tallied := range []bool{true, false} {
		if servesAnImageWithTheEditStuckAfar(t, tallied) {
			t.Errorf("the old version is still served (tallies cross: %v)", tallied)
		}
	}
}

// servesAnImageWithTheEditStuckAfar has the edit on one device of the east, whose notices are all lost.
func servesAnImageWithTheEditStuckAfar(t *testing.T, tallied bool) bool {
	s := onDemand(t, twoSites(simtest.Together, 200))
	s.Play(owner, scenario.Kill, scenario.Snapshot)
	s.walk(hill, owner, eastMate)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	edit := s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Rollback)
	s.Place(owner, siteAt(0))
	s.Play(owner, scenario.Start)
	s.Play(eastMate, scenario.Kill, scenario.Start) // so that it no longer knows of the forgotten run
	s.RunFor(time.Minute)
	s.Drop = func(frame medium.Delivery, _ int) bool {
		return frame.From == eastMate && (s.bringsNews(frame) || !tallied && s.mayHaveTally(frame))
	}
	s.MayBreak("survives/late-repair", "all of its custody messages are lost", eastMate).AtMost(1)
	s.walk(siteAt(1), eastMate)
	s.RunFor(time.Minute)
	return s.servesOlderThan(edit, backup)
}
