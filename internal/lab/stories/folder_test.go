package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/wire"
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

func TestAShortWriteGoesWithItsOffer(t *testing.T) {
	t.Parallel()
	sc := crew(2, 300, 3000, 200_000)
	sc.Radio.Loss, sc.Radio.Fade = 0, 0
	s := begin(t, sc)
	for it, changed := range []int{300, 3000, 100} {
		pieces := 0
		s.OnSend = func(_ int, frame core.Frame) {
			if s.hasMessage(medium.Delivery{Bytes: frame.Bytes}, wire.Piece, func([]byte) bool { return true }) {
				pieces++
			}
		}
		s.Drop = func(frame medium.Delivery, _ int) bool {
			return s.hasMessage(frame, wire.Pull, func([]byte) bool { return true })
		}
		if s.Expect(s.Write(owner, owner, it, changed), record.Saved); pieces > transfer.Pieces(changed)+1 {
			t.Errorf("a change of %d bytes took %d pieces", changed, pieces)
		}
	}
	s.End()
}
