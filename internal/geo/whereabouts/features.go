package whereabouts

import (
	"errors"
	"fmt"
	"sync"
)

// maxFeatures bounds the memory that one layer's properties take.
const maxFeatures = 100_000

// Feature is one thing on a layer, as GeoJSON has it.
type Feature struct {
	Geometry   *Geometry // nil if it has none that can be used
	Properties map[string]any
	ID         any
}

// Geometry is GeoJSON's. Its coordinates are nested as its type demands, and are degrees on Earth.
type Geometry struct {
	Type        string      `json:"type"`
	Coordinates any         `json:"coordinates,omitempty"`
	Geometries  []*Geometry `json:"geometries,omitempty"`
}

// Drawing is what a layer shows.
type Drawing struct {
	Features []*Feature
	IsLayer  bool   // it may still be empty
	Remark   string // for a person: why there are no features, or what they lack
}

// drawing lets one layer at a time be taken apart, which needs several times its size in memory.
var drawing sync.Mutex

// Draw gives the features of GeoJSON, KML, GPX or Cursor on Target, bare or packed. It is zero for any other file.
// Styles become the properties stroke, stroke-width, fill, fill-opacity and marker-color.
func Draw(file []byte) Drawing {
	if isPhoto(file) || len(file) > maxLayerBytes {
		return Drawing{}
	}
	drawing.Lock()
	defer drawing.Unlock()
	l := layer{drawn: true}
	isLayer, err := l.read(file)
	if !isLayer {
		return Drawing{}
	}
	// Only a layer that names nothing is empty.
	if err == nil && (l.unusable > 0 || len(l.features) > 0 || l.linksOut) {
		err = l.check()
	}
	drawn := Drawing{Features: l.features, IsLayer: true}
	switch {
	case err != nil:
		drawn.Features, drawn.Remark = nil, err.Error()
	case l.unusable > 0:
		drawn.Remark = fmt.Sprintf("a part of it is not drawn, since %v", l.why)
	case l.garbled != nil:
		drawn.Remark = fmt.Sprintf("some of its text cannot be read, since %v", l.garbled)
	case l.hasOverlay:
		drawn.Remark = "the picture of its overlay is not drawn"
	}
	return drawn
}

func (l *layer) addFeature(f *Feature) error {
	if len(l.features) == maxFeatures {
		return fmt.Errorf("it has over %d features", maxFeatures)
	}
	l.features = append(l.features, f)
	return nil
}

// skipShape counts a shape whose positions do not make what it claims to be.
func (l *layer) skipShape(kind string) {
	l.skip(func() error { return errors.New("the positions of a " + kind + " do not make one") })
}

// joined returns one geometry for all the parts, or nil for none.
func joined(parts []*Geometry) *Geometry {
	switch len(parts) {
	case 0:
		return nil
	case 1:
		return parts[0]
	}
	var all []any
	for _, part := range parts {
		if all = append(all, part.Coordinates); part.Type != parts[0].Type {
			return &Geometry{Type: "GeometryCollection", Geometries: parts}
		}
	}
	return &Geometry{Type: "Multi" + parts[0].Type, Coordinates: all}
}
