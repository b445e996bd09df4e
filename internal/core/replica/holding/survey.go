package holding

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

const (
	// surveyWait is how long a repair waits for the first answers.
	surveyWait = 200 * time.Millisecond
	// A survey is repeated at doubling intervals, since frames are lost and neighbours change.
	soonestSurvey = 5 * time.Second
	latestSurvey  = 30 * time.Second

	bodiesPerSurvey = 64
	// maxSurveys may be sent at a time, and await their answers.
	maxSurveys  = 4
	maxFindings = 4096
)

// The terms for each body: a mere copy is of use; a pin counts only if its bytes are sound.
const termAnyCopy, termProve = 1, 2

// surveys ask the neighbours which of some bodies they have. Such a copy becomes a backup without a transfer.
type surveys struct {
	*Device
	shelf      *Shelf
	neighbours *neighbours
	latest     []*survey
	findings   map[VersionID]finding
}

type survey struct {
	token uint64
	ids   []VersionID
	// It is sent twice within the wait, since one lost frame would turn all of its pins into transfers.
	message []byte
	againAt time.Duration
}

// finding is the best neighbour, other than the partner, that has said that it has a body, if any.
type finding struct {
	holder             item.DeviceID
	rank               int
	waitUntil, expires time.Duration
	countedOn          bool            // a partner would not last, when it was sent
	released           []item.DeviceID // since the survey was sent. Their answers may still be on the way
}

func (f finding) isPinned() bool { return f.rank > bestRank }

// stillPinned also asks for no later word against the pin, since a step may wait long for its turn.
func (ss *surveys) stillPinned(f finding) bool {
	return f.isPinned() && !slices.Contains(f.released, f.holder) && !ss.shelf.fellows.isLost(fellow{id: f.holder, at: f.waitUntil - surveyWait})
}

// noteReleased takes note that a device has been told to give up its pin.
func (ss *surveys) noteReleased(id VersionID, holder item.DeviceID) {
	if f, asked := ss.findings[id]; asked && !slices.Contains(f.released, holder) {
		f.released = append(f.released, holder)
		ss.findings[id] = f
	}
}

func (ss *surveys) forgetOld() {
	maps.DeleteFunc(ss.findings, func(_ VersionID, f finding) bool { return ss.Now > f.expires+latestSurvey })
}

// isNews reports whether a holder could give a body what it lacks. One that is known, or low, can only if that is a partner.
func (ss *surveys) isNews(b store.Body, holder item.DeviceID) bool {
	return b.Partner == 0 || !ss.shelf.knownToHold(b, holder) && ss.neighbours.standing(holder) != aim.Fading
}

// ask asks about the bodies that have not been asked about lately.
func (ss *surveys) ask(bodies []store.Body) {
	for _, s := range ss.latest {
		if s.message != nil && ss.Now >= s.againAt {
			ss.broadcast(s.message)
			s.message = nil
			ss.reviewBy(ss.Now + surveyWait/2)
		} else if s.message != nil {
			ss.reviewBy(s.againAt)
		}
	}
	due := slices.DeleteFunc(slices.Clone(bodies), func(b store.Body) bool {
		f, asked := ss.findings[ss.idOf(b)]
		return asked && ss.Now < f.expires && f.waitUntil-surveyWait >= b.Since || !asked && len(ss.findings) >= maxFindings
	})
	for batch := range slices.Chunk(due[:min(len(due), maxSurveys*bodiesPerSurvey)], bodiesPerSurvey) {
		s := &survey{token: ss.NewToken()}
		w := Message(opSurvey, Anyone, s.token)
		for _, b := range batch {
			s.ids = append(s.ids, ss.idOf(b))
			f := finding{waitUntil: ss.Now + surveyWait, expires: ss.Now + min(max(ss.Now-b.Since, soonestSurvey), latestSurvey), countedOn: ss.shelf.restsOnFellows(b)}
			if holder := ss.Host.Holder(b.Index); ss.shelf.current(b) && ss.isNews(b, holder) && !ss.neighbours.silent(holder) {
				f.holder = holder
			}
			ss.idOf(b).Write(&w)
			var terms byte
			if f.holder == 0 { // or only a pin is news
				terms |= termAnyCopy
			}
			if f.countedOn && b.Partner != 0 { // or a handshake follows, which reads it
				terms |= termProve
			}
			w.Byte(terms)
			ss.findings[ss.idOf(b)] = f
		}
		ss.broadcast(w)
		ss.latest = append(ss.latest[max(len(ss.latest)+1-maxSurveys, 0):], s)
		s.message, s.againAt = w, ss.Now+surveyWait/2
		ss.reviewBy(s.againAt)
	}
}

func (ss *surveys) hearSurvey(m *Heard) {
	var here, bound, firm uint64
	for n := 0; m.More() && n < bodiesPerSurvey; n++ {
		if b, terms := ss.shelf.Find(readVersionID(&m.Reader)), m.Byte(); ss.Chunks.Lacks(b) {
			continue
		} else if ss.shelf.Bound(b) {
			ss.shelf.record(b).askedAt = ss.Now
			if here |= 1 << n; ss.shelf.isExtra(b) { // it seeks no second holder, so it must keep nobody from adopting its version
				continue
			}
			if terms&termProve == 0 || ss.shelf.proves(b, ss.Now-latestSurvey) { // or else a handshake checks it, or mends it
				bound |= 1 << n
			}
			if !ss.shelf.isThird(b) {
				firm |= 1 << n
			}
		} else if terms&termAnyCopy != 0 && b.Version != 0 && b.Role == store.Copy {
			here |= 1 << n
		}
	}
	if m.OK() && here != 0 && !ss.Store.Hung() && (bound != 0 || ss.Peer(m.From).Member || ss.drawn()) {
		w := Message(opCopies, m.From, m.Token)
		w.Fixed(here, 8)
		w.Fixed(bound, 8)
		w.Fixed(bound&firm, 8)
		m.reply(w)
	}
}

// hearCopies prefers a device that has the body pinned already, which is the owner or a backup that was forgotten.
// A third comes after those, since as a partner it would no longer give way.
func (ss *surveys) hearCopies(m *Heard) {
	here, bound, firm := m.Fixed(8), m.Fixed(8), m.Fixed(8)
	s, peer := First(ss.latest, func(s *survey) bool { return s.token == m.Token }), ss.Peer(m.From)
	if !m.OK() || s == nil || peer.Quality < usableLink {
		return
	}
	for n, id := range s.ids {
		rank := peer.rank() + int(bound>>n&1+firm>>n&1)*bestRank
		if f, asked := ss.findings[id]; asked && here>>n&1 != 0 && rank > f.rank && ss.isNews(ss.shelf.Find(id), m.From) {
			f.holder, f.rank = m.From, rank
			ss.findings[id] = f
		}
	}
}
