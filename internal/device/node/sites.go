package node

import "example.com/cairn/internal/core"

// ListAbroad asks the base for the other sites' items of a selection, and says how far they are in the catalog.
func (d *Device) ListAbroad(s core.Selection, contains string) (reach core.Reach) {
	d.do(func(clock core.Clock) { reach = d.core.ListAbroad(clock, s, contains) })
	return reach
}

// ReachAbroad says whether the other sites' news that comes unasked can get here.
func (d *Device) ReachAbroad(owner string) (reach core.Reach) {
	d.do(func(clock core.Clock) { reach = d.core.ReachAbroad(clock, owner) })
	return reach
}
