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
	const west, nearVan, farVan = 8, 7, 8
	sc := simtest.Row(west, simtest.Together, 60_000)
	sc.Seed, sc.Items[0].Exists = seed, false
	addSite(sc, 1, 2, simtest.Together)
	sc.Links = []scenario.Link{satellite(nearVan, farVan)}
	sc.Specials = []scenario.Special{{Device: nearVan, CopyBudgetBytes: 50_000}} // so that it is no holder
	s := begin(t, sc)
	s.RunFor(time.Minute)
	s.Save(owner, note)
	s.Within(time.Minute, "it has four holders", func() bool { return len(s.pinnedOn(note)) >= 4 })
	s.RunFor(time.Minute)
	lost := slices.DeleteFunc(s.pinnedOn(note), func(device int) bool { return device == owner })
	for device := range sc.Devices() {
		s.Node(device).NoteDevices(s.Clock(device), true) // as a real device does
		s.Flush(device)
		s.Play(device, scenario.Kill)
	}
	s.walk(siteAt(1), lost...)
	for _, device := range lost {
		s.Play(device, scenario.Wipe)
	}
	for device := range sc.Devices() {
		s.Play(device, scenario.Start)
	}
	s.Within(time.Minute, "it has a second holder", func() bool { return len(s.pinnedOn(note)) >= 2 })
	s.End()
}
