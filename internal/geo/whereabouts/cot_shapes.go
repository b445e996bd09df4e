package whereabouts

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
)

const (
	rangeLine = "u-rb-a"
	// ringCorners keeps an outline within a quarter of a percent of its circle.
	ringCorners = 48
)

// eventDetails names the elements that describe an event's feature, and the attributes that may have their values.
var eventDetails = map[string][]string{
	"contact": {"callsign"}, "strokecolor": {"value"}, "fillcolor": {"value"}, "strokeweight": {"value"},
	"color": {"argb", "value"}, "link_attr": {"color"}, "polyline": {"closed"},
}

// eventShape is what the open event of Cursor on Target has said so far.
type eventShape struct {
	kind           string
	point, corners []position // point has one, or none
	strokes        [][]position
	rings          []ellipse
	said           map[string]string // by element
}

// ellipse has its half axes, and the bearing of the longer.
type ellipse struct{ majorM, minorM, degrees float64 }

func (e *eventShape) note(element string, values ...string) {
	if e.said == nil {
		e.said = map[string]string{}
	}
	e.said[element] = cmp.Or(e.said[element], cmp.Or(values...))
}

// towards goes so many metres along a bearing, and so many to the right of it.
func (p position) towards(degrees, ahead, right float64) position {
	sin, cos := math.Sincos(degrees * math.Pi / 180)
	lat, lon := p.place().Moved(ahead*sin+right*cos, ahead*cos-right*sin).Degrees()
	return position{lat: lat, lon: lon}
}

func (m *markup) closeInEvent(name string) error {
	e := &m.event
	if name == "remarks" {
		e.note(name, string(m.text))
	}
	// The point of a message, a file's offer, a deletion or the end of an emergency is only where its sender stood.
	if name != "event" || strings.HasPrefix(e.kind, "b-t-f") || strings.HasPrefix(e.kind, "b-f-t") || strings.HasPrefix(e.kind, "t-x") || e.kind == "b-a-o-can" {
		return nil
	}
	if m.ringPositions += len(e.rings) * ringCorners; m.ringPositions > maxPositions {
		return errTooManyPositions
	}
	done := Feature{Geometry: e.geometry(), Properties: e.properties(m.layer)}
	if *e = (eventShape{}); done.Geometry == nil {
		return nil
	}
	return m.addFeature(&done)
}

func (e *eventShape) geometry() *Geometry {
	var parts []*Geometry
	if len(e.corners) > 1 {
		parts = append(parts, outline(e.corners, e.isClosed()))
	}
	for _, stroke := range e.strokes {
		parts = append(parts, outline(stroke, false))
	}
	for _, middle := range e.point {
		for _, ring := range e.rings {
			parts = append(parts, outline(ring.around(middle), true))
		}
		// A drawing's or a route's point is only its handle.
		if len(parts) == 0 || !strings.HasPrefix(e.kind, "u-") && !strings.HasPrefix(e.kind, "b-m-r") {
			parts = append(parts, &Geometry{Type: "Point", Coordinates: [2]float64{middle.lon, middle.lat}})
		}
	}
	return joined(parts)
}

// isClosed holds for a rectangle, a polygon, and a drawn line that ends where it began. A route may do that too, and encloses nothing.
func (e *eventShape) isClosed() bool {
	if closed, isPolyline := e.said["polyline"]; isPolyline {
		return closed != "false"
	}
	return e.kind == "u-d-r" || e.kind == "u-d-p" || e.kind == "u-d-f" && e.corners[0].place() == e.corners[len(e.corners)-1].place()
}

func (r ellipse) around(middle position) (corners []position) {
	for i := range ringCorners {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / ringCorners)
		corners = append(corners, middle.towards(r.degrees, r.majorM*cos, -cmp.Or(r.minorM, r.majorM)*sin))
	}
	return corners
}

func outline(corners []position, closed bool) *Geometry {
	points := coordinatesOf(corners)
	if closed && points[0] != points[len(points)-1] {
		points = append(points, points[0])
	}
	if closed && len(points) > 3 {
		return &Geometry{Type: "Polygon", Coordinates: [][][2]float64{points}}
	}
	return &Geometry{Type: "LineString", Coordinates: points}
}

func (e *eventShape) properties(l *layer) map[string]any {
	properties := map[string]any{}
	for property, text := range map[string]string{"cot_type": e.kind, "name": e.said["contact"], "description": e.said["remarks"]} {
		if text = l.words([]byte(text)); text != "" {
			properties[property] = text
		}
	}
	for property, text := range map[string]string{
		"stroke": cmp.Or(e.said["strokecolor"], e.said["link_attr"], e.said["color"]), "fill": e.said["fillcolor"], "marker-color": e.said["color"],
	} {
		if argb, err := strconv.ParseInt(text, 10, 64); err == nil {
			if properties[property] = fmt.Sprintf("#%06x", argb&0xffffff); property == "fill" {
				properties["fill-opacity"] = opacityOf(byte(argb >> 24))
			}
		}
	}
	if width := measure(e.said["strokeweight"]); width > 0 {
		properties["stroke-width"] = width
	}
	return properties
}
