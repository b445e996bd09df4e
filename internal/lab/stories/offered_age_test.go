package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// Bug 1676. Both backups have right wall clocks, and those tell the order. The owner's does not.
func TestAnOwnersRepeatedOfferSpoilsNoBackupsAge(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 300))
	s.walk(hill, colleague)
	s.Save(owner, note)
	s.walk(harbour, backup)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.setClock(owner, -3*time.Hour)
	s.Play(owner, scenario.Start)
	s.walk(camp, colleague)
	later := s.Save(owner, note)
	s.RunFor(5 * time.Second)

	// The colleague comes back from an image, so the restarted owner offers it that write once more.
	s.Play(colleague, scenario.Kill, scenario.Snapshot, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Play(colleague, scenario.Kill, scenario.Rollback)
	s.Play(owner, scenario.Kill, scenario.Start)
	s.Play(colleague, scenario.Start)
	s.RunFor(20 * time.Second)

	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Play(backup, scenario.Kill, scenario.Start)
	s.walk(camp, backup)
	s.Play(owner, scenario.Start)
	s.RunFor(time.Minute)
	s.expectToRead(later, owner, backup, colleague)
	s.End()
}
