package basemap

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/mvt"
	"github.com/paulmach/orb/geojson"
	"github.com/paulmach/orb/maptile"

	"example.com/cairn/internal/device/api/schema"
)

var about = schema.Basemap{Extent: schema.Extent{South: 1, West: 2, North: 3, East: 4}, MinZoom: 3, MaxZoom: 3, Credit: `<a href="x">&copy; Survey</a>`}

func harbour(t testing.TB) []byte {
	layer := func(name string, geometry orb.Geometry, properties geojson.Properties) *mvt.Layer {
		return &mvt.Layer{Name: name, Version: 2, Extent: 2048, Features: []*geojson.Feature{{Geometry: geometry, Properties: properties}}}
	}
	tile, err := mvt.Marshal(mvt.Layers{
		layer("roads", orb.LineString{{0, 0}, {50, 1}, {100, 0}}, geojson.Properties{"kind": "major_road", "name": "Quay"}),
		layer("water", orb.Polygon{{{0, 0}, {9, 0}, {9, 9}, {0, 0}}}, nil), layer("places", orb.Point{5, 6}, geojson.Properties{"name": "Harbor"}),
	})
	if err != nil {
		t.Fatal(err)
	}
	return tile
}

func sketchAt(t *testing.T, m *Map, tile maptile.Tile) (sketch Sketch) {
	t.Helper()
	body, _, err := m.Tile(uint32(tile.Z), tile.X, tile.Y)
	if err != nil || json.Unmarshal(body, &sketch) != nil {
		t.Fatalf("%v: %v %.80q", tile, err, body)
	}
	return sketch
}

// The numbers are those of the format's specification.
func TestTilesAreNumberedAlongAHilbertCurve(t *testing.T) {
	for want, tile := range map[uint64][3]uint32{0: {}, 1: {1, 0, 0}, 2: {1, 0, 1}, 3: {1, 1, 1}, 4: {1, 1, 0}, 5: {2, 0, 0}, 19078479: {12, 3423, 1763}} {
		if got := tileID(tile[0], tile[1], tile[2]); got != want {
			t.Errorf("%v is %d, not %d", tile, got, want)
		}
	}
}

func TestAVectorTileBecomesASketch(t *testing.T) {
	m, err := Open(Pack(about, map[maptile.Tile][]byte{maptile.New(4, 3, 3): harbour(t), maptile.New(5, 3, 3): []byte("\x1a\xff")}))
	if err != nil || m.Credit != "© Survey" || m.Extent != about.Extent {
		t.Fatal(m, err)
	}
	want := Sketch{map[string]string{"highway": "M0,0 100,2 200,0", "water": "M0,0 18,0 18,18 0,0"}, []Label{{"Harbor", 10, 12, 0, 0}, {"Quay", 100, 0, 200, 0}}}
	if diff := cmp.Diff(want, sketchAt(t, m, maptile.New(4, 3, 3))); diff != "" {
		t.Error(diff)
	}
	if body, _, err := m.Tile(3, 0, 0); body != nil || err != nil {
		t.Errorf("where it has no tile it gives %q, %v", body, err)
	}
	if _, _, err := m.Tile(3, 5, 3); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Error(err)
	}
}

func TestTilesAreFoundThroughLeavesAndRunsButNotInCircles(t *testing.T) {
	const firstOfZoom1, run, leaf = 1, 3, 0
	open := func(leafRun byte) *Map {
		root, leaves := []byte{1, firstOfZoom1, leaf, 5, 1}, []byte{1, firstOfZoom1, leafRun, 5, 1}
		h := header{Magic: [7]byte([]byte(magic)), Version: 3, Compression: plain, Kind: png, Root: section{127, 5}, Leaves: section{132, 5}, Tiles: section{137, 5}}
		start, _ := binary.Append(nil, binary.LittleEndian, h)
		m, err := Open(slices.Concat(start, root, leaves, []byte("image")))
		if err != nil {
			t.Fatal(err)
		}
		return m
	}
	if body, kind, err := open(run).Tile(1, 1, 1); string(body) != "image" || kind != "image/png" || err != nil {
		t.Errorf("the last of the run is %q, %s, %v", body, kind, err)
	}
	if body, _, err := open(run).Tile(1, 1, 0); body != nil || err != nil {
		t.Errorf("after the run comes %q, %v", body, err)
	}
	if _, _, err := open(leaf).Tile(1, 1, 1); err != errDirectory {
		t.Error(err)
	}
}

func TestARealMapHasItsStreets(t *testing.T) {
	file, err := os.ReadFile("../../../../shared/samples/firenze-centre.pmtiles")
	if err != nil {
		t.Skip("needs the samples:", err)
	}
	m, err := Open(file)
	if err != nil || m.MaxZoom != 15 || !strings.Contains(m.Credit, "OpenStreetMap") {
		t.Fatal(m.Basemap, err)
	}
	sketch := sketchAt(t, m, maptile.At(orb.Point{11.2531, 43.768}, 15))
	if !slices.ContainsFunc(sketch.Labels, func(l Label) bool { return l.Text == "Ponte Vecchio" }) || sketch.Paths["water"] == "" || sketch.Paths["building"] == "" {
		t.Errorf("%.500v", sketch)
	}
	if _, err := Open(file[:len(file)/2]); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Error(err)
	}
}

func FuzzAnyFileGivesTilesOrAnError(f *testing.F) {
	f.Add(Pack(about, map[maptile.Tile][]byte{maptile.New(4, 3, 3): harbour(f)}))
	f.Add(harbour(f))
	f.Add([]byte{2, 1, 1, 1, 0, 5, 5, 1, 0})
	f.Fuzz(func(t *testing.T, file []byte) {
		if m, err := Open(file); err == nil {
			if body, kind, err := m.Tile(3, 4, 3); err == nil && kind == "application/json" && !json.Valid(body) {
				t.Errorf("%q", body)
			}
		}
		// Checksums would keep the fuzzer from these.
		if entries, _ := parseDirectory(file); len(entries) > len(file) {
			t.Errorf("%d entries", len(entries))
		}
		if sketch, _ := sketchOf(file); len(sketch.Labels) > maxLabels {
			t.Errorf("%d labels", len(sketch.Labels))
		}
	})
}
