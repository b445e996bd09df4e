package whereabouts

import (
	"errors"
	"strconv"
	"strings"

	"golang.org/x/net/html"
)

// cursorOnTarget is TAK's format. An event has one point, and a drawing or a route lists its corners after that.
const cursorOnTarget = "Cursor on Target"

func (m *markup) openInEvent(name string, tokens *html.Tokenizer) error {
	switch name {
	case "point":
		m.begin()
		return m.addAttributes(tokens)
	case "vertex":
		return m.addAttributes(tokens)
	case "link": // most lead to another event, and have no point
		if lat, rest, ok := strings.Cut(attributes(tokens, "point")[0], ","); ok {
			lon, _, _ := strings.Cut(rest, ",")
			return m.addText(lat, lon)
		}
	case "ellipse":
		if radius, _ := strconv.ParseFloat(attributes(tokens, "major")[0], 64); m.joining && radius > 0 && radius < astrayM {
			return m.addCircle(radius)
		}
	}
	return nil
}

// addCircle covers so many metres around the last position. It ends there again, since range rings share their middle.
func (m *markup) addCircle(radius float64) error {
	middle := m.positions[len(m.positions)-1].place()
	return errors.Join(m.add(middle.Moved(-radius, -radius).Degrees()), m.add(middle.Moved(radius, radius).Degrees()), m.add(middle.Degrees()))
}
