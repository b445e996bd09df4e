package main

import (
	"slices"
	"strings"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/model/item"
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
func (s *session) noteQueuedOn(b client.Board, answered time.Time) {
	note := func(q *client.QueuedWrite) {
		if q == nil {
			return
		}
		if id, err := s.itemID(s.ctx, q.Owner, q.Name); err == nil && !s.hasSeenQueued(*q) {
			_, _ = userFloors{}.Raise(shownQueued(id, *q), 1)
			noteQueuedBy(id, answered.Add(-time.Duration(q.AgeMs)*time.Millisecond))
		}
	}
	for _, r := range b.Records {
		note(r.Queued)
		for _, f := range r.FollowUps() {
			note(f.Queued)
		}
	}
}

// A saved version does not tell its key. So these note by when the last queued write of an item that the user saw was made, and their floor then.
func queuedNotes(id client.ItemID) (when, overFloor client.ItemID) {
	when, overFloor = id, id
	when.Name, overFloor.Name = id.Name+"\nqueued by", id.Name+"\nqueued over"
	return when, overFloor
}

func noteQueuedBy(id client.ItemID, written time.Time) {
	when, overFloor := queuedNotes(id)
	floor, _ := userFloors{}.Raise(id, 0)
	_, _ = userFloors{}.Raise(when, uint64(written.UnixMilli())+2)
	_, _ = userFloors{}.Raise(overFloor, floor+1)
}

// lastSawQueued reports whether the user has read no saved version since.
func lastSawQueued(id client.ItemID, floor uint64) bool {
	_, overFloor := queuedNotes(id)
	over, _ := userFloors{}.Raise(overFloor, 0)
	return over == floor+1
}

// wasShownQueued reports whether a version had been written by then. It was listed no earlier than asked.
func wasShownQueued(id client.ItemID, listed client.Item, asked time.Time) bool {
	when, _ := queuedNotes(id)
	shownMs, _ := userFloors{}.Raise(when, 0)
	return asked.UnixMilli()-listed.AgeMs <= int64(shownMs)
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

// sentSaying names a note of what a follow-up that got no version has taken back and seen. Two statuses can differ in only that.
func sentSaying(id client.ItemID, parameters ...string) client.ItemID {
	id.Name += strings.Join(append([]string{"\nqueued saying"}, parameters...), " ")
	return id
}

func noteSaying(id client.ItemID, contentType string) {
	over, _ := item.Parameter(contentType, "over")
	notes := []client.ItemID{sentSaying(id)}
	if saw, says := item.Parameter(contentType, "saw"); says {
		notes = []client.ItemID{sentSaying(id, over), sentSaying(id, over, saw)}
	}
	for _, note := range notes {
		_, _ = userFloors{}.Raise(note, 1)
	}
}

// wasQueuedStatus is wasQueued for a follow-up. The device gives an edit of a note its saw=, and its over= too if it came with neither.
func (s *session) wasQueuedStatus(id client.ItemID, it client.Item, floor uint64) bool {
	said := func(parameters ...string) bool {
		sent, _ := userFloors{}.Raise(sentSaying(id, parameters...), 0)
		return sent != 0
	}
	over, _ := item.Parameter(it.Type, "over")
	saw, says := item.Parameter(it.Type, "saw")
	isAlike := !says || said(over, saw) || board.IsMended(saw) && (said(over) || said())
	return isAlike && len(ownKeys{id}.files()) > 0 && s.wasQueued(id, it.Version, floor)
}
