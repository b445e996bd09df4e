package writing

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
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
	c.Type = item.WithBounds(c.Type, wr.boundsOf(c, i, restores))
}

// boundsOf returns what a new commit's marks leave unsaid of its record.
func (wr *Writer) boundsOf(c *item.Commit, i store.Index, restores *item.Commit) item.Bounds {
	e := wr.Store.Entry(i)
	_, _, isFollowUp := item.Followed(c.Name)
	switch {
	case isFollowUp && restores != nil:
		return item.BoundsOf(restores.Type)
	case isFollowUp: // it has its record's, if any
		return item.BoundsOf(c.Type)
	case c.IsRestored():
		return wr.restoredBounds(c, restores, e.Version)
	case e.Deleted:
		return item.BoundsOf(wr.Store.Type(i)).Then(e.Version)
	case e.Version != 0:
		return item.BoundsOf(wr.Store.Type(i))
	case item.BoundsOf(c.Type) != nil && c.Parent == 0 && c.Extra.Has(item.TagAfterUnmarked):
		// Its request asks for them, and is no repeat. So whatever a lost disk had under this name is another record.
		return item.Bounds{c.Version - 1}
	}
	return nil
}

// restoredBounds leave out all between the version that is brought back and the one that it goes over, unless those are known to be its edits.
func (wr *Writer) restoredBounds(c, restores *item.Commit, over item.Version) item.Bounds {
	last := item.SameAsOf(c.Type).Version
	bounds := item.Bounds{last - 1}
	if restores != nil {
		if last, bounds = restores.Version, item.BoundsOf(restores.Type); restores.Owner == wr.Identity.Device && (over == 0 || item.KinshipOf(c.Type) == item.AllKin) {
			return bounds
		}
		if bounds != nil && restores.Owner == wr.Identity.Device && wr.hasOnlyEdited(restores, over) {
			last = over
		}
		if bounds == nil && item.KinshipOf(restores.Type) == item.AllKin {
			bounds = item.Bounds{0}
		} else if bounds == nil {
			bounds = item.Bounds{item.RecordAfter(restores.Type, last)}
		}
	}
	if bounds.Cover(last) { // as only a commit that was made up can say
		return nil
	}
	return append(bounds, last, max(last, over))
}

// hasOnlyEdited reports whether this disk has signed each version from a commit up to its deletion over the one before, and none has begun another record.
// A restore over a standing version may be undoing an edit that was about somebody else.
func (wr *Writer) hasOnlyEdited(from *item.Commit, tip item.Version) bool {
	if i, known := wr.Store.Find(from.Key()); known {
		if bounds := item.BoundsOf(wr.Store.Type(i)); !wr.Store.Entry(i).Deleted || bounds != nil && !slices.Equal(bounds.Starts(), item.BoundsOf(from.Type).Starts()) {
			return false
		}
	}
	for tip > from.Version {
		r := wr.receipts.byVersion[holding.VersionID{Key: from.Key(), Version: tip}]
		if r == nil || r.created || !r.sawOver || r.over >= tip {
			return false
		}
		tip = r.over
	}
	return tip == from.Version
}

// noteFollowed keeps what a follow-up's first try has found, since another record may have that name by its repeat.
func (wr *Writer) noteFollowed(known *receipt, r Request) {
	owner, name, isFollowUp := item.Followed(r.Name)
	if !isFollowUp || known.follows || r.RepeatAfter > ageError {
		return
	}
	if i, listed := wr.Store.Find(item.KeyOf(owner, name)); listed {
		known.follows, known.followed = true, cmp.Or(item.SameAsOf(wr.Store.Type(i)).Version, wr.Store.Entry(i).Version)
	}
}
