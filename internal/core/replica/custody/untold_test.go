package custody

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func TestReadersAreToldOfEveryDisplacedVersion(t *testing.T) {
	const displaced = 10_000
	c := newCrew(t, 1, 2)
	holder, reader := c.devices[0], c.devices[1]
	for n := range displaced {
		holder.Announce(store.Listing{Owner: "away", Name: fmt.Sprint(n), Version: 2}, store.Measured)
		holder.Notices.Set(holding.VersionID{Key: item.KeyOf("away", fmt.Sprint(n)), Version: 1}, holding.Kept)
	}
	c.run(10 * time.Second)
	if told := len(reader.Notices.KeptOf); told < displaced {
		t.Errorf("readers are told of %d", told)
	}
	c.log = nil
	if c.run(20 * time.Second); len(c.log) > 10 {
		t.Errorf("%d messages are sent once both agree", len(c.log))
	}
}
