package custody

import (
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// Discard removes a displaced body at a person's word, and reports whether there was one. It
// spares the item's highest version, which is set aside only until its owner has written above it.
func (k *Keeper) Discard(i store.Index, version item.Version) (found bool, err error) {
	if b, ok := k.store.Body(i, version); !ok || b.Role != store.Displaced || version >= k.store.Entry(i).Version {
		return false, nil
	}
	k.keptValid = false
	return true, k.counted(k.store.Remove(i, version))
}
