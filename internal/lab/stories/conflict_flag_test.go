package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

func TestAVersionInConflictIsNeverReadWithoutItsFlag(t *testing.T) { // bugs 3201, 3205
	t.Parallel()
	s := begin(t, crew(8, 1000))
	base := s.Save(owner, note)
	missed := s.Save(owner, note)
	s.RunFor(10 * time.Second)
	edit := s.Edit(owner, note)
	edit.WriteRequest.SentOver = item.Version(base.Version)
	s.Expect(edit, record.Saved)
	expectFlag := func(device int) {
		t.Helper()
		if read := s.Get(device, note); read.Version == edit.Version && (!read.ReadResult.Conflict || uint64(read.ReadResult.Displaced) != missed.Version) {
			t.Errorf("at %v device %d gives it with no flag", s.Now(), device)
		}
	}
	readers := upTo(1, 8)
	for _, device := range readers {
		expectFlag(device)
	}
	for _, device := range readers[1:] {
		s.Play(device, scenario.Kill)
	}
	for _, device := range readers[1:] {
		s.walk(hill, device)
		s.Play(device, scenario.Start)
		s.RunFor(3 * time.Second)
		if s.Await(s.Read(device, device, note)).Outcome == record.OK {
			expectFlag(device)
		}
	}
	s.walk(camp, readers...)
	s.EndTogether()
}

func TestADeletionInConflictIsNeverListedWithoutItsFlag(t *testing.T) { // bug 3266
	t.Parallel()
	s := begin(t, crew(8, 1000))
	base := s.Save(owner, note)
	s.Save(owner, note)
	s.RunFor(10 * time.Second)
	deletion := s.Delete(owner, owner, note)
	deletion.WriteRequest.SentOver = item.Version(base.Version)
	s.Within(10*time.Second, "all list the deletion", func() (all bool) {
		all = true
		for _, device := range upTo(1, 8) {
			listed := s.Node(device).Entry(s.Clock(device), s.NameOf(owner), s.Items[note].Name)
			if all = all && listed.Deleted; listed.Deleted && !listed.Conflict {
				t.Fatalf("at %v device %d lists it with no flag", s.Now(), device)
			}
		}
		return all
	})
	s.EndTogether()
}
