package store

import "errors"

// Limits of the catalog.
const (
	// MaxItems counts no deleted or retired name, and no chunk. MaxEntries counts all.
	MaxItems, MaxEntries = 500_000, 4_000_000
	MaxOwners            = 1<<16 - 1
	// RoomPerRevokedKey is how many more items and owners are taken for each. Its finder may have filled the catalog with invented names,
	// which must stay, since they look like true ones whose holders are away. Devices that hear each other have one list, and so the same limits.
	RoomPerRevokedKey = 100_000
	// roomForSaved is less, so that a revocation leaves room for new names whatever the finder has announced.
	roomForSaved = RoomPerRevokedKey / 2
)

// ErrCatalogFull means that one of those limits is reached.
var ErrCatalogFull = errors.New("the catalog is full")

type limits struct{ items, owners int }

// widest takes back whatever has been logged.
var widest = limits{MaxEntries, MaxEntries}

func limitsAfter(revokedKeys int) limits {
	room := min(revokedKeys, MaxEntries/RoomPerRevokedKey) * RoomPerRevokedKey
	return limits{min(MaxItems+room, MaxEntries), min(MaxOwners+room, MaxEntries)}
}

func (c *catalog) widen(revokedKeys int) {
	wider := limitsAfter(revokedKeys)
	if wider != c.limits && c.count < MaxEntries && errors.Is(c.refusal, ErrCatalogFull) {
		c.refusal = nil
	}
	c.limits = wider
}
