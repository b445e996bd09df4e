package core

import (
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A device whose data is in memory is no disk, so its writes are called saved only once two others have them.
// Holding finds the second by itself, as for a low battery.

// secondDiskWithin is how long a queued write stays in the outbox for that, if a second neighbour is in reach.
const secondDiskWithin = 3 * time.Second

// onOneDisk answers a write for which that has not happened in time.
var onOneDisk = WriteResult{
	Outcome: writing.Unconfirmed, Reason: writing.InProgress,
	Cause: "This device's data is only in memory, so saving takes two other devices, and only one is known to have this write. " +
		"It can be read, and gets its second when one is in reach; repeat it with the same Idempotency-Key to settle it.",
}

// memoryWrite is a request to such a device.
type memoryWrite struct {
	id             uint64
	key            item.Key
	idempotencyKey string        // of a queued one
	deadline       time.Duration // of a queued one, once it has a result
	result         WriteResult   // once the writer has called it saved
}

func (n *Node) ownKey(name string) item.Key { return item.KeyOf(n.config.Identity.Device, name) }

func (n *Node) watchInMemory(w memoryWrite) {
	if n.config.InMemory {
		n.memoryWrites = append(n.memoryWrites, w)
	}
}

func (n *Node) lacksSecondDisk(key item.Key) bool {
	return n.config.InMemory && !n.keeper.OnTwoOthers(key)
}

// memoryRisks tells of the writes that are unconfirmed for that reason, since a queued one is no longer listed in the outbox.
func (n *Node) memoryRisks() []string {
	if !n.config.InMemory {
		return nil
	}
	if count := n.WithoutBackup(); count > 0 {
		return []string{fmt.Sprintf("Items of this device's own whose latest write is not known to be on two disks: %d.", count)}
	}
	return nil
}

// answerWrites passes the writer's results on, as far as they are true, and returns when to look again.
func (n *Node) answerWrites() (wake time.Duration) {
	wake = wire.Never
	for _, result := range n.keeper.Writer.Results() {
		result = n.markJoining(result)
		if at := slices.IndexFunc(n.memoryWrites, func(w memoryWrite) bool { return w.id == result.ID }); at >= 0 {
			w := &n.memoryWrites[at]
			if w.result, wake = result, n.now; w.idempotencyKey != "" && len(custodyHost{n}.Peers()) > 1 {
				w.deadline = n.now + secondDiskWithin
			}
			n.keeper.LookAgain()
		} else {
			n.output.Writes = append(n.output.Writes, result)
		}
	}
	n.memoryWrites = slices.DeleteFunc(n.memoryWrites, func(w memoryWrite) bool {
		switch waits := w.result.Outcome == writing.Saved && n.lacksSecondDisk(w.key); {
		case w.result.Outcome == 0:
			return false
		case waits && n.now < w.deadline:
			wake = min(wake, w.deadline)
			return false
		case waits && w.idempotencyKey != "": // an outbox in memory would not make it safer, and its room is needed for the next
			w.result.Reason, w.result.Cause = onOneDisk.Reason, onOneDisk.Cause
		case waits:
			w.result = onOneDisk
			w.result.ID = w.id
		}
		n.output.Writes = append(n.output.Writes, w.result)
		return true
	})
	return wake
}
