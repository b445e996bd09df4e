package custody

import (
	"slices"
	"testing"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
)

func TestOneItemsNoticesLeaveRoomForOthers(t *testing.T) {
	const many = 4096
	n := newCrew(t, 1, 1).devices[0].Notices
	var others []holding.VersionID
	for key := range item.Key(256) {
		others = append(others, holding.VersionID{Key: key, Version: 1})
		n.Set(holding.VersionID{Key: key, Version: 1}, holding.Kept)
	}
	for v := range item.Version(many) {
		n.Set(holding.VersionID{Key: 0, Version: 2 + v}, holding.Discarded)
	}
	if slices.ContainsFunc(others, func(id holding.VersionID) bool { return n.States[id] != holding.Kept }) || len(n.States) != len(others)+many {
		t.Errorf("%d notices are left of %d", len(n.States), len(others)+many)
	}
}
