package whereabouts

import (
	"testing"

	"example.com/cairn/internal/model/item"
)

func TestWhatAPersonSetOutlivesLaterWrites(t *testing.T) {
	const note, grown = "gas leak", `{"type": "LineString", "coordinates": [[9.9, 53.5], [10.1, 53.6]]}`
	gate, wider, block := item.PlaceAt(53.6, 9.9), over(53.5, 9.9, 53.6, 10.1), over(53.1, 9.1, 53.2, 9.2)
	join := func(point, extent item.Place) item.Place { point.Extent = extent.Extent; return point }
	none, onlyBlock := item.Place{}, Given{Place: join(item.Place{}, block)}
	type write struct {
		given Given
		body  string
		want  item.Place
	}
	for name, writes := range map[string][]write{
		"a note keeps its place":       {{Given{Place: gate}, note, gate}, {Given{}, "spreading", gate}, {Given{NoPlace: true}, note, none}, {Given{}, note, none}},
		"a note keeps its extent":      {{onlyBlock, note, block}, {Given{}, note, block}, {Given{Place: gate}, note, join(gate, block)}, {Given{NoExtent: true}, note, gate}},
		"a middle follows its extent":  {{Given{Place: join(none, wider)}, note, wider}, {onlyBlock, note, block}},
		"a point stays":                {{Given{Place: gate}, note, gate}, {onlyBlock, note, join(gate, block)}},
		"a layer follows its file":     {{Given{}, floodGeo, flood}, {Given{}, grown, wider}, {Given{}, point, quay}},
		"also after a bad export":      {{Given{}, floodGeo, flood}, {Given{}, floodGeo[:40], flood}, {Given{}, grown, wider}},
		"also after the page's edit":   {{Given{Place: join(flood, none)}, floodGeo, flood}, {Given{}, grown, wider}},
		"a removed extent stays so":    {{Given{NoExtent: true}, floodGeo, quay}, {Given{}, floodGeo, quay}, {Given{Place: flood}, floodGeo, flood}, {Given{}, grown, wider}},
		"a pinned layer still grows":   {{Given{Place: gate}, floodGeo, join(gate, flood)}, {Given{}, grown, join(gate, wider)}, {Given{}, floodGeo, join(gate, flood)}},
		"a corrected extent stands":    {{onlyBlock, floodGeo, join(flood, block)}, {Given{}, grown, join(wider, block)}},
		"a wrong layer stays put away": {{Given{Place: gate, NoExtent: true}, floodGeo, gate}, {Given{}, grown, gate}},
		"a corrected photo stands":     {{Given{Place: gate}, atQuay.jpeg(), gate}, {Given{}, atQuay.jpeg(), gate}},
		"a photo stays unplaced":       {{Given{NoPlace: true}, atQuay.jpeg(), none}, {Given{}, atQuay.jpeg(), none}},
		"a layer is placed again":      {{Given{NoPlace: true}, floodGeo, none}, {Given{}, grown, none}, {Given{Place: gate}, grown, join(gate, wider)}},
		"a photo brings its own":       {{Given{Place: gate}, barePhoto(), gate}, {Given{}, atQuay.jpeg(), quay}},
	} {
		var earlier Earlier
		for i, w := range writes {
			named := Of([]byte(w.body)).Place
			got := Choose(w.given, named, earlier)
			if !samePoint(got, w.want) || got.Extent != w.want.Extent {
				t.Errorf("%s: write %d has %+v, not %+v", name, i+1, got, w.want)
			}
			if earlier = (Earlier{Place: got, Body: []byte(w.body)}); Choose(w.given, named, earlier) != got {
				t.Errorf("%s: a repeat of write %d has another place", name, i+1)
			}
		}
	}
}
