package news

import (
	"errors"
	"time"

	"example.com/cairn/internal/storage/store"
)

// fullRest is how long a device asks nothing after its catalog has had no room for an answer. The next would bring the same.
// Its gaps stay open meanwhile, and so it comes into doubt.
const fullRest = 30 * time.Second

func (n *News) noteRefusal(now time.Duration, err error) {
	if errors.Is(err, store.ErrCatalogFull) && n.start.level && now >= n.fullUntil {
		n.fullUntil = now + fullRest
		n.endComparison(now)
	}
}
