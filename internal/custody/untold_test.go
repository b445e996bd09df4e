package custody

import (
	"testing"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/knownbug"
)

func TestReadersAreToldOfEveryDisplacedVersion(t *testing.T) {
	const displaced = 10_000
	n := newCrew(t, 1, 1).devices[0].notices
	for key := range item.Key(displaced) {
		n.set(versionID{key, 1}, kept)
	}
	if len(n.keptOf) < displaced {
		knownbug.Expect(t, 155, "readers are told of").Errorf("readers are told of %d", len(n.keptOf))
	}
}
