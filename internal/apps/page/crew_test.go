package page_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/crewtest"
)

type member struct {
	*crewtest.Device
	*client.Client
	t *testing.T
}

func newCrew(t *testing.T) func(name string, island int) member {
	needLong(t)
	crew := crewtest.New()
	t.Cleanup(crew.Close)
	return func(name string, island int) member {
		device := crew.Add(name, island)
		// These tests restart devices faster than a busy client sees its idle connection close, and an upload is not tried again.
		fresh := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
		return member{device, must(client.New(client.Config{URL: device.URL, HTTP: fresh})), t}
	}
}

func (m member) put(name, body string, options client.WriteOptions) {
	crewtest.AwaitNeighbour(m.Device)
	must(m.Put(m.t.Context(), name, []byte(body), options))
}

func (m member) get(name string) client.Version {
	return must(m.Get(m.t.Context(), client.Me, name, client.ReadOptions{}))
}

func (m member) awaitOutbox(holds func([]client.QueuedWrite) bool) {
	m.t.Helper()
	for giveUp := time.Now().Add(patience); !holds(must(m.Outbox(m.t.Context()))); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(giveUp) {
			m.t.Fatal("the outbox never came to that")
		}
	}
}

func (b browser) write(name, text string) {
	b.tap("Write")
	b.fill("#name", name)
	b.fill("#text", text)
	b.tap("Save")
}

// newPair starts two devices that hear each other.
func newPair(t *testing.T) (ada, bo member) {
	add := newCrew(t)
	ada, bo = add("ada", 0), add("bo", 0)
	crewtest.AwaitNeighbour(ada.Device, bo.Device)
	return ada, bo
}

// start is where the devices stand at first.
var start = item.PlaceAt(53.54, 9.98)

// at places a write so many metres from where the devices start.
func at(east, north float64) client.WriteOptions {
	lat, lon := start.Moved(east, north).Degrees()
	return client.WriteOptions{Place: &client.Place{Lat: lat, Lon: lon}}
}

// behindProxy returns an address at which handle stands between the browser and the device.
func (m member) behindProxy(handle func(w http.ResponseWriter, r *http.Request, device http.Handler)) string {
	device := httputil.NewSingleHostReverseProxy(must(url.Parse(m.URL)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w, r, device) }))
	m.t.Cleanup(proxy.Close)
	return proxy.URL
}

func (m member) open(view string) browser { return openBrowser(m.t, m.URL+"/#/"+view) }
