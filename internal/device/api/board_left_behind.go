package api

import (
	"path"
	"slices"

	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/apps/followup"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// isLeftBehind reports whether a follow-up to a record would show something on a map where the board has nothing.
// It has the place that its record had then, and that may have moved or gone since.
func (t threads) isLeftBehind(f followup.Entry, isUrgent bool) bool {
	owner, name, _ := item.Followed(f.Name)
	kind, _, isRecord := board.KindOf(name)
	if !isRecord {
		return false
	}
	record, listed := t.standing(owner, name), t.device.Entry(owner, name)
	bearing, isStatus := followup.Judge(f, record), kind.HasStatus(path.Base(f.Name))
	about, named := item.About(f.Type)
	switch {
	case bearing.Counts && !record.Gone:
		if waiting := t.waitingFor(owner, name); len(waiting) > 0 {
			listed.Place = waiting[len(waiting)-1].Write.Place
		}
		return bearing.Subject != schema.SubjectCurrent && listed.Place.Known && !isUrgent
	case !isStatus, about > listed.Version: // it is news in itself, or has come ahead of its record
		return false
	case listed.Version == 0: // its record never left the outbox, unless another device has written it without saying which it saw
		return named || item.Look(f.Owner) == item.Look(owner)
	}
	isThis := func(owner, name string) bool { return owner == f.Owner && name == f.Name }
	return !slices.ContainsFunc((&gathering{Server: t.Server}).deletedUnder(t, owner, name), func(row schema.Record) bool {
		if marker := markerOf(row); marker != nil {
			return isThis(marker.Owner, marker.Name) && (marker.Place == nil || *marker.Place == *row.Place)
		}
		return slices.ContainsFunc(row.FollowUps(), func(word schema.FollowUp) bool {
			return word.Counts && word.Queued != nil && isThis(word.Queued.Owner, word.Queued.Name)
		})
	})
}
