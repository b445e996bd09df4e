package api

import (
	"slices"

	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/apps/followup"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/whereabouts"
	"example.com/cairn/internal/model/item"
)

// deletedRecords gives the selection's records that are left only in their follow-ups, which are among listed or in the outbox.
func (g *gathering) deletedRecords(t threads, listed []core.Listed) (records []schema.Record) {
	names := each(listed, func(l core.Listed) string { return l.Name })
	for name := range t.waiting {
		names = append(names, name)
	}
	met := map[[2]string]bool{}
	for _, followUp := range names {
		owner, name, follows := item.Followed(item.Look(followUp))
		if !follows || met[[2]string{owner, name}] {
			continue
		}
		met[[2]string{owner, name}] = true
		for _, record := range g.deletedUnder(t, owner, name) {
			if g.selects(owner, name, whereabouts.FromDegrees(record.Place, nil)) {
				records = append(records, record)
			} else if record.Place == nil && g.selects(owner, name, g.selected.Near) {
				g.Unplaced++
			}
		}
	}
	return records
}

// withEnded returns the selection's deleted records that have no row. It adds a row for each that has a displaced version, or whose client has seen a status that the catalog lacks.
func (g *gathering) withEnded(t threads, rows []schema.Record) (all, ended []schema.Record) {
	hasRow := map[item.Key]bool{}
	for i, r := range rows {
		hasRow[recordKey(r.Owner, r.Name)] = true
		g.disputeByDisplaced(t, &rows[i])
	}
	query := core.Query{Contains: schema.RecordHint, Owner: g.selected.Owner, WithDeleted: true}
	if g.request.query.Has("name") {
		query.Prefix = g.selected.Prefix
	}
	// Nothing here says where it was, so it may be in any area.
	for _, l := range g.listPages(query, func(l core.Listed) bool {
		return (l.Deleted || len(t.waiting) > 0) && g.selects(l.Owner, l.Name, g.selected.Near)
	}).Items {
		kind, _, isRecord := board.KindOf(l.Name)
		if !isRecord || hasRow[recordKey(l.Owner, l.Name)] {
			continue
		}
		if last := t.standing(l.Owner, l.Name); last.Gone {
			if record, _ := g.deletedRecord(kind, last, l, board.Part{}, l.Place); record.Outdated || l.Displaced != 0 {
				rows, g.Level = append(rows, record), g.Level && !record.Outdated
			} else {
				ended = append(ended, record)
			}
		}
	}
	return rows, ended
}

// deletedUnder gives the rows for what follow-ups keep of a name's deleted records, the latest first, even if a new one has taken it.
func (g *gathering) deletedUnder(t threads, owner, name string) []schema.Record {
	rows, _ := g.formerUnder(t, owner, name)
	return rows
}

// disputeByDisplaced adds to a record what was said of a version that its owner has written over unseen.
func (g *gathering) disputeByDisplaced(t threads, record *schema.Record) {
	if g.device.Entry(record.Owner, record.Name).Displaced == 0 || record.Problem != nil && record.Problem.Reason == schema.ReasonDeleted {
		return
	}
	if _, said := g.formerUnder(t, record.Owner, record.Name); said != nil && said.Status != record.Present.Status {
		record.Disputes = append(record.Disputes, *said)
	}
}

// formerUnder also gives the status of a displaced version that has no row. That may be the record that stands, unless it is somewhere else.
func (g *gathering) formerUnder(t threads, owner, name string) (rows []schema.Record, displaced *schema.Claim) {
	kind, _, isRecord := board.KindOf(name)
	if !isRecord {
		return nil, nil
	}
	last, listed := t.standing(owner, name), g.device.Entry(owner, name)
	if !last.Gone && last.After == 0 && last.Bounds == nil {
		return nil, nil
	}
	thread := slices.DeleteFunc(t.followUps(last), func(f schema.FollowUp) bool {
		return !last.Gone && (f.Counts || f.Subject == schema.SubjectNewer)
	})
	deleted, formers := t.deletionOf(owner, name, listed), item.FormersOf(listed.Type)
	for i, part := range board.Parted(thread, last.Bounds, t.boundsOf) {
		isDisplaced := i == 0 && !last.Gone && part.After < listed.Displaced // nobody has deleted it
		var lastPlace item.Place
		switch at := slices.IndexFunc(formers, func(f item.Former) bool { return f.After == part.After }); {
		case isDisplaced:
		case i == 0 && deleted != nil && part.After >= deleted.After:
			lastPlace = deleted.Place
		case at >= 0:
			lastPlace = formers[at].Place
		}
		record, stays := g.deletedRecord(kind, last, listed, part, lastPlace)
		if isDisplaced {
			var said schema.Record
			board.Judge(&said, kind, schema.Claim{}, part.Thread)
			record.Disputes = slices.DeleteFunc(record.Disputes, func(c schema.Claim) bool { return c.Status == schema.ReasonDeleted })
			isElsewhere := record.Place != nil && whereabouts.FromDegrees(record.Place, nil) != listed.Place
			if stays = stays && said.Open && isElsewhere; !stays && said.Present.Status != "" {
				displaced = &said.Present
			}
		}
		if stays {
			rows = append(rows, record)
		}
	}
	return rows, displaced
}

// deletionOf returns what the deletion of a name's last saved record says, or nil if that stands. A new record may wait behind it.
func (t threads) deletionOf(owner, name string, listed core.Listed) *item.Former {
	if listed.Deleted {
		return new(item.FormerOf(listed.Type, listed.Place))
	}
	for _, entry := range t.waitingFor(owner, name) {
		if entry.Write.Delete {
			return new(item.FormerOf(entry.Write.Type, entry.Write.Place))
		}
	}
	return nil
}

func (t threads) boundsOf(f schema.FollowUp) item.Bounds {
	if f.Item != nil {
		return item.BoundsOf(t.device.Entry(f.Item.Owner, f.Item.Name).Type)
	}
	for _, entry := range t.waitingFor(f.Queued.Owner, f.Queued.Name) {
		if entry.ID == f.Queued.ID {
			return item.BoundsOf(entry.Write.Type)
		}
	}
	return nil
}

// deletedRecord takes what stands in the record's place, with the outbox and without.
func (g *gathering) deletedRecord(kind schema.Kind, last followup.Entry, listed core.Listed, part board.Part, lastPlace item.Place) (record schema.Record, stays bool) {
	it, thread := itemJSON(listed), part.Thread
	it.FollowUps = schema.FollowUpsOf(thread)
	record = schema.Record{
		Item: &it, Owner: it.Owner, Name: it.Name, After: uint64(part.After), About: uint64(part.About),
		Problem: &schema.Problem{Reason: schema.ReasonDeleted, Detail: "Its owner has deleted it, so only its follow-ups are left."},
	}
	if placed := placedFollowUp(record); placed != nil {
		record.Place = placed.Place
	}
	if lastPlace.Known { // a follow-up has the place that it had then
		record.Place = placeJSON(lastPlace)
	}
	g.judge(&record, schema.Claim{}, thread)
	deletion := schema.Claim{By: it.Owner, AgeMs: last.Age.Milliseconds(), AgeAtLeast: last.AgeAtLeast || !last.Gone, Waiting: last.Version == 0}
	stays = it.Version != 0 && board.Outlasts(&record, kind, deletion, thread)
	return record, stays
}

// markerOf returns the follow-up that stands for a deleted record on a map, at that record's place, or nil.
func markerOf(record schema.Record) *schema.Item {
	kind, _, _ := board.KindOf(record.Name)
	for _, f := range record.FollowUps() {
		if f.Counts && f.Item != nil && kind.HasStatus(f.Label) {
			return f.Item
		}
	}
	return placedFollowUp(record)
}

// placedFollowUp returns the latest of a record's follow-ups that has a place, or nil.
func placedFollowUp(record schema.Record) *schema.Item {
	for _, f := range record.FollowUps() {
		if f.Counts && f.Item != nil && f.Item.Place != nil {
			return f.Item
		}
	}
	return nil
}

// recordShownBy returns the deleted record that a follow-up stands for.
func (g *gathering) recordShownBy(t threads, l core.Listed) (schema.Record, bool) {
	owner, name, _ := item.Followed(l.Name)
	for _, record := range g.deletedUnder(t, owner, name) {
		if marker := markerOf(record); marker != nil && marker.Owner == l.Owner && marker.Name == l.Name {
			return record, true
		}
	}
	return schema.Record{}, false
}
