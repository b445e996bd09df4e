package sim

import (
	"slices"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
)

// The checker takes a version that has come over the air for sound. But a large one's list can come alone,
// and join chunks that were on the disk. So damage to one of those is recorded again, if it is still there.

// noteSpoiltChunk comes before the damage, which may hit the chunk's name.
func (d *device) noteSpoiltChunk(folder disk.FS, file store.BodyFile) {
	if chunk := d.readSound(folder, file); chunk != nil {
		if d.spoilt == nil {
			d.spoilt = map[item.Key]item.Key{}
		}
		d.spoilt[file.Key], _, _ = item.ParseChunkName(chunk.Name)
	}
}

func (s *Sim) recordLastingDamage(d *device, holdings []core.Holding) {
	for _, h := range holdings {
		if i, known := s.ItemOf(h.Key); known && h.Fetched && len(d.spoilt) > 0 && d.hasSpoiltChunk(h.Key) {
			s.played(d, record.Damage, float64(i))
		}
	}
}

func (d *device) hasSpoiltChunk(of item.Key) bool {
	folder, _ := store.Unbundled(d.disk) // a fake disk always lists
	files, _ := store.BodyFiles(folder)
	return slices.ContainsFunc(files, func(file store.BodyFile) bool {
		return d.spoilt[file.Key] == of && d.readSound(folder, file) == nil
	})
}

// readSound returns nil for a file that is damaged.
func (d *device) readSound(folder disk.FS, file store.BodyFile) *item.Sealed {
	data, _ := folder.ReadFile(file.Name) // no bytes do not parse
	if sealed, err := item.Parse(data); err == nil && d.identity.Verify(sealed) == nil {
		return sealed
	}
	return nil
}
