package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// Bug 1943. The survivor counts on three holders, so only word of their loss can start a repair, and all who knew their disks have restarted.
func TestAllButOneHolderLoseTheirDisksAtAnotherSiteWhileAllAreOff(t *testing.T) {
	t.Parallel()
	t.Run("empty disks", func(t *testing.T) { loseDisksAtAnotherSite(t, scenario.Wipe, true) })
	t.Run("old images", func(t *testing.T) { loseDisksAtAnotherSite(t, scenario.Rollback, true) })
	t.Run("with no notes of them", func(t *testing.T) { loseDisksAtAnotherSite(t, scenario.Wipe, false) })
}

func loseDisksAtAnotherSite(t *testing.T, loss scenario.FaultKind, noted bool) {
	t.Parallel()
	const west, nearVan, farVan = 8, 7, 8
	sc := simtest.Row(west, simtest.Together, 60_000)
	sc.Seed, sc.Items[0].Exists = seed, false
	addSite(sc, 1, 2, simtest.Together)
	sc.Links = []scenario.Link{satellite(nearVan, farVan)}
	sc.Specials = []scenario.Special{{Device: nearVan, CopyBudgetBytes: 50_000}} // so that it is no holder
	s := begin(t, sc)
	for device := range west {
		s.Play(device, scenario.Kill, scenario.Snapshot, scenario.Start)
	}
	s.RunFor(time.Minute)
	s.Save(owner, note)
	s.Within(time.Minute, "it has four holders", func() bool { return len(s.pinnedOn(note)) >= 4 })
	s.RunFor(time.Minute)
	lost := slices.DeleteFunc(s.pinnedOn(note), func(device int) bool { return device == owner })
	for device := range sc.Devices() {
		if noted { // as a real device does, unless its own disk is lost too
			s.Node(device).NoteDevices(s.Clock(device), true)
		}
		s.Flush(device)
		s.Play(device, scenario.Kill)
	}
	s.walk(siteAt(1), lost...)
	for _, device := range lost {
		s.Play(device, loss)
	}
	for device := range sc.Devices() {
		s.Play(device, scenario.Start)
	}
	s.Within(time.Minute, "it has a second holder", func() bool { return len(s.pinnedOn(note)) >= 2 })
	s.End()
}

func TestARestartOfAllIsNoLossToALinksEndThatRemembersTheDisks(t *testing.T) {
	t.Parallel()
	s := begin(t, twoSites(simtest.Together, 3000))
	s.awaitLinks()
	restart := func(devices ...int) {
		for _, device := range devices {
			s.Node(device).NoteDevices(s.Clock(device), true)
			s.Flush(device)
			s.Play(device, scenario.Kill, scenario.Start)
		}
		s.RunFor(time.Minute)
	}
	s.RunFor(time.Minute)
	s.walk(hill, colleague) // which keeps word of the owner's first run
	restart(owner)
	s.Play(owner, scenario.Kill)
	s.Place(colleague, camp)
	restart(backup, westVan, eastVan)
	s.Play(owner, scenario.Start)
	restart(upTo(0, s.Devices())...)
	for _, van := range []int{westVan, eastVan} {
		for _, d := range s.Node(van).Fleet(s.Clock(van)).Devices {
			if d.LostDisk {
				t.Errorf("device %d takes the disk of %s for lost", van, d.Name)
			}
		}
	}
}
