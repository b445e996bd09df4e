package whereabouts

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/longtest"
)

func expectNoPlace(t *testing.T, causes map[string]string) {
	t.Helper()
	for file, cause := range causes {
		if got := Of([]byte(file)); got.Place != (item.Place{}) || !strings.Contains(got.Remark, cause) {
			t.Errorf("%.300q gives %+v, not %q", file, got, cause)
		}
	}
}

// readWithinBounds fails on a hang, on a glut of memory, and on a place that the API would not take back.
func readWithinBounds(t *testing.T, file []byte) Finding {
	const patience, maxAllocated = 30 * time.Second, 400 << 20 // in all; far less is in use at once
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	began, hung := time.Now(), time.AfterFunc(patience, func() { panic("the reader hangs") })
	got := Of(file)
	hung.Stop()
	runtime.ReadMemStats(&after)
	allocated := after.TotalAlloc - before.TotalAlloc
	if t.Logf("%d bytes took %v, and %d MB in all", len(file), time.Since(began), allocated>>20); allocated > maxAllocated {
		t.Error("that is too much")
	}
	point, extent := InDegrees(got.Place)
	if point != nil {
		if _, err := schema.ParsePlace(point.String()); err != nil {
			t.Error(point, err)
		}
	}
	if extent != nil {
		if _, err := schema.ParseExtent(extent.String()); err != nil || point == nil {
			t.Error(point, extent, err)
		}
	}
	return got
}

func TestNoFileHangsOrExhaustsTheReader(t *testing.T) {
	longtest.Slow(t)
	fill := func(text string, bytes int) string { return strings.Repeat(text, bytes/len(text)-100) }
	packed := func(text string) string { return zipped("doc.kml", "<kml>"+fill(text, maxUnpackedBytes)+"</kml>") }
	for name, c := range map[string]struct{ file, remark string }{
		"a box that leads back": {backwardsHEIC, "no EXIF"},
		"only TIFF headers":     {fill("II*\x00", 32_000_000), "no EXIF"},
		"only GPS pointers":     {fill(string(camera{letters: "NE", before: slices.Repeat([]tag{{tagGPS, 4, 1, 8}}, 65_000)}.tiff()), 128_000_000)[:32_000_000], "no EXIF"},
		"deep JSON":             {`{"type": "Point", "coordinates": ` + fill("[", item.MaxBodyBytes), "cannot be read"},
		"wide JSON":             {`{"type": "Feature", "features": [` + fill("{},", 1<<18) + "{}]}", "no positions"},
		"the widest JSON":       {`{"type": "Feature", "features": [` + fill("{},", maxLayerBytes) + "{}]}", "objects"},
		"the longest line":      {`{"type": "LineString", "coordinates": [` + fill("[1,1],", maxLayerBytes) + "[1,1]]}", "over 250000 positions"},
		"a zip bomb":            {zipped("doc.kml", fill(" ", 100_000_000)), "unpacks to over"},
		"a bomb in parts":       {zipped(slices.Repeat([]string{"doc.kml", kml(fill(" ", 1_000_000))}, 100)...), "unpacks to over"},
		"a bomb in archives":    {zipped(slices.Repeat([]string{"a.kmz", zipped("doc.kml", kml(fill(" ", 1_000_000)))}, 100)...), "unpacks to over"},
		"endless members":       {zipped("a.kmz", zipped(slices.Repeat([]string{"a.kml", ""}, 10_000)...)), "unpacks to over"},
		"deep archives":         {zipped("a.kmz", zipped("a.kmz", zipped("a.kmz", zipped("doc.kml", floodKML)))), "packed over 3 times"},
		"wide JSON, packed":     {gzipped(`{"type": "Feature", "features": [` + fill("{},", maxWholeBytes) + "{}]}"), "no positions"},
		"a gzip bomb":           {gzipped(point + fill(" ", maxUnpackedBytes)), "unpacks to over"},
		"deep KML":              {packed("<a>"), "no positions"},
		"one endless tag":       {zipped("doc.kml", "<kml><wpt "+fill("a ", maxUnpackedBytes)), "cannot be read"},
		"long tags":             {zipped("doc.kml", "<kml>"+strings.Repeat("<wpt "+fill("a ", maxTokenBytes)+">", 7)+"</kml>"), "0,0"},
		"endless text":          {packed("1,1 <!---->"), "no positions"},
		"endless boxes":         {packed("<location>"), "no positions"},
		"endless markers":       {packed("<wpt lat=1 lon=1>"), "over 250000 positions"},
		"endless words":         {packed("<coord>a,b c,d e,f</coord>"), "where degrees belong"},
		"endless zeros":         {packed("<coord>0,0 0,0 0,0</coord>"), "0,0"},
		"the most markers":      {zipped("doc.kml", gpx(strings.Repeat("<wpt lat=1 lon=1>", maxPositions))), ""},
	} {
		t.Run(name, func(t *testing.T) {
			if got := readWithinBounds(t, []byte(c.file)); !strings.Contains(got.Remark, c.remark) || got.Place.Known != (c.remark == "") {
				t.Errorf("%+v", got)
			}
		})
	}
}

func FuzzAnyFileGivesAPlaceOnEarthOrNone(f *testing.F) {
	for _, file := range []string{
		atQuay.jpeg(), string(atQuay.tiff()), backwardsHEIC, collection("EPSG:4326", feature(point), feature(floodGeo)), floodKML, floodGPX,
		overlay("<north>2</north><south>1</south><east>-179</east><west>179</west><rotation>9</rotation>"), zipped("doc.kml", floodKML), utf16(point),
		zipped("1.cot", event(`<ellipse major="9"/><link point="1,2"/>`), "a.kmz", zipped("doc.kml", floodKML)), gzipped(floodGPX), masked(rectangle(-180, -90, 180, 90)),
	} {
		f.Add([]byte(file))
	}
	f.Fuzz(func(t *testing.T, file []byte) { readWithinBounds(t, file) })
}
