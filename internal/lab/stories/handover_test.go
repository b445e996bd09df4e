package stories

import (
	"testing"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/item"
)

func TestAWriteGoesBeforeTheCopiesOfAWaitingHandoverWhichThenFails(t *testing.T) {
	t.Parallel()
	const writer, leaves, stays, bytes = 2, 3, 4, 200_000
	sc := crew(5)
	sc.CopyBudgetBytes = 2_400_000
	maps, photos := addItems(sc, owner, "maps/", 9, bytes), addItems(sc, writer, "photos/", 5, bytes)
	for _, photo := range photos {
		sc.Items[photo].Exists = false
	}
	s := begin(t, sc)
	s.walk(hill, stays)
	for _, n := range maps {
		s.ReadPatiently(leaves, n)
	}
	s.walk(harbour, writer, leaves)
	left := func() int {
		return s.Node(leaves).Handover(s.Clock(leaves), []item.DeviceID{s.Identities[stays].DeviceID}).Left
	}
	before := left()
	for _, photo := range photos {
		left()
		s.Expect(s.Write(writer, writer, photo, bytes), record.Saved)
	}
	if s.lacking([]int{leaves}, maps) == 0 || left() != before+len(photos) {
		t.Errorf("%d maps have been evicted, and what is left has gone from %d to %d", s.lacking([]int{leaves}, maps), before, left())
	}
}
