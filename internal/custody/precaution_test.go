package custody

import (
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/wire"
)

func TestBackupsLeaveALivePartnerOnlyOnAirThatNobodyNeeds(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, heavy := c.devices[0], c.devices[1]
	owner.save("map", strings.Repeat("m", 100_000))
	c.join("member")
	c.join("stranger")
	member, stranger := c.devices[2], c.devices[3]
	member.stalled, stranger.group = true, 1
	owner.Repairs.LostNearbyAt = owner.clock()
	owner.Placer.Burdens[heavy.Self] = holding.Burden{Bytes: 100_000_000, Shared: 100_000, SilentAt: wire.Never}

	c.run(10 * time.Second)
	for range owner.Placings() {
		t.Fatal("a backup is being moved beside another group")
	}

	stranger.island = 1
	c.run(10 * time.Second)
	moves := 0
	for p := range owner.Placings() {
		if moves++; p.Risk > 0 {
			t.Error("the move ranks above an owner's lost items")
		}
	}
	if moves != 1 {
		t.Errorf("%d backups are being moved while the group is on its own, want 1", moves)
	}
}
