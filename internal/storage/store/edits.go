package store

import (
	"hash/crc32"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// change records an entry that the log is behind with. Nearly all news is of edits, which take a quarter of a whole entry's bytes.
// What outdates a body that is held here does not rest on another record.
func (f *frameWriter) change(c *catalog, i Index) {
	e := c.Entry(i)
	if e.is(rewritten|unlinked|retired) || e.held != 0 || e.isProved() || c.IsChunk(i) {
		f.entry(c, i)
		return
	}
	w := f.record(recordEdit)
	w.Fixed(uint64(e.Key), 8)
	w.Fixed(uint64(c.LabelCheck(i)), 4)
	w.Uint(uint64(e.Version))
	w.Fixed(uint64(e.Hallmark), item.HallmarkBytes)
	w.Uint(uint64(e.Size))
	w.Uint(uint64(e.Packed))
	w.Int(int64(e.SavedAt))
	w.Int(int64(c.measuredAt(i)))
}

// replayEdit takes no version whose type or place was in a record that has been lost. The news brings both again.
func (c *catalog) replayEdit(r *wire.Reader) {
	key, labels := item.Key(r.Fixed(8)), uint32(r.Fixed(4))
	version, hallmark := item.Version(r.Uint(uint64(item.MaxUnsignedVersion))), item.Hallmark(r.Fixed(item.HallmarkBytes))
	size, packed := int(r.Uint(item.MaxLargeBytes)), int(r.Uint(item.MaxLargeBytes))
	savedAt, measuredAt := time.Duration(r.Int()), Guess(r.Int())
	if i, known := c.Find(key); known && r.OK() && version >= c.Entry(i).Version && labels == c.LabelCheck(i) {
		c.raise(i, version, hallmark, size, savedAt)
		c.NotePacked(i, packed)
		c.resumeAge(i, version, savedAt, measuredAt)
	}
}

// LabelCheck sums up an item's type and place.
func (c *catalog) LabelCheck(i Index) uint32 {
	c.scratch = c.scratch[:0]
	c.scratch.String(c.Type(i))
	writePlace(&c.scratch, c.Place(i))
	return crc32.Checksum(c.scratch, castagnoli)
}
