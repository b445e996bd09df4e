// Package custody keeps every saved version on two devices. It carries out
// writes, places and audits backups, and gives an owner its items back after
// the loss of its disk.
package custody

import (
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
)

// Request asks for a new version of one of this device's items.
type Request struct {
	Name           string
	Body           []byte // never changed afterwards
	Type           string
	Place          item.Place
	KeepPlace      bool                                             // if the item turns out to have a version, it has the place of that one instead
	PlaceOver      func(earlier item.Place, body []byte) item.Place // if set, KeepPlace goes by this; body is nil if the device lacks it
	Delete         bool
	IdempotencyKey string
	IfMatch        item.Version
	OrMatch        []item.Version // further versions that IfMatch accepts
	IfAbsent       bool
	IfPresent      bool
	Withdrawn      []item.Version // signed for writes that their client took back; over these it goes ahead, whatever its conditions
	Wait           time.Duration
	Waited         time.Duration // since the client first handed it over; the version's age counts from then
	Trust          history.Trust // what Waited rests on, if not on running clocks
	RepeatAfter    time.Duration // since it was first sent, if it says that it is a repeat; else 0
	First          bool          // it is known not to be a repeat
	Retried        bool          // its sender keeps trying it, and must be able to take it back until it is signed
	Queued         bool          // it has waited on this disk, in order, so only a version that the disk lacked can be newer
}

// Outcome is how a write ended.
type Outcome byte

// The outcomes of a write. After any but Saved and Unconfirmed, nothing has changed.
const (
	Saved Outcome = iota + 1
	NotSaved
	Unconfirmed
	NotFound
	ConditionFailed
	KeyReused
	DiskFull
	Busy
)

// Why a write was not saved.
const (
	Alone       = "alone"
	NoRoom      = "no-room"
	CatchingUp  = "catching-up"
	Twin        = "twin"
	ChannelBusy = "channel-busy"
	NoTime      = "no-time"
)

// Delayed reports whether a reason is only that the wait ended too soon.
func Delayed(reason string) bool {
	return reason == CatchingUp || reason == ChannelBusy || reason == NoTime
}

// Why a write is unconfirmed, beside those reasons.
const (
	InProgress = "in-progress"
	// Superseded is for good: a newer version exists, and a repeat must not overwrite it.
	Superseded = "superseded"
)

// Causes of NoRoom for a write that may be a repeat.
const (
	KeptHere   = "This device keeps what writes with an undated key have replaced for a day, and has no room for more." + dateIt
	KeptNearby = "What a write with an undated key replaces is kept for a day, and no device in reach has room for both." + dateIt
	dateIt     = " Send Cairn-Repeat-After-Ms, 0 on a first try, and nothing need be kept."
)

// Result answers the write with the same ID.
type Result struct {
	ID      uint64
	Outcome Outcome
	Reason  string
	Cause   string // a sentence, where the reason alone would mislead
	Version item.Version
	Created bool
}

// Signing is a commit that was signed for a write.
type Signing struct {
	Version item.Version // 0 if none was
	Over    item.Version // the item's highest until then
	Created bool         // the item did not exist until then
}

// Progress says how much that only this device's group holds is still to be copied out.
type Progress struct {
	Items, Left int
	BytesLeft   int64
	Outsiders   int // devices of other groups in reach
}
