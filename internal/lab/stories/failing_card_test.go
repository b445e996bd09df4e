package stories

import (
	"bytes"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/noise"
)

func TestAFullSlowCardRefusesAQueuedWrite(t *testing.T) { // bug 1286
	t.Parallel()
	sc := crew(3, 60_000)
	own := addItems(sc, colleague, "own/", 1, 700)[0]
	sc.SyncMs = 50
	s := beginUnder(t, "lru", sc)
	s.Expect(s.ReadPatiently(colleague, theMap), record.OK)
	s.RunFor(time.Minute)
	s.Play(colleague, scenario.DiskFull)
	write := s.Edit(colleague, own)
	write.Queue = true
	s.Expect(write, record.NotSaved)
	s.End()
}

func TestALargeAnswerIsWholeThoughTheCardRefusesItsLastChunks(t *testing.T) { // bug 1287
	body := noise.Bytes(600_000)
	s := besideSmallBudget(t, body)
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: colleague, Arg: 500})
	read := s.readLarge(colleague, time.Minute)
	for !read.Done {
		s.Node(colleague).Flush() // so the card is busy when the last chunk comes
		s.Step()
	}
	list := s.Expect(read, record.OK).ReadResult.Sealed
	s.Play(colleague, scenario.DiskFull)
	if s.RunFor(5 * time.Second); !bytes.Equal(s.bytesOf(colleague, list), body) {
		t.Error("it gave other bytes than were saved")
	}
	s.End()
}
