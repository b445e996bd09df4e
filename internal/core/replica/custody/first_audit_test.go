package custody

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/testing/knownbug"
)

// countingCard counts the reads of bodies.
type countingCard struct {
	disk.FS
	reads atomic.Int32
}

func (c *countingCard) ReadFile(name string) ([]byte, error) {
	if strings.Contains(name, "_") {
		c.reads.Add(1)
	}
	return c.FS.ReadFile(name)
}

// Each body that an audit reads has its signature checked, which keeps a node with 80,000 notes busy for minutes.
func TestAStartDoesNotReadAWholeUnchangedShelfAtOnce(t *testing.T) {
	const items = 100
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	c.run(5 * time.Second)
	for n := range items {
		owner.save(fmt.Sprint(n), "2 trapped")
	}
	c.run(time.Minute)
	card := &countingCard{FS: backup.disk}
	backup.hasty = &disk.Hasty{FS: card}
	backup.restart()
	c.run(2 * time.Minute)
	if judge := knownbug.Always(t, 1620, `^it has read [1-3]\d\d bodies`); card.reads.Load() >= items {
		judge.Errorf("it has read %d bodies, and holds %d", card.reads.Load(), items)
	}
}
