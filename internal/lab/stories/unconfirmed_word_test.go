package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/wire"
)

// Bug 921: the owner doubted its own item, but its word still lifted everybody else's doubt of it.
func TestAnOwnerVouchesForNoVersionThatItsUnconfirmedWriteMayHaveReplaced(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	old := s.Get(colleague, note).Version
	saved := false
	s.Drop = func(frame medium.Delivery, to int) bool {
		_, messages := s.open(frame.Bytes)
		for kind := range wire.Messages(messages) {
			if kind == wire.Notices || kind == wire.Piece || kind == wire.Found || kind == wire.Custody {
				return to == colleague || frame.From == backup && saved
			}
		}
		return false
	}
	s.Edit(owner, note)
	if !s.RunUntil(time.Minute, func() bool { saved = s.knows(backup, note) > old; return saved }) {
		t.Fatal("the backup has not saved the edit")
	}
	s.RunFor(time.Second)
	s.Play(backup, scenario.Kill, scenario.Start) // or every beacon would carry a reminder, and be dropped
	s.RunFor(time.Minute)
	if s.knows(owner, note) > old {
		t.Fatal("the story needs an owner that has not heard of the save")
	}
	for range 30 {
		s.Expect(s.peek(owner, note), record.CatchingUp)
		s.Expect(s.peek(colleague, note), record.CatchingUp)
		s.RunFor(time.Second)
	}
	s.Drop = nil
	s.Within(time.Minute, "the owner vouches for the edit", func() bool {
		listed := s.listing(colleague, note)
		return uint64(listed.Version) > old && listed.Checked < 10*time.Second
	})
}
