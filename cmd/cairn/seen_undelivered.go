package main

import "example.com/cairn/client"

// A read that fails to deliver its body has still raised the floor. These notes keep a follow-up from taking that for a reading.
func deliveryNotes(id client.ItemID) (failed, onBoard client.ItemID) {
	failed, onBoard = id, id
	failed.Name, onBoard.Name = id.Name+"\nundelivered", id.Name+"\non the board"
	return failed, onBoard
}

// noteUndelivered returns the failure that it is given, which may be nil.
func (s *session) noteUndelivered(v client.Version, failure error) error {
	if id, err := s.itemID(s.ctx, v.Owner, v.Name); err == nil && failure != nil {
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
