package api

import (
	"cmp"
	"net/http"
	"path"
	"slices"
	"strconv"
	"time"

	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/apps/followup"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/model/item"
)

// threadDevice is what threads ask of a Device.
type threadDevice interface {
	FollowUps(owner, name string) []core.Listed
	Entry(owner, name string) core.Listed
}

// threads gathers follow-ups and their records for one answer, from the catalog and the outbox.
type threads struct {
	*Server
	waiting, following map[string][]outbox.Entry // by how their name looks; by how their record's does
}

func (s *Server) threads() threads {
	t := threads{s, map[string][]outbox.Entry{}, map[string][]outbox.Entry{}}
	for _, entry := range s.outbox.List() {
		look := item.Look(entry.Write.Name)
		if !entry.Refused() {
			t.waiting[look] = append(t.waiting[look], entry)
		}
		if _, record, follows := item.Followed(look); follows {
			t.following[record] = append(t.following[record], entry)
		}
	}
	return t
}

// itemJSON gives an entry of the catalog with its thread.
func (t threads) itemJSON(l core.Listed) schema.Item {
	listed := itemJSON(l)
	listed.Ended = listed.Urgent && t.standingOf(l).ended
	if !l.Threadless || len(t.following) > 0 {
		listed.Thread = t.of(listedEntry(l), item.IsUrgent(l.Type))
	}
	return listed
}

// queuedJSON gives a queued write with its thread.
func (t threads) queuedJSON(entry outbox.Entry) schema.QueuedWrite {
	queued := t.Server.queuedJSON(entry)
	record := t.queuedEntry(queued)
	last := t.standing(queued.Owner, queued.Name)
	record.After, record.Kinship, record.Bounds, record.BeganAt = last.After, last.Kinship, last.Bounds, last.BeganAt
	queued.Thread = t.of(record, queued.Urgent)
	return queued
}

// toUnknown gives the follow-ups that have come ahead of their record.
func (t threads) toUnknown(owner, name string) []schema.FollowUp {
	return t.followUps(followup.Entry{Owner: owner, Name: name, Gone: true})
}

// describe tells a reader that there is more to know of an item.
func (t threads) describe(header http.Header, c *item.Commit) {
	if all := t.followUps(followup.Entry{Owner: c.Owner, Name: c.Name, SameAs: item.SameAsOf(c.Type), Bounds: item.BoundsOf(c.Type)}); len(all) > 0 {
		header.Set(schema.HeaderFollowUps, strconv.Itoa(len(all)))
	}
}

func (t threads) of(entry followup.Entry, isUrgent bool) schema.Thread {
	thread := schema.Thread{FollowUps: schema.FollowUpsOf(t.followUps(entry))}
	if owner, name, follows := item.Followed(entry.Name); follows {
		record := t.standing(owner, name)
		thread.Bearing = new(followup.Judge(entry, record))
		thread.Bearing.RecordVersion, thread.Bearing.LeftBehind = uint64(record.Version), t.isLeftBehind(entry, isUrgent)
	}
	return thread
}

func (t threads) followUps(record followup.Entry) (thread []schema.FollowUp) {
	var candidates []followup.Entry
	var shown []schema.FollowUp
	for _, entry := range t.following[item.Look(record.Name)] {
		queued := t.Server.queuedJSON(entry)
		candidates, shown = append(candidates, t.queuedEntry(queued)), append(shown, schema.FollowUp{Queued: &queued})
	}
	owner, mayBeRestored := record.Owner, record.SameAs.Version != 0 || len(record.Bounds) > 1
	if mayBeRestored { // and so have the follow-ups of another owner's
		owner = ""
	}
	for _, l := range t.device.FollowUps(owner, record.Name) {
		if saved := listedEntry(l); !saved.Gone {
			if owner, name, _ := item.Followed(l.Name); mayBeRestored {
				named := t.device.Entry(owner, name)
				saved.Named, saved.NamedFirst = named.Version, cmp.Or(item.SameAsOf(named.Type).Version, named.Version)
			}
			saved.Gone = len(t.waitingFor(l.Owner, l.Name)) > 0
			candidates, shown = append(candidates, saved), append(shown, schema.FollowUp{Item: new(itemJSON(l))})
		}
	}
	for _, judged := range followup.Thread(record, candidates) {
		f := shown[judged.Index]
		_, f.Label = path.Split(candidates[judged.Index].Name)
		f.Bearing, f.Latest = judged.Bearing, judged.Latest
		thread = append(thread, f)
	}
	return thread
}

// standing returns the last thing written under a name: a write that waits, or else the catalog's entry.
func (t threads) standing(owner, name string) followup.Entry {
	record := listedEntry(t.device.Entry(owner, name))
	waiting := t.waitingFor(owner, name)
	if len(waiting) == 0 {
		return record
	}
	after, began, gone := record.After, waiting[0].ID, record.Gone
	for _, entry := range waiting {
		if gone {
			began = entry.ID
		}
		if gone || entry.Write.Delete {
			after = item.MaxVersion // it is a new record, of which no version is saved
		}
		gone = entry.Write.Delete
	}
	kinship, bounds := item.NoKin, record.Bounds
	if after != record.After {
		bounds = nil
	} else if record.Kinship == item.AllKin {
		kinship = item.AllKin
	}
	record = t.queuedEntry(t.Server.queuedJSON(waiting[len(waiting)-1]))
	record.After, record.Kinship, record.Bounds, record.BeganAt = after, kinship, bounds, began
	return record
}

// changes reports whether a write in the outbox will change an item or, if that is a record, its status.
func (t threads) changes(l core.Listed) bool {
	kind, _, isRecord := board.KindOf(l.Name)
	return len(t.waitingFor(l.Owner, l.Name)) > 0 || isRecord && slices.ContainsFunc(t.following[item.Look(l.Name)], func(entry outbox.Entry) bool {
		owner, _, _ := item.Followed(entry.Write.Name)
		return !entry.Refused() && item.Look(owner) == item.Look(l.Owner) && kind.HasStatus(path.Base(entry.Write.Name))
	})
}

func (t threads) waitingFor(owner, name string) []outbox.Entry {
	if item.Look(owner) != item.Look(t.device.Identity().Device) {
		return nil
	}
	return t.waiting[item.Look(name)]
}

func listedEntry(l core.Listed) followup.Entry {
	kinship, bounds := item.KinshipOf(l.Type), item.BoundsOf(l.Type)
	if l.Displaced != 0 {
		kinship = item.NoKin
	}
	if len(bounds) > 0 && l.Displaced > slices.Max(bounds.Starts()) {
		bounds = nil
	}
	return followup.Entry{
		Kinship: kinship, Bounds: bounds, Owner: l.Owner, Name: l.Name, Type: item.MediaType(l.Type), Version: l.Version, SameAs: item.SameAsOf(l.Type),
		After: max(item.RecordAfter(l.Type, l.Version), l.Displaced), // what its owner never saw, it has not edited
		Age:   l.Age, AgeAtLeast: l.AgeAtLeast, Gone: l.Deleted || l.Version == 0,
	}
}

func (t threads) queuedEntry(q schema.QueuedWrite) followup.Entry {
	entry := followup.Entry{
		Owner: q.Owner, Name: q.Name, Type: q.Type, Age: time.Duration(q.AgeMs) * time.Millisecond, AgeAtLeast: q.AgeAtLeast,
		OutboxID: q.ID, Gone: q.Delete || q.State != schema.StateWaiting,
	}
	if q.SameAs != nil {
		entry.SameAs = item.SameAs{Version: item.Version(q.SameAs.Version), Earlier: time.Duration(q.SameAs.EarlierMs) * time.Millisecond}
	}
	if owner, name, _ := item.Followed(q.Name); q.FollowsQueued {
		entry.OfWaiting = len(t.waitingFor(owner, name)) > 0
	}
	return entry
}
