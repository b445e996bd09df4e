package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/wire"
)

func TestADeviceThatNoNewsReachesWithholdsItsCopies(t *testing.T) {
	const photo = 1
	s := begin(t, crew(3, 3000, 3000))
	s.Get(colleague, note)
	s.Get(colleague, photo)
	s.Drop = func(frame medium.Delivery, to int) bool {
		_, messages := s.open(frame.Bytes)
		for kind := range wire.Messages(messages) {
			if to == colleague && (kind == wire.Notices || kind == wire.Piece) {
				return true
			}
		}
		return false
	}
	edit := s.Save(owner, note)
	s.RunFor(time.Minute)
	s.Expect(s.Read(colleague, colleague, note), record.CatchingUp)
	if _, copies := s.Node(colleague).Copies(s.Clock(colleague)); len(copies) > 0 {
		t.Errorf("it still offers %v", copies)
	}

	s.Drop = nil
	s.Within(30*time.Second, "it has caught up", func() bool { return !s.Status(colleague).Behind })
	s.expectToRead(edit, colleague)
	if _, copies := s.Node(colleague).Copies(s.Clock(colleague)); len(copies) != 2 {
		t.Errorf("of its two copies it offers %v", copies)
	}
	s.EndTogether()
}
