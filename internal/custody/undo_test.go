package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

func TestOnlyACommitThatTheOwnerSignedUndoesAWrite(t *testing.T) {
	for _, signed := range []bool{false, true} {
		c := newCrew(t, 1, 2)
		owner, holder := c.devices[0], c.devices[1]
		c.run(time.Second)
		owner.expect(Saved, keyed("edit", "edit"))
		owner.expect(Saved, keyed("repeat", "repeat"))

		forgotten := owner.headOf(item.KeyOf(owner.id.Device, "note")).Commit
		forgotten.Version, forgotten.Boot, forgotten.Writes = 1, forgotten.Boot+1, forgotten.Writes[:1]
		if signed {
			forgotten = *owner.id.Sign(forgotten)
		}
		proof := message(opProof, owner.self, 1)
		writeAge(&proof, time.Hour)
		holder.Send(forgotten.Append(proof))
		c.run(10 * time.Second)
		c.expectHolders(store.Pinned, map[bool]string{false: "repeat", true: "edit"}[signed], 0, 1)
	}
}

func TestEditsStayInMemoryWithinBounds(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner := c.devices[0]
	kept := func() (bytes int) {
		for _, e := range owner.edits {
			if e.sealed != nil {
				bytes += e.sealed.Size
			}
		}
		return bytes
	}
	c.run(time.Second)
	for key := range 20 {
		owner.expect(Saved, Request{Name: "note", Body: make([]byte, item.MaxBodyBytes), IdempotencyKey: string(rune('a' + key))})
	}
	if bytes := kept(); bytes < maxEditBytes/2 || bytes > maxEditBytes {
		t.Errorf("%d bytes are kept", bytes)
	}
	c.run(editsFor)
	owner.expect(Saved, Request{Name: "note", Delete: true, IdempotencyKey: "deletion"})
	if owner.expect(Saved, keyed("late", "late")); kept() != 0 {
		t.Errorf("%d bytes are kept after a deletion and a late edit", kept())
	}
}
