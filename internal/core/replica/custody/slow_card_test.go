package custody

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// slowCard takes its time over each body while isSlow is set. What it gives then is never used.
type slowCard struct {
	disk.FS
	isSlow atomic.Bool
	reads  atomic.Int32
}

func (c *slowCard) ReadFile(name string) ([]byte, error) {
	if !strings.Contains(name, "_") || !c.isSlow.Load() {
		return c.FS.ReadFile(name)
	}
	c.reads.Add(1)
	time.Sleep(400 * time.Millisecond)
	return nil, disk.ErrSlow
}

// Bug 1386. Each read that the device waits for stops all its work.
func TestAuditsDoNotWaitForASlowCard(t *testing.T) {
	const items = 30
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	card := &slowCard{FS: backup.disk}
	backup.hasty = &disk.Hasty{FS: card}
	backup.restart()
	backup.hasty.Hurry()
	c.run(5 * time.Second)
	for n := range items {
		owner.save(fmt.Sprint(n), "2 trapped")
	}
	c.run(time.Minute)
	audits := owner.Counters["audits"] + backup.Counters["audits"]
	card.isSlow.Store(true)
	backup.Partners.AskToCompare(owner.Self)
	c.run(10 * time.Second)
	card.isSlow.Store(false)
	if done := owner.Counters["audits"] + backup.Counters["audits"] - audits; done < 2 || card.reads.Load() > items/2 {
		t.Errorf("%d audits have begun %d reads", done, card.reads.Load())
	}
	if pins := len(c.holders(store.Pinned, "2 trapped")); pins != 2*items {
		t.Errorf("%d pins are left", pins)
	}
}
