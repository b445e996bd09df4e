package node

import "example.com/cairn/internal/core"

// AskSites asks the base for what only the other sites have of a query, and says how far that is in the catalog by now.
func (d *Device) AskSites(q core.Query) (reach core.Reach) {
	d.do(func(clock core.Clock) { reach = d.core.AskSites(clock, q) })
	return reach
}
