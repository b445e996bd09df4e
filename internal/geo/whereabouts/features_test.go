package whereabouts

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

const styledKML = `<kml><Document><name>not a feature</name>
<Placemark><name>Sector &amp; B</name><styleUrl>#zone</styleUrl><ExtendedData><Data name="team"><displayName>Team</displayName><value>Köln</value></Data></ExtendedData>
 <Polygon><innerBoundaryIs><LinearRing><coordinates>2,2 2,3 3,3 2,2</coordinates></LinearRing></innerBoundaryIs>
 <outerBoundaryIs><LinearRing><coordinates>1,1 9,1 9,9</coordinates></LinearRing></outerBoundaryIs></Polygon></Placemark>
<Placemark><description><![CDATA[<b>keep out</b>]]></description><Style><LineStyle><color>ff00ff00</color></LineStyle></Style><styleUrl>#red</styleUrl>
 <MultiGeometry><Point><coordinates>1,2</coordinates></Point><LineString><coordinates>179,1 -179,1</coordinates></LineString></MultiGeometry></Placemark>
<StyleMap id="zone"><Pair><key>normal</key><styleUrl>#red</styleUrl></Pair><Pair><key>highlight</key><styleUrl>#other</styleUrl></Pair></StyleMap>
<Style id="red"><LabelStyle><color>ffffffff</color></LabelStyle><LineStyle><color>ff0000ff</color><width>3</width></LineStyle><PolyStyle><color>800000ff</color></PolyStyle></Style>
</Document></kml>`

const namedGPX = `<gpx><metadata><name>not a feature</name></metadata><wpt lat="1" lon="2"><name>gate</name><sym>Flag</sym></wpt><wpt lat="3" lon="4"/>
<trk><extensions><gpxx:DisplayColor>Red</gpxx:DisplayColor></extensions><trkseg><trkpt lat="1" lon="1"><name>a point's</name></trkpt><trkpt lat="2" lon="2"/></trkseg>
<trkseg><trkpt lat="3" lon="3"/><trkpt lat="4" lon="4"/></trkseg></trk><rte><name>way in</name><rtept lat="5" lon="5"/><rtept lat="6" lon="6"/></rte></gpx>`

func drawnAsText(t *testing.T, drawn Drawing) (lines []string) {
	for _, f := range drawn.Features {
		text, err := json.Marshal([]any{f.Geometry, f.Properties})
		if _, idErr := json.Marshal(f.ID); err != nil || idErr != nil {
			t.Fatal(err, idErr)
		}
		lines = append(lines, strings.ReplaceAll(string(text), `"`, ""))
	}
	return lines
}

func TestLayersOfEveryFormatGiveTheirFeatures(t *testing.T) {
	const red = "fill:#ff0000,fill-opacity:0.5,"
	inKML := []string{
		`[{type:Polygon,coordinates:[[[1,1],[9,1],[9,9],[1,1]],[[2,2],[2,3],[3,3],[2,2]]]},{` + red + `name:Sector \u0026 B,stroke:#ff0000,stroke-width:3,team:Köln}]`,
		`[{type:GeometryCollection,geometries:[{type:Point,coordinates:[1,2]},{type:LineString,coordinates:[[179,1],[181,1]]}]},` +
			`{description:\u003cb\u003ekeep out\u003c/b\u003e,` + red + `stroke:#00ff00,stroke-width:3}]`,
	}
	for file, want := range map[string][]string{
		styledKML: inKML, zipped("doc.kml", styledKML): inKML,
		namedGPX: {
			`[{type:Point,coordinates:[2,1]},{name:gate,symbol:Flag}]`, `[{type:Point,coordinates:[4,3]},{}]`,
			`[{type:MultiLineString,coordinates:[[[1,1],[2,2]],[[3,3],[4,4]]]},{stroke:red}]`, `[{type:LineString,coordinates:[[5,5],[6,6]]},{name:way in}]`,
		},
		`{"type": "FeatureCollection", "features": [null,
			{"type": "Feature", "properties": {"n": 12345678901234567890}, "geometry": {"type": "MultiPoint", "coordinates": [[1.50, 2, 30]]}},
			{"type": "Feature", "properties": null, "geometry": null}]}`: {`[{type:MultiPoint,coordinates:[[1.50,2,30]]},{n:12345678901234567890}]`, `[null,{}]`},
		`{"type": "Point", "coordinates": [1, 2]}`: {`[{type:Point,coordinates:[1,2]},{}]`},
		"two people, cellar":                       nil,
	} {
		drawn := Draw([]byte(file))
		if diff := cmp.Diff(want, drawnAsText(t, drawn)); diff != "" || drawn.Remark != "" {
			t.Errorf("%.60q: %s %s", file, drawn.Remark, diff)
		}
	}
}

func TestABrokenLayerSaysWhyAndABrokenFeatureSpoilsNoOther(t *testing.T) {
	withTwoGood := func(geometry string) string {
		return "[" + feature(point) + "," + feature(point) + "," + feature(geometry) + "]"
	}
	for file, want := range map[string]struct {
		shapes int
		remark string
	}{
		styledKML[:300]:                                                 {0, "cut short"},
		collection("EPSG:3857", feature(point)):                         {0, "export it in WGS 84"},
		withTwoGood(`{"type": "Polygon", "coordinates": [1, 2]}`):       {2, "do not make one"},
		withTwoGood(`{"type": "Point", "coordinates": [500000, 4000]}`): {2, "not degrees"},
	} {
		drawn, shapes := Draw([]byte(file)), 0
		for _, f := range drawn.Features {
			if f.Geometry != nil {
				shapes++
			}
		}
		if shapes != want.shapes || !strings.Contains(drawn.Remark, want.remark) {
			t.Errorf("%.60q gives %d shapes and %q", file, shapes, drawn.Remark)
		}
	}
}

func FuzzAnyFileGivesWellFormedFeaturesOrNone(f *testing.F) {
	for _, file := range []string{eventOf("u-d-p", threeCorners+`<ellipse major="9" minor="3" angle="7"/><fillColor value="-1"/>`), eventOf(rangeLine, `<range value="3"/><bearing value="1"/>`),
		styledKML, namedGPX, zipped("doc.kml", styledKML), collection("EPSG:4326", feature(point), feature(floodGeo)), overlay("<north>2</north><south>1</south><east>3</east><west>2</west>")} {
		f.Add([]byte(file))
	}
	var wellFormed func(*Geometry) bool
	wellFormed = func(g *Geometry) bool {
		var coordinates any
		text, _ := json.Marshal(g.Coordinates)
		depth, known := depths[g.Type]
		for _, part := range g.Geometries {
			if !wellFormed(part) {
				return false
			}
		}
		return len(g.Geometries) > 0 || known && json.Unmarshal(text, &coordinates) == nil && isNested(coordinates, depth)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		drawn := Draw(file)
		for i, text := range drawnAsText(t, drawn) {
			if g := drawn.Features[i].Geometry; g != nil && !wellFormed(g) {
				t.Error(text)
			}
		}
	})
}

func TestNoPartOfALayerIsLostOrMisnamedUntold(t *testing.T) { // bug 1353
	const at, drawn = "<Point><coordinates>1,2</coordinates></Point>", "[{type:Point,coordinates:[1,2]},"
	for file, want := range map[string]struct{ features, remark string }{
		"<kml><PhotoOverlay><name>stair</name>" + at + "</PhotoOverlay></kml>":                                             {drawn + "{name:stair}]", "picture"},
		"<kml><Placemark><atom:author><atom:name>J</atom:name></atom:author><name>gate</name>" + at + "</Placemark></kml>": {drawn + "{name:gate}]", ""},
		`<kml><gx:CascadingStyle kml:id="a"><Style><IconStyle><color>ff0000ff</color></IconStyle></Style></gx:CascadingStyle>` +
			"<Placemark><styleUrl>#a</styleUrl>" + at + "</Placemark></kml>": {drawn + "{marker-color:#ff0000}]", ""},
		`{"type": "Topology", "objects": {"a": {"type": "Polygon", "arcs": [[0]]}}, "arcs": [[[1, 2], [2, 2], [2, 3], [1, 2]]]}`: {"", "TopoJSON"},
	} {
		got := Draw([]byte(file))
		if features := strings.Join(drawnAsText(t, got), ""); features != want.features || !strings.Contains(got.Remark, want.remark) {
			t.Errorf("%.60q gives %s and %q", file, features, got.Remark)
		}
	}
}
