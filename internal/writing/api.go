// Package writing saves new versions of a device's own items, and keeps its latest write on top.
package writing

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
	KeepPlace      bool       // its place is chosen when it is signed, from that of the item's version then
	GivenPlace     item.Place // with NoExtent, the part of its place that such a write does give
	NoExtent       bool
	PlaceOver      func(earlier item.Place, body []byte) item.Place // if set, KeepPlace goes by this; body is nil if the device lacks it
	Delete         bool
	EvenIfUnknown  bool // a deletion is signed though the item has no version here, since a lost disk may have saved one
	IdempotencyKey string
	IfMatch        item.Version
	OrMatch        []item.Version // further versions that IfMatch accepts
	IfAbsent       bool
	IfPresent      bool
	After          string         // the key of the write that it was made over. The outbox turns that into IfMatch, as far as receipts tell
	OrAfter        []string       // set by the outbox: the keys of the queued writes that a deletion was made over, each over the next
	Withdrawn      []item.Version // signed for writes that their client took back; over these it goes ahead, whatever its conditions
	InPlaceOf      *Undone        // set by the outbox on a deletion that has no other condition left
	Wait           time.Duration
	Arrived        time.Duration // the device time at which Waited and RepeatAfter held; now if 0
	Paused         time.Duration // how much earlier it may have arrived, while the device stood still
	Waited         time.Duration // since the client first handed it over; the version's age counts from then
	Trust          history.Trust // what Waited rests on, if not on running clocks
	RepeatAfter    time.Duration // since it was first sent, if it says that it is a repeat; else 0
	Guessed        bool          // RepeatAfter rests on a wall clock, so it proves no order
	SentWall       time.Time     // what a wall clock showed at its first sending, if that is known
	SentOver       item.Version  // one that the item had before the first sending, or 0
	Restores       *item.Commit  // that it says it brings back, unverified, or nil
	First          bool          // it is known not to be a repeat
	Abandoned      bool          // its client has hung up or must repeat it, so it is only to be stamped
	Unread         bool          // its body has not come, so it is only to be stamped, by its key and name
	Multiplexed    bool          // other bytes may have followed it on its connection, and Arrived may be theirs
	Stamp          history.Stamp // from Meet, if it has waited since
	Retried        bool          // its sender keeps trying it, and must be able to take it back until it is signed
}

// Standing is what a disk knows of a write before it tries it.
type Standing struct {
	Result      Result // has an Outcome if the write's key settles it. The rest is then unset, but for Signed
	Signed      bool   // a commit has been signed under its key, or yet may be without its client
	Forgettable bool   // it is undated, and may be the repeat of a write that this disk has forgotten
	Stamp       history.Stamp
	Timing      history.Timing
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
	// OrderUnknown says that the write may be older than the item's version, so this request signed nothing.
	OrderUnknown = "order-unknown"
)

// Causes of NoRoom for a write that may be a repeat.
const (
	KeptHere   = "This device keeps what writes with an undated key have replaced for a day, and has no room for more." + dateIt
	KeptNearby = "What a write with an undated key replaces is kept for a day, and no device in reach has room for both." + dateIt
	dateIt     = " Send Cairn-Repeat-After-Ms, 0 on a first try, and nothing need be kept."
)

// Causes of an unconfirmed write that may be an old one.
const (
	NoProof = "This write may have been saved before. Nothing shows that it is later than the item's version, so it is not saved over that; read the item, and write anew."
	NoList  = "This device lacks some of the item's earlier writes, and this one may be among them, so it waits for their holder. " +
		"For a new write, send Cairn-Repeat-After-Ms: 0 with a new key, or If-Match."
)

// Result answers the write with the same ID.
type Result struct {
	ID      uint64
	Outcome Outcome
	Reason  string
	Cause   string // a sentence, where the reason alone would mislead
	Version item.Version
	Created bool
	Apart   bool // what has held it up does not hold up other items
}

// Signing is a commit that was signed for a write.
type Signing struct {
	Version item.Version // 0 if none was
	Over    item.Version // the item's highest until then
	Created bool         // the item did not exist until then
}
