package holding

import (
	"time"

	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Owner is the part of a device that writes its own items. Holding asks it whatever only their writer can know.
type Owner interface {
	// Advance does what is due for the writes.
	Advance()
	// Idle only answers the writes whose time is up, and returns when the next one's is.
	Idle() (wake time.Duration)
	// UnderWay reports whether an item is being written, and whether that write has been signed.
	UnderWay(key item.Key) (written, signed bool)
	// AboutToReplace reports whether a write will soon spare the repair of an item's version.
	AboutToReplace(key item.Key) bool
	// Reconsider says that an own item's catalog entry or bodies have changed.
	Reconsider(i store.Index)
	// Shown gives the verified commit of an own item's version that another device holds, with its Timing and Latest there.
	Shown(i store.Index, holder item.DeviceID, c *item.Commit, t history.Timing, latest time.Duration)
	// Rule adds the owner's word to the verdict on a claim. If it is final, the claim is not weighed as a backup.
	Rule(claimant item.DeviceID, i store.Index, id VersionID, line uint32, v Verdict) (ruled Verdict, final bool)
	Placings(yield func(Placing) bool)
}
