package whereabouts

import (
	"archive/zip"
	"bytes"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/net/html/charset"
)

func placemarkWith(inner string) string {
	return "<kml><Placemark>" + inner + "<Point><coordinates>9.98,53.54</coordinates></Point></Placemark></kml>"
}

// saidOf returns a property of a file's one feature, and the file's remark.
func saidOf(t *testing.T, file []byte, property string) (said, remark string) {
	t.Helper()
	drawn := Draw(file)
	if len(drawn.Features) != 1 {
		t.Fatalf("%q has %d features: %s", file, len(drawn.Features), drawn.Remark)
	}
	return fmt.Sprint(drawn.Features[0].Properties[property]), drawn.Remark
}

func TestTagsInAPersonsWordsArePartOfThem(t *testing.T) {
	for _, text := range []string{"Do <b>NOT</b> enter", "gas<BR/>leak<br>here", `<style>x</style><a name="y">Keep</a> <track> out`, "depth <b 3 m", "a < b"} {
		for property, file := range map[string]string{
			"name":        placemarkWith("<name>" + text + "</name>"),
			"description": placemarkWith("<description>" + text + "</description>"),
			"team":        placemarkWith(`<ExtendedData><Data name="team"><value>` + text + "</value></Data></ExtendedData>"),
			"comment":     `<gpx><wpt lat="53.54" lon="9.98"><cmt>` + text + "</cmt></wpt></gpx>",
		} {
			if said, remark := saidOf(t, []byte(file), property); said != text || remark != "" {
				t.Errorf("%s gives %q, with the remark %q", file, said, remark)
			}
		}
		if said, _ := saidOf(t, []byte(`<event type="a-u-G"><point lat="53.54" lon="9.98"/><detail><remarks>`+text+"</remarks></detail></event>"), "description"); said != text {
			t.Errorf("the remarks %q give %q", text, said)
		}
	}
	if _, remark := saidOf(t, []byte(placemarkWith("<description>Do not enter")), "description"); !strings.Contains(remark, "<description> is not closed") {
		t.Errorf("the remark is %q", remark)
	}
}

func TestALayerIsReadInTheEncodingThatItDeclares(t *testing.T) {
	declared := func(label, name string) string {
		return `<?xml version="1.0" encoding="` + label + `"?>` + placemarkWith("<name>"+name+"</name>")
	}
	for label, name := range map[string]string{"ISO-8859-9": "Ağır hasarlı", "windows-1251": "Витік газу", "Shift_JIS": "避難所ソ", "latin1": "Köln", "US-ASCII": "Bonn", "UTF-8": "Σχολείο"} {
		encoding, _ := charset.Lookup(label)
		file, _ := encoding.NewEncoder().Bytes([]byte(declared(label, name)))
		var packed bytes.Buffer
		archive := zip.NewWriter(&packed)
		member, _ := archive.Create("doc.kml")
		member.Write(file)
		archive.Close()
		for _, file := range [][]byte{file, packed.Bytes(), []byte("\ufeff" + declared(label, name)), []byte(declared("UTF-16", name))} {
			if said, remark := saidOf(t, file, "name"); said != name || remark != "" {
				t.Errorf("%s: %q, with the remark %q", label, said, remark)
			}
		}
	}
	for file, want := range map[string]string{
		declared("UTF-8", "K\xf6ln"): "not in UTF-8", placemarkWith("<name>K\xf6ln</name>"): "not in UTF-8", declared("cp-999", "K\xf6ln"): `"cp-999" is not known`,
		declared("US-ASCII", "Köln"): `"US-ASCII", but seems to be in UTF-8`, declared("ISO-8859-1", strings.Repeat(" ", 9000)+"Köln"): "seems to be in UTF-8",
		`{"type":"Feature","properties":{"name":"K` + "\xf6" + `ln"},"geometry":{"type":"Point","coordinates":[9.98,53.54]}}`: "not in UTF-8",
	} {
		if _, remark := saidOf(t, []byte(file), "name"); !strings.Contains(remark, want) || !Of([]byte(file)).Place.Known {
			t.Errorf("%q has the remark %q", file, remark)
		}
	}
}

func TestPairsThatOnlyCommasPartGiveNoPlace(t *testing.T) {
	found := Of([]byte("<kml><LineString><coordinates>9.97,53.53,9.99,53.55,9.98,53.54</coordinates></LineString></kml>"))
	if found.Place.Known || !strings.Contains(found.Remark, "commas where spaces belong") {
		t.Errorf("%+v", found)
	}
}
