package news

import (
	"time"

	"example.com/cairn/internal/model/item"
)

// Overtaken returns the version that a remembered change has brought, and when, if its item has had another since. Otherwise it returns 0.
func (n *News) Overtaken(number uint64) (_ item.Version, at time.Duration) {
	if c := n.changes[number%rememberedChanges]; c.to < n.Store.Entry(c.index).Version {
		return c.to, c.at
	}
	return 0, 0
}
