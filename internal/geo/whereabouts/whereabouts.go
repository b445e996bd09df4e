// Package whereabouts finds the ground that a photo or a map layer is about, decides a new version's place, and gives a layer's features.
//
// A node calls it on whatever a client sends, so its time and memory are bounded for any file.
package whereabouts

import (
	"bytes"
	"io"

	"example.com/cairn/internal/geo/basemap"
	"example.com/cairn/internal/model/item"
)

// Finding is what a file says of its place. It is zero for a file that is neither a photo nor a layer.
type Finding struct {
	Place  item.Place
	Remark string // for a person: why there is no place, or what was left out of it
}

// Of reads a JPEG, PNG, WebP, TIFF, HEIF or AVIF photo of any size, or a layer that fits in an item:
// PMTiles, or GeoJSON, KML, GPX or Cursor on Target, bare or packed, as in a KMZ or a TAK data package.
func Of(file []byte) Finding {
	if isPhoto(file) {
		place, err := ofPhoto(file)
		if err != nil {
			return Finding{Remark: err.Error()}
		}
		return Finding{Place: place}
	}
	if basemap.Is(file) {
		return ofBasemap(file)
	}
	if len(file) > maxLayerBytes {
		return Finding{}
	}
	var l layer
	switch isLayer, err := l.read(file); {
	case !isLayer:
		return Finding{}
	case err != nil:
		return Finding{Remark: err.Error()}
	}
	return l.finding()
}

// MayFollow reports whether the rest of a file that starts so may tell of its place.
func MayFollow(start []byte) bool {
	text := bytes.TrimLeft(new(layer).textOf(start), spaces)
	return isPacked(start) || bytes.IndexAny(text, "<{["+recordSeparator) == 0 || Of(start) != Finding{}
}

func ofBasemap(file []byte) Finding {
	m, err := basemap.Open(file)
	if err != nil {
		return Finding{Remark: err.Error()}
	}
	extent := FromDegrees(nil, &m.Extent).Extent
	place := extent.Middle()
	place.Extent = extent
	return Finding{Place: place}
}

// read goes by a file's content, since an item's name and type may say anything.
func (l *layer) read(file []byte) (isLayer bool, _ error) {
	if isPacked(file) {
		return l.readPacked(file)
	}
	text := l.textOf(file)
	if isMarkup(text) {
		return l.readMarkup(bytes.NewReader(text))
	}
	return l.readGeoJSON(text)
}

func (l *layer) textOf(file []byte) []byte {
	text, _ := io.ReadAll(l.asDeclared(bytes.NewReader(file))) // bad UTF-16 is replaced, not refused
	return text
}

const spaces = " \t\r\n"

func isMarkup(text []byte) bool { return bytes.HasPrefix(bytes.TrimLeft(text, spaces), []byte("<")) }
