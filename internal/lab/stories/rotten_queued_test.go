package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/noise"
)

func TestAQueuedPhotoWithABadChunkHoldsUpNoLaterWrite(t *testing.T) { // bug 3026
	s, body := largeCrew(t, 3), noise.Bytes(600_000)
	s.walk(hill, owner)
	s.QueuesLarge = true
	photo := s.Expect(s.putLarge(body, time.Second), record.Unconfirmed)
	later := s.Edit(owner, largeItem)
	later.Queue = true
	s.Expect(later, record.Unconfirmed)
	s.RunFor(20 * time.Second)
	s.rot(owner, body)
	s.Play(owner, scenario.Kill, scenario.Start)
	s.walk(camp, owner)
	s.Within(time.Minute, "the later write has ended", func() bool { return later.Dequeued.Outcome != 0 })
	if photo.Dequeued.Outcome == 0 {
		t.Error("the photo still waits")
	}
	s.expectToRead(later, backup)
	s.Save(owner, largeItem)
	s.End()
}
