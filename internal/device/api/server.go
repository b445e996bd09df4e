// Package api serves a device over HTTP. openapi.yaml describes every request.
package api

import (
	"context"
	_ "embed"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/cairn/internal/apps/page"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/item"
)

// How many requests of each kind may be open at once. More are refused.
const (
	maxWaitingReads = 1024
	maxReads        = maxWaitingReads + 512
	maxWrites       = 64 // each holds a body
	maxWatches      = 64
	maxOthers       = 64
)

//go:embed openapi.yaml
var openAPI []byte

// Device is what the API asks of a node.Device.
type Device interface {
	recordDevice
	threadDevice
	retireDevice
	Read(context.Context, core.ReadRequest) (core.ReadResult, error)
	Write(context.Context, core.WriteRequest) (core.WriteResult, error)
	Stage(name string, body io.Reader) (_ item.List, release func(), _ error)
	Claim(core.WriteRequest) (release func())
	Transfers() []core.Transfer
	Airtime(bytes int) time.Duration
	Tip(name string) item.Version
	Unconfirmed(name string) *item.Sealed
	Highest(name string) item.Version
	StoredName(owner, name string) (storedOwner, storedName string)
	Changes(since core.Cursor, prefix, owner string, limit int) node.Changes
	Copies() (usedBytes int64, copies []core.Listed)
	Displaced(owner, name string, version item.Version) (*item.Sealed, bool)
	DisplacedHere(wanted func(core.Listed) bool) []core.Listed
	DiscardDisplaced(owner, name string, version item.Version) (found bool, err error)
	Give(kind plan.Kind, s core.Selection, lasts time.Duration) (core.Plan, error)
	Withdraw(plan.ID) error
	Plans() []core.Plan
	AskSites(core.Query) core.Reach
	Readiness(core.Selection) core.Readiness
	Library() core.Library
	NameCrew(names []string) error
	EndCrew() (found bool, err error)
	Crew() core.Crew
	CallRoll(context.Context, ...core.Selection)
	HasHeardOf(device string) bool
	OtherDevices() []core.OtherDevice
	Fleet() core.Fleet
	SetEnrolled(names []string) error
	TellPlace(item.Place)
	Handover(to []item.DeviceID) core.HandoverProgress
	Status() node.Status
	CutOff() []string
	TellBattery(*core.Battery)
}

// Server answers the API's requests.
type Server struct {
	device Device
	outbox *outbox.Outbox
	access Access
	routes map[string]methods // a path that ends in a slash takes everything below it
	page   http.Handler       // answers every other path
	texts  texts

	reads, watches, others *slots
	waits                  *slots // for the reads that may wait for the radio

	openMap    openMap
	locating   sync.Mutex // see placeIn
	standstill standstill
}

// request is an HTTP request with its parsed query and the path below its route.
type request struct {
	*http.Request
	query url.Values
	rest  string
}

// handler writes an answer, or returns the error to answer with.
type handler func(http.ResponseWriter, request) error

type methods map[string]endpoint

// New returns the API of a device.
func New(device Device, queued *outbox.Outbox, access Access) *Server {
	s := &Server{device: device, outbox: queued, access: access}
	s.reads, s.waits, s.watches, s.others = newSlots(maxReads), newSlots(maxWaitingReads), newSlots(maxWatches), newSlots(maxOthers)
	s.standstill.ranAt = radio.Uptime()
	s.page = page.Handler(noSuchPath)
	writes, gatherings := newSlots(maxWrites), newSlots(maxGatherings)
	read, write := takes("wait min older preview", s.reads.limitOr(s.read, tooManyReads)), takes("wait queue seen wrote now", writes.limitNoting(s.write, s.noteWithoutSlot))
	other := func(params string, handle handler) endpoint { return takes(params, s.others.limit(handle)) }
	s.routes = map[string]methods{
		"/v1/items/": {"GET": read, "PUT": write, "DELETE": write},
		"/v1/items":  {"GET": other(selectionParams+" name search text held urgent deleted reach order limit page unconfirmed", s.list)},
		"/v1/watch":  {"GET": takes("prefix owner since", s.watches.limit(s.watch))},
		"/v1/crew":   {"GET": other("", s.crew), "PUT": other("member", s.nameCrew), "DELETE": other("", s.endCrew)},
		"/v1/ready":  {"GET": other(selectionParams, s.ready)},
		"/v1/keep": {
			"GET": other(selectionParams+" wait", s.keeps), "PUT": other(selectionParams+" group empty", s.keep), "DELETE": other(selectionParams+" group id", s.unkeep),
		},
		"/v1/next": {
			"GET": other("", s.forecasts), "PUT": other(selectionParams+" for empty", s.expect), "DELETE": other(selectionParams+" id", s.unexpect),
		},
		"/v1/features":     {"GET": takes(gatherParams+" older", gatherings.limit(s.features))},
		"/v1/board":        {"GET": takes(gatherParams+" format", gatherings.limit(packed(s.board)))},
		"/v1/layers":       {"GET": other(selectionParams, s.layers)},
		"/v1/tiles/":       {"GET": other("version z x y", s.tile)},
		"/v1/usng":         {"GET": other("at", bothForms)},
		"/v1/transfers":    {"GET": other("", s.transfers)},
		"/v1/copies":       {"GET": other("", s.copies)},
		"/v1/outbox":       {"GET": other("", s.listQueued)},
		"/v1/outbox/":      {"GET": other("", s.readQueued), "DELETE": other("", s.removeQueued)},
		"/v1/export":       {"GET": other("prefix owner", s.export)},
		"/v1/import":       {"POST": other("", s.importFile)},
		"/v1/restore":      {"POST": other("", s.restore)},
		"/v1/whereabouts":  {"POST": takes("", newSlots(maxLocatings).limit(locate))},
		"/v1/battery":      {"PUT": other("percent left charging", s.tellBattery), "DELETE": other("", s.forgetBattery)},
		"/v1/handover":     {"POST": other("to", s.handover)},
		"/v1/retire":       {"POST": other("owners prefix older_than_ms stand_down final", s.draftOrder)},
		"/v1/order":        {"POST": other("", s.takeOrder)},
		"/v1/displaced/":   {"GET": other("version", s.readDisplaced), "DELETE": other("version", s.discardDisplaced)},
		"/v1/position":     {"PUT": other("at", s.tellPlace)},
		"/v1/fleet":        {"GET": other("", packed(s.fleet)), "PUT": other("", s.setEnrolled)},
		"/v1/status":       {"GET": other("", s.status)},
		"/v1/openapi.yaml": {"GET": other("", describe)},
		"/metrics":         {"GET": other("", s.metrics())},
	}
	for _, allowed := range s.routes {
		if get, ok := allowed["GET"]; ok {
			allowed["HEAD"] = get // net/http leaves out the body
		}
	}
	return s
}

// ServeHTTP routes by hand because http.ServeMux would clean paths, and an
// item's name may hold ".." or "//".
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set(schema.HeaderIncident, s.device.Identity().IncidentID)
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("X-Frame-Options", "DENY")
	if err := s.serve(w, r); err != nil {
		writeError(w, err)
	}
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) error {
	if headerBytes(r) > maxHeaderBytes {
		return refuse(http.StatusRequestHeaderFieldsTooLarge, schema.TooLarge, "A request's address and headers may have up to %d bytes.", maxHeaderBytes)
	}
	inAPI := strings.HasPrefix(r.URL.Path, "/v1/") || r.URL.Path == "/metrics"
	if answered, err := s.access.check(w, r, inAPI); answered || err != nil {
		return err
	}
	if !inAPI {
		s.page.ServeHTTP(w, r)
		return nil
	}
	// A body opened in a browser gets no scripts, no network and an origin of its own.
	w.Header().Set("Content-Security-Policy", "sandbox; default-src 'none'; img-src data:; style-src 'unsafe-inline'")
	route, rest := splitRoute(r.URL.Path)
	allowed, ok := s.routes[route]
	if !ok {
		noSuchPath(w, r)
		return nil
	}
	endpoint, ok := allowed[r.Method]
	if !ok {
		names := strings.Join(slices.Sorted(maps.Keys(allowed)), ", ")
		w.Header().Set("Allow", names)
		return refuse(http.StatusMethodNotAllowed, schema.MethodNotAllowed, "This path takes %s.", names)
	}
	query, err := endpoint.parse(r.URL.RawQuery)
	if err != nil {
		return err
	}
	return endpoint.handle(w, request{r, query, rest})
}

func headerBytes(r *http.Request) int {
	total := len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			total += len(name) + len(value)
		}
	}
	return total
}

// splitRoute cuts a path after its third slash, if it has one.
func splitRoute(path string) (route, rest string) {
	_, rest, _ = strings.Cut(strings.TrimPrefix(path, "/v1")[1:], "/")
	return path[:len(path)-len(rest)], rest
}

func noSuchPath(w http.ResponseWriter, _ *http.Request) {
	writeError(w, notFound("There is no such path; /v1/openapi.yaml lists them."))
}

func describe(w http.ResponseWriter, _ request) error {
	writeBody(w, "application/yaml", openAPI)
	return nil
}
