package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/wire"
)

func TestADeviceThatNoNewsReachesWithholdsItsCopies(t *testing.T) {
	t.Parallel()
	const photo = 1
	s := begin(t, crew(5, 3000, 3000))
	s.Place(colleague, hill) // or it might be a third, and what is pinned stays listed
	s.Within(time.Minute, "the others are the thirds", func() bool { return s.backupsOn(newcomer, newcomer+1) == 4 })
	s.walk(camp, colleague)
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

// mayNarrowDoubt reports whether a frame may have a tally or heads. A device that gets neither doubts every owner.
func (s story) mayNarrowDoubt(frame medium.Delivery) bool {
	return s.mayHaveTally(frame) || s.hasMessage(frame, wire.Pages, func([]byte) bool { return true })
}

// mayHaveTally reports whether a frame has a state that is long enough for one.
func (s story) mayHaveTally(frame medium.Delivery) bool {
	const tallyBytes = 96
	_, messages := s.open(frame.Bytes)
	for kind, payload := range wire.Messages(messages) {
		if kind == wire.Level && len(payload) > tallyBytes {
			return true
		}
	}
	return false
}

// No notice crosses the second hop of a row. The map's owner is away, so it vouches for nothing.
func TestDoubtIsOfOneOwnerAndEndsWithItsCause(t *testing.T) {
	t.Parallel()
	const row, away, awaysMap = 7, 7, 1
	for name, end := range map[string]func(story){
		"the news comes": func(s story) {
			s.Drop = nil
			s.Within(time.Minute, "it has", func() bool { return s.knows(colleague, note) == s.knows(owner, note) })
		},
		"its holders leave": func(s story) { s.walk(harbour, owner, backup) },
	} {
		t.Run(name, func(t *testing.T) {
			sc := crew(row+1, 3000)
			addItems(sc, away, "maps/", 1, 3000)
			s, readers := begin(t, sc), upTo(colleague, row)
			for _, reader := range readers {
				s.Get(reader, note)
				s.Get(reader, awaysMap)
			}
			s.Place(away, hill)
			s.chain(upTo(0, row)...)
			s.RunFor(time.Minute)
			s.Drop = func(frame medium.Delivery, to int) bool { return to == colleague && s.carriesNotices(frame) }
			s.Save(owner, note)
			s.RunFor(59 * time.Second)
			for range 60 {
				for _, reader := range readers {
					s.Expect(s.peek(reader, note), record.CatchingUp)
					s.Expect(s.peek(reader, awaysMap), record.OK)
				}
				s.RunFor(time.Second)
			}
			end(s)
			s.Within(12*time.Second, "the last of the row has no doubt", func() bool { return s.peek(row-1, note).Outcome != record.CatchingUp })
		})
	}
}
