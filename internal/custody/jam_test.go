package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/writing"
)

// More inquiries go round than a device remembers, so it forgets some and is called to them again.
func TestInquiriesEndEverywhereAMinuteAfterTheyBegan(t *testing.T) {
	c := newCrew(t, 1, 6)
	c.run(writing.NewFor)
	c.lose = func(sent) bool { return c.rand.IntN(10) < 7 }
	first := c.devices[0]
	for n := range 3 * writing.MaxInquiries {
		in := c.devices[n%len(c.devices)].Writer.Inquiries
		in.Unasked = []writing.Question{{VersionID: holding.VersionID{Key: 1}}}
		c.run(100 * time.Millisecond)
	}
	c.run(writing.InquireFor - 20*time.Second)
	c.join("latecomer")
	if c.run(30 * time.Second); first.Status().Counters["inquiries"] == 0 {
		t.Fatal("no inquiry began")
	}
	c.log = nil
	c.run(time.Minute)
	for _, m := range c.log {
		if holding.Op(m.payload[0]) == holding.OpInquiry {
			t.Fatal("an inquiry still goes round")
		}
	}
}

func TestALastCopyIsRepairedThoughItsHolderCannotGetLevel(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	owner.save("map", "north quay")
	owner.lagging = true
	owner.restart()
	backup.wipe()
	c.run(holding.RepairWithin / 2)
	if holders := c.holders(store.Pinned, "north quay"); len(holders) < 2 {
		t.Errorf("it is on %d devices", len(holders))
	}
}
