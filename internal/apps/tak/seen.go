package tak

import (
	"cmp"
	"sync"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// hadSeen alone says whether a client knew of a record when it made a word, which came at that time.
//
// It takes evidence: the client has said the record before, or the record had reached it, and the word was made after that.
// Without it both words stay, and the clients are told.
func (c *session) hadSeen(r record, word cot.Word, came time.Time) bool {
	if c == nil {
		return false
	}
	if c.hadSaid(r, word) {
		return true
	}
	reached := c.receipts.reached(c.memory.recall(r.key(), r.word).sent)
	if reached.IsZero() || reached.After(came) || !isTimely(word.At, came) {
		return false
	}
	// A clock that seems slow may be a right one behind a backlog, so only one that is fast is believed.
	madeBy, byDevice := word.At.Add(time.Millisecond), reading{came.Round(0), came}
	return !madeBy.Before(byDevice.shows(reached)) && !madeBy.Before(cmp.Or(c.fastest.get(), byDevice).shows(reached))
}

// hadSaid reports whether a record is an earlier word of the client itself.
// A stream keeps its order. Of two connections either may have been held up, and two devices have no clock in common.
func (c *session) hadSaid(r record, word cot.Word) bool {
	return c != nil && (c.memory.recall(r.key(), r.word).isOwn || r.word.Owner == word.Owner && word.FollowsByClocks(r.word) || word.FollowsOwn(r.word))
}

// isTimely reports whether a word's date is when it came. Any other may have waited for any time, since a backlog looks like a slow clock.
func isTimely(dated, came time.Time) bool { return dated.Sub(came).Abs() <= clockSlack }

// reading ties a client's clock to this device's steady one.
type reading struct{ shown, at time.Time }

func (k reading) shows(at time.Time) time.Time { return k.shown.Add(at.Sub(k.at)) }

// fastestClock is the most that a client's clock can show, going by a session's reports.
// A report that was held up makes it look slow, and a word that was held up with it would then look new.
type fastestClock struct {
	mu      sync.Mutex
	reading reading
	last    time.Time // the time of the last report
}

// maxDrift is the part of all time by which a client's clock may fall behind.
const maxDrift = 1000

func (f *fastestClock) set(reported time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now, was := time.Now(), f.reading
	f.reading = reading{reported, now}
	if !was.at.IsZero() {
		putBack := max(f.last.Sub(reported), 0) // at the least, since reports come in their order
		f.reading.shown = later(reported, was.shows(now).Add(-putBack-now.Sub(was.at)/maxDrift))
	}
	f.last = reported
}

func (f *fastestClock) get() reading {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.reading
}
