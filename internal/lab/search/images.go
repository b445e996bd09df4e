package search

import (
	"fmt"
	"slices"
	"strings"

	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// onImage is a body that was pending on a disk when that was put back.
type onImage struct {
	store.BodyFile
	device    int
	successor item.Version // that the disk has had pending beside it, or 0
}

func (g *game) watchImages() {
	next := g.OnFault
	g.OnFault = func(device int, kind string) {
		if kind == record.Rollback || kind == record.Wipe || kind == record.Become {
			g.onImages = slices.DeleteFunc(g.onImages, func(b *onImage) bool { return b.device == device })
			files, _ := store.BodyFiles(g.Disk(device)) // a fake disk always lists
			for _, f := range files {
				if n, known := g.ItemOf(f.Key); known && f.Role == store.Pending && g.Items[n].Owner == device {
					g.onImages = append(g.onImages, &onImage{BodyFile: f, device: device})
				}
			}
		}
		if next != nil {
			next(device, kind)
		}
	}
}

// followImages notes those bodies whose disk has signed a successor while it had them, and has then pinned that.
func (g *game) followImages() {
	g.onImages = slices.DeleteFunc(g.onImages, func(b *onImage) bool {
		files, _ := store.BodyFiles(g.Disk(b.device))
		replaced, undecided := b.follow(files)
		if replaced {
			g.replaced = append(g.replaced, b.BodyFile)
		}
		return !undecided
	})
}

func (b *onImage) follow(files []store.BodyFile) (replaced, undecided bool) {
	roles := map[item.Version]store.Role{}
	for _, f := range files {
		if f.Key == b.Key {
			roles[f.Version] = f.Role
		}
	}
	if b.successor != 0 && roles[b.successor] == store.Pinned {
		return true, false
	}
	for version, role := range roles {
		if role == store.Pending && version > b.Version && roles[b.Version] == store.Pending {
			b.successor = max(b.successor, version)
		}
	}
	return false, roles[b.Version] == store.Pending || roles[b.successor] == store.Pending
}

// wasOnImage is for a version that the checker takes for forgotten, though its owner has replaced it knowingly. No report shows a pending body.
func (g *game) wasOnImage(f check.Finding) bool {
	return f.Rule == "displaced-lost" && slices.ContainsFunc(g.replaced, func(file store.BodyFile) bool {
		n, _ := g.ItemOf(file.Key)
		return n == int(f.Item) && strings.Contains(f.Detail, fmt.Sprintf("version %d,", file.Version))
	})
}
