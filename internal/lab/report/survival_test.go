package report

import (
	"testing"

	"example.com/cairn/internal/lab/record"
)

// Devices 0 and 1 stop, and 2 and 3 run on.
func TestSurvival(t *testing.T) {
	const stop, end = 400_000, 700_000
	versions := []struct {
		owner   int32
		saved   record.Ms
		holders []int32
	}{
		{0, 1000, []int32{0, 1}}, {0, 0, []int32{0, 1}}, {0, stop - exposedMs, []int32{0, 1}}, // gone
		{0, 1000, []int32{0, 2}}, {0, 1000, []int32{0, 2, 3}},
		{2, 1000, []int32{1, 2}}, // its owner runs
	}
	var items []record.Item
	for _, v := range versions {
		items = append(items, record.Item{Owner: v.owner})
	}
	w := must[*record.Writer](t)(record.NewWriter("", record.Setup{Devices: 4, RangeM: 150, Items: items}))
	w.Positions(func(int) (x, y float64) { return 0, 0 })
	for device := range int32(2) {
		w.Fault(record.Fault{At: stop, Kind: record.Kill, Device: device})
	}
	for i, v := range versions {
		w.Op(record.Op{Kind: record.Write, Outcome: record.Saved, Device: v.owner, Item: int32(i), End: v.saved, Version: 2, Digest: 2})
		w.Body(record.Body{Device: 3, Item: int32(i), Version: 1, Digest: 1}) // an older version is no help
		for _, device := range v.holders {
			w.Body(record.Body{Device: device, Item: int32(i), Version: 2, Digest: 2})
		}
	}
	want := Survival{Versions: 5, Gone: 3, OneHolder: 1, Settled: 3, SettledGone: 1}
	if r := must[*Report](t)(Finish(w, record.Ending{End: end, Inspected: true})); r.Survival != want {
		t.Errorf("%+v", r.Survival)
	}
}
