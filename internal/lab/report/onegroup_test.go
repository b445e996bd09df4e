package report

import (
	"testing"

	"example.com/cairn/internal/lab/record"
)

// Devices 0 to 2 are a group, in which 0 and 2 do not hear each other. Device 3 is another, and 4 does not answer.
func TestOneGroup(t *testing.T) {
	const end = 700_000
	versions := []struct {
		saved   record.Ms
		holders []int32
	}{
		{1000, []int32{0, 1}}, {1000, []int32{0, 2}}, {1000, []int32{0, 4}}, // in one group
		{1000, []int32{0, 1, 3}},
		{0, []int32{0, 1}}, {end - settleMs, []int32{0, 1}}, // not counted
	}
	w := must[*record.Writer](t)(record.NewWriter("", record.Setup{Devices: 5, RangeM: 150, Items: make([]record.Item, len(versions))}))
	w.Positions(func(int) (x, y float64) { return 0, 0 })
	for device, members := range [][]int32{{0, 1}, {0, 1, 2}, {1, 2}, {3}} {
		for _, member := range members {
			w.Member(record.Member{Device: int32(device), Member: member})
		}
	}
	for i, v := range versions {
		w.Op(record.Op{Kind: record.Write, Outcome: record.Saved, Item: int32(i), End: v.saved, Version: 2, Digest: 2})
		w.Body(record.Body{Device: 3, Item: int32(i), Version: 1, Digest: 1}) // an older version is no help
		for _, device := range v.holders {
			w.Body(record.Body{Device: device, Item: int32(i), Version: 2, Digest: 2})
		}
	}
	if r := must[*Report](t)(Finish(w, record.Ending{End: end})); r.OneGroup != 0.75 || r.SettledVersions != 4 {
		t.Errorf("%g of %d", r.OneGroup, r.SettledVersions)
	}
}
