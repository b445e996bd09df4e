package tak

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/longtest"
)

// patience only keeps a broken test from hanging.
const patience = 2 * time.Minute

// longApart is enough for two words' ages to show their order.
const longApart = 2*ageError + time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// station is a device with its TAK server.
type station struct {
	*crewtest.Device
	t       *testing.T
	name    string
	api     *client.Client
	server  *Server
	address string
	stop    func()
	hasty   bool // from its next start, its server soon gives up on a package, and soon tells of missing chat
	noTurns bool // likewise, it writes what takes turns only when the test says so

	stopPatience time.Duration // likewise, unless it is 0
	gapPatience  time.Duration // likewise
}

// newStations starts devices in one island.
func newStations(t *testing.T, names ...string) (stations []*station) {
	longtest.Slow(t)
	t.Parallel()
	crew := crewtest.New()
	t.Cleanup(crew.Close)
	for _, name := range names {
		s := &station{Device: crew.Add(name, 0), t: t, name: name}
		s.api = must(client.New(client.Config{URL: s.URL}))
		s.serve(nil)
		stations = append(stations, s)
	}
	return stations
}

func (s *station) serve(authority *Authority) {
	s.serveOn(must(Listen("127.0.0.1:0", authority)))
}

func (s *station) serveOn(listener net.Listener) {
	server := NewServer(s.api, s.name, s.t.Output())
	s.server, server.Packages = server, must(Listen("127.0.0.1:0", nil))
	server.DataDir = s.DataDir
	if s.noTurns {
		server.pace = time.Hour
	}
	server.stopPatience = cmp.Or(s.stopPatience, patience)
	server.lookForGapsEvery = cmp.Or(s.gapPatience, lookForGapsEvery)
	if s.hasty {
		server.patience, server.lookForGapsEvery = 200*time.Millisecond, 200*time.Millisecond
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- server.Serve(ctx, listener) }()
	s.address, s.stop = listener.Addr().String(), sync.OnceFunc(func() {
		if cancel(); <-ended != nil {
			s.t.Error("the server failed")
		}
	})
	s.t.Cleanup(s.stop)
}

// serveThrough starts the server anew behind a proxy, which passes on the requests that answer has left alone.
func (s *station) serveThrough(answer func(http.ResponseWriter, *http.Request) (isAnswered bool)) {
	device, incident := httputil.NewSingleHostReverseProxy(must(url.Parse(s.URL))), must(http.Head(s.URL+"/v1/status")).Header.Get("Cairn-Incident")
	device.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Cairn-Incident", incident); !answer(w, r) {
			w.Header().Del("Cairn-Incident")
			device.ServeHTTP(w, r)
		}
	}))
	s.t.Cleanup(proxy.Close)
	s.stop()
	s.api = must(client.New(client.Config{URL: proxy.URL}))
	s.serve(nil)
}

func (s *station) holdTurns() {
	s.stop()
	s.noTurns = true
	s.serve(nil)
}

func (s *station) restart() {
	s.stop()
	s.Stop()
	s.Start()
	s.serve(nil)
}

func (s *station) items() (items []client.Item) {
	for page, err := range s.api.List(s.t.Context(), client.Query{Filter: client.Filter{Prefix: cot.Prefix}}) {
		items = append(items, must(page, err).Items...)
	}
	return items
}

// merge returns once the devices are in one island, have saved all, and have the same items in their pictures.
func merge(island int, stations ...*station) {
	for _, s := range stations {
		s.MoveTo(island)
	}
	eventually(stations[0].t, "the devices are level", func() bool {
		var states []string
		for _, s := range stations {
			<-s.server.loaded
			if s.server.followOutbox(s.t.Context()) != nil || len(must(s.api.Outbox(s.t.Context()))) > 0 {
				return false
			}
			state := ""
			for _, item := range s.items() {
				s.server.sharing.Lock()
				loaded := s.server.versions[itemID{item.Owner, item.Name}]
				s.server.sharing.Unlock()
				if state += fmt.Sprintln(item.Owner, item.Name, item.Version); loaded.read != item.Version {
					return false
				}
			}
			states = append(states, state)
		}
		return len(slices.Compact(states)) == 1
	})
}

// features returns the map of the events whose uids start so, once the device answers for them all.
func (s *station) features(uid string) (shown string) {
	eventually(s.t, "the map lacks nothing", func() bool {
		shown = ask("GET", s.URL+"/v1/features?min=0&prefix=tak/"+uid, "")
		return strings.Contains(shown, `"cairn_missing":0`)
	})
	return shown
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("it never came true that %s", what)
		}
	}
}

// phone is a client, which remembers all that it has been sent.
type phone struct {
	t    *testing.T
	conn net.Conn
	mu   sync.Mutex
	got  []event
}

func (s *station) connect() *phone { return newPhone(s.t, must(net.Dial("tcp", s.address))) }

func newPhone(t *testing.T, conn net.Conn) *phone {
	p := &phone{t: t, conn: conn}
	t.Cleanup(func() { conn.Close() })
	go func() {
		var broken error // only the last may be, since a test's end can cut it
		for e, err := range cot.Events(conn) {
			if must(0, broken); err != nil {
				broken = err
				continue
			}
			p.mu.Lock()
			p.got = append(p.got, e)
			p.mu.Unlock()
		}
	}()
	return p
}

func (p *phone) send(texts ...string) { must(p.conn.Write([]byte(strings.Join(texts, "")))) }

// about returns what it has been sent on a subject.
func (p *phone) about(subject string) []event {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.got), func(e event) bool { return !strings.HasPrefix(e.Subject(), subject) })
}

// see waits until the last that it has of a subject holds the words.
func (p *phone) see(subject, words string) (last event) {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("%s has %q", subject, words), func() bool {
		all := p.about(subject)
		if len(all) == 0 {
			return false
		}
		last = all[len(all)-1]
		return strings.Contains(string(last.Bytes()), words)
	})
	return last
}

// hear waits for a notice with all the words.
func (p *phone) hear(words ...string) {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("a notice has %q", words), func() bool {
		return slices.ContainsFunc(p.about(noticeMark), func(e event) bool {
			return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(remarksOf(e), word) })
		})
	})
}

// settle returns once the server has taken all that it has sent.
func (p *phone) settle() {
	p.t.Helper()
	pongs := len(p.about("takPong"))
	p.send(eventText("ping", "t-x-c-t", time.Now(), ""))
	eventually(p.t, "a ping is answered", func() bool { return len(p.about("takPong")) > pongs })
}

func eventText(uid, kind string, at time.Time, detail string) string {
	return fmt.Sprintf(`<?xml version="1.0"?>`+"\n"+`<event version="2.0" uid="%s" type="%s" how="h-e" time="%s" start="%[3]s" stale="%s">`+
		`<point lat="53.55" lon="9.99" hae="0" ce="5" le="5"/><detail>%s</detail></event>`,
		uid, kind, at.UTC().Format(time.RFC3339Nano), at.Add(time.Minute).UTC().Format(time.RFC3339), detail)
}

func marker(uid, remarks string, at time.Time) string {
	return eventText(uid, "b-m-p-s-m", at, "<remarks>"+remarks+"</remarks>")
}

func emergency(uid, remarks string, at time.Time) string {
	return eventText(uid, "b-a-o-tbl", at, "<remarks>"+remarks+"</remarks>")
}

func deletion(uid string, at time.Time) string {
	return eventText("gone", "t-x-d-d", at, `<link uid="`+uid+`"/>`)
}

func track(uid, detail string, at time.Time, holds time.Duration) string {
	e := must(cot.Parse([]byte(eventText(uid, "a-f-A", at, detail))))
	e.CreateAttr("how", "m-g")
	e.SetMoment("stale", at.Add(holds))
	return string(e.Bytes())
}

func report(uid, callsign string) string { return reportAt(uid, callsign, time.Now()) }

func reportAt(uid, callsign string, at time.Time) string {
	return eventText(uid, "a-f-G-U-C", at, `<contact callsign="`+callsign+`" endpoint="*:-1:stcp"/><track speed="1"/>`)
}
