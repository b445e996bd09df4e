// Package custody keeps every saved version on two devices. It carries out
// writes, places and audits backups, and gives an owner its items back after
// the loss of its disk.
package custody

import (
	"time"

	"example.com/cairn/internal/item"
)

// Request asks for a new version of one of this device's items.
type Request struct {
	Name           string
	Body           []byte // never changed afterwards
	Type           string
	Place          item.Place
	Delete         bool
	IdempotencyKey string
	IfMatch        item.Version
	OrMatch        []item.Version // further versions that IfMatch accepts
	IfAbsent       bool
	IfPresent      bool
	Wait           time.Duration
	Waited         time.Duration // since the client first handed it over; the version's age counts from then
	RepeatAfter    time.Duration // since it was first sent, if it says that it is a repeat; else 0
	First          bool          // it is known not to be a repeat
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
)

// Why a write is unconfirmed, beside those reasons.
const (
	InProgress = "in-progress"
	// Superseded is for good: a newer version exists, and a repeat must not overwrite it.
	Superseded = "superseded"
)

// Result answers the write with the same ID.
type Result struct {
	ID      uint64
	Outcome Outcome
	Reason  string
	Version item.Version
	Created bool
}

// Progress says how much that only this device's group holds is still to be copied out.
type Progress struct {
	Items, Left int
	BytesLeft   int64
	Outsiders   int // devices of other groups in reach
}
