package tak

import (
	"bytes"
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// recentChat is how many messages a session remembers at the least, to tell one that has been stored twice.
const recentChat = 8192

// recent has the messages that a client has lately sent or been sent.
type recent struct {
	mu         sync.Mutex
	young, old map[uint64]uint64 // what was said: by subject the last, and by message
}

// isNew notes a message or a deletion, and reports whether the client has yet to have it.
// The same text at another time is new only if its subject has since said something else.
func (r *recent) isNew(e event) bool {
	says, subject := maphash.Bytes(chatSeed, e.Bare()), maphash.String(chatSeed, e.Subject())
	message := maphash.Comparable(chatSeed, [2]uint64{says, uint64(e.Moment("time").UnixMilli())})
	r.mu.Lock()
	defer r.mu.Unlock()
	has := func(key uint64) bool { return cmp.Or(r.young[key], r.old[key]) == says }
	if has(message) {
		return false
	}
	isRepeat := has(subject)
	if r.young == nil || len(r.young) >= 2*recentChat {
		r.young, r.old = map[uint64]uint64{}, r.young
	}
	r.young[message], r.young[subject] = says, says
	return !isRepeat
}

// passed is how far a session has gone through a log.
type passed struct {
	change  uint64
	version uint64
	bytes   int
	names   []string // that the client had then
}

// followChat sends all chat that is for this client, and then what comes.
func (c *session) followChat(ctx context.Context) {
	done := map[itemID]passed{}
	var missing gaps
	look := time.NewTimer(0)
	defer look.Stop()
	for pause := retryAfter; ; {
		logs, changed := c.server.chat.all()
		maps.DeleteFunc(done, func(id itemID, _ passed) bool { return logs[id] == chatLog{} })
		names, byHour := c.knownAs(), map[string][]itemID{}
		for id, log := range logs {
			if was := done[id]; log.change != 0 && (was.change != log.change || !slices.Equal(was.names, names)) {
				byHour[path.Dir(id.name)] = append(byHour[path.Dir(id.name)], id)
			}
		}
		var retry <-chan time.Time
		for _, hour := range slices.Sorted(maps.Keys(byHour)) { // so that no more than an hour's is in memory
			var due []*entry
			for _, id := range byHour[hour] {
				body, version, err := c.server.readChat(ctx, id, logs[id])
				if due = append(due, messagesFor(names, body, done[id])...); err != nil {
					retry = time.After(pause)
					continue
				}
				done[id] = passed{logs[id].change, version, len(body), names}
			}
			if c.sendChat(due, names) != nil {
				return
			}
		}
		if retry == nil {
			pause = retryAfter
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-c.renamed:
		case <-look.C:
			logs, _ = c.server.chat.all()
			if notice, needed := missing.look(c.findGaps(logs, done)); needed && c.tell(notice) != nil {
				return
			}
			look.Reset(c.server.lookForGapsEvery)
		case <-retry:
			pause = min(2*pause, lookForGapsEvery) // since each look tries again too
		}
	}
}

// messagesFor returns those of a log that are for a client, and were not when it last went through that. A broken one spoils no other.
func messagesFor(names []string, body []byte, was passed) (due []*entry) {
	take := func(part []byte, wanted func(*entry) bool) {
		for e, err := range cot.Events(bytes.NewReader(part)) {
			if err != nil || !isChat(e) {
				continue
			}
			if message := newEntry(e, "", 0); message.isFor(names) && wanted(message) {
				due = append(due, message)
			}
		}
	}
	cut := min(was.bytes, len(body))
	if !slices.Equal(was.names, names) {
		take(body[:cut], func(e *entry) bool { return !e.isFor(was.names) })
	}
	take(body[cut:], func(*entry) bool { return true })
	return due
}

// sendChat leaves out a message that has been deleted, or that the picture has as an item of its own, or a later one of its uid.
func (c *session) sendChat(due []*entry, names []string) error {
	slices.SortStableFunc(due, func(a, b *entry) int { return cmp.Compare(a.word.At.UnixNano(), b.word.At.UnixNano()) })
	for _, e := range due {
		stands := c.server.shared.view(keyOf(e.subject), names).shown
		if stands != nil && (stands.IsDeletion() || stands.Says(e.event) || stands.word.At.After(e.word.At)) || !c.chat.isNew(e.event) {
			continue
		}
		if err := c.send(c.itsClock().served(e, time.Time{})); err != nil {
			return err
		}
	}
	return nil
}
