package tak

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// roamer is a phone that reports itself, over all its connections.
type roamer struct {
	*phone
	name    string
	at      *station
	ahead   time.Duration
	earlier []*phone
	isDeaf  bool
	waiting []*made
}

// made is a word, with those that its writer had really received or made by then.
type made struct {
	uid, text, event string
	by               *roamer // nil for a program
	had              []*made
	sure             []string // the texts that it had before then on its present connection
	isSent, isTimely bool     // the latter by a right clock
	mayGo, mustGo    bool
}

type roaming struct {
	t        *testing.T
	random   *rand.Rand
	stations []*station
	words    []*made
}

func TestPhonesThatComeAndGoReplaceJustWhatTheyHadSeen(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &roaming{t: t, random: rand.New(rand.NewPCG(seed, 1297)), stations: newStations(t, "ada", "bo")}
			phones := []*roamer{{name: "Chief"}, {name: "Crew"}, {name: "Medic"}}
			for _, p := range phones {
				s.connect(p)
			}
			for range 60 {
				s.step(phones[s.random.IntN(len(phones))])
			}
		})
	}
}

func (p *roamer) report() string { return reportAt(p.name, p.name, time.Now().Add(p.ahead)) }

func (s *roaming) connect(p *roamer) {
	if p.phone != nil {
		p.at.hangUp(p.phone)
		p.earlier = append(p.earlier, p.phone)
	}
	if s.random.IntN(3) == 0 {
		p.ahead = time.Duration(s.random.IntN(3)-1) * time.Hour
	}
	p.at = s.stations[s.random.IntN(4)/3]
	p.phone, p.isDeaf = p.at.connect(), false
	p.send(p.report())
	p.settle()
	s.t.Logf("%s connects to %s, %v ahead", p.name, p.at.name, p.ahead)
}

func (s *roaming) step(p *roamer) {
	switch kind := s.random.IntN(10); {
	case kind < 2:
		p.waiting = append(p.waiting, s.make(p, false))
	case kind == 2:
		w, program := s.make(nil, false), s.stations[0].connect()
		s.makeRoomFor(w)
		s.send(w, program, "", false)
		s.stations[0].hangUp(program)
	case kind == 3 || p.isDeaf:
		s.connect(p)
	case kind == 4:
		p.deafen()
		p.isDeaf = true
	case kind < 7 && len(p.waiting) > 0:
		s.send(p.waiting[0], p.phone, p.report(), false)
		p.waiting = p.waiting[1:]
	default:
		for _, w := range p.waiting { // a stream keeps its order
			s.send(w, p.phone, p.report(), false)
		}
		p.waiting = nil
		s.send(s.make(p, kind == 9), p.phone, p.report(), true)
	}
}

// received returns the texts that have come on the connections, in events or notices.
func received(connections ...*phone) (texts []string) {
	for _, p := range connections {
		for _, e := range p.about("") {
			texts = append(texts, storyText.FindAllString(remarksOf(e), -1)...)
		}
	}
	return texts
}

func (s *roaming) make(p *roamer, saysAgain bool) *made {
	w := &made{uid: storyUIDs[1+s.random.IntN(2)], text: fmt.Sprintf("word-%d.", len(s.words)), by: p, isTimely: p == nil || p.ahead == 0}
	same := slices.DeleteFunc(slices.Clone(s.words), func(old *made) bool { return old.uid != w.uid || old.text == "" })
	if old := s.random.IntN(3); saysAgain && old < len(same) && same[len(same)-1-old].isSent {
		w.text = same[len(same)-1-old].text
	}
	at, texts := time.Now(), []string(nil)
	if p != nil {
		if w.sure = received(p.phone); !p.isDeaf {
			p.settle()
		}
		at = time.Now().Add(p.ahead)
		time.Sleep(firstWord / 5) // what is on its way by now may count as seen
		if !p.isDeaf {
			p.settle()
		}
		texts = received(append(p.earlier, p.phone)...)
	}
	for _, old := range same {
		if p != nil && old.by == p { // programs may all be different ones
			texts = append(texts, old.text)
		}
	}
	for _, old := range same {
		if p != nil && old.by == p || old.isSent && slices.Contains(texts, old.text) {
			w.had = append(w.had, old)
		}
	}
	switch {
	case s.random.IntN(5) == 0:
		w.text, w.event = "", deletion(w.uid, at)
	case w.uid == "sos":
		w.event = emergency(w.uid, w.text, at)
	default:
		w.event = marker(w.uid, w.text, at)
	}
	s.words = append(s.words, w)
	return w
}

// said reports whether its own writer had said a text.
func (w *made) said(text string) bool {
	return slices.ContainsFunc(w.had, func(old *made) bool { return old.by == w.by && old.text == text })
}

// makeRoomFor lets the programs' words go once as many stand as a device keeps.
func (s *roaming) makeRoomFor(w *made) {
	kept := slices.DeleteFunc(slices.Clone(s.words), func(old *made) bool { return old.by != nil || old.uid != w.uid || !old.isSent || old.mustGo })
	for _, old := range kept {
		old.mayGo = old.mayGo || len(kept) >= maxFeedWords
	}
}

// send also checks the map. An ordinary word is one that a connected phone has just made.
func (s *roaming) send(w *made, on *phone, report string, isOrdinary bool) {
	stands := s.stations[0].server.shared.stands(w.uid)
	isRepeat := stands != nil && remarksOf(stands.event) == w.text
	for _, old := range w.had {
		old.mayGo = old.mayGo || w.isTimely && !isRepeat || w.said(old.text) || old.text == w.text
		old.mustGo = old.mustGo || isOrdinary && w.isTimely && !isRepeat && slices.Contains(w.sure, old.text) && s.isOnly(old)
	}
	s.t.Logf("word %d on %s is sent: %q, having had %d, ordinary: %v", slices.Index(s.words, w), w.uid, w.text, len(w.had), isOrdinary)
	on.say(s.stations, report, w.event)
	w.isSent = true

	drawn := storyText.FindAllString(s.stations[1].features(w.uid), -1)
	for _, old := range s.words {
		if old.uid != w.uid || !old.isSent || old.text == "" {
			continue
		}
		if isDrawn := slices.Contains(drawn, old.text); !isDrawn && !old.mayGo {
			s.t.Fatalf("%s is gone, though nobody who had seen it has replaced it", old.text)
		} else if isDrawn && old.mustGo && s.isOnly(old) {
			s.t.Fatalf("%s is still there after an ordinary edit", old.text)
		}
	}
}

func (s *roaming) isOnly(w *made) bool {
	return !slices.ContainsFunc(s.words, func(other *made) bool { return other != w && other.text == w.text })
}

// Bug 3231.
func TestWhatAPhoneHasEndedBeyondASplitStaysSoOnceAllDevicesHaveBeenOff(t *testing.T) {
	s := newStations(t, "ada", "bo")
	s[1].MoveTo(1)
	medic := s[0].connectAs("Medic")
	medic.send(emergency("sos", "TRAPPED", time.Now()), marker("shed", "GAS", time.Now()))
	medic.settle()
	s[0].hangUp(medic)
	time.Sleep(longApart)
	s[1].connectAs("Medic").say(s, cancellation("sos", time.Now()), deletion("shed", time.Now()))
	for _, station := range s {
		must(0, station.server.followAges(t.Context()))
	}
	merge(0, s...)
	for _, station := range s {
		station.stop()
		station.Stop()
	}
	for _, station := range s {
		station.Start()
		station.serve(nil)
	}
	merge(0, s...)
	for _, station := range s {
		station.draws("sos")
		station.draws("shed")
	}
}
