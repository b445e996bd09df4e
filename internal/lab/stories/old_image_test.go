package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/knownbug"
)

// The whole east site has old disks, so only the hub's backlog has a handheld's later roster. Its van has the link.
func TestAHandheldOnAnOldDiskPassesNoOutdatedConditionBehindItsVansLink(t *testing.T) {
	t.Parallel()
	sc := sitesWithLongNames(manySurveys + 1)
	sc.Links = nil
	hub := addBase(sc, westVan, eastVan)
	sc.Links[0].BitsPerS = core.MinLinkBitsPerSecond
	for n := range sc.Items {
		sc.Items[n].Exists = false
	}
	sc.Items[roster].Owner = eastReader
	for n := 0; item.KeyOf(sc.NameOf(eastReader), sc.Items[roster].Name)>>58 != 63; n++ { // a comparison finds the last keys last
		sc.Items[roster].Name = fmt.Sprint("roster", n)
	}
	s := onDemand(t, sc)
	all := func(faults ...scenario.FaultKind) {
		for _, device := range append(upTo(eastReader, eastVan+1), hub) {
			s.Play(device, faults...)
		}
	}
	s.RunFor(10 * time.Second)
	old := s.Save(eastReader, roster)
	s.awaitNews(time.Minute, owner, old)
	all(scenario.Kill, scenario.Snapshot)
	all(scenario.Start)
	s.RunFor(20 * time.Second)
	later := s.Save(eastReader, roster)
	s.awaitNews(time.Minute, owner, later)
	s.RunFor(10 * time.Second)
	all(scenario.Kill, scenario.Rollback)
	s.editMany(0, manySurveys)
	s.Play(hub, scenario.Wipe, scenario.Start)
	s.RunFor(15 * time.Second) // so that the west has queued all that the hub lacks
	for device := eastReader; device <= eastVan; device++ {
		s.Play(device, scenario.Start)
	}
	s.Within(time.Minute, "the van is level", func() bool { return s.Status(eastVan).Level && s.linkTo(eastVan, hub).Working })
	if s.listedAt(eastReader, roster) >= later.Version {
		t.Fatal("the news has come, so this shows nothing")
	}
	stale := s.Edit(eastReader, roster)
	stale.WriteRequest.IfMatch = item.Version(old.Version)
	judge := knownbug.Always(t, 1260, "^it has saved a write on an outdated condition$")
	if s.Await(stale).Outcome == record.Saved {
		judge.Error("it has saved a write on an outdated condition")
	}
	s.Close()
}
