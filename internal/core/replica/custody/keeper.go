// Package custody joins a device's writing of new versions to its holding of saved ones.
package custody

import (
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
)

// Keeper is one device's custody.
type Keeper struct {
	*holding.Holder
	Writer *writing.Writer
}

// New takes over what the store holds, and resumes unconfirmed writes.
func New(c holding.Config, now time.Duration) *Keeper {
	k := &Keeper{}
	k.Holder = holding.New(c, now, func(h *holding.Holder) holding.Owner {
		k.Writer = writing.New(h)
		return k.Writer
	})
	return k
}
