package client_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/longtest"
)

const playedRecord = "records/victim/7"

var victims = board.Kinds[0]

// given is a status as its writer gave it.
type given struct {
	by, name   string
	rank, over int
	saw        []*given
	deleted    bool
}

// shift is four real devices that mark one victim, and what they have truly said.
type shift struct {
	*testing.T
	random  *rand.Rand
	names   []string
	devices map[string]*crewtest.Device
	said    []*given
}

// at returns a client with no floors, so that it shows what the device has.
func (s *shift) at(name string) *client.Client {
	return must(client.New(client.Config{URL: s.devices[name].URL, HTTP: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}))
}

func (s *shift) await(what string, holds func() bool) {
	for began := time.Now(); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 4*time.Minute { // only keeps a broken test from hanging
			s.Fatal("it never came to this:", what)
		}
	}
}

// mark does as the page does.
func havingReadAll(r client.Record, by, status, over string) string {
	reply := board.Reply{Kind: victims, Thread: r.FollowUps(), Device: by, Status: status, Over: over, Read: func(it client.Item) uint64 { return it.Version }}
	parameters, _ := reply.Parameters()
	return parameters
}

func (s *shift) mark(by string) {
	c := s.at(by)
	r := must(c.Record(s.Context(), "ada", playedRecord, client.NoWait))
	g := &given{by: by, rank: s.random.IntN(len(victims.Statuses)), over: -1}
	label, over := fmt.Sprintf("%s (%d)", victims.Statuses[g.rank], len(s.said)), ""
	if s.random.IntN(4) > 0 {
		over, g.over = r.Furthest, slices.Index(victims.Statuses, r.Furthest)
	}
	g.name = playedRecord + "/@ada/" + label
	for _, earlier := range s.said {
		if slices.ContainsFunc(r.FollowUps(), func(f client.FollowUp) bool { return playedRecord+"/@ada/"+f.Label == earlier.name }) {
			g.saw = append(append(g.saw, earlier), earlier.saw...)
		}
	}
	contentType := "text/plain" + havingReadAll(r, by, victims.Statuses[g.rank], over)
	if r.Item != nil {
		contentType += fmt.Sprint("; about=", r.Item.Version)
	} else {
		contentType += fmt.Sprint("; about=", must(c.Entry(s.Context(), "ada", playedRecord)).Version)
	}
	must(c.Put(s.Context(), g.name, nil, client.WriteOptions{Type: contentType, Queue: true, Wait: 200 * time.Millisecond}))
	s.said = append(s.said, g)
	s.Log(by, "says", label, contentType)
}

func (s *shift) step() {
	by, other := s.names[s.random.IntN(len(s.names))], s.names[s.random.IntN(len(s.names))]
	queued := client.WriteOptions{Queue: true, Wait: 200 * time.Millisecond}
	switch n := s.random.IntN(12); {
	case n < 5 && len(s.said) < 12:
		s.mark(by)
	case n < 8:
		s.devices[by].MoveTo(n % 3)
		s.Log(by, "goes to island", n%3)
	case n == 8:
		must(s.at("ada").Put(s.Context(), playedRecord, fmt.Appendf(nil, `{"people": %d}`, s.random.IntN(99)), queued))
	case n == 9 && len(s.said) > 0:
		if g := s.said[s.random.IntN(len(s.said))]; !g.deleted {
			must(s.at(g.by).Delete(s.Context(), g.name, queued))
			g.deleted = true
			s.Log(g.by, "deletes", g.name)
		}
	case n == 10:
		d := s.devices[by]
		d.Stop()
		d.Skew = time.Duration(s.random.IntN(3)-1) * time.Hour
		d.Start()
		s.Log(by, "restarts with its clock off by", d.Skew)
	case n == 11:
		var file bytes.Buffer
		if s.at(by).Export(s.Context(), &file, client.Filter{}) == nil {
			must(s.at(other).Import(s.Context(), &file))
			s.Log(other, "imports from", by)
		}
	}
}

// merge returns each device's record once all have every word.
func (s *shift) merge() (records []client.Record) {
	for _, name := range s.names {
		s.devices[name].MoveTo(0)
	}
	s.await("empty outboxes", func() bool {
		return !slices.ContainsFunc(s.names, func(name string) bool { return len(must(s.at(name).Outbox(s.Context()))) > 0 })
	})
	s.await("the same words everywhere", func() bool {
		records = nil
		versions := map[string]bool{}
		for _, name := range s.names {
			r := must(s.at(name).Record(s.Context(), "ada", playedRecord, 0))
			slices.SortFunc(r.Heard, func(a, b client.Heard) int { return int(int64(a.Version) - int64(b.Version)) })
			if records, versions[fmt.Sprint(r.Item.Version, r.Heard)] = append(records, r), true; r.Fields == nil {
				return false
			}
		}
		return len(versions) == 1
	})
	return records
}

// check holds a device's record against what was truly said. It reports whether a step onward that was not seen leaves the result to the ages.
func (s *shift) check(device string, r client.Record) (byAges bool) {
	standing := slices.DeleteFunc(slices.Clone(s.said), func(g *given) bool { return g.deleted })
	present, cancelled := slices.Index(victims.Statuses, r.Present.Status), len(victims.Statuses)-1
	for _, g := range standing {
		some := func(is func(later *given) bool) bool { return slices.ContainsFunc(standing, is) }
		answered := some(func(l *given) bool { return slices.Contains(l.saw, g) })
		takenBack := some(func(l *given) bool { return slices.Contains(l.saw, g) && l.over >= g.rank })
		onward := some(func(l *given) bool {
			return l != g && l.rank >= g.rank && l.rank != cancelled && (len(standing) < len(s.said) || !slices.Contains(g.saw, l))
		})
		byAges = byAges || onward && len(s.said) > len(standing) || onward && !answered
		disputes := slices.ContainsFunc(r.Disputes, func(c client.Claim) bool { return c.By == g.by && c.Status == victims.Statuses[g.rank] })
		if g.rank < present && !answered && !onward || g.rank > 0 && g.rank < present && present == cancelled && !takenBack || g.rank > present && !takenBack && !disputes {
			s.Errorf("%s has lost %s by %s: it shows %+v, disputed by %+v", device, g.name, g.by, r.Present, r.Disputes)
		}
	}
	return byAges
}

// views returns the status that a device gives in the board's file, and in its features.
func (s *shift) views(device string) (inFile, inLayer string) {
	file := must(http.Get(s.devices[device].URL + "/v1/board?format=csv&min=0"))
	defer file.Body.Close()
	layer := must(http.Get(s.devices[device].URL + "/v1/features?min=0"))
	defer layer.Body.Close()
	var collection struct {
		Features []struct{ Properties map[string]any }
	}
	must(0, json.NewDecoder(layer.Body).Decode(&collection))
	return must(csv.NewReader(file.Body).ReadAll())[1][4], fmt.Sprint(collection.Features[0].Properties["cairn_status"])
}

func TestAfterAMergeAllDevicesAndViewsAgreeAndNoWordIsLost(t *testing.T) {
	longtest.Only(t, "runs real devices")
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			crew := crewtest.New()
			defer crew.Close()
			s := &shift{T: t, random: rand.New(rand.NewPCG(seed, 53)), names: []string{"ada", "bo", "cy", "di"}, devices: map[string]*crewtest.Device{}}
			for _, name := range s.names {
				s.devices[name] = crew.Add(name, 0)
			}
			must(s.at("ada").Put(t.Context(), playedRecord, []byte("{}"), client.WriteOptions{Queue: true, Place: &client.Place{Lat: 53.5, Lon: 9.9}}))
			s.merge()
			for range 30 {
				s.step()
			}
			records := s.merge()
			for i, name := range s.names {
				if !s.check(name, records[i]) && (records[i].Present.Status != records[0].Present.Status || len(records[i].Disputes) != len(records[0].Disputes)) {
					t.Errorf("ada has %+v, and %s %+v", records[0].Present, name, records[i].Present)
				}
			}

			// Whoever has seen it all can settle it, whatever the ages.
			verdict, r := victims.Statuses[s.random.IntN(len(victims.Statuses))], records[1]
			contentType := "text/plain" + havingReadAll(r, "bo", schema.StatusWord(verdict), r.Furthest)
			must(s.at("bo").Put(t.Context(), playedRecord+"/@ada/"+verdict, nil, client.WriteOptions{Queue: true, Type: fmt.Sprint(contentType, "; about=", r.Item.Version)}))
			for i, r := range s.merge() {
				if inFile, inLayer := s.views(s.names[i]); r.Present.Status != verdict || len(r.Disputes) > 0 || inFile != verdict || inLayer != verdict {
					t.Errorf("after %s, %s has %+v, disputed by %+v, %s in its file and %s in its layer", verdict, s.names[i], r.Present, r.Disputes, inFile, inLayer)
				}
			}
		})
	}
}
