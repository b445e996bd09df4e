package whereabouts

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"golang.org/x/net/html"
)

// maxTokenBytes bounds a tag or a text. Only a packed file can have more.
const maxTokenBytes = 2 << 20

// formats are named by a file's first element. Programs leave out KML's own, and start at any of its features.
var formats = map[string]string{
	"kml": "KML", "document": "KML", "folder": "KML", "placemark": "KML", "groundoverlay": "KML",
	"gpx": "GPX", "event": cursorOnTarget, "events": cursorOnTarget,
}

// markup reads KML, GPX or Cursor on Target.
type markup struct {
	*layer
	root    string
	text    []byte             // since the last tag, or the start of prose
	prose   string             // the open element, if it holds a person's words
	numbers map[string]float64 // the parts of a KML box or location
	marks   *placemarks        // nil unless features are wanted
	event   eventShape
}

// readMarkup uses HTML's tokenizer, which passes over what XML forbids and files still
// have: a bare & or <, control characters, and tags of HTML in a description.
func (l *layer) readMarkup(r io.Reader) (isLayer bool, _ error) {
	seen := func() int { return len(l.positions) + l.unfixed + l.unusable }
	m, before := markup{layer: l}, seen()
	if l.drawn {
		m.marks = &placemarks{markup: &m, styles: map[string]map[string]any{}, styled: map[*Feature]string{}}
		defer m.marks.applyStyles()
	}
	features := len(l.features)
	err := m.read(html.NewTokenizer(r))
	// Other XML has documents and events too, but no positions.
	if m.root != "kml" && m.root != "gpx" && seen() == before {
		l.features = l.features[:features]
		return false, nil
	}
	return true, err
}

func (m *markup) read(tokens *html.Tokenizer) error {
	tokens.AllowCDATA(true)
	tokens.SetMaxBuf(maxTokenBytes)
	for ended := false; ; {
		var err error
		var name string
		kind := tokens.Next()
		if kind == html.StartTagToken || kind == html.SelfClosingTagToken || kind == html.EndTagToken {
			tokens.NextIsNotRawText() // KML's Style is not HTML's
			var taken bool
			if name, taken, err = m.readTag(kind, tokens); err != nil {
				return err
			} else if taken {
				continue
			}
		}
		switch kind {
		case html.ErrorToken:
			if err = tokens.Err(); err == io.EOF && ended {
				return nil
			} else if err == io.EOF {
				err = errors.New("the file is cut short")
			}
			return fmt.Errorf("its %s cannot be read: %w", formats[m.root], err)
		case html.TextToken:
			m.keepText(tokens.Text())
		case html.StartTagToken, html.SelfClosingTagToken:
			if m.root == "" && formats[name] == "" {
				return nil
			} else if m.root == "" || m.root == name && kind == html.StartTagToken { // a second document has to end too
				m.root, ended = name, kind == html.SelfClosingTagToken
			}
			if err = m.open(name, tokens); err == nil && kind == html.SelfClosingTagToken {
				err = m.closeFeature(name)
			} else if isProse(name) {
				m.prose = name
			}
		case html.EndTagToken:
			ended = ended || m.root != "" && name == m.root
			err = m.close(name)
		}
		if err != nil {
			return err
		}
	}
}

// readTag returns a tag's name, or takes it as part of the open prose.
func (m *markup) readTag(kind html.TokenType, tokens *html.Tokenizer) (name string, taken bool, err error) {
	if m.prose == "" {
		return localName(tokens), false, nil
	}
	tag := bytes.Clone(tokens.Raw()) // which the tokenizer is about to put in lower case
	name = localName(tokens)
	taken, err = m.takeAsProse(kind, name, tag)
	return name, taken, err
}

// localName is in lower case, and has no prefix such as "gx:".
func localName(tokens *html.Tokenizer) string {
	name, _ := tokens.TagName()
	return string(name[bytes.LastIndexByte(name, ':')+1:])
}

func (m *markup) open(name string, tokens *html.Tokenizer) error {
	if m.text = m.text[:0]; formats[m.root] == cursorOnTarget {
		return m.openInEvent(name, tokens)
	}
	if m.marks != nil {
		m.marks.open(name, tokens)
	}
	switch name {
	case "coordinates", "track", "trkseg", "rte":
		m.begin()
	case "latlonbox", "location":
		m.numbers = map[string]float64{}
	case "wpt":
		m.begin()
		return m.addAttributes(tokens)
	case "trkpt", "rtept", "rpt": // the last is Garmin's, for the bends of a route
		return m.addAttributes(tokens)
	}
	return nil
}

func (m *markup) close(name string) (err error) {
	switch name {
	case "coordinates", "coord":
		err = m.addTuples(string(m.text))
	case "south", "west", "north", "east", "rotation", "latitude", "longitude":
		if m.numbers != nil && len(bytes.TrimSpace(m.text)) > 0 { // a camera has a latitude too, and is no part of the map
			m.numbers[name], _ = parseDegrees(string(m.text))
		}
	case "latlonbox":
		err, m.numbers = m.addOverlay(), nil
	case "location":
		if m.begin(); m.has("latitude", "longitude") {
			err = m.add(m.numbers["latitude"], m.numbers["longitude"])
		}
		m.numbers = nil
	}
	if err == nil {
		err = m.closeFeature(name)
	}
	m.text = m.text[:0]
	return err
}

func (m *markup) closeFeature(name string) error {
	if m.marks == nil {
		return nil
	} else if formats[m.root] == cursorOnTarget {
		return m.closeInEvent(name)
	}
	return m.marks.close(name, m.text)
}

func (m *markup) has(names ...string) bool {
	for _, name := range names {
		if _, ok := m.numbers[name]; !ok {
			return false
		}
	}
	return true
}

// parseDegrees returns NaN, which is nowhere on Earth, for anything but a number.
func parseDegrees(text string) (_ float64, ok bool) {
	degrees, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil {
		return math.NaN(), false
	}
	return degrees, true
}

// addAttributes takes a point of GPX or Cursor on Target. One that is left blank counts as 0,0.
func (m *markup) addAttributes(tokens *html.Tokenizer) error {
	degrees := attributes(tokens, "lat", "lon")
	if degrees[0] == "" || degrees[1] == "" {
		return m.add(0, 0)
	}
	return m.addText(degrees[0], degrees[1])
}

// attributes returns the values that the present tag has for these keys.
func attributes(tokens *html.Tokenizer, keys ...string) []string {
	values := make([]string, len(keys))
	for more := true; more; {
		var key, value []byte
		key, value, more = tokens.TagAttr()
		for i := range keys {
			if keys[i] == string(key) {
				values[i] = string(value)
			}
		}
	}
	return values
}

func (m *markup) addText(latText, lonText string) error {
	lat, latOK := parseDegrees(latText)
	lon, lonOK := parseDegrees(lonText)
	if latOK && lonOK {
		return m.add(lat, lon)
	}
	m.skip(func() error {
		return fmt.Errorf("it has %.20q and %.20q where degrees belong, such as 53.54", latText, lonText)
	})
	return nil
}

// addTuples takes KML's "LON,LAT[,HEIGHT] ...". Like Google Earth it allows spaces within a tuple, and commas between them.
func (m *markup) addTuples(text string) error {
	const separators = "," + spaces
	text = strings.Trim(strings.Join(strings.Fields(text), " "), separators) // also no-break spaces, as pasted from the web
	whole, hasPoint := text, strings.Contains(text, ".")
	next := func() (number, separator string) {
		end := strings.IndexAny(text, separators)
		if end < 0 {
			end = len(text)
		}
		rest := strings.TrimLeft(text[end:], separators)
		number, separator, text = text[:end], text[end:len(text)-len(rest)], rest
		return number, separator
	}
	for text != "" {
		lon, within := next()
		lat, after := next()
		if within == "," && after == "," && seemsNextPair(lon, lat, text) {
			return fmt.Errorf("its coordinates %.40q have commas where spaces belong, so pairs cannot be told from heights", whole)
		}
		if rest := text; strings.HasPrefix(after, ",") || after == within {
			// What is parted like a pair from the number after it, and not from the one before, starts the next tuple.
			if _, further := next(); further == within && after != within && hasPoint {
				text = rest
			} else {
				after = further
			}
		}
		// Decimal commas would pass for further tuples, and without any commas a height would pass for a longitude.
		if lat == "" || !hasPoint && strings.HasPrefix(after, ",") || text != "" && !strings.Contains(within, ",") {
			return fmt.Errorf("its coordinates %.40q are not LONGITUDE,LATITUDE with decimal points", whole)
		}
		if err := m.addText(lat, lon); err != nil {
			return err
		}
	}
	return nil
}

// seemsNextPair reports whether what stands in the place of a tuple's height, with the number after it, lies beside the tuple.
func seemsNextPair(lon, lat, rest string) bool {
	numbers := strings.SplitN(rest, ",", 3)
	isNear := func(a, b string) bool {
		x, _ := parseDegrees(a)
		y, _ := parseDegrees(b)
		return strings.Contains(b, ".") && y != 0 && math.Abs(x-y) < 1
	}
	return len(numbers) > 1 && isNear(lon, numbers[0]) && isNear(lat, numbers[1])
}

// addOverlay takes the box of a picture that lies on the ground, and may be turned about its middle.
func (m *markup) addOverlay() error {
	if !m.has("south", "west", "north", "east") {
		return nil
	}
	south, west, north, east := m.numbers["south"], m.numbers["west"], m.numbers["north"], m.numbers["east"]
	if east < west {
		east += 360
	}
	lat, lon, up, across := (south+north)/2, (west+east)/2, (north-south)/2, (east-west)/2
	if sin, cos := math.Sincos(m.numbers["rotation"] * math.Pi / 180); sin != 0 {
		narrowing := math.Cos(lat * math.Pi / 180)
		up, across = math.Abs(up*cos)+math.Abs(across*narrowing*sin), math.Abs(across*cos)+math.Abs(up/narrowing*sin)
	}
	m.begin()
	return errors.Join(m.add(lat-up, lon-across), m.add(lat+up, lon), m.add(lat+up, lon+across))
}
