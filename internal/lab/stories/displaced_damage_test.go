package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/store"
)

// spoilVersion damages or loses the file of a version.
func (s story) spoilVersion(device int, version uint64, lose bool) {
	s.T.Helper()
	folder, _ := store.Unbundled(s.Disk(device))
	files, _ := store.BodyFiles(folder)
	at := slices.IndexFunc(files, func(f store.BodyFile) bool { return uint64(f.Version) == version })
	if at < 0 {
		s.T.Fatalf("device %d lacks version %d", device, version)
	}
	s.Spoil(device, files[at].Name, lose)
}

// Whether the store's scrub or custody's own read finds the damage depends on when it happens.
func TestADamagedDisplacedVersionIsRepaired(t *testing.T) { // bug 1331
	t.Parallel()
	for n := range 4 {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			s := begin(t, crew(4, 3000))
			s.displaceNote()
			s.RunFor(time.Duration(n) * 2500 * time.Millisecond)
			version := uint64(s.Get(owner, note).ReadResult.Displaced)
			holders := s.keepers(version)
			if len(holders) < 2 {
				t.Fatalf("it is kept on %v", holders)
			}
			for _, device := range slices.Delete(holders, n%2, n%2+1) {
				s.spoilVersion(device, version, n >= 2)
			}
			s.Within(time.Minute, "two devices have it again", func() bool { return len(s.Holders(note, version)) >= 2 })
			s.EndTogether()
		})
	}
}

func TestAWriteIsNotSavedOnAFileThatWentDuringItsLastSync(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(2, 3000))
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: owner, Arg: 200})
	first, write := s.Holds(backup, note), s.Edit(owner, note)
	s.RunUntil(5*time.Second, func() bool { return slices.Max(s.Holds(backup, note)) > first[0] })
	version := slices.Max(s.Holds(backup, note))
	s.RunUntil(5*time.Second, func() bool {
		files, _ := store.BodyFiles(s.Disk(owner))
		return slices.ContainsFunc(files, func(f store.BodyFile) bool { return uint64(f.Version) == version && f.Role == store.Pinned })
	})
	if s.spoilVersion(owner, version, true); write.Done {
		t.Fatal("the write had ended before the damage")
	}
	if s.Expect(write, record.Saved); len(s.Holders(note, version)) < 2 {
		t.Errorf("it is called saved, and is only on %v", s.Holders(note, version))
	}
	s.EndTogether()
}
