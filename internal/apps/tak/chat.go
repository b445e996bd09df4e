package tak

import (
	"context"
	"crypto/rand"
	"errors"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
)

// Chat is only ever added to, so it needs none of the picture's rules, and no item for each message. A device appends its clients'
// messages to a log, which is one item. Each run begins its own, so a device with an old or empty disk never writes over messages.
// The server keeps only the logs' names. Each session reads the bodies from the device.

const (
	chatPrefix = "tak-chat/"
	chatType   = "application/vnd.cairn.cot-stream"
	chatHour   = "2006-01-02T15Z"
	// maxChatLogBytes bounds what a new holder must be sent for one message.
	maxChatLogBytes = 64_000
	// An earlier release reads no logs. Chat goes as single items for earlierFor after word of such a device, which is looked for every earlierEvery.
	earlierFor, earlierEvery = 24 * time.Hour, time.Minute
)

func isChat(e event) bool { return strings.HasPrefix(e.Type(), "b-t-f") }

var chatSeed = maphash.MakeSeed()

// ownLog is the one that this run appends to.
type ownLog struct {
	name, hour string
	body       []byte
	lastKey    string          // of its last write
	has        map[uint64]bool // its messages
}

// chatLog is where to find the latest body of a log.
type chatLog struct {
	change  uint64 // the number of its last
	version uint64 // that the device holds
	queued  uint64 // the ID that its last write had in the outbox, or 0
	latest  uint64 // that the device has heard of
}

// chat is all the logs.
type chat struct {
	writing    sync.Mutex // guards the next three
	own        ownLog
	hasEarlier bool
	lookedAt   time.Time

	mu      sync.Mutex
	logs    map[itemID]chatLog
	count   uint64
	changed chan struct{} // closed by the next change
}

func newChat() *chat { return &chat{logs: map[itemID]chatLog{}, changed: make(chan struct{})} }

// note takes a later version of a log, or a write of it that waits.
func (c *chat) note(id itemID, version, queued uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if was := c.logs[id]; version > was.version || queued > was.queued {
		c.count++
		c.logs[id] = chatLog{c.count, max(version, was.version), max(queued, was.queued), was.latest}
		close(c.changed)
		c.changed = make(chan struct{})
	}
}

// expect takes the news of a version. That is no change, since it brings nothing to read.
func (c *chat) expect(id itemID, version uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	log := c.logs[id]
	log.latest = max(log.latest, version)
	c.logs[id] = log
}

func (c *chat) forget(id itemID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.logs, id)
}

// all returns the logs, and word of the next change.
func (c *chat) all() (map[itemID]chatLog, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.logs), c.changed
}

// shareChat returns once a message is on this device's disk.
func (s *Server) shareChat(ctx context.Context, c *session, e event) error {
	c.chat.isNew(e)
	s.chat.writing.Lock()
	defer s.chat.writing.Unlock()
	// Only a word of the picture can replace another, such as the deletion of an earlier message with this uid.
	<-s.loaded
	if stands := s.shared.view(keyOf(e.Subject()), anybody).shown; stands != nil && !stands.Says(e) || s.hasEarlierRelease(ctx) {
		return s.share(ctx, c, e)
	}
	err := s.appendChat(ctx, e)
	if errors.Is(err, client.ErrConditionFailed) { // somebody has deleted the log, or written over it
		err = s.appendChat(ctx, e)
	}
	return err
}

// hasEarlierRelease takes a device that has never told its vitals for one.
func (s *Server) hasEarlierRelease(ctx context.Context) bool {
	if c := s.chat; time.Since(c.lookedAt) >= earlierEvery {
		fleet, err := s.device.Fleet(ctx)
		c.hasEarlier = err != nil || slices.ContainsFunc(fleet.Devices, func(d client.FleetDevice) bool {
			return d.Vitals == nil && d.HeardMs != nil && millis(*d.HeardMs) < earlierFor && d.State != client.FleetRevoked
		})
		c.lookedAt = time.Now()
	}
	return s.chat.hasEarlier
}

func (s *Server) appendChat(ctx context.Context, e event) error {
	log, text, hour := &s.chat.own, append(e.Bytes(), '\n'), time.Now().UTC().Format(chatHour)
	key := maphash.Bytes(chatSeed, text)
	if log.has[key] {
		return nil
	}
	if log.hour != hour || len(log.body)+len(text) > maxChatLogBytes {
		*log = ownLog{name: chatPrefix + hour + "/" + strings.ToLower(rand.Text()[:12]), hour: hour, has: map[uint64]bool{}}
	}
	options := client.WriteOptions{Type: chatType, Queue: true, Wait: client.NoWait, NoPlace: true, Seen: &client.Seen{Versions: []uint64{0}, OnlyNow: true}}
	if log.lastKey != "" {
		options.Seen.Keys = []string{log.lastKey}
	}
	options.Sending = func(sentAs string) { log.lastKey = sentAs }
	log.body, log.has[key] = append(log.body, text...), true
	written, err := s.device.Put(ctx, log.name, log.body, options)
	if err != nil {
		*log = ownLog{} // that write may yet be saved, so no other may follow the one before it
		return err
	}
	if written.Queued == nil {
		s.chat.note(itemID{s.self, log.name}, written.Version, 0)
		return nil
	}
	s.chat.note(itemID{s.self, log.name}, 0, written.Queued.ID)
	s.report(ctx, s.dropOvertaken(ctx, log.name))
	return nil
}

// followChat returns when it has to list the logs again.
func (s *Server) followChat(ctx context.Context) error {
	_, err := s.device.Keep(ctx, chatPrefix) // as in follow
	s.report(ctx, err)
	queued, err := s.device.Outbox(ctx)
	if err != nil {
		return err
	}
	for _, w := range queued {
		if strings.HasPrefix(w.Name, chatPrefix) && w.State == schema.StateWaiting && !w.Delete {
			s.chat.note(itemID{s.self, w.Name}, 0, w.ID)
		}
	}
	cursor, err := s.list(ctx, chatPrefix, s.chat.hear)
	if err != nil {
		return err
	}
	return s.watch(ctx, chatPrefix, cursor, s.chat.hear)
}

func (c *chat) hear(_ context.Context, listed client.Item) error {
	if id := (itemID{listed.Owner, listed.Name}); listed.Deleted {
		c.forget(id)
	} else if listed.Bytes <= cot.MaxStoredBytes {
		c.note(id, listed.HeldVersion, 0)
		c.expect(id, listed.Version)
	}
	return nil
}

// readChat takes an earlier version while the latest is out of reach, since that has only fewer messages.
// For the same reason the longer body is the later: an old disk's outbox may have one that the saved log has long passed.
// It also returns the saved version that it has read, if any. With an error it may return a part.
func (s *Server) readChat(ctx context.Context, id itemID, log chatLog) (body []byte, version uint64, err error) {
	if log.queued != 0 {
		if body, err = s.device.QueuedBody(ctx, log.queued); !errors.Is(err, client.ErrNotFound) && (err != nil || log.version == 0) {
			return body, 0, err
		}
	}
	got, err := s.device.Get(ctx, id.owner, id.name, client.ReadOptions{OlderOK: true, Wait: s.readWait()})
	if len(got.Body) > len(body) {
		body = got.Body
	}
	return body, got.Version, err
}
