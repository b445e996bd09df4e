package search

import (
	"fmt"
	"slices"
	"strings"

	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/store"
)

// image is a disk that a device has been given.
type image struct {
	at      record.Ms
	device  int
	twin    bool
	pending []store.BodyFile
}

func (g *game) watchImages() {
	next := g.OnFault
	g.OnFault = func(device int, kind string) {
		if kind == record.Rollback || kind == record.Wipe || kind == record.Become {
			files, _ := store.BodyFiles(g.Disk(device)) // a fake disk always lists
			pending := slices.DeleteFunc(files, func(f store.BodyFile) bool { return f.Role != store.Pending })
			g.images = append(g.images, image{record.MsOf(g.Now()), device, kind == record.Become, pending})
		}
		if next != nil {
			next(device, kind)
		}
	}
}

// wasOnImage is for a version that the checker takes for forgotten, though it was pending on the very disk that replaced it.
// No report shows a pending body.
func (g *game) wasOnImage(f check.Finding) bool {
	if f.Rule != "displaced-lost" {
		return false
	}
	for _, last := range slices.Backward(g.images) {
		if last.at <= f.At && (last.twin || last.device == g.Items[f.Item].Owner) {
			return slices.ContainsFunc(last.pending, func(file store.BodyFile) bool {
				n, known := g.ItemOf(file.Key)
				return known && n == int(f.Item) && strings.Contains(f.Detail, fmt.Sprintf("version %d,", file.Version))
			})
		}
	}
	return false
}
