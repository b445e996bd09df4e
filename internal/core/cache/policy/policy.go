// Package policy decides what a device holds and fetches. Everything else,
// the promises included, is the same under every policy.
package policy

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/core/cache/demand"
	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Policy ranks items. Its methods are called for every item of the catalog
// every few seconds, so they must be quick, and give the same answers in the same run.
type Policy interface {
	// Hold ranks an item's copy: when the budget is full, lower ranks make room
	// for higher ones. An item ranked 0 is kept only for a read that waits for it, and only in free room.
	Hold(i store.Index) float32
	// Gain returns the future reads that fetching the item now would save, which
	// is its claim on the air. At 0 it is fetched only for a waiting read.
	// near says that a member of the group holds it, so that it will stay in reach.
	Gain(i store.Index, near bool) float32
}

// Planner is a Policy that wants to know of each round of ranking before it begins.
type Planner interface{ Plan() }

// Screener is a Policy that can tell quickly which items of a large catalog are not worth a closer look.
type Screener interface {
	// MostGains gives no less than Gain(i, false) for each of at most 64 items from 64*w on, unless the device holds it.
	MostGains(w int, gains []float32)
}

// Observer is a Policy that wants to see each read that the device makes or overhears.
type Observer interface {
	Observe(i store.Index, reader item.DeviceID)
}

// Stocker is a Policy that wants to know when a copy has been stored.
type Stocker interface{ Stored(i store.Index) }

// Sharer is a Policy with an estimate of how a neighbour would rank an item, which decides
// what rides on the device's transfers. Other policies take neighbours to rank as they do.
type Sharer interface {
	HoldElsewhere(i store.Index, member bool) float32
}

// Provident is a Policy under which idle air also buys safety: third holders, a second group, and small bodies with their notices.
type Provident interface{ Provident() }

// Loner is a Policy under which every device is a group of its own.
type Loner interface{ Ungrouped() }

// View is what a device knows. The device keeps it current; a policy only reads it.
type View struct {
	Now           time.Duration
	Self          item.DeviceID
	BudgetBytes   int64
	BitsPerSecond int
	Plain         bool // only the asker keeps a transfer, and nobody yields
	Catalog       *store.Store
	Demand        *demand.Model
	Links         *link.Table
	Members       []item.DeviceID // of the group, in order, this device included
	Place         item.Place      // of this device
	Displaced     float32         // the rank of the copy that a new one would evict; 0 while there is room

	// Inventory returns what a neighbour has told of its copies. That is nothing for any other device.
	Inventory func(item.DeviceID) Holdings

	library library
}

// Holdings has a bit for each item of which a device holds the current version.
type Holdings interface{ Word(w int) uint64 }

// Bytes returns the size of an item's body, and never 0.
func (v *View) Bytes(i store.Index) float32 { return float32(v.Catalog.Entry(i).Stored() + 1) }

// Default is the policy that devices use unless the lab says otherwise.
const Default = "cairn"

var policies = map[string]func(*View) Policy{
	Default:      newCairn,
	"saf":        newSAF,
	"dafn":       newDAFN,
	"dcg":        newDCG,
	"dcg-stable": newStableDCG,
	"lru":        newLRU,
	"lfu":        newLFU,
	"epidemic":   newEpidemic,
	"ungrouped":  func(v *View) Policy { return ungrouped{cairn{v}} },
}

// Names lists the policies.
func Names() []string { return slices.Sorted(maps.Keys(policies)) }

// Check returns an error unless there is a policy of this name.
func Check(name string) error {
	if policies[name] == nil {
		return fmt.Errorf("unknown policy %q: choose one of %s", name, strings.Join(Names(), ", "))
	}
	return nil
}

// New returns the named policy for one device.
func New(name string, v *View) (Policy, error) {
	if err := Check(name); err != nil {
		return nil, err
	}
	return policies[name](v), nil
}
