package client

import (
	"slices"

	"example.com/cairn/internal/device/api/schema"
)

// manyFloors is what FolderFloors adds to Floors.
type manyFloors interface {
	Kept(incident string) (func(owner, name string) bool, error)
}

// floorsOf returns a quick way to look up the floors of many items. Where none can be kept, nothing has been read.
func (c *Client) floorsOf(incident string) func(owner, name string) uint64 {
	kept := func(string, string) bool { return true }
	if many, can := c.config.Floors.(manyFloors); can {
		if test, err := many.Kept(incident); err == nil {
			kept = test
		}
	}
	return func(owner, name string) (floor uint64) {
		if kept(owner, name) {
			floor, _ = c.config.Floors.Raise(ItemID{incident, owner, name}, 0)
		}
		return floor
	}
}

// withoutOutdated takes from a page the items and follow-ups that are below their floors.
func withoutOutdated(page *Listing, floorOf func(owner, name string) uint64) {
	page.Items = slices.DeleteFunc(page.Items, func(it Item) bool {
		isBelow := it.Version < floorOf(it.Owner, it.Name)
		if isBelow {
			page.Outdated, page.Behind = append(page.Outdated, it.Owner+"/"+it.Name), true
		}
		return isBelow
	})
	for i, it := range page.Items {
		if all := it.FollowUps.All(); all != nil {
			current := NotBelowFloors(all, floorOf)
			page.Items[i].FollowUps, page.Behind = schema.FollowUpsOf(current), page.Behind || len(current) < len(all)
		}
	}
}

// NotBelowFloors leaves out the follow-ups of which a later version or a deletion has been seen. None of the rest is then the latest.
func NotBelowFloors(followUps []FollowUp, floorOf func(owner, name string) uint64) []FollowUp {
	current := slices.DeleteFunc(slices.Clone(followUps), func(f FollowUp) bool {
		return f.Item != nil && f.Item.Version < floorOf(f.Item.Owner, f.Item.Name)
	})
	for i := range current {
		current[i].Latest = current[i].Latest && len(current) == len(followUps)
	}
	return current
}
