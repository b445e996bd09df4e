package search

import (
	"slices"

	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/store"
)

// aftermath follows a wide plan's calm. Owners settle their conflicts, batteries run low, and there is a second calm.
func (g *game) aftermath() {
	g.settleConflicts()
	if len(g.settled)+len(g.plan.Fading) == 0 {
		return
	}
	for device, path := range g.Movement { // a device hands over only to those in reach
		place := path[len(path)-1].Point
		place.X = 5 * float64(device)
		g.Place(device, place)
	}
	for _, device := range g.plan.Fading {
		g.Inject(scenario.Fault{Kind: scenario.LowBattery, Device: device, Arg: 600})
	}
	g.RunFor(calm)
	g.checkHandedOver()
}

func (g *game) settleConflicts() {
	for n := range g.audited {
		if owner := g.Items[n].Owner; g.Await(g.Read(0, owner, n)).ReadResult.Conflict {
			g.settled[n] = g.Await(g.Write(0, owner, n, 16)).Outcome == record.Saved
		}
	}
}

// checkHandedOver makes sure that two devices with charge keep each highest version that a low one does.
func (g *game) checkHandedOver() {
	highest, keepers := make([]uint64, len(g.Items)), make([][]int, len(g.Items))
	for device := range g.running {
		folder, _ := store.Unbundled(g.Disk(device)) // a fake disk always lists
		files, _ := store.BodyFiles(folder)
		for _, file := range files {
			n, isItem := g.ItemOf(file.Key)
			if version := uint64(file.Version); isItem && file.Role == store.Pinned && version >= highest[n] {
				if version > highest[n] {
					highest[n], keepers[n] = version, nil
				}
				keepers[n] = append(keepers[n], device)
			}
		}
	}
	fading := func(device int) bool { return slices.Contains(g.plan.Fading, device) }
	for n, all := range keepers {
		charged := slices.DeleteFunc(slices.Compact(slices.Clone(all)), fading)
		if low := slices.IndexFunc(all, fading); low >= 0 && len(charged) < 2 && g.hasWhole(all[low], n) {
			g.flag(check.Survives, "not-handed-over", all[low], n, "its battery has been low for %v, and of those with charge only %v keep version %d", calm, charged, highest[n])
		}
	}
}

// hasWhole reports whether a device can read an item by itself. A pinned file may be damaged, or a list whose chunks are all lost.
func (g *game) hasWhole(device, item int) bool {
	call := g.Read(0, device, item)
	call.ReadRequest.Wait = 0
	return g.Await(call).Served()
}
