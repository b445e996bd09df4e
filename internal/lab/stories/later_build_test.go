package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/wire"
)

// A later release adds to a message by sending one of a new kind beside it, and to custody's talk by a new op.
func TestWhatALaterReleaseAddsToFramesIsSkipped(t *testing.T) {
	t.Parallel()
	const newKind, newOp = 120, 120
	var addition wire.Writer
	addition.Byte(newKind)
	addition.String("a field")
	addition.Byte(byte(wire.Custody))
	addition.Bytes(append([]byte{newOp}, make([]byte, 16)...)) // addressed to anyone

	s, added := begin(t, crew(4, 300, 20_000)), 0
	s.Drop = func(frame medium.Delivery, to int) bool {
		if len(frame.Bytes)+2*len(addition) > wire.MaxFrameBytes {
			return false
		}
		h, messages := s.open(frame.Bytes)
		var longer wire.Writer
		longer.Raw(addition)
		longer.Raw(messages)
		longer.Raw(addition)
		s.Overhear(to, wire.NewCipher(s.Identities[owner].RadioKey, h.From, h.Counter-1).Seal(h.Stamp, longer))
		added++
		return true
	}
	for n := range s.Items {
		write := s.Save(owner, n)
		s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
		s.RunFor(time.Minute)
		s.expectToRead(write, owner, backup, colleague)
	}
	if added < 100 {
		t.Errorf("only %d frames were added to", added)
	}
	s.EndTogether()
}
