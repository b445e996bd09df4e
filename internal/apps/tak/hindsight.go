package tak

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// A word is stored as it comes, but only its client's later reports may show who made it, and when: a backlog looks like a slow clock until it ends.
// So a word is judged again by those reports.

const (
	// provedAfter is how long a client's reports have to keep pace with real time to show that they are no backlog.
	provedAfter = 30 * time.Second
	// maxUnproved bounds a session's words that wait for that. The oldest then stays as it was judged.
	maxUnproved = 256
)

// unproved is a word that came ahead of its client's first report, or that has replaced others by a clock that differs from the device's.
type unproved struct {
	event  event // as it came
	came   time.Time
	draft  draft
	steady reading // the report since which the client's clock has kept its pace
}

// overruled is a record that a word has replaced, with what showed that its writer had it.
type overruled struct {
	record
	lesson lesson
}

func (c *session) awaitProof(e event, came time.Time, d draft) {
	if c == nil {
		return
	}
	isEarly := c.knownAs() == nil && d.isDisputed && d.repeated == nil
	if isEarly {
		c.unproved = slices.DeleteFunc(c.unproved, func(u *unproved) bool { return u.draft.subject == d.subject })
	}
	if isEarly || len(d.byClock) > 0 && !c.fastest.get().agreesWithDevice() {
		c.unproved = append(c.unproved[max(len(c.unproved)+1-maxUnproved, 0):], &unproved{event: e, came: came, draft: d})
	}
}

// judgeAgain takes the time of a report that the client has just made of itself.
func (s *Server) judgeAgain(ctx context.Context, c *session, reported time.Time) (failed error) {
	words, report := c.unproved, reading{reported, time.Now()}
	if c.unproved = nil; len(words) == 0 || c.writer() == "" {
		return nil
	}
	s.sharing.Lock()
	defer s.sharing.Unlock()
	for _, u := range words {
		if !u.draft.word.IsOfReported() {
			failed = errors.Join(failed, s.claim(ctx, c, u))
			continue
		}
		if c.fastest.hasLeaptSince(u.came) {
			failed = errors.Join(failed, s.bringBackUnseen(ctx, c, u))
		}
		if u.steady.at.IsZero() || reported.Sub(u.steady.shows(report.at)).Abs() > ageError {
			u.steady = report
		}
		if report.at.Sub(u.steady.at) < provedAfter {
			c.unproved = append(c.unproved, u)
		}
	}
	return failed
}

// claim says a word again as that of the client that has now reported itself, if that had seen what disputes it.
func (s *Server) claim(ctx context.Context, c *session, u *unproved) error {
	v, word := s.shared.view(keyOf(u.draft.subject), c.knownAs()), s.wordOf(c, u.event, u.came)
	isIt := func(r record) bool { return r.word.Says == word.Says }
	wasSeen := func(r record) bool { return !isIt(r) && c.hadSeen(r, v, word, u.came) != unknown }
	if standing := v.all.standing(); !slices.ContainsFunc(standing, isIt) || !slices.ContainsFunc(standing, wasSeen) {
		return nil
	}
	return s.shareAsOf(ctx, c, u.event, u.came, false)
}

func (s *Server) bringBackUnseen(ctx context.Context, c *session, u *unproved) (failed error) {
	word := s.wordOf(c, u.event, u.came)
	u.draft.byClock = slices.DeleteFunc(u.draft.byClock, func(old overruled) bool {
		if c.clockShowsSeen(old.record, old.lesson, word, u.came) {
			return false
		}
		err := writeAnywhere(func(taken []string) (string, error) { return s.bringBack(ctx, old.record, word, taken) })
		failed = errors.Join(failed, err)
		return err == nil
	})
	return failed
}

// bringBack stores a copy that no word has named, since others may have named the word by now, and its item may be written over.
// One that its own writer has since given up stays away.
func (s *Server) bringBack(ctx context.Context, r record, late cot.Word, taken []string) (name string, _ error) {
	all := s.shared.records(r.key())
	words, now := all.words(), s.shared.item(idOf(r.word)).word
	isGivenUp := now.SharesClientWith(r.word) && now.Says != r.word.Says && (now.IsRemoved() || !now.IsOfReported()) ||
		slices.ContainsFunc(words, func(w cot.Word) bool { return w.IsLatest() && w.FollowsOwn(r.word) })
	if isGivenUp || slices.ContainsFunc(cot.Standing(words), func(w cot.Word) bool { return w.Says == r.word.Says }) {
		return "", nil
	}
	e, isSettled := r.entry.Clone(), func(old cot.Word) bool { return cot.IsSettled(old, words) }
	// It is later than the word that had waited, but a third client may have seen it and corrected it.
	if !slices.ContainsFunc(words, func(w cot.Word) bool { return w.At.After(r.word.At) && !w.SharesClientWith(late) }) {
		e.SetMoment("time", all.lastTime().Add(time.Millisecond))
	}
	word := cot.WordOf(e, s.self, "").InFreeItem(words, isSettled, taken).InPlaceOf(r.word).Replacing(words, isSettled)
	return word.Name, s.writeThen(ctx, entryOf(e, word, time.Since(r.entry.made)), func() {})
}
