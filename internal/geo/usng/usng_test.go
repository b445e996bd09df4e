package usng

import (
	"fmt"
	"math"
	"os/exec"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/longtest"
)

// The references are those of the npm package mgrs 2.2.0.
func TestKnownPlacesHaveTheirReferences(t *testing.T) {
	for want, place := range map[string]schema.Place{
		"32U NE 64943 32790": {Lat: 53.54, Lon: 9.98},
		"18S UJ 23486 06483": {Lat: 38.8895, Lon: -77.0352},
		"56H LH 34900 52288": {Lat: -33.8568, Lon: 151.2153},
		"32V KN 97230 00510": {Lat: 60.39, Lon: 5.32},
		"33X WG 14813 83004": {Lat: 78.22, Lon: 15.65},
		"17M QV 81616 80085": {Lat: -0.18, Lon: -78.47},
		"59G PM 31711 79036": {Lat: -43.53, Lon: 172.63},
		"18Q YF 80806 52004": {Lat: 18.54, Lon: -72.34},
	} {
		if got := Format(place); got != want {
			t.Errorf("%v is %q, not %q", place, got, want)
		}
	}
}

func TestTheProjectionAgreesWithGDAL(t *testing.T) {
	longtest.Only(t, "needs gdaltransform")
	var points [][2]float64
	var lines strings.Builder
	for lat := -80.0; lat <= 84; lat += 4.1 {
		for lon := 3.0; lon <= 12; lon += 1.5 {
			points = append(points, [2]float64{lat, lon})
			fmt.Fprintln(&lines, lon, lat)
		}
	}
	transform := exec.CommandContext(t.Context(), "gdaltransform", "-s_srs", "EPSG:4326", "-t_srs", "EPSG:32632", "-output_xy")
	transform.Stdin = strings.NewReader(lines.String())
	said, err := transform.Output()
	if err != nil {
		t.Fatal(err)
	}
	answers := strings.NewReader(string(said))
	for _, p := range points {
		var wantEast, wantNorth float64
		fmt.Fscan(answers, &wantEast, &wantNorth)
		if east, north := project(p[0], p[1], 32); math.Hypot(east-wantEast, north-wantNorth) > 0.01 {
			t.Errorf("%v is at %f,%f, not %f,%f", p, east, north, wantEast, wantNorth)
		}
	}
}

func TestAReferenceLeadsBackToItsPlace(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		place := schema.Place{Lat: rapid.Float64Range(-80, 84).Draw(t, "lat"), Lon: rapid.Float64Range(-180, 180).Draw(t, "lon")}
		words, digits := strings.Fields(Format(place)), rapid.IntRange(1, 5).Draw(t, "digits")
		text := strings.Join([]string{words[0], strings.ToLower(words[1]), words[2][:digits], words[3][:digits]}, rapid.SampledFrom([]string{"", " ", "  "}).Draw(t, "space"))
		got, err := ParsePlace(text)
		if off := item.PlaceAt(got.Lat, got.Lon).MetresFrom(item.PlaceAt(place.Lat, place.Lon)); err != nil || off > 0.8*math.Pow10(5-digits) {
			t.Fatalf("%q is %v, which is %.1f m off: %v", text, got, off, err)
		}
	})
}

func TestSlipsAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"32U NE 649 32783": "as many digits", "32UNE6494327": "as many digits", "32U NE 649481 327831": "at most five",
		"32T NE 6494 3279": "does not have", "32U AE 6494 3278": "does not have", "32I NE 6494 3278": "does not have", "0U NE 64 32": "does not have",
		"NE 6494 3279": "or USNG, such as", "91,0": "LAT,LON",
	} {
		if got, err := ParsePlace(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
}

func FuzzAnyTextGivesAPlaceOnEarthOrNone(f *testing.F) {
	f.Add("32U NE 64943 32790")
	f.Add("53.54,9.98")
	f.Fuzz(func(t *testing.T, text string) {
		if place, err := ParsePlace(text); err == nil {
			if Format(place); !(math.Abs(place.Lat) <= 90 && math.Abs(place.Lon) <= 180) {
				t.Error(place)
			}
		}
	})
}
