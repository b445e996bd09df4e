package api

import (
	"cmp"
	"slices"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// withoutTakenOver leaves out each record that another device has restored as its own, or its people would count twice.
// One that says anything which the other does not stays.
func (g *gathering) withoutTakenOver(records []schema.Record) []schema.Record {
	type origin struct {
		name    string
		version item.Version
	}
	takers := map[origin]schema.Record{}
	for _, r := range records {
		if r.Item != nil && r.Fields != nil && !r.Item.Revoked {
			for at, bound := range item.BoundsOf(g.device.Entry(r.Owner, r.Name).Type) {
				if at%2 == 1 { // see Bounds.EndAt
					takers[origin{item.Look(r.Name), bound}] = r
				}
			}
		}
	}
	return slices.DeleteFunc(records, func(r schema.Record) bool {
		if r.Item == nil {
			return false
		}
		taker, taken := takers[origin{item.Look(r.Name), item.Version(r.Item.Version)}]
		return taken && taker.Owner != r.Owner && g.device.Entry(r.Owner, r.Name).Displaced == 0 && hasFollowUpsOf(taker, r) && !endsOnOldWord(taker, r)
	})
}

func hasFollowUpsOf(taker, original schema.Record) bool {
	nameOf := func(f schema.FollowUp) [2]string {
		it := cmp.Or(f.Item, &schema.Item{})
		return [2]string{it.Owner, it.Name}
	}
	return !slices.ContainsFunc(original.FollowUps(), func(f schema.FollowUp) bool {
		return !slices.ContainsFunc(taker.FollowUps(), func(other schema.FollowUp) bool { return nameOf(other) == nameOf(f) })
	})
}

// endsOnOldWord reports whether a taker's status differs for a word that says nothing new of the victim: one that cancels
// the duplicate, or the restored copy of one that the original no longer has.
func endsOnOldWord(taker, original schema.Record) bool {
	isLeftOver := func(f schema.FollowUp) bool {
		return f.Item != nil && f.Item.SameAs != nil && !slices.ContainsFunc(original.FollowUps(), func(source schema.FollowUp) bool {
			return source.Item != nil && cmp.Or(source.Item.SameAs, &schema.SameAs{Version: source.Item.Version}).Version == f.Item.SameAs.Version
		})
	}
	return taker.Present.Status != original.Present.Status && (taker.Present.Status == "cancelled" || slices.ContainsFunc(taker.FollowUps(), isLeftOver))
}
