package tak

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
)

// said is one event of the story. Its text is unique, unless it repeats another.
type said struct {
	uid, text string
	ends      bool
	by        *phone
	carried   bool // it is in an export, so any device may have it
	doubtful  bool // a later writer's device had it, so it may be replaced
	replaced  bool // a later writer was shown it, or has written it
}

// story plays random words, splits, restarts and wrong clocks on whole devices, and keeps its own account of who knew what.
type story struct {
	t        *testing.T
	random   *rand.Rand
	stations []*station
	phones   []*phone
	island   []int
	knows    []map[*said]bool
	own      []map[string]*said // each device's last on a uid
	words    []*said
	exports  [][]byte
}

var (
	storyUIDs = []string{"gate", "house", "sos"}
	storyText = regexp.MustCompile(`word-\d+\.`)
)

func TestAfterAMergeAllViewsAgreeAndNoWordIsLost(t *testing.T) { playStories(t, func(*story) {}) }

func TestAllViewsAgreeAndNoWordIsLostBesideCouriers(t *testing.T) { playStories(t, (*story).carry) }

// carry has one device make an export, and another import any that has been made so far.
func (s *story) carry() {
	from := s.random.IntN(len(s.stations))
	var file bytes.Buffer
	must(0, s.stations[from].api.Export(s.t.Context(), &file, client.Filter{}))
	for word := range s.knows[from] {
		word.carried = true
	}
	s.exports = append(s.exports, file.Bytes())
	must(s.stations[s.random.IntN(len(s.stations))].api.Import(s.t.Context(), bytes.NewReader(s.exports[s.random.IntN(len(s.exports))])))
}

func playStories(t *testing.T, afterRound func(*story)) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &story{t: t, random: rand.New(rand.NewPCG(seed, 53)), stations: newStations(t, "ada", "bo", "cy", "dee"), island: make([]int, 4)}
			for _, station := range s.stations {
				s.phones, s.knows, s.own = append(s.phones, station.connect()), append(s.knows, map[*said]bool{}), append(s.own, map[string]*said{})
			}
			for range 4 {
				s.regroup(func() int { return s.random.IntN(3) })
				for range 6 {
					s.step(s.random.IntN(len(s.stations)))
				}
				afterRound(s)
			}
			s.regroup(func() int { return 0 })
			for _, uid := range storyUIDs {
				s.check(uid)
			}
		})
	}
}

func (s *story) regroup(choose func() int) {
	for i, station := range s.stations {
		station.MoveTo(10 + i) // so that none passes through another's island
	}
	for i := range s.island {
		s.island[i] = choose()
	}
	for island := range 3 {
		s.level(island)
	}
}

func (s *story) level(island int) {
	var together []*station
	known := map[*said]bool{}
	for i, station := range s.stations {
		if s.island[i] == island {
			together = append(together, station)
			maps.Copy(known, s.knows[i])
		}
	}
	for i := range s.stations {
		if s.island[i] == island {
			s.knows[i] = maps.Clone(known)
		}
	}
	if len(together) > 1 {
		merge(island, together...)
	}
}

func (s *story) step(i int) {
	station := s.stations[i]
	if s.random.IntN(8) == 0 {
		station.restart()
		s.phones[i] = station.connect()
		<-station.server.loaded
		for _, uid := range storyUIDs { // the account takes a phone to have what its device has
			if station.server.shared.stands(uid) != nil {
				s.phones[i].see(uid, "")
			}
		}
		return
	}
	<-station.server.loaded
	s.level(s.island[i])
	word := &said{uid: storyUIDs[s.random.IntN(len(storyUIDs))], text: fmt.Sprintf("word-%d.", len(s.words)), ends: s.random.IntN(4) == 0, by: s.phones[i]}
	shown := ""
	if e := station.server.shared.stands(word.uid); e != nil {
		shown = storyText.FindString(string(e.Bytes()))
		if own := s.own[i][word.uid]; shown != "" && (own == nil || own.text != shown) {
			s.phones[i].see(word.uid, shown) // or its word is rightly taken to know nothing of that
		}
	}
	if word.uid == "sos" && shown != "" && !word.ends && s.random.IntN(3) == 0 {
		word.text = shown
	}
	for _, old := range s.words {
		old.doubtful = old.doubtful || old.carried && old.uid == word.uid
	}
	ahead := []time.Duration{0, 0, 0, -time.Hour, time.Hour}[s.random.IntN(5)]
	for old := range s.knows[i] {
		if old.uid != word.uid || word.text == shown && old.text != shown { // a repeat replaces nothing else
			continue
		}
		if ahead == 0 || old.by == word.by || old.text == word.text || s.isSaidBy(old.text, word.by) { // a wrong clock's word replaces only its writer's
			old.doubtful = true
			old.replaced = old.replaced || old.by == word.by || ahead == 0 && old.text == shown && s.isOnly(old)
		}
	}
	s.words, s.knows[i][word], s.own[i][word.uid] = append(s.words, word), true, word
	at := time.Now().Add(ahead)
	switch {
	case word.ends:
		s.phones[i].send(deletion(word.uid, at))
	case word.uid == "sos":
		s.phones[i].send(emergency(word.uid, word.text, at))
	default:
		s.phones[i].send(marker(word.uid, word.text, at))
	}
	s.phones[i].settle()
	s.level(s.island[i])
}

func (s *story) isSaidBy(text string, p *phone) bool {
	return slices.ContainsFunc(s.words, func(word *said) bool { return word.text == text && word.by == p })
}

func (s *story) isOnly(word *said) bool {
	return !slices.ContainsFunc(s.words, func(other *said) bool { return other != word && other.text == word.text })
}

func (s *story) check(uid string) {
	var needed []string
	allowed := map[string]bool{}
	for _, word := range s.words {
		if word.uid == uid && !word.ends {
			if allowed[word.text] = allowed[word.text] || !word.replaced; !word.doubtful {
				needed = append(needed, word.text)
			}
		}
	}
	texts := func(in string) []string {
		return slices.Compact(slices.Sorted(slices.Values(storyText.FindAllString(in, -1))))
	}
	var onMap []string
	for i, station := range s.stations {
		drawn := texts(station.features(uid))
		if i == 0 {
			onMap = drawn
		}
		if !slices.Equal(drawn, onMap) || slices.ContainsFunc(needed, func(text string) bool { return !slices.Contains(drawn, text) }) ||
			slices.ContainsFunc(drawn, func(text string) bool { return !allowed[text] }) {
			s.t.Fatalf("%s draws %q as %v and ada as %v; needed are %v, and allowed %v", station.name, uid, drawn, onMap, needed, allowed)
		}
		if len(onMap) == 0 {
			if e := station.server.shared.stands(uid); e != nil && !e.IsDeletion() {
				s.t.Errorf("%s's clients have %s, which is on no map", station.name, e.Bytes())
			}
			continue
		}
		late := station.connect()
		eventually(s.t, fmt.Sprintf("a new client of %s knows just %v", station.name, onMap), func() bool {
			var told strings.Builder
			for _, e := range slices.Concat(late.about(uid), late.about(noticeMark)) {
				if e.Subject() == uid || strings.Contains(remarksOf(e), `"`+uid+`"`) {
					told.WriteString(remarksOf(e))
				}
			}
			return slices.Equal(texts(told.String()), onMap)
		})
		// One that has stayed is sent it too, unless it has written it.
		if stands := remarksOf(s.stations[0].server.shared.stands(uid).event); s.own[i][uid] == nil || s.own[i][uid].text != stands {
			s.phones[i].see(uid, stands)
		}
	}
}
