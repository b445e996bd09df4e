package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/cairn/internal/storage/disk"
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

// A copy of a log that does not say when its file was made would look just like it.
func TestALogThatCannotShowItsOriginCountsAsACopy(t *testing.T) {
	for name, c := range map[string]struct {
		run    func(*Store, Origin)
		copied bool
	}{
		"of an earlier release": {func(s *Store, _ Origin) { ok(t, s.Close()) }, true},
		"just written afresh": {func(s *Store, o Origin) {
			s.NoteOrigin(o)
			s.log.mustRewrite = true
			ok(t, s.Sync())
		}, true},
		"that was compacted": {func(s *Store, o Origin) {
			s.NoteOrigin(o)
			s.compactDue = true
			ok(t, s.Sync())
		}, false},
	} {
		dir := must(disk.Open(filepath.Join(t.TempDir(), "data")))
		defer dir.Close()
		origin := OriginOf(dir.Stamp)
		c.run(must(Open(dir, self, noon, 1)), origin)
		for start, want := range []bool{c.copied, false} {
			origin = OriginOf(dir.Stamp)
			s := must(Open(dir, self, noon.Add(time.Hour), 1))
			if s.NoteOrigin(origin); s.FoundCopied() != want {
				t.Errorf("at start %d, a log %s counts as a copy: %v", start+1, name, !want)
			}
			ok(t, s.Close())
		}
	}
}
