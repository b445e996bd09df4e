package holding

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Whatever wants a third's room may have killed its partners, as a collapse does that starts repairs. So it gives way only
// when each that is at hand answers that it has the version pinned and sound. The question is a survey, which any release answers.

// partnersAnswerIn spans a few repeats of a request for room. A third that has no answer by then is firm for confirmedFor.
const partnersAnswerIn = askLapse

// thirdsAsked is the questions that are open, by token.
type thirdsAsked map[uint64]thirdsQuestion

type thirdsQuestion struct {
	thirds []store.Body
	at     time.Duration
}

// askedInVain reports whether a third's partners have just failed to answer for it.
// One that they did answer for may be here too, since a full disk can refuse its release.
func (s *Shelf) askedInVain(b store.Body) bool {
	r := s.record(b)
	return len(r.awaited) > 0 && s.Now > r.answerBy && s.Now < r.answerBy+confirmedFor
}

// awaitsThirds has them give way to so many bytes, and reports whether a request must wait for that. One that is also kept
// frees nothing until its copy is evicted. So once some have gone, or a question has had no answer, it waits only for room that no eviction could make.
func (s *Shelf) awaitsThirds(bytes int64) bool {
	if !s.askThirdsAway(bytes - s.Host.SpareRoom()) {
		return false
	}
	backups, thirds := s.pinnedBytes()
	return s.Now >= s.askedUntil || backups+thirds+bytes > s.uncrowdedBytes()
}

// askThirdsAway asks for the word on which at least so many bytes of thirds will give way, and reports whether any may.
func (s *Shelf) askThirdsAway(bytes int64) (some bool) {
	maps.DeleteFunc(s.thirdsAsked, func(_ uint64, q thirdsQuestion) bool {
		over := s.Now > q.at+partnersAnswerIn
		if over {
			s.askedUntil = max(s.askedUntil, q.at+partnersAnswerIn+confirmedFor)
		}
		return over
	})
	thirds, byPartner := s.spareThirds(bytes), map[item.DeviceID][]store.Body{}
	for _, b := range thirds[:min(len(thirds), maxSurveys*bodiesPerSurvey)] {
		r := s.record(b)
		if r.answerBy == 0 || s.Now > r.answerBy {
			r.answerBy, r.awaited = s.Now+partnersAnswerIn, nil
			for _, f := range s.others(b) {
				if f.firm && s.relianceOn(f, s.Now-confirmedFor) == stays {
					r.awaited = append(r.awaited, f.id)
				}
			}
		} else if s.Now < r.askAgainAt { // a burst of requests needs the same room
			continue
		}
		r.askAgainAt = s.Now + UrgentRetry/2
		for _, partner := range r.awaited {
			byPartner[partner] = append(byPartner[partner], b)
		}
	}
	for _, partner := range slices.Sorted(maps.Keys(byPartner)) {
		for batch := range slices.Chunk(byPartner[partner], bodiesPerSurvey) {
			token := s.NewToken()
			w := Message(opSurvey, partner, token)
			for _, b := range batch {
				s.idOf(b).Write(&w)
				w.Byte(termProve)
			}
			s.thirdsAsked[token] = thirdsQuestion{batch, s.Now}
			s.broadcast(w)
		}
	}
	return len(thirds) > 0
}

// hearOfThirds takes an answer to a survey, and reports whether it was to such a question.
func (s *Shelf) hearOfThirds(m *Heard) bool {
	q, asked := s.thirdsAsked[m.Token]
	if !asked {
		return false
	}
	delete(s.thirdsAsked, m.Token)
	_, _, firm := m.Fixed(8), m.Fixed(8), m.Fixed(8)
	for n, was := range q.thirds {
		b := s.afresh(was)
		if !m.OK() || s.Now > q.at+partnersAnswerIn || firm>>n&1 == 0 || !s.isThird(b) {
			continue
		}
		r := s.record(b)
		if r.awaited = slices.DeleteFunc(r.awaited, func(id item.DeviceID) bool { return id == m.From }); len(r.awaited) == 0 && s.maySpare(b, confirmedFor) {
			s.giveWay(b)
			s.askedUntil = max(s.askedUntil, s.Now+partnersAnswerIn)
		}
	}
	return true
}
