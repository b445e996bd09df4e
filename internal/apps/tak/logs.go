package tak

import (
	"context"
	"crypto/rand"
	"errors"
	"hash/maphash"
	"path"
	"strconv"
	"strings"
	"time"

	"example.com/cairn/client"
)

// A log is one item of many events, which is only ever added to. So it needs none of the picture's rules, and no item for each event.
// Each run begins its own, so a device with an old or empty disk never writes over one.

const (
	logType = "application/vnd.cairn.cot-stream"
	logHour = "2006-01-02T15Z"
	// maxLogBytes bounds what a new holder must be sent for one event.
	maxLogBytes = 64_000
)

var logSeed = maphash.MakeSeed()

// logEnd is where one of a device's logs has ended, and the next takes over.
type logEnd struct {
	id    string
	bytes int
}

// newLogName is PREFIX/HOUR/ID, or PREFIX/HOUR/ID.LAST.BYTES. Bodies come in any order, and the name tells a reader what goes first.
func newLogName(prefix, hour string, after logEnd) string {
	name := prefix + hour + "/" + strings.ToLower(rand.Text()[:12])
	if after.id != "" {
		name += "." + after.id + "." + strconv.Itoa(after.bytes)
	}
	return name
}

func parseLogName(name string) (id string, after logEnd) {
	id, rest, _ := strings.Cut(path.Base(name), ".")
	last, bytes, _ := strings.Cut(rest, ".")
	after.id = last
	after.bytes, _ = strconv.Atoi(bytes) // one that a person has named waits for nothing
	return id, after
}

// ownLog is the one that this run appends to.
type ownLog struct {
	name, hour string
	body       []byte
	lastKey    string          // of its last write
	has        map[uint64]bool // its events
	end        logEnd          // of the last write that has surely been stored, in this log or the one before
}

// appendTo returns once an event is on this device's disk. It returns no write for one that the log has.
func (s *Server) appendTo(ctx context.Context, log *ownLog, prefix string, e event) (client.Written, error) {
	written, err := s.appendOnce(ctx, log, prefix, e)
	if errors.Is(err, client.ErrConditionFailed) { // somebody has deleted the log, or written over it
		*log = ownLog{}
		written, err = s.appendOnce(ctx, log, prefix, e)
	}
	if written.Queued != nil {
		s.report(ctx, s.dropOvertaken(ctx, log.name))
	}
	return written, err
}

func (s *Server) appendOnce(ctx context.Context, log *ownLog, prefix string, e event) (client.Written, error) {
	text, hour := append(e.Bytes(), '\n'), time.Now().UTC().Format(logHour)
	key := maphash.Bytes(logSeed, text)
	if log.has[key] {
		return client.Written{}, nil
	}
	if log.hour != hour || len(log.body)+len(text) > maxLogBytes {
		*log = ownLog{name: newLogName(prefix, hour, log.end), hour: hour, has: map[uint64]bool{}, end: log.end}
	}
	options := client.WriteOptions{Type: logType, Queue: true, Wait: client.NoWait, NoPlace: true, Seen: &client.Seen{Versions: []uint64{0}, OnlyNow: true}}
	if log.lastKey != "" {
		options.Seen.Keys = []string{log.lastKey}
	}
	options.Sending = func(sentAs string) { log.lastKey = sentAs }
	log.body, log.has[key] = append(log.body, text...), true
	written, err := s.device.Put(ctx, log.name, log.body, options)
	if err != nil {
		*log = ownLog{end: log.end} // that write may yet be saved, so no other may follow the one before it
		return client.Written{}, err
	}
	log.end.id, _ = parseLogName(log.name)
	log.end.bytes = len(log.body)
	return written, nil
}
