package custody

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/item"
)

func TestADiscardOfAllThatADeletionHasKeptReachesTheOtherHolder(t *testing.T) {
	const edits = 300
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	for n := range edits {
		owner.expect(Saved, Request{Name: "victim", Body: fmt.Append(nil, "edit ", n), IdempotencyKey: fmt.Sprint(n)})
	}
	owner.expect(Saved, Request{Name: "victim", Delete: true, IdempotencyKey: "last"})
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
	n := newCrew(t, 1, 1).devices[0].notices
	var others []versionID
	for key := range item.Key(256) {
		others = append(others, versionID{key, 1})
		n.set(versionID{key, 1}, kept)
	}
	for v := range item.Version(maxReplaced) {
		n.set(versionID{0, 2 + v}, discarded)
	}
	if slices.ContainsFunc(others, func(id versionID) bool { return n.states[id] != kept }) || len(n.states) != len(others)+maxReplaced {
		t.Errorf("%d notices are left of %d", len(n.states), len(others)+maxReplaced)
	}
}
