package api

import (
	"bufio"
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/basemap"
	"example.com/cairn/internal/geo/whereabouts"
	"example.com/cairn/internal/model/item"
)

const (
	// maxGatherings is low, since each may have a layer's features in memory.
	maxGatherings = 16
	// maxNamedProblems keeps the answer short on a device that holds little of a large selection.
	maxNamedProblems = 100
	// ownProperty starts the names of the properties that no layer can set.
	ownProperty = "cairn_"
)

var (
	layerType = regexp.MustCompile(`(?i)^[^;]*(geo\+json|\.kml|\.kmz|gpx|pmtiles)`)
	layerName = regexp.MustCompile(`(?i)\.(geojson|kml|kmz|gpx|pmtiles)$`)
)

func isPicture(l core.Listed) bool { return strings.HasPrefix(item.MediaType(l.Type), "image/") }

// seemsLayer goes by the catalog, which is all that is known of an item out of reach. A layer has an extent unless it is one point, or broken.
func seemsLayer(l core.Listed) bool {
	isEvent := l.Place.Known && strings.HasPrefix(item.MediaType(l.Type), schema.EventType)
	return !isPicture(l) && l.Place.Extent.Known() || claimsLayer(l) || isEvent
}

// claimsLayer leaves out what only covers ground, as a plan or a note may.
func claimsLayer(l core.Listed) bool {
	return !isPicture(l) && (layerType.MatchString(item.MediaType(l.Type)) || layerName.MatchString(l.Name))
}

type feature struct {
	Type       string                `json:"type"`
	Geometry   *whereabouts.Geometry `json:"geometry"`
	Properties map[string]any        `json:"properties"`
}

type namedProblem struct {
	Item string `json:"item"`
	schema.Problem
}

// lacks is what a collection says of itself, after its features.
type lacks struct {
	Missing  int            `json:"cairn_missing"`
	Broken   int            `json:"cairn_broken"`
	Unplaced int            `json:"cairn_unplaced"`
	Behind   bool           `json:"cairn_behind"`
	Problems []namedProblem `json:"cairn_problems"`

	OtherSites string `json:"cairn_other_sites,omitempty"`
}

// features writes one item at a time, so that a large selection takes no more memory than its largest layer.
func (s *Server) features(w http.ResponseWriter, r request) error {
	g, err := s.gather(r)
	if err != nil {
		return err
	}
	if g.olderOK, err = r.option("older", "ok"); err != nil {
		return err
	}
	s.awaitSites(r.Context(), queryOf(g.selected), time.Until(g.deadline))
	g.Page = s.listStanding(g.selected, g.isNamed)
	g.fetch(seemsLayer)
	w.Header().Set("Content-Type", "application/geo+json")
	out, separator := bufio.NewWriterSize(w, 64<<10), ""
	encoder, sum := json.NewEncoder(out), lacks{Unplaced: g.Unplaced, Problems: []namedProblem{}}
	sum.Behind, sum.OtherSites = coverageJSON(g.Coverage)
	out.WriteString(`{"type":"FeatureCollection","features":[` + "\n")
	t, outbox := threads{Server: s}, s.threads() // what waits is not shown, but is told of
	for _, l := range g.Items {
		if t.isLeftBehind(listedEntry(l), item.IsUrgent(l.Type)) {
			if _, isMarker := g.recordShownBy(t, l); !isMarker {
				continue
			}
		}
		features, problem := g.featuresOf(t, l)
		waits := outbox.changes(l)
		sum.count(l, problem, len(features) > 0)
		for _, f := range features {
			if waits {
				f.Properties["cairn_waiting"] = true
			}
			out.WriteString(separator)
			if separator = ","; encoder.Encode(f) != nil {
				return nil // the client has gone
			}
		}
	}
	text, _ := json.Marshal(sum) // numbers and strings always encode
	out.WriteString("]," + string(text[1:]) + "\n")
	out.Flush()
	return nil
}

func (sum *lacks) count(l core.Listed, problem *schema.Problem, shown bool) {
	switch {
	case problem == nil && !shown:
		sum.Unplaced++
		return
	case problem == nil:
		return
	case problem.Reason == schema.ReasonBroken:
		sum.Broken++
	default:
		sum.Missing++
	}
	if len(sum.Problems) < maxNamedProblems {
		sum.Problems = append(sum.Problems, namedProblem{l.Owner + "/" + l.Name, *problem})
	}
}

// featuresOf gives a layer's features, or else the item's place.
func (g *gathering) featuresOf(t threads, l core.Listed) (features []feature, problem *schema.Problem) {
	own, marker := map[string]any{}, map[string]any{"name": l.Name}
	var drawn whereabouts.Drawing
	// A small body may be a note, or a layer of one point.
	if layer := seemsLayer(l); layer || l.Held != l.Version || l.Bytes <= maxSearchedBytes && !isPicture(l) {
		result := g.read(l, layer)
		switch sealed := result.Sealed; {
		case sealed == nil:
			problem = &schema.Problem{Reason: result.Reason, Detail: result.Detail}
		case sealed.Deleted:
			return nil, nil
		default:
			l.Version, l.Type, l.Place, l.Age, l.Checked, l.Caveats, l.Revoked = sealed.Version, sealed.Type, sealed.Place, result.Age, result.Checked, result.Caveats, result.Revoked
			if result.SupersededBy != 0 {
				own["cairn_superseded_by"] = result.SupersededBy
			}
			drawn, problem = draw(result.body, claimsLayer(l), own)
			if !layer && utf8.Valid(result.body) {
				marker["description"] = string(result.body)
			}
		}
	}
	if g.isBelowFloor(l.Owner, l.Name, uint64(l.Version)) { // even its place is older than what the client has seen
		return nil, new(onlyOlder)
	}
	if record, isRecord := g.savedRecord(t, l); isRecord {
		g.disputeByDisplaced(t, &record)
		describeRecord(marker, own, record)
		problem = cmp.Or(problem, record.Problem)
	} else if record, shown := g.recordShownBy(t, l); shown {
		describeRecord(marker, own, record)
		l.Place = whereabouts.FromDegrees(record.Place, nil)
	}
	l.Age += g.describeEvent(own, l)
	describeFeature(own, l, problem)
	if len(drawn.Features) == 0 && l.Place.Known {
		lat, lon := l.Place.Degrees()
		own["cairn_type"] = item.MediaType(l.Type)
		if extent := extentJSON(l.Place); extent != nil {
			own["cairn_extent"] = extent.String()
		}
		drawn.Features = []*whereabouts.Feature{{Geometry: &whereabouts.Geometry{Type: "Point", Coordinates: [2]float64{lon, lat}}, Properties: marker}}
	}
	for _, f := range drawn.Features {
		maps.DeleteFunc(f.Properties, func(name string, _ any) bool { return strings.HasPrefix(strings.ToLower(name), ownProperty) })
		if maps.Copy(f.Properties, own); f.ID != nil {
			f.Properties["cairn_id"] = f.ID // two layers may use the same, which GIS programs would take for one feature
		}
		if grade := whereabouts.Grade(f); grade != "" {
			f.Properties["cairn_grade"] = grade
		}
		features = append(features, feature{"Feature", f.Geometry, f.Properties})
	}
	return features, problem
}

// draw gives a layer's features. Of a basemap it only notes what a client needs to ask for tiles.
func draw(body []byte, claimed bool, own map[string]any) (drawn whereabouts.Drawing, _ *schema.Problem) {
	if basemap.Is(body) {
		m, err := basemap.Open(body)
		if err != nil {
			return drawn, brokenMap(err)
		}
		own["cairn_basemap"] = m.Basemap
		return drawn, nil
	}
	if drawn = whereabouts.Draw(body); claimed && !drawn.IsLayer {
		drawn.Remark = "it is not GeoJSON, KML, KMZ, GPX or PMTiles"
	}
	if drawn.Remark != "" {
		return drawn, &schema.Problem{Reason: schema.ReasonBroken, Detail: "This layer is broken: " + drawn.Remark + "."}
	}
	return drawn, nil
}

func describeRecord(marker, own map[string]any, record schema.Record) {
	own["cairn_kind"], own["cairn_status"], own["cairn_disputed"] = record.Kind, record.Present.Status, len(record.Disputes) > 0
	for name, holds := range map[string]bool{"cairn_revoked": record.Present.Revoked, "cairn_before_edit": record.Present.BeforeEdit, "cairn_outdated": record.Outdated} {
		if holds {
			own[name] = true
		}
	}
	if fields := record.Fields; fields != nil {
		maps.Copy(marker, map[string]any{"sector": fields.Sector, "people": fields.People, "triage": fields.Triage, "description": fields.Note})
	}
}

func describeFeature(own map[string]any, l core.Listed, problem *schema.Problem) {
	own["cairn_item"], own["cairn_version"] = l.Owner+"/"+l.Name, l.Version
	for name, value := range map[string]time.Duration{"cairn_age_ms": l.Age, "cairn_checked_ms": l.Checked} {
		own[name] = value.Milliseconds()
	}
	for name, holds := range map[string]bool{
		"cairn_age_at_least": l.AgeAtLeast, "cairn_age_guessed": l.AgeGuessed, "cairn_checked_at_least": l.CheckedAtLeast,
		"cairn_urgent": item.IsUrgent(l.Type), "cairn_conflict": l.Conflict, "cairn_displaced": l.Displaced != 0, "cairn_revoked": l.Revoked,
	} {
		if holds {
			own[name] = true
		}
	}
	if problem != nil {
		own["cairn_problem"] = problem.Reason
	}
}
