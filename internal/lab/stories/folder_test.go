package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

func TestAFolderOfSmallFilesSharesItsHandshakes(t *testing.T) {
	t.Parallel()
	const devices, files, bytes, atOnce = 10, 300, 1000, 48
	sc := crew(devices)
	for n := range files {
		sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: fmt.Sprint("forms/", n), Bytes: bytes})
	}
	s := begin(t, sc)
	began, framesBefore := s.Now(), s.Counters()["frames_sent"]
	var open []*sim.Call
	for next := 0; next < files || len(open) > 0; s.Step() {
		open = slices.DeleteFunc(open, func(c *sim.Call) bool { return c.Done && s.Expect(c, record.Saved).Done })
		for ; next < files && len(open) < atOnce; next++ {
			open = append(open, s.Write(owner, owner, next, bytes))
		}
	}
	took, frames := s.Now()-began, s.Counters()["frames_sent"]-framesBefore
	t.Logf("%v, or %.2f times a frame each, and %d frames", took, float64(took)/float64(files*airtimeOf(bytes)), frames)
	if took > 2*files*airtimeOf(bytes) || frames > 3*files {
		t.Error("that is too much")
	}
	s.RunFor(10 * time.Second)
	s.walk(harbour, newcomer) // who has had them all unasked
	for file := range files {
		s.Get(newcomer, file)
	}
	s.End()
}
