// Package basemap reads and writes PMTiles of version 3, and makes their tiles ready for the page to draw.
//
// A file may come from anybody, so time and memory are bounded for any.
package basemap

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/net/html"

	"example.com/cairn/internal/device/api/schema"
)

const (
	magic = "PMTiles"
	// MaxZoom has tiles of 4 cm.
	MaxZoom = 30
	// maxUnpackedBytes is several times the largest tile that the usual programs make.
	maxUnpackedBytes = 4 << 20
	maxCreditRunes   = 120
)

// Compressions and kinds of tile, as a header numbers them.
const (
	plain, gzipped, zstandard = 1, 2, 4
	vector, png               = 1, 2
)

var pictureTypes = map[uint8]string{png: "image/png", 3: "image/jpeg", 4: "image/webp", 5: "image/avif"}

type section struct{ Offset, Bytes uint64 }

// header is the first 127 bytes. Degrees are counted in ten millionths.
type header struct {
	Magic                         [7]byte
	Version                       uint8
	Root, Metadata, Leaves, Tiles section
	Addressed, Entries, Contents  uint64
	Clustered                     uint8
	Compression, TileCompression  uint8
	Kind, MinZoom, MaxZoom        uint8
	West, South, East, North      int32
	CentreZoom                    uint8
	CentreLon, CentreLat          int32
}

// Map is an open file.
type Map struct {
	schema.Basemap
	header header
	file   []byte
}

// Is reports whether a file claims to be PMTiles.
func Is(file []byte) bool {
	return bytes.HasPrefix(file, []byte(magic)) && len(file) > len(magic) && file[len(magic)] < '\t' // text has no such byte
}

// Open reads the header. Its errors are for a person.
func Open(file []byte) (*Map, error) {
	m := &Map{file: file}
	h := &m.header
	if _, err := binary.Decode(file, binary.LittleEndian, h); err != nil || !Is(file) || h.Version != 3 {
		return nil, errors.New("it is not PMTiles of version 3")
	}
	for _, s := range []section{h.Root, h.Metadata, h.Leaves, h.Tiles} {
		if _, err := cut(file, s); err != nil {
			return nil, err
		}
	}
	if h.Kind != vector && pictureTypes[h.Kind] == "" {
		return nil, errors.New("its tiles are neither Mapbox vector tiles nor pictures")
	}
	extent := schema.Extent{South: float64(h.South) / 1e7, West: float64(h.West) / 1e7, North: float64(h.North) / 1e7, East: float64(h.East) / 1e7}
	if _, err := schema.ParseExtent(extent.String()); err != nil || h.MinZoom > h.MaxZoom || h.MaxZoom > MaxZoom {
		return nil, errors.New("its bounds or zooms are impossible")
	}
	if _, err := unpacked(file, h.Root, h.Compression); err != nil {
		return nil, err
	}
	m.Basemap = schema.Basemap{Extent: extent, MinZoom: int(h.MinZoom), MaxZoom: int(h.MaxZoom), Credit: m.credit()}
	return m, nil
}

// credit is the text of the attribution, which the licences of most maps want shown.
func (m *Map) credit() string {
	var metadata struct{ Attribution string }
	text, _ := unpacked(m.file, m.header.Metadata, m.header.Compression) // the tiles are of use without it
	_ = json.Unmarshal(text, &metadata)
	var words strings.Builder
	for tokens := html.NewTokenizer(strings.NewReader(metadata.Attribution)); tokens.Next() != html.ErrorToken; {
		words.Write(tokens.Text())
	}
	return fmt.Sprintf("%.*s", maxCreditRunes, strings.Join(strings.Fields(words.String()), " "))
}

// Tile returns a picture or, as JSON, a Sketch. It returns nothing where the map has no tile.
func (m *Map) Tile(z, x, y uint32) (body []byte, contentType string, _ error) {
	at, err := m.find(tileID(z, x, y))
	if err != nil || at.Bytes == 0 {
		return nil, "", err
	}
	tiles, _ := cut(m.file, m.header.Tiles) // Open has checked it
	if body, err = unpacked(tiles, at, m.header.TileCompression); err != nil || m.header.Kind != vector {
		return body, pictureTypes[m.header.Kind], err
	}
	sketch, err := sketchOf(body)
	if err != nil {
		return nil, "", err
	}
	body, err = json.Marshal(sketch)
	return body, "application/json", err
}

func cut(from []byte, s section) ([]byte, error) {
	if size := uint64(len(from)); s.Offset > size || s.Bytes > size-s.Offset {
		return nil, errors.New("the file is cut short")
	}
	return from[s.Offset:][:s.Bytes], nil
}

func unpacked(from []byte, s section, compression uint8) ([]byte, error) {
	packed, err := cut(from, s)
	if err != nil {
		return nil, err
	}
	var content io.Reader = bytes.NewReader(packed)
	switch compression {
	case 0, plain: // 0 is unknown, as some programs say of pictures
	case gzipped:
		content, err = gzip.NewReader(content)
	case zstandard:
		var frames *zstd.Decoder
		if frames, err = zstd.NewReader(content, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*maxUnpackedBytes)); err == nil {
			defer frames.Close()
		}
		content = frames
	default:
		return nil, errors.New("it is compressed with neither gzip nor zstd")
	}
	var whole []byte
	if err == nil {
		whole, err = io.ReadAll(io.LimitReader(content, maxUnpackedBytes+1))
	}
	if err != nil {
		return nil, fmt.Errorf("a part of it is damaged: %w", err)
	}
	if len(whole) > maxUnpackedBytes {
		return nil, fmt.Errorf("a part of it unpacks to over %d MB", maxUnpackedBytes>>20)
	}
	return whole, nil
}
