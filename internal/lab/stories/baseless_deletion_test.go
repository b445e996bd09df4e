package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
)

// deleteAfterWipe has a note edited so often, and deleted by a plain request some time after its owner has lost its disk.
func deleteAfterWipe(t *testing.T, edits int, after time.Duration) (s story, erased bool) {
	s = begin(t, crew(4, 500))
	for range edits {
		s.Save(owner, note)
	}
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(after)
	deletion := s.Delete(owner, owner, note)
	deletion.WriteRequest.SentOver, deletion.WriteRequest.Keyless, deletion.WriteRequest.Wait = 0, true, time.Minute
	s.Expect(deletion, record.Saved)
	s.RunFor(90 * time.Second)
	return s, s.Expect(s.Read(colleague, colleague, note), record.Deleted).Told == 0
}

// The last commit names only 15 writes, so it may seem to leave the deletion out.
func TestAWipedOwnersDeletionWithNoBaseErasesAMuchEditedNote(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 3 * time.Second, time.Minute} {
		for _, edits := range []int{20, 200} {
			t.Run(fmt.Sprint(edits, " edits, after ", after), func(t *testing.T) {
				t.Parallel()
				s, erased := deleteAfterWipe(t, edits, after)
				if !erased {
					t.Error("the note is kept beside its deletion")
				}
				s.EndTogether()
			})
		}
	}
}

// The owner fetches the names of only about a thousand writes.
func TestAWipedOwnersDeletionWithNoBaseErasesANoteOfOverAThousandEdits(t *testing.T) { // bug 1133
	longtest.Slow(t)
	t.Parallel()
	s, erased := deleteAfterWipe(t, 1200, time.Minute)
	if !erased {
		t.Error("the note is kept beside its deletion")
	}
	s.EndTogether()
}
