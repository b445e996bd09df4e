package whereabouts

import (
	"strings"
	"testing"
)

func TestALayerIsDrawnAsItSaysOrCalledBroken(t *testing.T) { // bug 1455
	mark := func(inside string) string {
		return "<Placemark>" + inside + "<Point><coordinates>9.9,53.5</coordinates></Point></Placemark>"
	}
	kml := func(inside string) string { return "<kml><Document>" + inside + "</Document></kml>" }
	pair := func(key, id, colour string) string {
		return "<Pair><key>" + key + "</key><Style" + id + "><IconStyle><color>" + colour + "</color></IconStyle></Style></Pair>"
	}
	const red, green, isRed = "ff0000ff", "ff00ff00", "{marker-color:#ff0000}"
	first, second := kml(mark("<name>a</name>")), kml(mark("<name>b</name>"))
	for name, c := range map[string]struct{ file, want string }{
		"data named as its texts": {kml(mark(`<name>School</name><description>KEEP OUT</description><ExtendedData>
			<Data name="description"><value/></Data><Data name="name"><value>17</value></Data></ExtendedData>`)), "{data_name:17,description:KEEP OUT,name:School}"},
		"its own StyleMap":         {kml(mark("<StyleMap>" + pair("normal", "", red) + pair("highlight", "", green) + "</StyleMap>")), isRed},
		"styles within a StyleMap": {kml(`<StyleMap id="m">` + pair("highlight", ` id="h"`, green) + pair("normal", ` id="n"`, red) + "</StyleMap>" + mark("<styleUrl>#m</styleUrl>")), isRed},
		"two members of gzip":      {gzipped(first) + gzipped(second), "{name:b}"},
		"a cut second document":    {first + second[:40], "cut short"},
		"a member of zeros":        {zipped("a.kml", first, "b.kml", strings.Repeat("\x00", 900)), "no map layer"},
		"a login page in a KMZ":    {zipped("doc.kml", "<html>Please log in</html>"), "no map layer"},
	} {
		drawn := Draw([]byte(c.file))
		if got := strings.Join(drawnAsText(t, drawn), "") + drawn.Remark; !strings.Contains(got, c.want) {
			t.Errorf("%s gives %s", name, got)
		}
	}
}
