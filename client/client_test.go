package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/testing/crewtest"
)

// scripted is a device that gives one prepared answer after another, which no real one would do on demand.
type scripted struct {
	*client.Client
	server *httptest.Server

	mu       sync.Mutex
	tip      uint64
	answers  []http.HandlerFunc
	requests []*http.Request
	bodies   []string
}

func script(t *testing.T, floors client.Floors, answers ...http.HandlerFunc) *scripted {
	s := &scripted{answers: answers}
	s.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(schema.HeaderIncident, "flood")
		if r.URL.Path == "/v1/status" {
			json.NewEncoder(w).Encode(schema.Status{Device: "ada", IncidentID: "flood"})
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if r.URL.Query().Has("name") {
			json.NewEncoder(w).Encode(schema.Listing{Tip: s.tip})
			return
		}
		s.requests, s.bodies = append(s.requests, r), append(s.bodies, string(must(io.ReadAll(r.Body))))
		s.answers[min(len(s.requests), len(s.answers))-1](w, r)
	}))
	t.Cleanup(s.server.Close)
	s.Client = must(client.New(client.Config{URL: s.server.URL, Floors: floors}))
	return s
}

func (s *scripted) sent(part func(*http.Request) string) (all []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.requests {
		all = append(all, part(r))
	}
	return all
}

func floorOf(r *http.Request) string { return r.URL.Query().Get("min") }
func keyOf(r *http.Request) string   { return r.Header.Get(schema.HeaderIdempotency) }

func version(n int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		for header, value := range map[string]any{schema.HeaderOwner: "ada", schema.HeaderVersion: n, schema.HeaderAge: 1, schema.HeaderChecked: 1} {
			w.Header().Set(header, fmt.Sprint(value))
		}
		json.NewEncoder(w).Encode(schema.Saved{Owner: "ada", Name: "map", Version: uint64(n)})
	}
}

func refusal(status int, kind, reason string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		json.NewEncoder(w).Encode(schema.Error{Error: kind, Reason: reason})
	}
}

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

var adasMap = client.ItemID{Incident: "flood", Owner: "ada", Name: "map"}

func TestALateAnswerBelowTheFloorIsDiscarded(t *testing.T) {
	floors := new(client.MemoryFloors)
	overtaken := func(w http.ResponseWriter, r *http.Request) {
		must(floors.Raise(adasMap, 9))
		version(5)(w, r)
	}
	device := script(t, floors, overtaken, version(9))
	got := must(device.Get(t.Context(), client.Me, "map", client.ReadOptions{}))
	if sent := device.sent(floorOf); got.Version != 9 || !slices.Equal(sent, []string{"0", "9"}) {
		t.Errorf("got version %d after sending floors %v", got.Version, sent)
	}
	_, err := script(t, floors, version(5)).Get(t.Context(), "ada", "map", client.ReadOptions{OlderOK: true})
	if !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("a device that ignores the floor gave %v", err)
	}
}

func TestFloorsFollowTheIncidentThatAnswers(t *testing.T) {
	floors := new(client.MemoryFloors)
	must(floors.Raise(adasMap, 9))
	device := script(t, floors, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(schema.HeaderIncident, "quake")
		version(2)(w, r)
	})
	got := must(device.Get(t.Context(), "ada", "map", client.ReadOptions{}))
	if sent := device.sent(floorOf); got.Version != 2 || !slices.Equal(sent, []string{"9", "0"}) {
		t.Errorf("got version %d after sending floors %v", got.Version, sent)
	}
}

func TestWritesAreSettledUnderOneKey(t *testing.T) {
	unconfirmed, alone := refusal(504, schema.Unconfirmed, ""), refusal(503, schema.NotSaved, "alone")
	for name, c := range map[string]struct {
		answers []http.HandlerFunc
		want    error
	}{
		"unconfirmed, then saved": {[]http.HandlerFunc{unconfirmed, version(7)}, nil},
		"no answer, then saved":   {[]http.HandlerFunc{hangUp, alone, version(7)}, nil},
		"not saved":               {[]http.HandlerFunc{alone}, client.ErrNotSaved},
		"superseded":              {[]http.HandlerFunc{refusal(504, schema.Unconfirmed, "superseded")}, client.ErrUnconfirmed},
		"a refusal ends no doubt": {[]http.HandlerFunc{unconfirmed, refusal(403, schema.NotTheOwner, "")}, client.ErrUnconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			floors := new(client.MemoryFloors)
			device := script(t, floors, c.answers...)
			_, err := device.Put(t.Context(), "map", []byte("body"), client.WriteOptions{})
			keys := device.sent(keyOf)
			if !errors.Is(err, c.want) || len(keys) != len(c.answers) || len(slices.Compact(keys)) != 1 || keys[0] == "" {
				t.Fatalf("ended in %v after keys %q", err, keys)
			}
			if !slices.Equal(slices.Compact(device.bodies), []string{"body"}) {
				t.Errorf("sent %q", device.bodies)
			}
			if doubt, _ := errors.AsType[*client.Error](err); c.want == client.ErrUnconfirmed && doubt.IdempotencyKey != keys[0] {
				t.Errorf("the error has key %q, not %q", doubt.IdempotencyKey, keys[0])
			}
			if floor := must(floors.Raise(adasMap, 0)); (floor == 7) != (c.want == nil) {
				t.Errorf("the floor is %d", floor)
			}
		})
	}
}

func TestARepeatSaysWhenItWasFirstSent(t *testing.T) {
	const answerTakes = 50 * time.Millisecond
	slow := func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(answerTakes)
		refusal(504, schema.Unconfirmed, "")(w, r)
	}
	device := script(t, nil, slow, refusal(403, schema.NotTheOwner, ""), refusal(503, schema.NotSaved, "alone"))
	_, err := device.Put(t.Context(), "map", nil, client.WriteOptions{})
	doubt, _ := errors.AsType[*client.Error](err)

	// The key alone tells a later call that the write is in doubt, and since when.
	_, err = device.Put(t.Context(), "map", nil, client.WriteOptions{IdempotencyKey: doubt.IdempotencyKey, Settle: client.NoWait})
	if !errors.Is(err, client.ErrUnconfirmed) {
		t.Errorf("the later call ended in %v", err)
	}
	ages := device.sent(func(r *http.Request) string { return r.Header.Get(schema.HeaderRepeatAfter) })
	if len(ages) != 3 || ages[0] != "0" {
		t.Fatalf("sent the ages %q", ages)
	}
	for _, text := range ages[1:] {
		if age, _ := time.ParseDuration(text + "ms"); age < answerTakes || age > time.Minute {
			t.Errorf("sent the ages %q", ages)
		}
	}
}

func TestAWriteThatNeverLeftIsNotInDoubt(t *testing.T) {
	device := script(t, nil)
	must(device.Status(t.Context()))
	device.server.Close()
	if _, err := device.Put(t.Context(), "map", nil, client.WriteOptions{}); !errors.Is(err, client.ErrNoAnswer) {
		t.Error(err)
	}
}

func TestFolderFloorsNeverFallAmongRacingWriters(t *testing.T) {
	const writers, each = 4, 25
	floors := client.FolderFloors(t.TempDir())
	var racing sync.WaitGroup
	for writer := range uint64(writers) {
		racing.Go(func() {
			for step := range uint64(each) {
				raised := must(floors.Raise(adasMap, 1+step*writers+writer))
				if now := must(floors.Raise(adasMap, 0)); now < raised {
					t.Errorf("the floor fell from %d to %d", raised, now)
				}
			}
		})
	}
	racing.Wait()
	other := client.ItemID{Incident: "../quake", Owner: "ada", Name: "map"}
	if got, elsewhere := must(floors.Raise(adasMap, 1)), must(floors.Raise(other, 0)); got != writers*each || elsewhere != 0 {
		t.Errorf("floors are %d, and %d in another incident", got, elsewhere)
	}
}

func TestAWatchOutlastsARestart(t *testing.T) {
	t.Parallel()
	crew := crewtest.New()
	defer crew.Close()
	device := crew.Add("ada", 0)
	var kinds []string
	for event, err := range must(client.New(client.Config{URL: device.URL})).Watch(t.Context(), client.Filter{}, "another device's") {
		if kinds = append(kinds, must(event, err).Kind); len(kinds) == 1 {
			device.Stop()
			device.Start()
		} else if event.Kind == client.EventReset {
			break
		}
	}
	if !slices.Equal(kinds, []string{client.EventReset, client.EventLost, client.EventReset}) {
		t.Error(kinds)
	}
}

// net/http sends a keyed request again by itself if a connection that it has used before breaks.
func TestEveryRepeatOnAKeptConnectionIsDated(t *testing.T) {
	for _, body := range []string{"", "two people"} {
		device := script(t, nil, hangUp, version(5))
		must(device.Put(t.Context(), "map", []byte(body), client.WriteOptions{}))
		dates := device.sent(func(r *http.Request) string { return r.Header.Get(schema.HeaderRepeatAfter) })
		if len(dates) != 2 || dates[1] == dates[0] {
			t.Errorf("the requests were dated %q", dates)
		}
	}
}

func TestTheFloorOfANameInAnotherFormIsTheStoredItems(t *testing.T) {
	const typed, stored = "M\u00fchle", "Mu\u0308hle"
	floors := new(client.MemoryFloors)
	must(floors.Raise(client.ItemID{Incident: "flood", Owner: "ada", Name: stored}, 9))
	device := script(t, floors, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(schema.HeaderStoredAs, schema.ItemPath("ada", stored))
		version(5)(w, r)
	}, version(9))
	got := must(device.Get(t.Context(), "ada", typed, client.ReadOptions{}))
	if sent := device.sent(floorOf); got.Version != 9 || got.Name != stored || !slices.Equal(sent, []string{"0", "9"}) {
		t.Errorf("got %+v after sending floors %v", got, sent)
	}
}
