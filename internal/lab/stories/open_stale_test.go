package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/wire"
)

// An open bug by which an old version outlasts the minute.

func (s story) servesOlderThan(edit *sim.Call, device int) bool {
	got := s.peek(device, int(edit.Item))
	return got.Outcome == record.OK && got.Version < edit.Version
}

func TestADeviceInDoubtDoesNotServeOnTheWordOfAnImage(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.walk(hill, colleague)
	s.Play(owner, scenario.Kill, scenario.Snapshot)
	s.Place(owner, beside(hill, owner))
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	edit := s.Save(owner, note)
	s.Play(owner, scenario.Kill, scenario.Rollback)
	s.Place(owner, camp)
	s.Play(owner, scenario.Start)
	s.Play(colleague, scenario.Kill, scenario.Start) // so that it no longer knows of the forgotten run
	s.RunFor(time.Minute)
	s.Drop = func(frame medium.Delivery, _ int) bool {
		return frame.From == colleague && (s.carriesNotices(frame) || s.carriesKind(frame, wire.Custody))
	}
	s.walk(camp, colleague)
	s.RunFor(70 * time.Second)
	if !s.Status(backup).Behind {
		t.Fatal("the news is not stuck, so this shows nothing")
	}
	if judge := knownbug.Always(t, 1321, `^version \d+ is still not served, and an older one is$`); s.servesOlderThan(edit, backup) {
		judge.Errorf("version %d is still not served, and an older one is", edit.Version)
	}
	// The repair may be late too, since all of the colleague's custody messages are lost.
	s.T = knownbug.Expect(t, 1321, `^violations: \d, converged/still-serving 2(, survives/late-repair 1)?\n`)
	s.End()
}
