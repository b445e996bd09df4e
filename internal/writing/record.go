package writing

import (
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// markRecord has a new commit say where its record began. An edit carries on the record that it replaces.
// A write over a deletion begins another, and so does an old version that is restored over a later one.
func (wr *Writer) markRecord(c *item.Commit, i store.Index, restores *item.Commit) {
	e := wr.Store.Entry(i)
	after := item.RecordAfter(wr.Store.Type(i), e.Version)
	if e.Version == 0 || e.Deleted || c.Restore.Overwrites {
		after = e.Version
	}
	if restores != nil {
		after = max(after, item.RecordAfter(restores.Type, restores.Version))
	}
	c.Type = item.MarkRecord(c.Type, after)
}
