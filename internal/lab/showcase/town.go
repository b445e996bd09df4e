package showcase

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/clip"
	"github.com/paulmach/orb/encoding/mvt"
	"github.com/paulmach/orb/geojson"
	"github.com/paulmach/orb/maptile"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/basemap"
	"example.com/cairn/internal/model/item"
)

const (
	blockM = 80
	// The town has so many blocks to each side of its middle, except in the south, where the harbour begins at quay.
	blocks, quay = 12, -3
	// turn keeps the streets from running along the map's grid.
	turn = 0.2
	zoom = 14
)

var streets = []string{"Quay", "Rope", "Anchor", "Market", "Chapel", "Mill", "Salt", "Ferry", "Tar", "Net", "Crane", "Beacon", "Sail"}

// town is made up. Its coordinates are blocks from its middle.
type town struct{ middle item.Place }

func (t town) point(x, y float64) orb.Point {
	sin, cos := math.Sincos(turn)
	lat, lon := t.middle.Moved(blockM*(x*cos-y*sin), blockM*(x*sin+y*cos)).Degrees()
	return orb.Point{lon, lat}
}

func (t town) place(x, y float64) *schema.Place {
	p := t.point(x, y)
	return &schema.Place{Lat: p.Lat(), Lon: p.Lon()}
}

func (t town) box(x, y, width, height float64) orb.Polygon {
	return orb.Polygon{{t.point(x, y), t.point(x+width, y), t.point(x+width, y+height), t.point(x, y+height), t.point(x, y)}}
}

func isPark(x, y int) bool { return x == 1 && y == 1 || (x*7+y*3)%23 == 11 }

// houses gives the row along each side of a block.
func (t town) houses(x, y int) (houses []orb.Polygon) {
	if isPark(x, y) {
		return nil
	}
	random := rand.New(rand.NewPCG(uint64(x), uint64(y)))
	const edge, lot = 0.1, 0.2
	for i := range 4 {
		for j := range 4 {
			if i%3 == 0 || j%3 == 0 {
				houses = append(houses, t.box(float64(x)+edge+lot*float64(i), float64(y)+edge+lot*float64(j), lot-0.02-0.04*random.Float64(), lot-0.02-0.04*random.Float64()))
			}
		}
	}
	return houses
}

func feature(geometry orb.Geometry, properties geojson.Properties) *geojson.Feature {
	f := geojson.NewFeature(geometry)
	f.Properties = properties
	return f
}

// layers are named as in the basemaps of Protomaps.
func (t town) layers() map[string][]*geojson.Feature {
	layers := map[string][]*geojson.Feature{"water": {feature(t.box(-blocks, -blocks, 2*blocks, blocks+quay-0.25), nil)}}
	street := func(n int, suffix string, from, to orb.Point) {
		kind := map[bool]string{true: "major_road", false: "minor_road"}[n%4 == 0]
		name := streets[(n-quay+2*len(streets))%len(streets)] + suffix
		layers["roads"] = append(layers["roads"], feature(orb.LineString{from, to}, geojson.Properties{"kind": kind, "name": name}))
	}
	for x := -blocks; x < blocks; x++ {
		for y := quay; y < blocks; y++ {
			east, north := float64(x), float64(y)
			street(y, " Street", t.point(east, north), t.point(east+1, north))
			street(x, " Lane", t.point(east, north), t.point(east, north+1))
			if isPark(x, y) {
				layers["landuse"] = append(layers["landuse"], feature(t.box(east+0.08, north+0.08, 0.84, 0.84), geojson.Properties{"kind": "park"}))
			} else if max(x, -x, y) < blocks/2 { // further out they would only take the air from the demo's reads
				for _, house := range t.houses(x, y) {
					layers["buildings"] = append(layers["buildings"], feature(house, nil))
				}
			}
		}
	}
	return layers
}

func (t town) basemap() ([]byte, error) {
	bound, all, tiles := t.box(-blocks, -blocks, 2*blocks, 2*blocks).Bound(), t.layers(), map[maptile.Tile][]byte{}
	low, high := maptile.At(bound.LeftTop(), zoom), maptile.At(bound.RightBottom(), zoom)
	for x := low.X; x <= high.X; x++ {
		for y := low.Y; y <= high.Y; y++ {
			tile, parts := maptile.New(x, y, zoom), map[string]*geojson.FeatureCollection{}
			for name, features := range all {
				parts[name] = geojson.NewFeatureCollection()
				for _, f := range features {
					if inside := clip.Geometry(tile.Bound(0.02), orb.Clone(f.Geometry)); inside != nil {
						parts[name].Append(feature(inside, f.Properties))
					}
				}
			}
			layers := mvt.NewLayers(parts)
			layers.ProjectToTile(tile)
			var err error
			if tiles[tile], err = mvt.Marshal(layers); err != nil {
				return nil, err
			}
		}
	}
	extent := schema.Extent{South: bound.Bottom(), West: bound.Left(), North: bound.Top(), East: bound.Right()}
	return basemap.Pack(schema.Basemap{Extent: extent, MinZoom: zoom, MaxZoom: zoom, Credit: "A made-up town"}, tiles), nil
}

// damage grades the houses of two by two blocks. It is worst along the quay, where the ground is fill.
func (t town) damage(x, y int) ([]byte, error) {
	grades := []string{"No visible damage", "Minor damage", "Moderate damage", "Major damage", "Destroyed"}
	random, layer := rand.New(rand.NewPCG(uint64(y), uint64(x))), geojson.NewFeatureCollection()
	for i := range 4 {
		for n, house := range t.houses(x+i%2, y+i/2) {
			shaking := 3.6 - 0.9*math.Hypot(float64(x+i%2)+1, float64(y+i/2)+1.5) + random.NormFloat64()
			layer.Append(feature(house, geojson.Properties{
				"name": fmt.Sprint("House ", 12*i+n+1), "damage": grades[min(max(int(shaking), 0), len(grades)-1)], "storeys": 2 + random.IntN(4),
			}))
		}
	}
	return json.Marshal(layer)
}
