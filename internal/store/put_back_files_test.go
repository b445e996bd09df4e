package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cairn/internal/disk"
)

// As rsync does, each way leaves alone the file that never changes.
func TestAFolderKnowsThatItsChangedFilesWerePutBack(t *testing.T) {
	for name, putBack := range map[string]func(log string, saved []byte){
		"as a new file": func(log string, saved []byte) {
			ok(t, os.WriteFile(log+"~", saved, 0o600))
			ok(t, os.Rename(log+"~", log))
		},
		"in place, with its time": func(log string, saved []byte) {
			ok(t, os.WriteFile(log, saved, 0o600))
			ok(t, os.Chtimes(log, time.Time{}, time.Now().Add(-time.Minute)))
		},
	} {
		for _, compacted := range []bool{false, true} {
			path := filepath.Join(t.TempDir(), "data")
			wholeSince := func(after time.Duration) time.Duration {
				dir := must(disk.Open(path))
				defer dir.Close()
				origin := OriginOf(dir.Stamp)
				s := must(Open(dir, self, noon.Add(after), 1))
				defer s.Close()
				s.NoteOrigin(origin)
				time.Sleep(50 * time.Millisecond) // longer than a tick of the clock that dates files
				s.compactDue = compacted
				s.setNumberNote("edit", int64(after))
				ok(t, s.Sync())
				return s.WholeSince()
			}
			wholeSince(0)
			log := filepath.Join(path, logName)
			saved := must(os.ReadFile(log))
			if since := wholeSince(time.Hour); since != 0 {
				t.Errorf("after a plain restart, the folder is whole since %v", since)
			}
			putBack(log, saved)
			if since := wholeSince(2 * time.Hour); since != 2*time.Hour {
				t.Errorf("put back %s, the folder has not noticed, and is whole since %v", name, since)
			}
		}
	}
}
