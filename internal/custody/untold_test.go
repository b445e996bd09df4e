package custody

import (
	"testing"

	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
)

func TestReadersAreToldOfEveryDisplacedVersion(t *testing.T) {
	const displaced = 10_000
	n := newCrew(t, 1, 1).devices[0].Notices
	for key := range item.Key(displaced) {
		n.Set(holding.VersionID{Key: key, Version: 1}, holding.Kept)
	}
	if len(n.KeptOf) < displaced {
		knownbug.Expect(t, 155, "readers are told of").Errorf("readers are told of %d", len(n.KeptOf))
	}
}
