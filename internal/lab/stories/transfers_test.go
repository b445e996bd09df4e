package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
)

func TestAHolderWalksAwayHalfWayAndAnotherFinishes(t *testing.T) {
	t.Parallel()
	const size = 200_000
	s := beginUnder(t, "lru", crew(3, size))
	var sent [3]int
	s.OnSend = func(from int, frame core.Frame) {
		if frame.Purpose == "data" {
			sent[from] += len(frame.Bytes)
		}
	}
	read := s.Read(colleague, colleague, theMap)
	s.RunUntil(5*time.Second, func() bool { return sent[owner]+sent[backup] >= size/2 })
	leaver, stayer := owner, backup
	if sent[backup] > sent[owner] {
		leaver, stayer = backup, owner
	}
	s.Place(leaver, hill)

	// The read is still in time, and the first half is not sent again.
	s.Expect(read, record.OK)
	if sent[stayer] == 0 || sent[stayer] > size*3/4 {
		t.Errorf("the first holder sent %d bytes, and the second %d", sent[leaver], sent[stayer])
	}
	s.End()
}

// The rival claims so little air that a change to the cache could silently make it fetch on demand.
func TestEpidemicCopiesWhatNobodyThereReads(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "epidemic", crew(3, 5000, 60_000, 200_000))
	s.Within(time.Minute, "the colleague holds everything", func() bool { return s.Status(colleague).Copies == 3 })
	s.End()
}
