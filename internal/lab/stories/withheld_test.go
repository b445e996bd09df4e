package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/scenario"
)

func TestADeviceInDoubtHandsOverNoOutdatedVersion(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	old := s.Get(backup, note).Version
	s.Play(newcomer, scenario.Kill, scenario.Wipe)
	s.walk(hill, backup, newcomer)
	s.Save(owner, note)
	s.Play(colleague, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
	s.Drop = func(frame medium.Delivery, _ int) bool { return frame.From == colleague && s.bringsNews(frame) }
	s.Place(colleague, beside(hill, colleague))
	s.RunFor(time.Minute)
	s.Play(newcomer, scenario.Start)
	handOver := func() int {
		return s.Node(backup).Handover(s.Clock(backup), []item.DeviceID{s.Identities[newcomer].DeviceID}).Left
	}
	for range 60 {
		handOver()
		s.RunFor(time.Second)
	}
	if slices.Contains(s.Holders(note, old), newcomer) {
		t.Error("the newcomer was sent the outdated version")
	}
	s.Drop = nil
	s.Within(time.Minute, "the handover has ended", func() bool { return handOver() == 0 })
}
