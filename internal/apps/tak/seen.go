package tak

import (
	"sync"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// hadSeen alone says whether a client knew of a record when it made a word. The view is that client's.
//
// It takes evidence: the record had reached the client, and the word was made after that. Without it the answer is unknown,
// so both words stay and the clients are told.
func (c *session) hadSeen(r record, v view, word cot.Word, came time.Time) sight {
	if c == nil {
		return unknown
	}
	l := c.memory.recall(v.subject, r.word)
	switch {
	case l.isOwn, c.answersNotice(l, v.subject, word, came): // a stream keeps its order
		return seen
	case c.writer() == "" && c.unreportedHadSeen(r, l, v, word):
		return seen
	case c.writer() != "" && c.clockShowsSeen(r, l, word, came):
		return seenByItsClock
	}
	return unknown
}

// sight is whether a client had seen a word.
type sight int

const (
	unknown        sight = iota
	seenByItsClock       // as its reports have shown that so far
	seen
)

// answersNotice lets any clock settle a dispute: until its next report, a client's own disputed word shows its clock too.
// Words that have waited come without a pause.
func (c *session) answersNotice(l lesson, subject string, word cot.Word, came time.Time) bool {
	last := c.lastWordOn(subject)
	told, _ := c.receipts.reached(l.told)
	return last.at.After(c.fastest.get().at) && told.After(last.at) && c.receipts.arrival().Sub(last.at) > promptAck && last.datesAfter(word, told, came)
}

// clockShowsSeen is for a client that has reported itself.
func (c *session) clockShowsSeen(r record, l lesson, word cot.Word, came time.Time) bool {
	clock := c.fastest.get()
	// A report that has waited makes this session's clock look slow, so the word may have its time from the earlier session's.
	if clock.isPast(word, l.before.at) && l.before.isPast(word, l.before.at) && (clock.mayHaveDated(word, came) || l.before.mayHaveDated(word, came)) {
		return true
	}
	if (reading{word.At, came}).agreesWithDevice() && !clock.mayHaveDated(word, came) { // so it is the reports that were late
		clock = reading{later(word.At, came.Round(0)), came}
	} else if c.fastest.isCatchingUp(time.Now()) { // so it makes a word that has waited look new
		clock = reading{}
	}
	if reached, _ := c.receipts.reached(l.sent); clock.datesAfter(word, reached, came) {
		return true
	}
	// It may have said the record itself, on another connection, and either of the two may have been held up.
	return r.word.SharesClientWith(word) && (word.FollowsOwn(r.word) || r.isHere() && clock.datesAfter(word, r.entry.made.Add(ageError), came))
}

// unreportedHadSeen has the one assumption. A program that connects for each event reads nothing, and has to be able to update its own word.
// So clients that nothing tells apart count as one writer, unless the word has waited.
func (c *session) unreportedHadSeen(r record, l lesson, v view, word cot.Word) bool {
	reached, wasPrompt := c.receipts.reached(l.sent)
	switch {
	case !reached.IsZero() && !word.MadeBy().Before(c.guessedClock(word).shows(reached)):
		return true
	case r.word.IsOfReported() || !r.isHere():
		return false
	case wasPrompt: // so the word was not held up by the connection, whatever its date
		return true
	case !word.CameTheWayOf(r.word):
		return false
	}
	stands := len(v.standing) > 0 && idOf(v.standing[0].word) == idOf(r.word)
	if !stands && (r.word.Owner != word.Owner || !r.entry.isFor(c.knownAs()) && word.Kind != cot.Ending) {
		return false
	}
	since := later(c.receipts.arrival().Add(-clockSlack), r.entry.made.Add(-ageError))
	return !word.MadeBy().Before(c.guessedClock(word).shows(since)) || !word.MadeBy().Before(reading{r.word.At, r.entry.made}.shows(since))
}

// reading ties a client's clock to this device's steady one.
type reading struct{ shown, at time.Time }

func (k reading) shows(at time.Time) time.Time { return k.shown.Add(at.Sub(k.at)) }

func (k reading) agreesWithDevice() bool { return k.shown.Sub(k.at.Round(0)).Abs() <= ageError }

// datesAfter reports whether a word that came at one time was made after a moment.
func (k reading) datesAfter(word cot.Word, moment, came time.Time) bool {
	return !moment.After(came) && k.isPast(word, moment) && k.mayHaveDated(word, came)
}

func (k reading) isPast(word cot.Word, moment time.Time) bool {
	return !k.at.IsZero() && !moment.IsZero() && !word.MadeBy().Before(k.shows(moment))
}

// mayHaveDated does not hold for a word that this clock puts in the future, since that has its time from another.
func (k reading) mayHaveDated(word cot.Word, came time.Time) bool {
	return word.At.Before(k.shows(came.Add(ageError)))
}

// made returns when a word was made by this device's wall clock.
func (k reading) made(word cot.Word, came time.Time) time.Time {
	return came.Add(min(word.At.Sub(k.shows(came)), 0))
}

// guessedClock is this device's or its clients', whichever is nearer to the word's time.
func (c *session) guessedClock(word cot.Word) reading {
	now := time.Now()
	shown := now.Round(0)
	if clients := shown.Add(c.itsClock().ahead); word.At.Sub(clients).Abs() < word.At.Sub(shown).Abs() {
		shown = clients
	}
	return reading{shown, now}
}

// fastestClock is the most that a client's clock can show, going by a session's reports.
// A report that was held up makes it look slow, and a word that was held up with it would then look new.
type fastestClock struct {
	mu      sync.Mutex
	reading reading
	last    time.Time    // the time of the last report
	base    reading      // as of its last leap forward, or else its first report
	leapt   [2]time.Time // when it made its last two leaps, the earlier first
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
	switch gained := f.reading.shown.Sub(f.base.shows(now)); {
	case was.at.IsZero() || gained < 0:
		f.base = f.reading
	case gained > ageError:
		f.base, f.leapt = f.reading, [2]time.Time{f.leapt[1], now}
	}
}

// isCatchingUp reports whether the reports outrun real time, as a backlog's do, and have not reached this device's clock.
// A clock that is set leaps only once.
func (f *fastestClock) isCatchingUp(now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return now.Sub(f.leapt[0]) < clockSlack && !f.reading.agreesWithDevice()
}

func (f *fastestClock) hasLeaptSince(moment time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.leapt[1].After(moment)
}

func (f *fastestClock) get() reading {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.reading
}
