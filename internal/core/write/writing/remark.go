package writing

import (
	"slices"

	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// withRemark adds to the type of a record or a status what the board cannot work out later. A restore has other numbers and ages, and so gets none.
func (wr *Writer) withRemark(c *item.Commit, i store.Index, w *write) string {
	owner, name, isFollowUp := item.Followed(c.Name)
	switch {
	case !item.IsOnBoard(c.Name) || c.IsRestored():
		return c.Type
	case !isFollowUp:
		return item.WithFormers(c.Type, wr.formers(i))
	case item.SameAsOf(c.Type).Version != 0: // it was said when that one was
		if since, measured := item.SinceAbout(wr.Store.Type(i)); measured && wr.sameButForUrgency(w).Version != 0 {
			return item.WithSinceAbout(c.Type, since)
		}
		return c.Type
	}
	about, _ := item.About(c.Type)
	_, saysWhatItSaw := item.Parameter(c.Type, "saw")
	record, listed := wr.Store.Find(item.KeyOf(owner, name))
	if !listed || !saysWhatItSaw || about == 0 || w.timing.Trust != history.Measured || wr.Store.Guess(record) != store.Measured {
		return c.Type
	}
	if e := wr.Store.Entry(record); e.Version == about && e.SavedAt <= w.timing.At {
		return item.WithSinceAbout(c.Type, w.timing.At-e.SavedAt)
	}
	return c.Type
}

// formers returns where the deleted records of a name were, which the version that is replaced may be the last to say.
func (wr *Writer) formers(i store.Index) []item.Former {
	e, storedType := wr.Store.Entry(i), wr.Store.Type(i)
	if e.Version == 0 {
		return nil
	}
	formers := item.FormersOf(storedType)
	if deleted := item.FormerOf(storedType, wr.Store.Place(i)); e.Deleted && deleted.Place.Known {
		formers = slices.DeleteFunc(formers, func(f item.Former) bool { return f.After == deleted.After })
		return append([]item.Former{deleted}, formers...)
	}
	return formers
}
