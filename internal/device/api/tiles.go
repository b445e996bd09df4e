package api

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/basemap"
	"example.com/cairn/internal/geo/usng"
	"example.com/cairn/internal/model/item"
)

// mapKeptFor spans the pauses of somebody who moves about the map.
const mapKeptFor = time.Minute

// openMap spares each tile the reading of a whole basemap.
type openMap struct {
	mu      sync.Mutex // also lets one tile at a time take its memory
	key     item.Key
	version item.Version
	*basemap.Map
	closing *time.Timer
}

// layers lists the items of a selection that may be layers or basemaps, however many others there are.
func (s *Server) layers(w http.ResponseWriter, r request) error {
	selection, err := s.selection(r)
	if err != nil {
		return err
	}
	s.awaitSites(r.Context(), queryOf(selection), sitesWait)
	all := s.listStanding(selection, seemsLayer)
	listing := listingOf(all)
	listing.Items = each(all.Items, s.threads().itemJSON)
	return writeJSON(w, http.StatusOK, listing)
}

// tile serves one named version, so that no map is a blend of two.
func (s *Server) tile(w http.ResponseWriter, r request) error {
	owner, name, err := s.itemOf(r)
	if err != nil {
		return err
	}
	version, err := parseVersion("version", r.query.Get("version"))
	if err != nil {
		return err
	}
	var zxy [3]uint32
	for i, axis := range []string{"z", "x", "y"} {
		n, err := strconv.ParseUint(r.query.Get(axis), 10, 32)
		if zxy[i] = uint32(n); err != nil || zxy[0] > basemap.MaxZoom || i > 0 && n>>zxy[0] > 0 {
			return badRequest("z, x and y must name a tile, with z up to %d.", basemap.MaxZoom)
		}
	}
	body, contentType, err := s.tileOf(w, r, core.ReadRequest{Owner: owner, Name: name, Min: version, HasFloor: true, OlderOK: true}, zxy)
	if err == nil && body == nil {
		w.WriteHeader(http.StatusNoContent)
	} else if err == nil {
		writeBody(w, contentType, body)
	}
	return err
}

func (s *Server) tileOf(w http.ResponseWriter, r request, read core.ReadRequest, zxy [3]uint32) (body []byte, contentType string, err error) {
	m, key := &s.openMap, item.KeyOf(read.Owner, read.Name)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.Map == nil || m.key != key || m.version != read.Min || s.device.Entry(read.Owner, read.Name).Held != read.Min {
		result := s.readWhole(r.Context(), read)
		if result.Sealed == nil {
			return nil, "", unreachable(w, result.Reason, result.RetryAfter, result.Detail)
		}
		if result.Sealed.Version != read.Min {
			return nil, "", refuse(http.StatusPreconditionFailed, schema.ConditionFailed, "The version here is %d.", result.Sealed.Version)
		}
		m.key, m.version = key, read.Min
		if m.Map, err = basemap.Open(result.body); err != nil {
			return nil, "", badRequest("%s", brokenMap(err).Detail).because(schema.ReasonBroken)
		}
	}
	if m.closing == nil {
		m.closing = time.AfterFunc(mapKeptFor, m.close)
	}
	m.closing.Reset(mapKeptFor)
	if body, contentType, err = m.Tile(zxy[0], zxy[1], zxy[2]); err != nil {
		return nil, "", badRequest("%s", brokenMap(err).Detail).because(schema.ReasonBroken)
	}
	return body, contentType, nil
}

func (m *openMap) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Map = nil
}

func brokenMap(why error) *schema.Problem {
	return &schema.Problem{Reason: schema.ReasonBroken, Detail: "This basemap is broken: " + why.Error() + "."}
}

// bothForms converts a position.
func bothForms(w http.ResponseWriter, r request) error {
	place, err := usng.ParsePlace(r.query.Get("at"))
	if err != nil {
		return badRequest("A position %v.", err)
	}
	return writeJSON(w, http.StatusOK, schema.Position{Place: place, USNG: usng.Format(place)})
}
