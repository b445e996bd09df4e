package whereabouts

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"example.com/cairn/internal/model/item"
)

const (
	// maxLayerBytes is the most that an item holds.
	maxLayerBytes = 16 << 20
	// maxPositions bounds a layer's time and memory. That many outline about 35,000 buildings.
	maxPositions = 250_000

	// A position is astray if it lies this far from the bulk of its layer, and so many times farther than three in four do.
	astrayM     = 500_000
	astrayTimes = 20

	// A step of more degrees than this is taken to go the other way round, across the 180th meridian.
	longestStep = 270
)

var errTooManyPositions = fmt.Errorf("it has over %d positions", maxPositions)

// layer gathers the positions of a map.
type layer struct {
	positions []position
	joining   bool // the next position continues a shape

	unfixed  int // at 0,0, which is what programs write for no position
	unusable int
	why      error // of the first of those

	misread error // why its encoding could not be heeded
	garbled error // why some of its text is not as written

	drawn    bool // its features are wanted too
	features []*Feature
	objects  int // of GeoJSON

	ringPositions int // that the ellipses of events are drawn with

	linksOut, hasOverlay bool // KML's, whose content is not read

	wraps    int    // archives around what is being read
	unpacked uint64 // bytes, from all of them
}

type position struct {
	lat, lon float64
	joined   bool // to the one before, in a line or an outline
}

func (p position) place() item.Place { return item.PlaceAt(p.lat, p.lon) }

func notOnEarth(lat, lon float64) error {
	return fmt.Errorf("latitude %.9g and longitude %.9g are not degrees on Earth", lat, lon)
}

// begin starts a marker, a line or an outline.
func (l *layer) begin() { l.joining = false }

// add takes the next position of a shape. Programs for the Pacific count longitudes on past 180.
func (l *layer) add(lat, lon float64) error {
	switch {
	case len(l.positions) == maxPositions:
		return errTooManyPositions
	case lat == 0 && lon == 0:
		l.unfixed++
	case math.Abs(lat) <= 90 && math.Abs(lon) <= 360:
		l.positions, l.joining = append(l.positions, position{lat, math.Remainder(lon, 360), l.joining}), true
	default:
		l.skip(func() error {
			return fmt.Errorf("%w; export it in WGS 84 (EPSG:4326), and see that the two are not swapped", notOnEarth(lat, lon))
		})
	}
	return nil
}

// skip counts a position that cannot be used. The layer keeps its place while most can.
func (l *layer) skip(why func() error) {
	if l.unusable++; l.why == nil {
		l.why = why()
	}
}

// finding gives the box around the layer, and the middle of that around its bulk.
func (l *layer) finding() Finding {
	if err := l.check(); err != nil {
		return Finding{Remark: err.Error()}
	}
	all := withoutCuts(l.positions)
	positions := withoutWorld(all)
	if isSlitMask(positions) {
		return Finding{Remark: "it seems to be a mask around the world, whose subject cannot be told from its outline"}
	}
	if hasSlit(positions) {
		return Finding{Remark: "it seems to be a mask, whose subject cannot be told from its outline"}
	}
	isAstray := astrayAmong(positions)
	var covered []position
	for i, p := range positions {
		// A shape keeps its far corners, since it may truly reach there.
		inShape := p.joined || i+1 < len(positions) && positions[i+1].joined
		if inShape || !isAstray(p) {
			covered = append(covered, p)
		}
	}
	subject, masked := subjectOf(positions)
	if !masked {
		subject = boxAround(bulkOf(positions, isAstray))
	}
	place := subject.Middle()
	if box := boxAround(covered); box.South != box.North || box.West != box.East {
		place.Extent = box
	}
	var omitted []string
	for _, kind := range []struct {
		count int
		where string
	}{
		{l.unfixed, "at 0,0"}, {l.unusable, "not in degrees"},
		{len(positions) - len(covered), "far from all the rest"}, {len(all) - len(positions), "of a mask around the world"},
	} {
		if kind.count > 0 {
			omitted = append(omitted, fmt.Sprint(kind.count, " ", kind.where))
		}
	}
	if omitted == nil {
		return Finding{Place: place}
	}
	return Finding{place, "stray positions were left out: " + strings.Join(omitted, ", ")}
}

func bulkOf(positions []position, isAstray func(position) bool) (bulk []position) {
	for i, p := range positions {
		if !isAstray(p) {
			p.joined = p.joined && !isAstray(positions[i-1])
			bulk = append(bulk, p)
		}
	}
	return bulk
}

func (l *layer) check() error {
	switch {
	case l.unusable > 0 && l.unusable >= len(l.positions):
		return l.why
	case len(l.positions) > 0:
		return nil
	case l.unfixed > 0:
		return errors.New("all its positions are 0,0")
	}
	return errors.New("it holds no positions")
}

// astrayAmong measures from the median, which a few strays cannot move.
func astrayAmong(positions []position) func(position) bool {
	n := len(positions)
	ranked := func(rank int, value func(position) float64) float64 {
		values := make([]float64, n)
		for i, p := range positions {
			values[i] = value(p)
		}
		slices.Sort(values)
		return values[rank]
	}
	_, west, _, _ := boxAround(positions).Degrees()
	const rounding = 1e-6 // of west, which may put it just past the first position
	median := position{
		lat: ranked(n/2, func(p position) float64 { return p.lat }),
		lon: math.Remainder(west-rounding+ranked(n/2, func(p position) float64 { return math.Mod(p.lon-west+rounding+360, 360) }), 360),
	}.place()
	metres := func(p position) float64 { return p.place().MetresFrom(median) }
	limit := max(astrayM, astrayTimes*ranked(max(n-1-max(n/4, 1), n/2), metres))
	return func(p position) bool { return metres(p) > limit }
}

// span is a shape's longitudes. East may lie beyond 180.
type span struct{ west, east float64 }

// boxAround returns the narrowest extent that holds all shapes, by leaving out the widest gap between them.
func boxAround(positions []position) item.Extent {
	south, north := latitudesOf(positions)
	var spans []span
	for shape := range shapesOf(positions) {
		spans = append(spans, spanOf(shape))
	}
	reached := math.Inf(-1)
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.west, b.west) })
	for _, s := range spans {
		reached = max(reached, s.east-360)
	}
	west, gap := -180.0, 0.0
	for _, s := range spans {
		if s.west-reached > gap {
			west, gap = s.west, s.west-reached
		}
		reached = max(reached, s.east)
	}
	east := west + 360 - gap
	if east > 180+1e-9 {
		east -= 360
	}
	return item.ExtentOf(south, west, north, east)
}

func latitudesOf(positions []position) (south, north float64) {
	south, north = 90, -90
	for _, p := range positions {
		south, north = min(south, p.lat), max(north, p.lat)
	}
	return south, north
}

// shapesOf gives each marker, line and outline.
func shapesOf(positions []position) iter.Seq[[]position] {
	return func(yield func([]position) bool) {
		for start, end := 0, 1; start < len(positions); start, end = end, end+1 {
			for end < len(positions) && positions[end].joined {
				end++
			}
			if !yield(positions[start:end]) {
				return
			}
		}
	}
}

// spanOf returns a span that starts from -180 up to 180.
func spanOf(shape []position) span {
	lon := shape[0].lon // counted on across the 180th meridian
	s, crosses := span{lon, lon}, false
	for i, p := range shape[1:] {
		step := p.lon - shape[i].lon
		if math.Abs(step) > longestStep {
			step, crosses = math.Remainder(step, 360), true
		}
		lon += step
		s = span{min(s.west, lon), max(s.east, lon)}
	}
	if crosses && s.west == s.east { // all its corners are at -180 and 180, as on a map of the world
		return span{-180, 180}
	}
	turns := 360 * math.Floor((s.west+180)/360)
	return span{s.west - turns, s.east - turns}
}
