package stories

import (
	"testing"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/sim"
)

// A sender remembers each transfer for some seconds after it has ended, and has room for 256.
func TestHundredsOfQuickWritesNeverPause(t *testing.T) {
	t.Parallel()
	const notes, atOnce = 640, 16
	s := begin(t, addNotes(crew(2), notes, 100))
	for first := 0; first < notes; first += atOnce {
		var writes []*sim.Call
		for n := range atOnce {
			writes = append(writes, s.Edit(owner, first+n))
		}
		for _, write := range writes {
			if s.Expect(write, record.Saved); write.End-write.Start > 3000 {
				t.Fatalf("write %d took %d ms", write.Item, write.End-write.Start)
			}
		}
	}
}
