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
	for _, r := range rows {
		hasRow[recordKey(r.Owner, r.Name)] = true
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
			if record, _ := g.deletedRecord(kind, last, l, board.Part{}); record.Outdated || l.Displaced != 0 {
				rows, g.Level = append(rows, record), g.Level && !record.Outdated
			} else {
				ended = append(ended, record)
			}
		}
	}
	return rows, ended
}

// deletedUnder gives what follow-ups keep of a name's deleted records, the latest first, even if a new one has taken it.
func (g *gathering) deletedUnder(t threads, owner, name string) (records []schema.Record) {
	kind, _, isRecord := board.KindOf(name)
	if !isRecord {
		return nil
	}
	last := t.standing(owner, name)
	if !last.Gone && last.After == 0 && last.Bounds == nil {
		return nil
	}
	thread := slices.DeleteFunc(t.followUps(last), func(f schema.FollowUp) bool {
		return !last.Gone && (f.Counts || f.Subject == schema.SubjectNewer)
	})
	for _, part := range board.Parted(thread, last.Bounds, t.boundsOf) {
		if record, stays := g.deletedRecord(kind, last, g.device.Entry(owner, name), part); stays {
			records = append(records, record)
		}
	}
	return records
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
func (g *gathering) deletedRecord(kind schema.Kind, last followup.Entry, listed core.Listed, part board.Part) (record schema.Record, stays bool) {
	it, thread := itemJSON(listed), part.Thread
	it.FollowUps = schema.FollowUpsOf(thread)
	record = schema.Record{
		Item: &it, Owner: it.Owner, Name: it.Name, After: uint64(part.After), About: uint64(part.About),
		Problem: &schema.Problem{Reason: schema.ReasonDeleted, Detail: "Its owner has deleted it, so only its follow-ups are left."},
	}
	if placed := placedFollowUp(record); placed != nil {
		record.Place = placed.Place
	}
	g.judge(&record, schema.Claim{}, thread)
	deletion := schema.Claim{By: it.Owner, AgeMs: last.Age.Milliseconds(), AgeAtLeast: last.AgeAtLeast || !last.Gone, Waiting: last.Version == 0}
	stays = it.Version != 0 && board.Outlasts(&record, kind, deletion, thread)
	return record, stays
}

// placedFollowUp returns the follow-up that stands for a deleted record on a map, or nil. A deletion has no place.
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
		if placed := placedFollowUp(record); placed != nil && placed.Owner == l.Owner && placed.Name == l.Name {
			return record, true
		}
	}
	return schema.Record{}, false
}
