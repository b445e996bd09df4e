package writing

import (
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// markRecord has a new commit say where its record began. An edit carries on the record that it replaces.
// A write over a deletion begins another, and so does an old version that is restored over a later one.
func (wr *Writer) markRecord(c *item.Commit, i store.Index, restores, tip *item.Commit) {
	e := wr.Store.Entry(i)
	after, kinship := item.RecordAfter(wr.Store.Type(i), e.Version), item.KinshipOf(wr.Store.Type(i))
	if kinship == item.KinOfRestored && item.SameAsOf(c.Type).Version != item.SameAsOf(wr.Store.Type(i)).Version {
		kinship = item.NoKin // an edit does not say which version was restored
	}
	if e.Version == 0 || e.Deleted || c.Restore.Overwrites {
		after, kinship = e.Version, item.NoKin
	}
	if restores != nil {
		after, kinship = max(after, item.RecordAfter(restores.Type, restores.Version)), item.KinshipOf(restores.Type)
		if item.RecordAfter(restores.Type, restores.Version) == 0 {
			kinship = item.AllKin
		}
		follows := e.Version == 0 || e.Version == restores.Version || tip != nil && tip.Version == e.Version && tip.Deleted && tip.Parent == restores.Version
		if !follows {
			kinship = min(kinship, item.KinOfRestored)
		}
	}
	c.Type = item.MarkKinship(item.MarkRecord(c.Type, after), kinship)
}
