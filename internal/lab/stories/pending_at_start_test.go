package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/store"
)

func TestABackupServesNothingBelowWhatACrashHasLeftPending(t *testing.T) { // bug 1414
	t.Parallel()
	s := begin(t, crew(2, 500))
	s.Save(owner, note)
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: backup, Arg: 200})
	s.RunFor(20 * time.Second)
	edit := s.Expect(s.Edit(owner, note), record.Saved)
	s.Play(backup, scenario.Kill)
	files, _ := store.BodyFiles(s.Disk(backup))
	for _, f := range files { // it has confirmed the file under this name, and the next need not have been synced
		if uint64(f.Version) == edit.Version && s.Disk(backup).Rename(f.Name, strings.Replace(f.Name, ".pinned", ".pending", 1)) != nil {
			t.Fatalf("the crash has left %v", files)
		}
	}
	s.Play(backup, scenario.Start, scenario.Pause)
	s.RunFor(2500 * time.Millisecond)
	read := s.Read(backup, backup, note)
	read.ReadRequest.Min, read.ReadRequest.HasFloor, read.ReadRequest.Wait = 0, true, 0
	s.Play(backup, scenario.Resume)
	if s.Await(read); read.Outcome == record.OK && read.Version < edit.Version {
		t.Error("it serves the version before")
	}
	s.EndTogether()
}

func TestASignedWriteOrItsQueuedCorrectionOutlastsTheLog(t *testing.T) { // bug 1379
	t.Parallel()
	for _, corrected := range []bool{false, true} {
		s := begin(t, crew(2, 100_000))
		s.Save(owner, note)
		latest := s.Write(owner, owner, note, 100_000)
		s.RunUntil(5*time.Second, func() bool {
			files, _ := store.BodyFiles(s.Disk(owner))
			return slices.ContainsFunc(files, func(f store.BodyFile) bool { return f.Role == store.Pending })
		})
		s.Play(backup, scenario.Kill)
		if s.Expect(latest, record.Unconfirmed); corrected {
			latest = s.Edit(owner, note)
			latest.Queue = true
			s.Await(latest)
		}
		s.RunFor(5 * time.Second)
		s.Play(owner, scenario.Kill)
		s.Spoil(owner, "log", true)
		s.Play(owner, scenario.Start)
		s.Play(backup, scenario.Start)
		s.RunFor(time.Minute)
		if got := s.Get(backup, note); got.Digest != latest.Digest || got.Told != 0 {
			t.Errorf("corrected %t: readers get %+v", corrected, got.Op)
		}
		s.EndTogether()
	}
}
