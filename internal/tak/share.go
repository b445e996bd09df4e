package tak

import (
	"context"
	"slices"
	"time"

	"example.com/cairn/internal/cot"
)

// take does what a client's event asks for.
func (s *Server) take(ctx context.Context, c *session, e event) error {
	switch {
	case e.IsPing():
		if c.knownAs() == nil {
			c.setClock(e)
		}
		c.tell(cot.New("takPong", "t-x-c-t-r", time.Now()))
	case e.IsForServer() || e.IsEcho():
	case e.IsContact() && c.introduce(e):
		return s.takeOwnReport(ctx, c, e)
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
	<-s.loaded // or an edit would not know what it edits
	s.sharing.Lock()
	defer s.sharing.Unlock()
	subject := keyOf(e.Subject())
	all, client := s.shared.records(subject), c.writer()
	// An edit is dated after all that its writer could have seen, whatever the clocks say, since clients go by that.
	at, least := e.Moment("time"), all.lastTime().Add(time.Millisecond)
	isRedated := at.Before(least)
	if isRedated {
		e.SetTimes(least, least.Add(max(e.Moment("stale").Sub(at), 0)))
		client = ""
	}
	word, standing, words := cot.WordOf(e, s.self, client), all.standing(), all.words()
	repeats := len(standing) > 0 && standing[0].isHere() && standing[0].word.Name == word.Name && standing[0].entry.Says(e)
	// It replaces only what its writer knew of. A repeat may be sent by itself, and so settles no disagreement.
	next := entryOf(e, word.Replacing(words, func(old cot.Word) bool {
		switch at := slices.IndexFunc(standing, func(r record) bool { return idOf(r.word) == idOf(old) }); {
		case at < 0:
			return true
		case repeats:
			return old.Says == word.Says
		default:
			return at == 0 && standing[0].isHere() || c.wasToldOf(subject, old)
		}
	}), 0)
	// Its writer gets a new date back, since it would take an event that has crossed it for the later.
	note := func() { c.has(next, isRedated && !repeats) }
	switch {
	case word.Kind == cot.Track && !next.isCard && (len(all) > 0 || word.Holds < cot.StandsFor):
		s.tracks.join(next, maxWaitingTracks)
		s.repeats.leave(word.Name)
	case repeats && !next.isCard && !e.IsEmergency() && !s.mayRepeatNow(standing[0].entry):
		s.repeats.join(next, len(s.repeats)+1)
		s.tracks.leave(word.Name)
	default:
		return s.writeThen(ctx, next, note)
	}
	s.unsaved[word.Name] = inMemory
	note()
	s.shared.put(recordOf(next))
	return nil
}
