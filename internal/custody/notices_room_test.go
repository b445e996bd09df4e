package custody

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/writing"
)

func TestADiscardOfAllThatADeletionHasKeptReachesTheOtherHolder(t *testing.T) {
	const edits = 300
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	for n := range edits {
		owner.expect(writing.Saved, writing.Request{Name: "victim", Body: fmt.Append(nil, "edit ", n), IdempotencyKey: fmt.Sprint(n)})
	}
	owner.expect(writing.Saved, writing.Request{Name: "victim", Delete: true, IdempotencyKey: "last"})
	if listed := len(backup.Status().Displaced); listed != edits {
		t.Fatalf("the backup lists %d bodies", listed)
	}
	for _, d := range owner.Status().Displaced {
		_, err := owner.Discard(d.Index, d.Version)
		c.must(err)
	}
	c.run(time.Minute)
	if left := len(backup.Status().Displaced); left > 0 {
		t.Errorf("%d bodies are left on the backup", left)
	}
}

func TestOneItemsNoticesLeaveRoomForOthers(t *testing.T) {
	n := newCrew(t, 1, 1).devices[0].Notices
	var others []holding.VersionID
	for key := range item.Key(256) {
		others = append(others, holding.VersionID{Key: key, Version: 1})
		n.Set(holding.VersionID{Key: key, Version: 1}, holding.Kept)
	}
	for v := range item.Version(holding.MaxReplaced) {
		n.Set(holding.VersionID{Key: 0, Version: 2 + v}, holding.Discarded)
	}
	if slices.ContainsFunc(others, func(id holding.VersionID) bool { return n.States[id] != holding.Kept }) || len(n.States) != len(others)+holding.MaxReplaced {
		t.Errorf("%d notices are left of %d", len(n.States), len(others)+holding.MaxReplaced)
	}
}
