package news

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

func TestAHazardsNoticeThatARelayLosesIsToldAgainUnasked(t *testing.T) {
	a, hazard := settled(t, 3, catalogOf(10), inChain), listing(3, 100)
	hazard.Type, hazard.SavedAt = item.MarkUrgent(hazard.Type), a.now
	lost := false
	a.blocked = func(from, to int, kind wire.Kind) bool {
		if from == 1 && to == 2 && kind == wire.Notices && !lost {
			lost = true
			return true
		}
		return inChain(from, to, kind) || kind == wire.Level // so that no comparison helps
	}
	a.announce(0, hazard)
	a.within(time.Second, "the far device knows of the hazard", a.level)
	if !lost {
		t.Error("no notice was lost")
	}
	a.runFor(5 * time.Second)
	clear(a.bytes)
	if a.runFor(10 * time.Second); a.bytes[wire.Notices] > 0 {
		t.Errorf("long afterwards it still took %d bytes of notices", a.bytes[wire.Notices])
	}
}
