package tak

import (
	"context"
	"slices"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// take does what a client's event asks for.
func (s *Server) take(ctx context.Context, c *session, e event) error {
	switch {
	case e.IsPing():
		if c.knownAs() == nil {
			c.setClock(e)
			c.fastest.set(e.Moment("time"))
		}
		c.tell(cot.New("takPong", "t-x-c-t-r", time.Now()))
	case e.IsForServer() || e.IsEcho():
	case e.IsContact() && c.introduce(e):
		return s.takeOwnReport(ctx, c, e)
	case e.IsContact():
		s.report(ctx, s.detachGateway(ctx, c))
		dropCaveats(e)
		return s.share(ctx, c, e)
	case isChat(e):
		dropCaveats(e)
		return s.shareChat(ctx, c, e)
	default:
		dropCaveats(e)
		if err := s.markOffer(ctx, c, e); err != nil {
			return err
		}
		return s.share(ctx, c, e)
	}
	return nil
}

// share makes an event this device's word on its subject. It has no session if the device itself has made it.
func (s *Server) share(ctx context.Context, c *session, e event) error {
	came := time.Now()
	s.learnSubject(ctx, e.Subject()) // or an edit would not know what it edits
	if e.IsDeletion() {
		s.nameEnded(ctx, c, e)
	}
	s.sharing.Lock()
	defer s.sharing.Unlock()
	return writeAnywhere(func(taken []string) (string, error) {
		d := s.draftOf(c, e, came, taken)
		// A word cannot name a repeat that is not stored yet.
		for _, waiting := range slices.Clone(s.repeats) {
			if waiting.subject == d.subject && waiting.word.Name != d.word.Name {
				if err := s.write(ctx, waiting); err != nil {
					return "", err
				}
				d = s.draftOf(c, e, came, taken)
			}
		}
		// Only a word that is written over has to be logged first. The others stay in their items, and must not hold up an emergency.
		s.logReplaced(ctx, slices.DeleteFunc(slices.Clone(d.replaced), d.spares))
		err := s.shareDraft(ctx, c, d)
		if err == nil {
			s.logReplaced(ctx, slices.DeleteFunc(d.replaced, func(e *entry) bool { return !d.spares(e) }))
		}
		return d.word.Name, err
	})
}

func (s *Server) shareDraft(ctx context.Context, c *session, d draft) error {
	next, word := d.entry, d.word
	// Its writer gets a new date back, since it would take an event that has crossed it for the later.
	note := func() { c.has(next, d.isRedated && d.repeated == nil) }
	switch {
	case word.Kind == cot.Track && !next.isCard && (!d.isFirst || word.Holds < cot.StandsFor):
		s.tracks.join(next, maxWaitingTracks)
		s.repeats.leave(word.Name)
	case d.repeated != nil && d.further == nil && slices.Equal(d.repeated.addressees, next.addressees) && !next.isCard && !s.mayRepeatNow(next):
		s.repeats.join(next, len(s.repeats)+1)
		s.tracks.leave(word.Name)
	default:
		for _, further := range d.further {
			if err := s.write(ctx, further); err != nil {
				return err
			}
		}
		return s.writeThen(ctx, next, note)
	}
	s.unsaved[word.Name] = inMemory
	note()
	s.shared.put(recordOf(next))
	return nil
}

// draft is an event as it is to be stored.
type draft struct {
	*entry
	repeated  *entry   // what stands for its writer, if it says just that
	further   []*entry // the same in further items, which name the words that its own type has no room for
	isRedated bool
	isFirst   bool     // of its subject
	replaced  []*entry // the words that it takes off the map, though its writer may not have seen them
}

// spares reports whether an entry is in none of the items that the draft takes.
func (d draft) spares(old *entry) bool {
	takes := func(e *entry) bool { return idOf(e.word) == idOf(old.word) }
	return !takes(d.entry) && !slices.ContainsFunc(d.further, takes)
}

// draftOf makes a word that replaces only what its writer knew of, by naming it or by taking its item.
func (s *Server) draftOf(c *session, e event, came time.Time, taken []string) (d draft) {
	subject, word := keyOf(e.Subject()), s.wordOf(c, e, came)
	all, v := s.shared.records(subject), s.shared.view(subject, c.knownAs())
	// A repeat may be sent by itself, and so settles no disagreement. An ending never is.
	if !v.isOutdated() && v.shown != nil && v.shown.Says(e) && (word.Kind != cot.Ending || len(v.standing) == 1) {
		d.repeated = v.shown
	}
	var had []cot.Word
	words := all.words()
	for _, r := range all {
		if r.word.Says == word.Says || d.repeated == nil && c.hadSeen(r, word, came) {
			had = append(had, r.word)
		}
	}
	knew := func(old cot.Word) bool {
		return old.AddsNothingTo(word) || slices.ContainsFunc(had, old.Is) || cot.IsReplaced(old, had) || cot.IsSettled(old, words)
	}
	isFresh := isTimely(word.At, came)
	had = append(had, all.makeRoom(e, word, knew)...)
	for _, r := range all {
		if r.isHere() && knew(r.word) && !r.word.AddsNothingTo(word) && r.word.Kind != cot.Ending && !cot.IsSettled(r.word, words) && !c.hadSaid(r, word) {
			d.replaced = append(d.replaced, r.entry)
		}
	}

	// Clients go by the time, whatever the clocks say, and so does a word that names none. A feed's new word goes ahead of those that stay.
	at, below := e.Moment("time"), slices.DeleteFunc(slices.Clone(all), func(r record) bool {
		return d.repeated == nil && !r.word.GoesByTime() && !knew(r.word) && !(isFresh && word.CameTheWayOf(r.word))
	})
	least := below.lastTime().Add(time.Millisecond)
	if d.isRedated = at.Before(least); d.isRedated {
		e = e.Clone()
		e.SetTimes(least, least.Add(max(e.Moment("stale").Sub(at), 0)))
	}
	next := word
	isOwn := d.repeated == nil || d.repeated.word.IsLatest() && d.repeated.word.SharesClientWith(next)
	if next.At = e.Moment("time"); isOwn && (isFresh || word.IsOfReported()) {
		next = next.AsLatest()
	}
	d.entry, d.isFirst = entryOf(e, next.InFreeItem(words, knew, taken).Replacing(words, knew), 0), len(all) == 0
	if word.Kind != cot.Track {
		for _, further := range next.Further(d.word, words, knew, taken) {
			d.further = append(d.further, entryOf(e, further, 0))
		}
	}
	return d
}
