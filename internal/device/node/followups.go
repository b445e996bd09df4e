package node

import (
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
)

// FollowUps lists the follow-ups to any owner's item of this name.
func (d *Device) FollowUps(owner, name string) []core.Listed {
	return look(d, func(clock core.Clock) []core.Listed { return d.core.FollowUps(clock, owner, name) })
}

// Entry lists the item that a read of this name finds. It has no version if there is none.
func (d *Device) Entry(owner, name string) core.Listed {
	find := d.core.Entry
	if schema.HasOneSpelling(owner + name) { // so the first write of a new name sorts no catalog
		find = d.core.ExactEntry
	}
	return look(d, func(clock core.Clock) core.Listed { return find(clock, owner, name) })
}
