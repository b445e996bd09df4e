package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/wire"
)

func (s story) servesOlderThan(edit *sim.Call, device int) bool {
	got := s.peek(device, int(edit.Item))
	return got.Outcome == record.OK && got.Version < edit.Version
}

func TestADeviceInDoubtDoesNotServeOnTheWordOfAnImage(t *testing.T) { // bug 1321
	t.Parallel()
	s := serveBesideAnImage(t, 0)
	s.MayBreak("survives/late-repair", "all of the colleague's custody messages are lost", colleague).AtMost(1)
	s.End()
}

func TestADeviceInDoubtDoesNotServeOnTheWordOfAnImageThatHasForgottenMuch(t *testing.T) { // bug 1321
	t.Parallel()
	const created = 100
	s := serveBesideAnImage(t, created)
	s.MayBreak("survives/late-repair", "all of the colleague's custody messages are lost").AtMost(1 + created)
	s.End()
}

// serveBesideAnImage has the owner forget an edit and so many new items. Only the colleague has those, and its news is stuck.
func serveBesideAnImage(t *testing.T, created int) story {
	sc := crew(4, 3000)
	for _, n := range addItems(sc, owner, "notes/", created, 20) {
		sc.Items[n].Exists = false
	}
	s := begin(t, sc)
	s.Expect(s.ReadPatiently(newcomer, note), record.OK)
	s.walk(hill, colleague)
	s.Play(owner, scenario.Kill, scenario.Snapshot)
	s.Place(owner, beside(hill, owner))
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	edit := s.Save(owner, note)
	for n := range created {
		s.Save(owner, 1+n)
	}
	s.Play(owner, scenario.Kill, scenario.Rollback)
	s.Place(owner, camp)
	s.Play(owner, scenario.Start)
	s.Play(colleague, scenario.Kill, scenario.Start) // so that it no longer knows of the forgotten run
	s.RunFor(time.Minute)
	s.Drop = func(frame medium.Delivery, to int) bool {
		apart := frame.From == colleague && to == newcomer || frame.From == newcomer && to == colleague // so only the alarm tells it
		return apart || frame.From == colleague && (s.carriesNotices(frame) || s.carriesKind(frame, wire.Custody))
	}
	s.walk(camp, colleague)
	s.RunFor(70 * time.Second)
	if !s.Status(backup).Behind {
		t.Fatal("the news is not stuck, so this shows nothing")
	}
	for _, device := range []int{owner, backup, newcomer} {
		if s.servesOlderThan(edit, device) {
			t.Errorf("device %d still serves a version before %d", device, edit.Version)
		}
	}
	return s
}
