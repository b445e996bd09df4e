package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
)

// The share that was summed up is never sent, and the one that has replaced it came from another neighbour (bug 758).
func TestAStartDoesNotWaitForNoticesThatHaveChangedSince(t *testing.T) {
	c := newCrew(t, 1, 2)
	neighbour, starter := c.devices[0], c.devices[1]
	id := holding.VersionID{Key: 1, Version: 1}
	neighbour.Notices.Set(id, holding.Kept)
	summary := neighbour.NoticesSummary()
	for _, d := range c.devices {
		d.Notices.Set(id, holding.Settled)
	}
	c.run(time.Minute)

	starter.lagging = true
	starter.Hear(starter.clock(), neighbour.id.DeviceID, summary)
	starter.lagging = false
	c.lose = func(sent) bool { return true }
	if c.run(2 * time.Second); !starter.AwaitsNotices(starter.clock()) {
		t.Fatal("the wait ended without a word from the neighbour")
	}
	c.lose = nil
	if c.run(time.Second); starter.AwaitsNotices(starter.clock()) {
		t.Error("reads still wait, though the two agree")
	}
}
