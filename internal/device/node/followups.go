package node

import "example.com/cairn/internal/core"

// FollowUps lists the follow-ups to any owner's item of this name.
func (d *Device) FollowUps(owner, name string) []core.Listed {
	return look(d, func(clock core.Clock) []core.Listed { return d.core.FollowUps(clock, owner, name) })
}

// Entry lists the item that a read of this name finds. It has no version if there is none.
func (d *Device) Entry(owner, name string) core.Listed {
	return look(d, func(clock core.Clock) core.Listed { return d.core.Entry(clock, owner, name) })
}
