package tak

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/api/schema"
)

// A device appends its clients' messages to a log. The server keeps only the logs' names. Each session reads the bodies from the device.

const chatPrefix = "tak-chat/"

func isChat(e event) bool { return strings.HasPrefix(e.Type(), "b-t-f") }

// isReceipt holds for a client's word that a message has reached it, or has been read.
func isReceipt(e event) bool { return e.Type() == "b-t-f-d" || e.Type() == "b-t-f-r" }

// chatLog is where to find the latest body of a log.
type chatLog struct {
	change    uint64    // the number of its last
	version   uint64    // that the device holds
	queued    uint64    // the ID that its last write had in the outbox, or 0
	latest    uint64    // that the device has heard of
	bytes     int       // the most that it is known to have
	made      time.Time // when its latest message came to its device, by this one's clock
	isTimed   bool      // that was measured
	isRevoked bool
	heard     time.Time // when this run first heard of it
}

// chat is all the logs.
type chat struct {
	writing sync.Mutex // guards own
	own     ownLog

	unstored sync.WaitGroup // the messages that the last stop has left, which go first
	receipts lately[bool]   // that some log has

	mu      sync.Mutex
	logs    map[itemID]chatLog
	count   uint64
	changed chan struct{} // closed by the next change
}

func newChat() *chat { return &chat{logs: map[itemID]chatLog{}, changed: make(chan struct{})} }

// note takes the news of a log, a later version of it, or a write of it that waits.
func (c *chat) note(id itemID, news chatLog) {
	c.mu.Lock()
	defer c.mu.Unlock()
	log, known := c.logs[id]
	if !known {
		log.heard = time.Now()
	}
	if news.version > log.version || news.queued > log.queued {
		c.count++
		log.change = c.count
	}
	if !known || news.bytes > log.bytes {
		log.bytes, log.made, log.isTimed = news.bytes, news.made, news.isTimed
	}
	log.version, log.queued, log.latest = max(log.version, news.version), max(log.queued, news.queued), max(log.latest, news.latest)
	log.isRevoked = news.isRevoked
	c.logs[id] = log
	close(c.changed)
	c.changed = make(chan struct{})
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

// lastEndOf returns where a device's chat has ended so far.
func (c *chat) lastEndOf(owner string) (end logEnd) {
	logs, _ := c.all()
	var last time.Time
	for id, log := range logs {
		if id.owner == owner && log.made.After(last) {
			end.id, _ = parseLogName(id.name)
			end.bytes, last = log.bytes, log.made
		}
	}
	return end
}

// shareChat returns once a message is on this device's disk.
func (s *Server) shareChat(ctx context.Context, c *session, e event) error {
	if c.conn != nil {
		s.chat.unstored.Wait()
	}
	s.chat.writing.Lock()
	defer s.chat.writing.Unlock()
	// ATAK confirms a message whenever it is sent that, and so at each connection.
	if isReceipt(e) && s.chat.receipts.get(receiptCode(e)) {
		return nil
	}
	// Only a word of the picture can replace another, such as the deletion of an earlier message with this uid. The next word replaces it in turn, so it is logged too.
	s.learnSubject(ctx, e.Subject())
	e.DropDetails(endsTag)
	stands := s.shared.stands(e.Subject())
	isWord := stands != nil && !stands.Says(e)
	if isWord && !isReceipt(e) {
		stands.handEndsTo(e)
	}
	c.chat.had.put(codeOf(e), true)
	var err error
	if !isWord || !isReceipt(e) {
		err = s.appendChat(ctx, e)
	}
	if isWord && err == nil {
		err = s.share(ctx, c, e)
	}
	if err == nil && isReceipt(e) {
		s.chat.receipts.put(receiptCode(e), true)
	}
	return err
}

func (s *Server) appendChat(ctx context.Context, e event) error {
	log := &s.chat.own
	if log.end.id == "" { // it follows on from the last run
		log.end = s.chat.lastEndOf(s.self)
	}
	written, err := s.appendTo(ctx, log, chatPrefix, e)
	if written.Name == "" {
		return err
	}
	news := chatLog{version: written.Version, bytes: len(log.body), made: time.Now(), isTimed: true}
	if written.Queued != nil {
		news.queued = written.Queued.ID
	}
	s.chat.note(itemID{s.self, log.name}, news)
	return nil
}

// followChat returns when it has to list the logs again.
func (s *Server) followChat(ctx context.Context) error {
	_, err := s.device.Keep(ctx, chatPrefix) // as in follow
	s.report(ctx, err)
	unlisted := map[itemID]bool{}
	logs, _ := s.chat.all()
	for id := range logs {
		unlisted[id] = true
	}
	queued, err := s.device.Outbox(ctx)
	if err != nil {
		return err
	}
	for _, w := range queued {
		if strings.HasPrefix(w.Name, chatPrefix) && w.State == schema.StateWaiting && !w.Delete {
			delete(unlisted, itemID{s.self, w.Name})
			s.chat.note(itemID{s.self, w.Name}, chatLog{queued: w.ID, bytes: w.Bytes, made: time.Now().Add(-millis(w.AgeMs)), isTimed: !w.AgeAtLeast && !w.AgeGuessed})
		}
	}
	cursor, err := s.list(ctx, chatPrefix, func(ctx context.Context, listed client.Item) error {
		delete(unlisted, itemID{listed.Owner, listed.Name})
		return s.chat.hear(ctx, listed)
	})
	if err != nil {
		return err
	}
	for id := range unlisted { // it has been retired, so no client lacks it
		s.chat.forget(id)
	}
	return s.watch(ctx, chatPrefix, cursor, s.chat.hear)
}

func (c *chat) hear(_ context.Context, listed client.Item) error {
	if id := (itemID{listed.Owner, listed.Name}); listed.Deleted {
		c.forget(id)
	} else if listed.Bytes <= cot.MaxStoredBytes {
		made := time.Now().Add(-firstAge(millis(listed.AgeMs), listed.SameAs))
		c.note(id, chatLog{version: listed.HeldVersion, latest: listed.Version, isRevoked: listed.Revoked, bytes: listed.Bytes, made: made, isTimed: !listed.AgeAtLeast && !listed.AgeGuessed})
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
