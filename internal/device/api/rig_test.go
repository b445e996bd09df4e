package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

// scripted is a device that answers as a test tells it to, and notes what it was asked.
type scripted struct {
	Device // nil: a test that reaches an unscripted method fails
	id     *identity.Identity

	read    core.ReadResult
	write   core.WriteResult
	page    core.Page
	status  node.Status
	keepErr error
	waiting writing.Waiting
	syncs   int
	now     time.Duration
	takes   time.Duration // for each write

	reads   []core.ReadRequest
	writes  []core.WriteRequest
	queries []core.Query
}

func (d *scripted) Identity() *identity.Identity { return d.id }
func (d *scripted) Wall() time.Time              { return time.Now() }
func (d *scripted) Status() node.Status          { return d.status }

func (d *scripted) Read(_ context.Context, request core.ReadRequest) (core.ReadResult, error) {
	d.reads = append(d.reads, request)
	return d.read, nil
}

func (d *scripted) Write(_ context.Context, request core.WriteRequest) (core.WriteResult, error) {
	if d.writes = append(d.writes, request); d.takes > 0 {
		d.now += d.takes
	}
	return d.write, nil
}

func (d *scripted) RecallSpellings(_, _ string) core.Recall { return core.RecallDone }
func (d *scripted) RecallPackage(string) core.Recall        { return core.RecallDone }

func (d *scripted) AskSites(core.Query) core.Reach { return d.page.Sites }

func (d *scripted) List(query core.Query) core.Page {
	d.queries = append(d.queries, query)
	return d.page
}

func (d *scripted) Give(plan.Kind, core.Selection, time.Duration) (core.Plan, error) {
	return core.Plan{}, d.keepErr
}

func (d *scripted) StoredName(owner, name string) (string, string) { return owner, name }
func (d *scripted) OtherDevices() []core.OtherDevice               { return nil }
func (d *scripted) Plans() []core.Plan                             { return nil }
func (d *scripted) Unconfirmed(string) *item.Sealed                { return nil }
func (d *scripted) Time() time.Duration                            { return d.now }
func (d *scripted) Evict(int) bool                                 { return false }
func (d *scripted) Guessed() store.Guess                           { return 0 }
func (d *scripted) Sync(time.Duration)                             { d.syncs++ }
func (d *scripted) Highest(string) item.Version                    { return 0 }
func (d *scripted) Tip(string) item.Version                        { return 0 }
func (d *scripted) Note(core.WriteRequest)                         {}
func (d *scripted) Queue(uint64, core.WriteRequest)                {}
func (d *scripted) Settled() []core.WriteResult                    { return nil }
func (d *scripted) Waiting(string) writing.Waiting                 { return d.waiting }
func (d *scripted) Unqueue(string, bool) writing.Waiting           { return d.waiting }

func (d *scripted) Accept(core.WriteRequest) (order.Ticket, core.WriteResult) {
	return order.Ticket{Seq: 1}, core.WriteResult{}
}

func (d *scripted) Displaced(_, _ string, version item.Version) (*item.Sealed, bool) {
	return d.read.Sealed, d.read.Sealed.Version == version
}

func (d *scripted) DiscardDisplaced(_, _ string, version item.Version) (bool, error) {
	return d.read.Sealed.Version == version, nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var incident = must(identity.NewIncident("flood", rand.Reader))

// rig sends requests to a server, and holds every answer against openapi.yaml.
type rig struct {
	*testing.T
	server *Server
}

func newScripted(t *testing.T, access Access) (rig, *scripted) {
	d := &scripted{id: must(incident.Enroll("ada", rand.Reader))}
	d.read.Sealed = d.id.Seal(item.Commit{Name: "map", Type: "text/html", Version: 7}, []byte("<script>"))
	d.status.Counters = map[string]uint64{}
	queued := must(outbox.Open(fake.NewPool().NewDisk(1)))
	queued.Resume(d)
	return rig{t, New(d, queued, access)}, d
}

type answer struct {
	*httptest.ResponseRecorder
	t *testing.T
}

// call sends "METHOD /path", with headers as "Name: value".
func (r rig) call(line, body string, headers ...string) answer {
	r.Helper()
	method, target, _ := strings.Cut(line, " ")
	request := httptest.NewRequestWithContext(r.Context(), method, "http://"+schema.DefaultAddress+target, strings.NewReader(body))
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		if request.Header.Add(name, value); name == "Host" {
			request.Host = value
		}
	}
	recorder := httptest.NewRecorder()
	r.server.ServeHTTP(recorder, request)
	if recorder.Header().Get(schema.HeaderIncident) != incident.ID || recorder.Header().Get("Cache-Control") != "no-store" {
		r.Errorf("%s: headers %v", line, recorder.Header())
	}
	if err := checkAgainstSpec(request, recorder); err != nil {
		r.Errorf("%s does not match openapi.yaml: %v", line, err)
	}
	return answer{recorder, r.T}
}

// want is call, and fails the test unless the answer has this status.
func (r rig) want(status int, line, body string, headers ...string) answer {
	r.Helper()
	got := r.call(line, body, headers...)
	if got.Code != status {
		r.Fatalf("%s %q: status %d, want %d: %s", line, headers, got.Code, status, got.Body)
	}
	return got
}

func decode[T any](a answer) (value T) {
	a.t.Helper()
	if err := json.Unmarshal(a.Body.Bytes(), &value); err != nil {
		a.t.Fatalf("%v in %s", err, a.Body)
	}
	return value
}

// spec is openapi.yaml made strict, so that a field that it lacks fails a test.
var spec = sync.OnceValue(func() *openapi3.T {
	doc := must(openapi3.NewLoader().LoadFromData(openAPI))
	for _, ref := range doc.Components.Schemas {
		forbidExtras(ref.Value)
	}
	return doc
})

func forbidExtras(s *openapi3.Schema) {
	if has := s.AdditionalProperties.Has; has != nil && !*has {
		return // items and their follow-ups hold each other
	}
	if s.Items != nil {
		forbidExtras(s.Items.Value)
	}
	for _, property := range s.Properties {
		s.AdditionalProperties.Has = new(false)
		forbidExtras(property.Value)
	}
}

func routeOf(template string) string {
	route, _, _ := strings.Cut(template, "{")
	return route
}

func checkAgainstSpec(request *http.Request, got *httptest.ResponseRecorder) error {
	route, _ := splitRoute(request.URL.Path)
	for template, path := range spec().Paths.Map() {
		operation := path.GetOperation(request.Method)
		if routeOf(template) != route || operation == nil {
			continue
		}
		return openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{
				Request: request, Route: &routers.Route{Spec: spec(), PathItem: path, Operation: operation},
			},
			Status: got.Code, Header: got.Header(), Body: io.NopCloser(strings.NewReader(got.Body.String())),
			Options: &openapi3filter.Options{IncludeResponseStatus: true},
		})
	}
	return nil
}

func TestOpenAPIIsValidAndListsExactlyTheServersRoutes(t *testing.T) {
	r, _ := newScripted(t, Access{})
	if err := spec().Validate(t.Context()); err != nil {
		t.Error(err)
	}
	for template, path := range spec().Paths.Map() {
		served := r.server.routes[routeOf(template)]
		for method, operation := range path.Operations() {
			var params []string
			for _, param := range slices.Concat(path.Parameters, operation.Parameters) {
				if param.Value.In == openapi3.ParameterInQuery {
					params = append(params, param.Value.Name)
				}
			}
			if served[method].handle == nil {
				t.Errorf("%s %s is not served", method, template)
			} else if slices.Sort(params); !slices.Equal(params, slices.Sorted(slices.Values(served[method].params))) {
				t.Errorf("%s %s takes %v, and describes %v", method, template, served[method].params, params)
			}
			delete(served, method)
		}
	}
	for route, methods := range r.server.routes {
		delete(methods, http.MethodHead) // described once, for every path with GET
		for method := range methods {
			t.Errorf("%s %s is not described", method, route)
		}
	}
}
