package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/wire"
)

func TestABackupInDoubtIsNeitherServedNorSentAndBreaksNoPromise(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(4, 3000))
	old := s.Get(backup, note).Version
	s.Play(newcomer, scenario.Kill, scenario.Wipe)
	s.walk(hill, backup, newcomer)
	edit := s.Save(owner, note)
	s.expectToRead(edit, colleague)
	s.Play(colleague, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
	s.Drop = func(frame medium.Delivery, _ int) bool {
		_, messages := s.open(frame.Bytes)
		for kind := range wire.Messages(messages) {
			if frame.From == colleague && (kind == wire.Notices || kind == wire.Piece || kind == wire.Found || kind == wire.Custody) {
				return true
			}
		}
		return false
	}
	s.Place(colleague, beside(hill, colleague))
	s.RunFor(time.Minute)
	s.Play(newcomer, scenario.Start)
	for range 60 {
		s.Node(backup).Handover(s.Clock(backup), []item.DeviceID{s.Identities[newcomer].DeviceID})
		s.Expect(s.Read(backup, backup, note), record.CatchingUp)
		s.Read(newcomer, newcomer, note)
		s.RunFor(time.Second)
	}
	if holders := s.Holders(note, old); !slices.Equal(holders, []int{backup}) {
		t.Errorf("the outdated version is on %v", holders)
	}
	s.Drop = nil
	s.Within(time.Minute, "the news has come", func() bool { return !s.Status(backup).Behind })
	s.End()
}
