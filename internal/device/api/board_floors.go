package api

import (
	"path"
	"slices"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// followUpFloor is the version of a follow-up that a client has seen.
type followUpFloor struct {
	owner, name string
	version     item.Version
}

// recordKey is the same for a record and for what its follow-ups call it.
func recordKey(owner, name string) item.Key { return item.KeyOf(item.Look(owner), item.Look(name)) }

// heardOf lists the catalog's follow-ups that give a status to a record of this one's name, and their deletions.
func (g *gathering) heardOf(kind schema.Kind, record schema.Record, thread []schema.FollowUp) []schema.Heard {
	heard := []schema.Heard{}
	whose := record.Owner
	for _, f := range thread {
		if f.Item == nil {
			continue
		}
		if owner, _, _ := item.Followed(f.Item.Name); item.Look(owner) != item.Look(record.Owner) {
			whose = ""
		}
	}
	for _, l := range g.device.FollowUps(whose, record.Name) {
		owner, _, _ := item.Followed(l.Name)
		inThread := func(f schema.FollowUp) bool { return f.Item != nil && f.Item.Owner == l.Owner && f.Item.Name == l.Name } // as after another's restore
		if kind.HasStatus(path.Base(l.Name)) && (item.Look(owner) == item.Look(record.Owner) || slices.ContainsFunc(thread, inThread)) {
			heard = append(heard, schema.Heard{Owner: l.Owner, Name: l.Name, Version: uint64(l.Version)})
		}
	}
	return heard
}

// lacksSeenStatus reports whether the client has seen a follow-up that gives a record's status, or its deletion, and the catalog has not.
func (g *gathering) lacksSeenStatus(kind schema.Kind, record schema.Record) bool {
	return slices.ContainsFunc(g.followUpFloors[recordKey(record.Owner, record.Name)], func(floor followUpFloor) bool {
		return kind.HasStatus(path.Base(floor.name)) && !slices.ContainsFunc(record.Heard, func(h schema.Heard) bool {
			return recordKey(h.Owner, h.Name) == recordKey(floor.owner, floor.name) && h.Version >= uint64(floor.version)
		})
	})
}
