package news

import (
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
)

// HearTooNew takes the word that a neighbour has sent something that must be understood, and that this release does not know.
// It may have been news of any owner, so the device doubts all until it has heard no such thing for claims.Lasts.
// Only a proven sender makes a claim, since a recording must not stop a whole island.
func (n *News) HearTooNew(now time.Duration, proven bool) {
	if n.doubtsAllUntil = now + claims.Lasts; proven {
		n.claims.Raise(now, claims.Alarm(now, uint32(allOwners), item.MaxVersion))
	}
}
