package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// Bug 920: a device called a body its backup while that still waited for the disk.
func TestAListedBackupOutlivesAPowerCut(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(2, 20_000))
	saved := s.Get(owner, note)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: backup, Arg: 500})
	listed := func() bool {
		_, copies := s.Node(backup).Copies(s.Clock(backup))
		return len(copies) == 1 && copies[0].Backup && uint64(copies[0].Held) == saved.Version
	}
	s.Within(time.Minute, "it lists the backup again", listed)
	s.Play(owner, scenario.Kill)
	s.Play(backup, scenario.Kill, scenario.Start)
	s.Within(5*time.Second, "it lists the backup after a power cut", listed)
}

func TestASavedWriteIsListedAsABackupAtOnce(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 20_000))
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: backup, Arg: 500})
	saved := s.Save(owner, note)
	for range 100 {
		if listed := s.listing(backup, note); !listed.Backup || uint64(listed.Held) != saved.Version {
			t.Fatalf("at %v it lists version %d, as a backup: %v", s.Now(), listed.Held, listed.Backup)
		}
		s.Step()
	}
}
