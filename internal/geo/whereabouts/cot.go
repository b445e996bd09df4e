package whereabouts

import (
	"errors"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/net/html"
)

// cursorOnTarget is TAK's format. An event has one point, and a drawing or a route lists its corners after that.
const cursorOnTarget = "Cursor on Target"

// strokeCorner finds the corners in a stroke of a freehand drawing, which is a whole event inside an attribute.
var strokeCorner = regexp.MustCompile(`<link\s[^>]*?point=["']([^"']*)`)

func (m *markup) openInEvent(name string, tokens *html.Tokenizer) (err error) {
	e, from := &m.event, len(m.positions)
	switch name {
	case "event":
		*e = eventShape{kind: attributes(tokens, "type")[0]}
	case "point":
		m.begin()
		err = m.addAttributes(tokens)
		e.point = m.positions[from:]
	case "vertex":
		err = m.addAttributes(tokens)
		e.corners = append(e.corners, m.positions[from:]...)
	case "link": // most lead to another event, and have neither
		link := attributes(tokens, "point", "line")
		err = m.addCorner(link[0])
		if e.corners = append(e.corners, m.positions[from:]...); err == nil && link[1] != "" {
			err = m.addStroke(link[1])
		}
	case "ellipse":
		given := attributes(tokens, "major", "minor", "angle")
		if ring := (ellipse{measure(given[0]), measure(given[1]), measure(given[2])}); m.joining && ring.majorM > 0 {
			e.rings, err = append(e.rings, ring), m.addCircle(max(ring.majorM, ring.minorM))
		}
	case "range", "bearing":
		e.note(name, attributes(tokens, "value")[0])
		if metres := measure(e.said["range"]); metres > 0 && e.said["bearing"] != "" && e.kind == rangeLine && len(e.point) > 0 {
			end := e.point[0].towards(measure(e.said["bearing"]), metres, 0)
			err = m.add(end.lat, end.lon)
			e.corners = []position{e.point[0], end}
		}
	default:
		if keys := eventDetails[name]; keys != nil {
			e.note(name, attributes(tokens, keys...)...)
		}
	}
	return err
}

// measure returns metres or degrees, or 0 for what cannot be those of a shape.
func measure(text string) float64 {
	if value, _ := strconv.ParseFloat(text, 64); value > -astrayM && value < astrayM {
		return value
	}
	return 0
}

// addCorner takes LAT,LON[,HEIGHT].
func (m *markup) addCorner(text string) error {
	lat, rest, ok := strings.Cut(text, ",")
	if !ok {
		return nil
	}
	lon, _, _ := strings.Cut(rest, ",")
	return m.addText(lat, lon)
}

func (m *markup) addStroke(event string) error {
	from := len(m.positions)
	for _, corner := range strokeCorner.FindAllStringSubmatch(event, -1) {
		if err := m.addCorner(corner[1]); err != nil {
			return err
		}
	}
	if len(m.positions) > from+1 {
		m.event.strokes = append(m.event.strokes, m.positions[from:])
	}
	return nil
}

// addCircle covers so many metres around the last position. It ends there again, since range rings share their middle.
func (m *markup) addCircle(radius float64) error {
	middle := m.positions[len(m.positions)-1].place()
	return errors.Join(m.add(middle.Moved(-radius, -radius).Degrees()), m.add(middle.Moved(radius, radius).Degrees()), m.add(middle.Degrees()))
}
