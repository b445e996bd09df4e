package outbox

import (
	"errors"
	"fmt"
	"syscall"

	"example.com/cairn/internal/storage/disk"
)

// Saving a write takes its bytes once more, and adds to the store's log, before its file here can go.
const logBytes, logBytesPerWrite = 64 << 10, 1 << 10

var errNoRoomToSave = fmt.Errorf("%w, beyond what saving the queued writes will take", syscall.ENOSPC)

// fileWithRoom is createFile for a new write. It has copies evicted for it, and leaves the room without which the outbox could never drain.
func (o *Outbox) fileWithRoom(q *queued) (err error) {
	largest := q.fileBytes
	for _, other := range o.queue {
		largest = max(largest, other.fileBytes)
	}
	needed := q.fileBytes + largest + logBytes + len(o.queue)*logBytesPerWrite
	for {
		if err = errNoRoomToSave; q.Write.Delete || o.folder.Space().Bytes >= int64(needed) { // a deletion may free room
			err = o.createFile(q)
		}
		if !disk.IsFull(err) || errors.Is(err, ErrUnsure) || !o.host.Evict(needed) {
			return err
		}
	}
}
