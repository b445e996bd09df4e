package custody

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func TestAPartnerIsWatchedHoweverManyOthersThereAre(t *testing.T) {
	c := newCrew(t, 1, 2)
	owner, backup := c.devices[0], c.devices[1]
	for id := range item.DeviceID(holding.MaxPartners) {
		owner.Partners.AskToCompare(id + 1)
	}
	owner.save("note", "text")
	c.run(2 * time.Second)
	backup.wipe()
	c.run(20 * time.Second)
	c.expectHolders(store.Pinned, "text", 0, 1)
}
