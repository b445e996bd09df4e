package api

import (
	"slices"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/board"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/whereabouts"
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
		switch record, stays := g.deletedRecord(t, owner, name); {
		case stays && g.selects(owner, name, whereabouts.FromDegrees(record.Place, nil)):
			records = append(records, record)
		case stays && record.Place == nil && g.selects(owner, name, g.selected.Near):
			g.Unplaced++
		}
	}
	return records
}

// deletedRecord gives what follow-ups keep of a deleted record, even if a new one has taken its name.
func (g *gathering) deletedRecord(t threads, owner, name string) (record schema.Record, stays bool) {
	kind, _, isRecord := board.KindOf(name)
	if !isRecord {
		return record, false
	}
	last := t.standing(owner, name)
	if !last.Gone && last.After == 0 {
		return record, false
	}
	it := itemJSON(g.device.Entry(owner, name))
	thread := slices.DeleteFunc(t.followUps(last), func(f schema.FollowUp) bool {
		return !last.Gone && (f.Counts || f.Subject == schema.SubjectNewer)
	})
	for i := range thread {
		thread[i].Bearing = schema.Bearing{Subject: schema.SubjectCurrent, Counts: true}
	}
	it.FollowUps = schema.FollowUpsOf(thread)
	record = schema.Record{
		Item: &it, Owner: it.Owner, Name: it.Name,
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
		if f.Item != nil && f.Item.Place != nil {
			return f.Item
		}
	}
	return nil
}

// recordShownBy returns the deleted record that a follow-up stands for.
func (g *gathering) recordShownBy(t threads, l core.Listed) (schema.Record, bool) {
	owner, name, _ := item.Followed(l.Name)
	record, stays := g.deletedRecord(t, owner, name)
	if !stays {
		return record, false
	}
	placed := placedFollowUp(record)
	return record, placed != nil && placed.Owner == l.Owner && placed.Name == l.Name
}
