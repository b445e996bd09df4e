package search

import (
	"fmt"
	"slices"
	"strings"

	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
)

// watchImages notes what an owner's disk has of its own items when it is wiped or put back.
func (g *game) watchImages() {
	g.onImage = map[int][]uint64{}
	next := g.OnFault
	g.OnFault = func(device int, kind string) {
		for n, it := range g.Items {
			if it.Owner == device && (kind == record.Rollback || kind == record.Wipe || kind == record.Become) {
				g.onImage[n] = g.Holds(device, n)
			} else if kind == record.Become { // that disk may sign for it
				delete(g.onImage, n)
			}
		}
		if next != nil {
			next(device, kind)
		}
	}
}

// wasOnImage is for a version that the checker takes for forgotten, though its owner's image had it. No report shows a pending body.
func (g *game) wasOnImage(f check.Finding) bool {
	names := func(version uint64) bool { return strings.Contains(f.Detail, fmt.Sprintf("version %d,", version)) }
	return f.Rule == "displaced-lost" && slices.ContainsFunc(g.onImage[int(f.Item)], names)
}
