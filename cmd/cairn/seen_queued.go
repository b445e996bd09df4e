package main

import (
	"slices"

	"example.com/cairn/client"
)

// A write in the outbox has no version, and so no floor. Notes among the floors say which of those a user has been shown, and what they have written.

func shownQueued(id client.ItemID, q client.QueuedWrite) client.ItemID {
	id.Name += "\nshown " + q.IdempotencyKey
	return id
}

// wroteNote names the note that the user has sent a follow-up with this body.
func wroteNote(id client.ItemID, c content) client.ItemID {
	id = sentOver(id, c)
	id.Name += "\nwritten"
	return id
}

// noteQueuedOn is for a board that has been shown. Without its note, a write only passes for unread.
func (s *session) noteQueuedOn(b client.Board) {
	note := func(q *client.QueuedWrite) {
		if q == nil {
			return
		}
		if id, err := s.itemID(s.ctx, q.Owner, q.Name); err == nil {
			_, _ = userFloors{}.Raise(shownQueued(id, *q), 1)
		}
	}
	for _, r := range b.Records {
		note(r.Queued)
		for _, f := range r.FollowUps() {
			note(f.Queued)
		}
	}
}

// hasSeenQueued reports whether the user has made a write, or read it on the board.
func (s *session) hasSeenQueued(q client.QueuedWrite) bool {
	id, err := s.itemID(s.ctx, q.Owner, q.Name)
	shown, _ := userFloors{}.Raise(shownQueued(id, q), 0)
	return err == nil && (shown != 0 || slices.Contains(ownKeys{id}.list(), q.IdempotencyKey))
}

// isUsersOwn reports whether the user has written a follow-up of this device as it stands.
func (s *session) isUsersOwn(id client.ItemID, f client.FollowUp) bool {
	if f.Queued != nil {
		return slices.Contains(ownKeys{id}.list(), f.Queued.IdempotencyKey)
	}
	saved, known := s.savedContent(id, f.Item.Version)
	sent, _ := userFloors{}.Raise(wroteNote(id, saved), 0)
	return known && sent != 0
}
