package custody

import (
	"time"

	"example.com/cairn/internal/store"
)

// PinPending does for a device that will not be stepped what its first step would: it pins
// the other owners' writes that a crash has left pending, since those may have been confirmed.
func (k *Keeper) PinPending(now time.Duration) {
	k.now = now
	for _, b := range k.shelf.bodies() {
		if b.Role == store.Pending && !k.owns(b.Index) {
			k.intake.resume(b)
		}
	}
}
