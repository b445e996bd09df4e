package report

import (
	"testing"

	"example.com/cairn/internal/lab/record"
)

func TestFourHolders(t *testing.T) {
	const saved, end = 1000, 60_000
	// Each version is pinned on three devices at once. These say what the fourth does.
	fourths := [][]record.Holding{
		{{At: saved + pinnedWithinMs - 1, Pinned: true}},
		{{At: saved + pinnedWithinMs + 1, Pinned: true}},
		{{At: saved}}, // a copy
		{{At: saved, Pinned: true}, {At: saved + 1}},
	}
	w := must[*record.Writer](t)(record.NewWriter("", record.Setup{Devices: 4, RangeM: 150, Items: make([]record.Item, len(fourths))}))
	w.Positions(func(int) (x, y float64) { return 0, 0 })
	for i, fourth := range fourths {
		w.Op(record.Op{Kind: record.Write, Outcome: record.Saved, Item: int32(i), End: saved, Version: 2, Digest: 2})
		for device := range int32(3) {
			w.Holding(record.Holding{At: saved, Device: device, Item: int32(i), Version: 2, State: record.Serving, Pinned: true})
		}
		for _, h := range fourth {
			h.Device, h.Item, h.Version, h.State = 3, int32(i), 2, record.Serving
			w.Holding(h)
		}
	}
	if r := must[*Report](t)(Finish(w, record.Ending{End: end})); r.FourHolders != 0.25 || r.SavedVersions != 4 {
		t.Errorf("%g of %d", r.FourHolders, r.SavedVersions)
	}
}
