package report

import (
	"slices"
	"testing"

	"example.com/cairn/internal/lab/record"
)

// Eleven devices stand in a row, each one hop from the next. Device 0 writes twice, and the second write fails.
func TestUrgentCountsDevicesWithinEightHops(t *testing.T) {
	setup := record.Setup{Devices: 11, RangeM: 150, Items: make([]record.Item, 2), UrgentItems: []int32{1}}
	w := must[*record.Writer](t)(record.NewWriter("", setup))
	w.Positions(func(device int) (x, y float64) { return 100 * float64(device), 0 })
	for item := range int32(2) {
		w.Op(record.Op{Kind: record.Write, Outcome: record.Saved, Item: item, Start: 1000, End: 1100, Version: 1, Digest: 1})
		w.Op(record.Op{Kind: record.Write, Outcome: record.NotSaved, Item: item, Start: 20_000, End: 25_000, Digest: 2})
		for device := range int32(11) {
			w.Holding(record.Holding{At: record.Ms(1000 + 1000*device), Device: device, Item: item, Version: 1, State: record.Serving})
		}
	}
	w.Fault(record.Fault{At: 22_000, Kind: record.Kill, Device: 3})
	u := must[*Report](t)(Finish(w, record.Ending{End: 30_000})).Urgent
	if len(u.Writes) != 2 || u.Writes[0].Held != 5 || u.Writes[0].Devices != 8 || u.Writes[1].Held != 0 || u.Writes[1].Devices != 2 {
		t.Errorf("%+v", u.Writes)
	}
	if u.Reached != 0.5 || !slices.Equal(u.ReachedByHops, []float64{0.5, 0.5, 1, 1, 1, 0, 0, 0}) {
		t.Errorf("%+v", u)
	}
}
