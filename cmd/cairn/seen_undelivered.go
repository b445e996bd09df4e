package main

import (
	"strings"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/device/api/schema"
)

// A read that fails to deliver its body has still raised the floor. These notes keep a follow-up from taking that for a reading.
func deliveryNotes(id client.ItemID) (failed, onBoard client.ItemID) {
	failed, onBoard = id, id
	failed.Name, onBoard.Name = id.Name+"\nundelivered", id.Name+"\non the board"
	return failed, onBoard
}

// floorOfRecord is 0 for any other item.
func (s *session) floorOfRecord(owner, name string) (floor uint64) {
	if _, _, isRecord := board.KindOf(name); isRecord {
		if id, err := s.itemID(s.ctx, owner, name); err == nil {
			floor, _ = userFloors{}.Raise(id, 0)
		}
	}
	return floor
}

func noteUndelivered(id client.ItemID, version uint64) {
	failed, _ := deliveryNotes(id)
	_, _ = userFloors{}.Raise(failed, version) // where no note can be kept, no floor can
}

// awaitDelivery has a record count as undelivered until it is noted as shown, since a closed pipe ends the process at once.
func (s *session) awaitDelivery(v client.Version, floorBefore uint64) {
	if _, _, isRecord := board.KindOf(v.Name); isRecord && floorBefore < v.Version {
		if id, err := s.itemID(s.ctx, v.Owner, v.Name); err == nil {
			noteUndelivered(id, v.Version)
		}
	}
}

// noteRisenUndelivered is for a board that could not be shown.
func (s *session) noteRisenUndelivered() {
	for id, floor := range s.floors.risen {
		if isNote := strings.Contains(id.Name, "\n"); !isNote {
			noteUndelivered(id, floor.to)
		}
	}
}

// noteDeliveredOn is for a board that has been shown. Without its note, a record or a follow-up only passes for unread.
func (s *session) noteDeliveredOn(b client.Board) {
	note := func(it *client.Item) {
		if it == nil {
			return
		}
		if id, err := s.itemID(s.ctx, it.Owner, it.Name); err == nil && isUndelivered(id, it.Version) {
			_, onBoard := deliveryNotes(id)
			_, _ = userFloors{}.Raise(onBoard, it.Version)
		}
	}
	for _, r := range b.Records {
		if r.Fields != nil || r.Item != nil && r.Item.Deleted {
			note(r.Item)
			s.noteFirstSight(r.Item)
		} else if id, err := s.itemID(s.ctx, r.Owner, r.Name); err == nil && r.Item != nil && !isDeleted(r) {
			_, _ = userFloors{}.Raise(shownAsRow(id), r.Item.Version)
		}
		for _, f := range r.FollowUps() {
			note(f.Item)
		}
	}
}

// noteFirstSight lets a user with no other past with a record of this device write over the body that a board has shown.
func (s *session) noteFirstSight(record *client.Item) {
	if record == nil {
		return
	}
	id, err := s.itemID(s.ctx, client.Me, record.Name)
	if err == nil && id.Owner == record.Owner && (shownVersions{}).of(id) == 0 && len(ownKeys{id}.files()) == 0 {
		_, _ = shownVersions{}.raise(id, record.Version)
	}
}

// shownAsRow names the note of the version that a board has listed without its body. A mark by somebody who has read none is about that.
func shownAsRow(id client.ItemID) client.ItemID {
	id.Name += "\nshown as a row"
	return id
}

func isDeleted(r client.Record) bool {
	return r.Problem != nil && r.Problem.Reason == schema.ReasonDeleted
}

// noteEarlierOn is for a board that has shown a deleted record without the new one of its ID, which may lie elsewhere.
// The catalog has no version of the deleted one, so its floor is the one that its follow-ups name.
func (s *session) noteEarlierOn(b client.Board) {
	hasNew := map[[2]string]bool{}
	for _, r := range b.Records {
		if !isDeleted(r) {
			hasNew[[2]string{r.Owner, r.Name}] = true
		}
	}
	for _, r := range b.Records {
		if id, err := s.itemID(s.ctx, r.Owner, r.Name); err == nil && r.Item != nil && !hasNew[[2]string{r.Owner, r.Name}] {
			_, _ = s.floors.Raise(id, min(max(r.About, 1), r.Item.Version))
			// What the user has queued may be the new one, and stays their last sight of this ID.
			if floor, rose := s.floors.risen[id]; rose && lastSawQueued(id, floor.from) {
				noteQueuedBy(id, time.UnixMilli(0))
			}
		}
	}
}

func isUndelivered(id client.ItemID, version uint64) bool {
	failed, onBoard := deliveryNotes(id)
	if lost, _ := (userFloors{}).Raise(failed, 0); lost == 0 || lost != version {
		return false
	}
	listed, _ := userFloors{}.Raise(onBoard, 0)
	return max(listed, shownVersions{}.of(id)) < version
}
