package stories

import (
	"context"
	"encoding/json"
	"maps"
	"net/http/httptest"
	"slices"
	"sync"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
)

// served puts a simulated device behind the HTTP API, for the requests that only look. Where the API would wait, the story runs on.
type served struct {
	api.Device // nil: any other request fails the test
	story      story
	device     int

	mu      sync.Mutex
	lacking map[int]bool // the items that it has been asked to fetch
}

// get decodes the answer to a request, and reports whether that lacked bodies, as it then says itself.
// The API fetches bodies in a random order, so to keep a seed's story the same they come only afterwards.
func (s story) get(device int, path string, answer any) (lackedBodies bool) {
	s.T.Helper()
	queued, err := outbox.Open(fake.NewPool().NewDisk(1))
	if err != nil {
		s.T.Fatal(err)
	}
	d, got := &served{story: s, device: device, lacking: map[int]bool{}}, httptest.NewRecorder()
	api.New(d, queued, api.Access{}).ServeHTTP(got, httptest.NewRequest("GET", "http://"+schema.DefaultAddress+path, nil))
	if err := json.Unmarshal(got.Body.Bytes(), answer); err != nil || got.Code != 200 {
		s.T.Fatalf("%s gave %d: %s", path, got.Code, got.Body)
	}
	for _, number := range slices.Sorted(maps.Keys(d.lacking)) {
		s.Await(s.ReadPatiently(device, number))
	}
	return len(d.lacking) > 0
}

func (d *served) node() *core.Node  { return d.story.Node(d.device) }
func (d *served) clock() core.Clock { return d.story.Clock(d.device) }

func (d *served) Identity() *identity.Identity         { return d.story.Identities[d.device] }
func (d *served) List(q core.Query) core.Page          { return d.node().List(d.clock(), q) }
func (d *served) Entry(owner, name string) core.Listed { return d.node().Entry(d.clock(), owner, name) }
func (d *served) FollowUps(owner, name string) []core.Listed {
	return d.node().FollowUps(d.clock(), owner, name)
}
func (d *served) Readiness(s core.Selection) core.Readiness { return d.node().Readiness(d.clock(), s) }
func (d *served) Library() core.Library                     { return d.node().Library(d.clock()) }
func (d *served) StoredName(owner, name string) (string, string) {
	return d.node().StoredName(owner, name)
}
func (d *served) Tip(name string) item.Version                { return d.node().Tip(name) }
func (d *served) HasHeardOf(string) bool                      { return true }
func (d *served) CallRoll(context.Context, ...core.Selection) {}

func (d *served) AskSites(q core.Query) core.Reach { return d.story.askSites(d.device, q) }

func (s story) askSites(device int, q core.Query) (reach core.Reach) {
	s.RunUntil(10*time.Second, func() bool {
		reach = s.Node(device).AskSites(s.Clock(device), q)
		return reach != core.ReachAsking
	})
	return reach
}

func (d *served) Read(_ context.Context, r core.ReadRequest) (core.ReadResult, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := d.story
	number := slices.IndexFunc(s.Items, func(it scenario.Item) bool { return it.Name == r.Name && s.NameOf(it.Owner) == r.Owner })
	if l := d.Entry(r.Owner, r.Name); l.Held != l.Version {
		d.lacking[number] = true
		return core.ReadResult{Reason: core.ChannelBusy}, nil
	}
	read := s.Read(d.device, d.device, number)
	r.Wait = min(r.Wait, 1) * s.ReadDeadline()
	read.ReadRequest, read.Unrecorded = r, true
	return s.Await(read).ReadResult, nil
}
