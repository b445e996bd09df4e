package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
)

func TestACopyIsPinnedOnceBothItsHoldersAreGoneForGood(t *testing.T) {
	t.Parallel()
	b := begin(t, crew(4, 3000)).withBase()
	t.Cleanup(b.Close)
	b.Get(colleague, note)
	for _, lost := range []int{owner, backup} {
		b.Play(lost, scenario.Kill, scenario.Wipe)
	}
	b.revoke(owner, colleague)
	b.Within(10*time.Minute, "the note is pinned on two devices", func() bool { return b.Status(colleague).Backups+b.Status(newcomer).Backups == 2 })
}

func TestAHandedOverCopyGetsASecondHolderOnceItsOwnerIsRevoked(t *testing.T) {
	t.Parallel()
	const leaves, stays, other = 2, 3, 4
	b := begin(t, crew(5, 3000)).withBase()
	t.Cleanup(b.Close)
	b.Get(leaves, note)
	for _, lost := range []int{owner, backup} {
		b.Play(lost, scenario.Kill, scenario.Wipe)
	}
	b.Within(time.Minute, "the copy is handed over", func() bool {
		return b.Node(leaves).Handover(b.Clock(leaves), []item.DeviceID{b.Identities[stays].DeviceID}).Left == 0
	})
	b.Play(leaves, scenario.Kill)
	b.revoke(owner, stays)
	b.Within(6*time.Minute, "the note is pinned on two devices", func() bool { return b.Status(stays).Backups+b.Status(other).Backups == 2 })
}

func TestARevokedOwnersCopiesAreNotPinnedBesideItsBackups(t *testing.T) {
	t.Parallel()
	const devices = 8
	b := begin(t, crew(devices, 3000)).withBase()
	t.Cleanup(b.Close)
	for device := colleague; device < devices; device++ {
		b.Get(device, note)
	}
	b.Play(owner, scenario.Kill, scenario.Wipe)
	b.revoke(owner, colleague)
	b.RunFor(15 * time.Minute)
	pinned := 0
	for device := backup; device < devices; device++ {
		pinned += b.Status(device).Backups
	}
	if pinned != 2 {
		t.Errorf("the note is pinned on %d devices", pinned)
	}
}

func TestTheLastCopyOfASilentOwnersItemOutlastsThoseThatAreRead(t *testing.T) {
	t.Parallel()
	sc := crew(3, 30_000)
	sc.CopyBudgetBytes = 1_000_000
	var notes []int
	for _, device := range addCrew(sc, 2, mobility.Point{X: 80}) {
		notes = append(notes, addItems(sc, device, "notes/", 20, 30_000)...)
	}
	s := begin(t, sc)
	t.Cleanup(s.Close)
	s.RunFor(time.Minute)
	s.Get(colleague, note)
	for _, lost := range []int{owner, backup} {
		s.Play(lost, scenario.Kill, scenario.Wipe)
	}
	s.walk(hill, colleague)
	s.RunFor(31 * time.Minute)
	s.walk(camp, colleague)
	for n := range 10 * len(notes) {
		s.Await(s.Read(colleague, colleague, notes[n%len(notes)]))
	}
	if s.holding([]int{colleague, newcomer, newcomer + 1}, note) == 0 {
		t.Error("the last copy is gone")
	}
}
