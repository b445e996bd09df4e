package store

import (
	"errors"
	"io/fs"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/disk"
)

// readBytes is how much of the log is read at a time.
const readBytes = 512 << 10

// replay is what reading the log found, besides the catalog and the notes.
type replay struct {
	header       []byte
	checkpoint   *checkpoint
	bodies       map[versionID]Body
	vouched      map[versionID]bool
	bytes        int // that were read
	end          int // of the last sound frame
	damagedBytes int // before end
	missing      bool
	cutShort     bool // the medium would give no more
}

func replayFrom(at int) replay {
	return replay{bodies: map[versionID]Body{}, vouched: map[versionID]bool{}, bytes: at, end: at}
}

// isSound reports whether the log has no fault but perhaps a torn tail.
func (r *replay) isSound() bool { return r.damagedBytes == 0 && r.header != nil && !r.cutShort }

// replayLog reads the log from an offset on.
func (s *Store) replayLog(folder disk.FS, from int) (replay, error) {
	found := replayFrom(from)
	var unread, joined []byte
	for {
		part, err := folder.ReadPart(logName, found.bytes, readBytes)
		found.missing = errors.Is(err, fs.ErrNotExist)
		if found.cutShort = !found.missing && disk.IsGone(err); err != nil && !found.missing && !found.cutShort {
			return found, err
		}
		more := err == nil && len(part) == readBytes
		found.bytes += len(part)
		joined = append(append(joined[:0], unread...), part...)
		if unread = s.replayFrames(joined, more, &found); !more {
			return found, nil
		}
	}
}

func (s *Store) replay(log []byte) replay {
	found := replayFrom(0)
	found.bytes = len(log)
	s.replayFrames(log, false, &found)
	return found
}

// replayFrames takes the last bytes that were read. If more follow, it returns those in which a frame may begin that ends there.
func (s *Store) replayFrames(last []byte, more bool, found *replay) (unread []byte) {
	offset, sure, done := found.bytes-len(last), len(last), 0
	if more {
		sure -= frameHeaderBytes + maxFrameBytes
	}
	for at, records := range frames(last) {
		if at >= sure {
			break
		}
		r := wire.NewReader(records)
		for r.More() {
			s.replayRecord(&r, found)
		}
		if done = at + frameHeaderBytes + len(records); r.OK() {
			found.damagedBytes += offset + at - found.end
			found.end = offset + done
		}
	}
	return last[max(sure, done):]
}
