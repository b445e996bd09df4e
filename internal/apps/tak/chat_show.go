package tak

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
)

// passed is how far a session has gone through a log.
type passed struct {
	change  uint64
	version uint64
	bytes   int
	names   []string // that the client had then
}

// chatReader takes one client through the logs.
type chatReader struct {
	*session
	logs    map[itemID]chatLog
	byID    map[itemID]itemID // each of them, by its owner and the ID in its name
	names   []string
	done    map[itemID]passed
	fetched map[itemID]client.Version // which the device may have had no room for
	missing gaps
}

// message is one from a log.
type message struct {
	*entry
	mention
	turn time.Time // its time, unless its writer has dated an earlier message later
}

// followChat sends all chat that is for this client, and then what comes.
func (c *session) followChat(ctx context.Context) {
	r := &chatReader{session: c, done: map[itemID]passed{}, fetched: map[itemID]client.Version{}}
	var lacking atomic.Pointer[[]want]
	lacking.Store(new([]want))
	fetched := make(chan client.Version)
	var fetcher sync.WaitGroup
	defer fetcher.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	fetcher.Go(func() {
		c.server.fetchLacking(ctx, func() []want { return *lacking.Load() }, func(got client.Version) {
			select {
			case fetched <- got:
			case <-ctx.Done():
			}
		})
	})
	markers := gaps{isOfMarkers: true}
	look := time.NewTimer(0)
	defer look.Stop()
	for pause, mustLook := retryAfter, false; ; {
		changed := r.refresh()
		isLeft, err := r.sendDue(ctx)
		if err != nil {
			return
		}
		if lacking.Store(new(r.lacking())); mustLook {
			if c.tellOf(&r.missing, r.findGaps()) != nil || c.tellOf(&markers, c.awaitedGaps(cot.Marker)) != nil {
				return
			}
			look.Reset(c.server.lookForGapsEvery)
			mustLook = false
			continue // with what has waited for those gaps
		}
		var retry <-chan time.Time
		if isLeft {
			retry = time.After(pause)
		} else {
			pause = retryAfter
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-c.renamed:
		case got := <-fetched:
			r.fetched[itemID{got.Owner, got.Name}] = got
		case <-look.C:
			mustLook = true
		case <-retry:
			pause = min(2*pause, lookForGapsEvery) // since each look tries again too
		}
	}
}

// refresh returns word of the next change.
func (r *chatReader) refresh() (changed <-chan struct{}) {
	r.logs, changed = r.server.chat.all()
	r.names, r.byID = r.knownAs(), map[itemID]itemID{}
	for id := range r.logs {
		short, _ := parseLogName(id.name)
		r.byID[itemID{id.owner, short}] = id
	}
	maps.DeleteFunc(r.done, func(id itemID, _ passed) bool { return r.logs[id] == chatLog{} })
	maps.DeleteFunc(r.fetched, func(id itemID, _ client.Version) bool { return r.logs[id] == chatLog{} })
	return changed
}

// before returns the log that one follows, if that is known, and the bytes with which it has ended.
func (r *chatReader) before(id itemID) (last itemID, bytes int) {
	_, after := parseLogName(id.name)
	return r.byID[itemID{id.owner, after.id}], after.bytes
}

// follows reports whether a log is or follows another.
func (r *chatReader) follows(id, other itemID) bool {
	for range len(r.logs) { // names that were written by hand may go round
		if id == (itemID{}) || id == other {
			break
		}
		id, _ = r.before(id)
	}
	return id != itemID{} && id == other
}

// isHeldBack reports whether a log has to wait for the end of the one before. It does until the client has been told that chat is missing.
func (r *chatReader) isHeldBack(id itemID) bool {
	last, bytes := r.before(id)
	has := r.done[last]
	switch log := r.logs[last]; {
	case has.bytes >= bytes || r.done[id].bytes > 0 || r.missing.lasting[gap{last, has.version}] || r.missing.lasting[gap{id, 0}]:
		return false
	case has.version < log.latest || has.change != log.change:
		return true
	}
	// The news of that end follows at once, unless its log has been deleted or retired.
	return time.Since(r.logs[id].heard) < r.server.lookForGapsEvery/2
}

// sendDue reports whether it has left a log for later.
func (r *chatReader) sendDue(ctx context.Context) (isLeft bool, _ error) {
	byHour := map[string][]itemID{}
	for id, log := range r.logs {
		_, isFetched := r.fetched[id]
		if was := r.done[id]; isFetched || log.change != 0 && was.change != log.change || was.bytes > 0 && !slices.Equal(was.names, r.names) {
			byHour[path.Dir(id.name)] = append(byHour[path.Dir(id.name)], id)
		}
	}
	var left []itemID
	for _, hour := range slices.Sorted(maps.Keys(byHour)) { // so that no more than an hour's is in memory
		left = append(left, byHour[hour]...)
		slices.SortFunc(left, func(a, b itemID) int { return r.logs[a].made.Compare(r.logs[b].made) })
		var due []message
		for count := 0; count != len(left); {
			count = len(left)
			left = slices.DeleteFunc(left, func(id itemID) bool {
				if r.isHeldBack(id) {
					return false
				}
				more, err := r.read(ctx, id)
				due, isLeft = append(due, more...), isLeft || err != nil
				return true
			})
		}
		if err := r.sendChat(ctx, due); err != nil {
			return false, err
		}
	}
	return isLeft || len(left) > 0, nil
}

// read returns the messages of a log that are for the client, and were not when it last went through that.
func (r *chatReader) read(ctx context.Context, id itemID) (due []message, err error) {
	log, was := r.logs[id], r.done[id]
	got, isFetched := r.fetched[id]
	body, version := got.Body, got.Version
	if delete(r.fetched, id); !isFetched || version < log.version || log.queued != 0 {
		body, version, err = r.server.readChat(ctx, id, log)
	}
	if err == nil {
		r.done[id] = passed{log.change, version, len(body), r.names}
	} else if len(body) == 0 && !slices.Equal(was.names, r.names) {
		was.version = 0 // so it is fetched again, for the client's new name
		r.done[id] = was
	}
	cut := min(was.bytes, len(body))
	var all []*entry
	if !slices.Equal(was.names, r.names) {
		all = slices.DeleteFunc(messagesIn(body[:cut]), func(e *entry) bool { return e.isFor(was.names) })
	}
	all = append(all, messagesIn(body[cut:])...)
	for i, e := range all {
		if isReceipt(e.event) {
			r.server.chat.receipts.put(receiptCode(e.event), true)
		}
		if !e.isFor(r.names) {
			continue
		}
		m := mention{code: codeOf(e.event), at: e.word.At, log: id}
		if log.isTimed && len(body) <= log.bytes {
			m.by, m.isExact = log.made, i == len(all)-1 && cut < len(body) && len(body) == log.bytes && e.FindElement("detail/"+unstoredTag) == nil
		}
		due = append(due, message{entry: e, mention: m})
	}
	return due, err
}

// messagesIn leaves out a broken one, which spoils no other.
func messagesIn(log []byte) (all []*entry) {
	for e, err := range cot.Events(bytes.NewReader(log)) {
		if err == nil && isChat(e) {
			all = append(all, newEntry(e, "", 0))
		}
	}
	return all
}

// lacking returns the logs of which the client has yet to get the latest version.
func (r *chatReader) lacking() (wants []want) {
	for id, log := range r.logs {
		if max(r.done[id].version, r.fetched[id].Version) < log.latest && (log.version < log.latest || !r.isHeldBack(id)) {
			wants = append(wants, want{itemID: id, version: log.latest, made: log.made})
		}
	}
	return wants
}

// sendChat takes each device's messages in their order. It merges them by their times, but never changes the order of one writer's.
// It leaves out a message that has been deleted, or of whose uid the picture has a later one.
func (r *chatReader) sendChat(ctx context.Context, due []message) error {
	turns := map[[2]string]time.Time{}
	for i, m := range due {
		writer := [2]string{m.log.owner, cmp.Or(m.Find("detail/link", "uid"), m.Find("detail/__chat", "senderCallsign"))}
		turns[writer] = later(turns[writer], m.at)
		due[i].turn = turns[writer]
	}
	slices.SortStableFunc(due, func(a, b message) int { return a.turn.Compare(b.turn) })
	for _, m := range due {
		r.server.learnSubject(ctx, m.subject)
		if err := r.sendMessage(m); err != nil {
			return err
		}
	}
	return nil
}

func (r *chatReader) sendMessage(m message) error {
	r.chat.mu.Lock()
	defer r.chat.mu.Unlock()
	if r.server.shared.view(keyOf(m.subject), r.names).hides(m.mention) {
		return nil
	}
	if e, needed := r.chat.pass(m.entry, m.mention, func(other itemID) bool { return r.follows(m.log, other) }); needed {
		out := r.itsClock().served(e, time.Time{})
		if r.logs[m.log].isRevoked && !isReceipt(out) {
			fromLost.addTo(out, false)
		}
		return r.send(out)
	}
	return nil
}
