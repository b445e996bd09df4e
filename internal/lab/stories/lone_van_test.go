package stories

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// loneVan has the west van own a note that is not yet written, and drive away from its site.
func loneVan(t *testing.T) story {
	sc := unwritten(twoSites(simtest.Together, 1000))
	sc.Items[0].Owner = westVan
	s := begin(t, sc)
	s.awaitLinks()
	s.walk(simtest.Away, westVan)
	return s
}

func (s story) backedUpAtHome() bool { return s.backupsOn(upTo(0, westVan)...) > 0 }

// Bug 1627.
func TestALoneVanSavesOverItsLinkAndMayThenLoseItsDisk(t *testing.T) {
	t.Parallel()
	s := loneVan(t)
	note := s.Save(westVan, 0)
	if holders := s.Holders(0, note.Version); !slices.Contains(holders, eastVan) {
		t.Errorf("it is saved on %v", holders)
	}
	s.Play(westVan, scenario.Kill, scenario.Wipe)
	s.awaitNews(15*time.Second, eastReader, note)
	s.expectToRead(note, eastReader)

	s.Play(westVan, scenario.Start)
	s.Within(time.Minute, "the van has its note back", func() bool { return slices.Contains(s.Holds(westVan, 0), note.Version) })
	edit := s.Save(westVan, 0)
	s.awaitNews(15*time.Second, eastReader, edit)
	s.expectToRead(edit, eastReader)
	s.End()
}

func TestALoneVanSavesAsItStarts(t *testing.T) {
	t.Parallel()
	s := loneVan(t)
	s.Play(westVan, scenario.Kill)
	s.RunFor(30 * time.Second)
	s.Play(westVan, scenario.Start)
	s.RunFor(3 * time.Second)
	s.Save(westVan, 0)
	s.End()
}

func TestALoneVanRepairsOverItsLink(t *testing.T) {
	t.Parallel()
	s := loneVan(t)
	note := s.Save(westVan, 0)
	for _, device := range upTo(eastReader, eastVan+1) {
		s.Play(device, scenario.Kill, scenario.Wipe)
	}
	s.Play(eastVan, scenario.Start)
	s.Within(time.Minute, "the far end has it again", func() bool { return s.backupsOn(eastVan) > 0 })
	s.expectToRead(note, eastVan)
	s.End()
}

func TestWhatALoneVanHasSavedIsBackedUpAtItsSiteWhenItReturns(t *testing.T) {
	t.Parallel()
	s := loneVan(t)
	s.Save(westVan, 0)
	s.walk(siteAt(0), westVan)
	s.Within(2*time.Minute, "a neighbour keeps it", s.backedUpAtHome)
	s.Play(eastVan, scenario.Unlink)
	s.Expect(s.Edit(westVan, 0), record.Saved)
	s.End()
}

// Bug 1627.
func TestAVanTurnsToItsLinkWhenItsNeighboursWillNotDo(t *testing.T) {
	t.Parallel()
	const bytes = 60_000
	for name, c := range map[string]struct {
		budget int64
		then   func(s story)
	}{
		"they are full": {20_000, func(story) {}},
		"they have just left": {0, func(s story) {
			s.Place(westVan, simtest.Away)
			s.RunFor(time.Second)
		}},
		"they hardly hear it": {0, func(s story) {
			s.Place(westVan, mobility.Point{X: -142})
			s.RunFor(2 * time.Minute)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			sc := unwritten(twoSites(simtest.Together, bytes))
			sc.Items[0].Owner, sc.Links[0].BitsPerS = westVan, 2_000_000
			for device := 0; device < westVan && c.budget > 0; device++ {
				sc.Specials = append(sc.Specials, scenario.Special{Device: device, CopyBudgetBytes: c.budget})
			}
			s := beginUnder(t, "lru", sc)
			t.Cleanup(s.Close)
			s.awaitLinks()
			s.RunFor(20 * time.Second)
			c.then(s)
			s.Expect(s.Write(westVan, westVan, 0, bytes), record.Saved)
			for _, device := range upTo(eastReader, eastVan+1) {
				s.Play(device, scenario.Kill, scenario.Wipe)
			}
			s.Play(eastVan, scenario.Start)
			s.Within(time.Minute, "the far end has it again", func() bool { return s.backupsOn(eastVan) > 0 })
		})
	}
}

func TestAVanBesideNeighboursWithRoomSavesNothingOverItsLink(t *testing.T) {
	t.Parallel()
	sc := unwritten(twoSites(simtest.Together, notes(20, 5000)...))
	for n := range sc.Items {
		sc.Items[n].Owner = westVan
	}
	s := onDemand(t, sc)
	if s.saveUntilRefused(upTo(0, len(sc.Items))); s.backupsOn(eastVan) > 0 {
		t.Errorf("the far end keeps %d", s.backupsOn(eastVan))
	}
	s.End()
}

const slowLinkPhotos, vansMate, laterMate = 6, 0, 1

// vanWithSlowLink has one neighbour, and photos to write.
func vanWithSlowLink(t *testing.T) story {
	sc := unwritten(twoSites(simtest.Together, notes(slowLinkPhotos, 60_000)...))
	for n := range sc.Items {
		sc.Items[n].Owner = westVan
	}
	sc.Links[0].BitsPerS = 19_200
	s := onDemand(t, sc)
	s.walk(simtest.Away, laterMate, laterMate+1)
	s.RunFor(10 * time.Second)
	return s
}

// repairsBesideLossyMate reports whether the van's photos have a second holder a minute after a neighbour has come that loses so many frames.
func (s story) repairsBesideLossyMate(share float64) bool {
	s.saveUntilRefused(upTo(0, slowLinkPhotos))
	s.Play(vansMate, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Disk(vansMate).SetFull(true)
	s.RunFor(10 * time.Second)
	s.Play(vansMate, scenario.Kill)
	s.RunFor(10 * time.Second)
	loss := rand.New(rand.NewPCG(seed, 1))
	s.Drop = func(frame medium.Delivery, to int) bool {
		return (frame.From == laterMate || to == laterMate) && loss.Float64() < share
	}
	s.Place(laterMate, siteAt(0))
	for range 60 {
		if s.RunFor(time.Second); s.singles(westVan) == 0 {
			return true
		}
	}
	return false
}

// Bugs 3275 and 3276.
func TestAVanTakesANeighbourThatWillDoOverItsSlowLink(t *testing.T) {
	t.Parallel()
	t.Run("writes beside a low battery", func(t *testing.T) {
		s := vanWithSlowLink(t)
		s.warn(10*time.Minute, vansMate)
		s.RunFor(10 * time.Second)
		if saved := s.saveUntilRefused(upTo(0, slowLinkPhotos)); saved < slowLinkPhotos {
			t.Errorf("%d photos were saved", saved)
		}
		s.End()
	})
	t.Run("repairs that began before it came", func(t *testing.T) {
		s := vanWithSlowLink(t)
		if !s.repairsBesideLossyMate(0.3) {
			t.Error("some repairs are late")
		}
		s.End()
	})
}

func TestRepairsBesideASlowLinkAndAVeryLossyNeighbour(t *testing.T) {
	t.Parallel()
	s := vanWithSlowLink(t)
	if !s.repairsBesideLossyMate(0.55) {
		t.Error("some repairs are late")
	}
	s.End()
}
