package main

import (
	"example.com/cairn/client"
	"example.com/cairn/internal/board"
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

// noteUndelivered returns the failure that it is given, which may be nil.
func (s *session) noteUndelivered(v client.Version, floorBefore uint64, failure error) error {
	if id, err := s.itemID(s.ctx, v.Owner, v.Name); err == nil && failure != nil && floorBefore < v.Version {
		failed, _ := deliveryNotes(id)
		_, _ = userFloors{}.Raise(failed, v.Version) // the command fails anyway
	}
	return failure
}

// noteDeliveredOn is for a board that has been shown. Without its note, a record only passes for unread.
func (s *session) noteDeliveredOn(b client.Board) {
	for _, r := range b.Records {
		if id, err := s.itemID(s.ctx, r.Owner, r.Name); err == nil && r.Item != nil && r.Fields != nil && isUndelivered(id, r.Item.Version) {
			_, onBoard := deliveryNotes(id)
			_, _ = userFloors{}.Raise(onBoard, r.Item.Version)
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
