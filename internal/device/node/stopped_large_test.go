package node

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/noise"
)

func stagePhoto(d *Device) item.List {
	list, _, err := d.Stage("photo", bytes.NewReader(noise.Bytes(400_000)))
	return must(list, err)
}

// importWhileStopped has a folder take a file of maps, and then asks for all chunks of a photo.
func importWhileStopped(t *testing.T, id, signer *identity.Identity, dir string, maps int, photosOwner string, photo item.List) {
	t.Helper()
	d := must(OpenStopped(id, dir))
	defer d.Close()
	done := d.UseFile()
	for n := range maps {
		_, _ = d.Import(signer.Seal(item.Commit{Name: fmt.Sprint("maps/", n), Version: 5}, noise.Bytes(100_000)).Bytes, 0) // some may not fit
	}
	done()
	for _, chunk := range photo.Chunks {
		if _, err := d.Chunk(photosOwner, "photo", chunk); err != nil {
			t.Fatal(err)
		}
	}
}

// Bug 1487.
func TestAStoppedImportLeavesTheChunksOfAKeptPhoto(t *testing.T) {
	incident, dir := must(identity.NewIncident("flood", rand.Reader)), t.TempDir()
	base, ada := must(incident.Enroll("base", rand.Reader)), must(incident.Enroll("ada", rand.Reader))
	source, d := must(OpenStopped(base, t.TempDir())), must(Open(Config{Identity: ada, DataDir: dir, BudgetBytes: 2_000_000}))
	defer source.Close()
	photo := stagePhoto(source)
	must(d.Give(plan.Keep, core.Selection{Prefix: "photo"}, 0))
	must(d.Import(base.Seal(item.Commit{Name: "photo", Version: 5, Size: 400_000}, photo.Encode()).Bytes, 0))
	for _, chunk := range photo.Chunks {
		must(d.Import(must(source.Chunk("base", "photo", chunk)).Bytes, 0))
	}
	must(0, d.Close())
	importWhileStopped(t, ada, base, dir, 20, "base", photo)
}

// Bug 1488. Only the outbox names the chunks, and their item has been deleted before.
func TestAStoppedImportLeavesTheChunksOfAQueuedPhoto(t *testing.T) {
	incident, dir := must(identity.NewIncident("flood", rand.Reader)), t.TempDir()
	base, ada := must(incident.Enroll("base", rand.Reader)), must(incident.Enroll("ada", rand.Reader))
	d := must(Open(Config{Identity: ada, DataDir: dir}))
	must(d.Import(ada.Seal(item.Commit{Name: "photo", Version: 5, Deleted: true}, nil).Bytes, 0))
	photo := stagePhoto(d)
	must(0, d.Close())
	importWhileStopped(t, ada, base, dir, 1, "ada", photo)
}
