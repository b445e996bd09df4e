package whereabouts

import (
	"strings"
	"testing"
)

func TestALayerOfOneCityIsPlacedThere(t *testing.T) {
	kml := func(tuples string) string {
		return "<kml><Placemark><LineString><coordinates>" + tuples + "</coordinates></LineString></Placemark></kml>"
	}
	for name, body := range map[string]string{
		"two swapped markers":   geometry("MultiPoint", "["+strings.Repeat("[9.97, 53.53], [9.99, 53.55], ", 6)+"[53.54, 9.98], [53.54, 9.98]]"),
		"commas between tuples": kml("9.97,53.53, 9.98,53.54, 9.99,53.55"),
		"no-break spaces":       kml("9.97,53.53,0\u00a09.99,53.55,0"),
	} {
		if got := Of([]byte(body)).Place; got != over(53.53, 9.97, 53.55, 9.99) {
			t.Errorf("with %s it is at %+v", name, got)
		}
	}
}
