// Package writing saves new versions of a device's own items, and keeps its latest write on top.
package writing

import (
	"time"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

// Request asks for a new version of one of this device's items.
type Request struct {
	Name           string
	Body           []byte // never changed afterwards
	LargeBytes     int    // if not 0, Body is the item.List of a body of this size
	Type           string
	Place          item.Place
	KeepPlace      bool       // its place is chosen when it is signed, from that of the item's version then
	GivenPlace     item.Place // with NoExtent, the part of its place that such a write does give
	NoExtent       bool
	PlaceOver      PlaceOver   // if set, KeepPlace goes by this
	ByHand         item.ByHand // of Place
	Delete         bool
	EvenIfUnknown  bool // a deletion is signed though the item has no version here, since a lost disk may have saved one
	IdempotencyKey string
	IfMatch        item.Version
	OrMatch        []item.Version // further versions that IfMatch accepts
	IfAbsent       bool
	RefuseTaken    bool // with IfAbsent, Accept refuses it if its name is known to be taken
	IfPresent      bool
	After          string // the key of the write that it was made over
	Seen           *Seen  // a further condition, or nil
	Wait           time.Duration
	Arrived        time.Duration // the device time at which Waited and RepeatAfter held; now if 0
	Unseen         time.Duration // how much earlier it may have arrived, while the device stood still
	Connection     uint64        // that it came on behind any earlier request with this number, or 0
	Waited         time.Duration // since the client first handed it over; the version's age counts from then
	Trust          history.Trust // what Waited rests on, if not on running clocks
	RepeatAfter    time.Duration // since it was first sent, if it says that it is a repeat; else 0
	Guessed        bool          // RepeatAfter rests on a wall clock, so it proves no order
	SentWall       time.Time     // what a wall clock showed at its first sending, if that is known
	SentOver       item.Version  // its base: one that the item had before the first sending, or 0
	NoBase         bool          // its client has given none, not even 0. If its key is unknown and its item exists, it needs a condition
	Restores       *item.Commit  // that it says it brings back, unverified, or nil
	First          bool          // it is known not to be a repeat
	Keyless        bool          // the device has made its key, so it is a plain overwrite
	Subject        string        // the own item that it follows up without naming a version, if any
	Ticket         order.Ticket  // from Accept, for Queue
	Inherited      bool          // an earlier release has queued it
}

// PlaceOver returns a write's place, given the earlier version's. Its body is nil if the device lacks it.
type PlaceOver func(earlier item.Place, byHand item.ByHand, body []byte) (item.Place, item.ByHand)

// Outcome is how a write ended.
type Outcome byte

// The outcomes of a write. After any but Saved, Unconfirmed and the last two, nothing has changed.
const (
	Saved Outcome = iota + 1
	NotSaved
	Unconfirmed
	NotFound
	ConditionFailed
	KeyReused
	DiskFull
	Busy
	NeedsDate    // its key is unknown, and nothing tells it from the repeat of a forgotten write
	NeedsBase    // its key is unknown, and it does not say what it was made over
	Behind       // it is not queued, and an earlier write of its item is
	SubjectWaits // the same for a write of the item that it follows up
	Emptied      // it is a deletion of a queued creation, and has dropped that
	Dropped      // it was queued, and a deletion has undone it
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

// NoProof is the cause of OrderUnknown.
const NoProof = "This write may have been saved before. Nothing shows that it is later than the item's version, so it is not saved over that; read the item, and write anew."

// Result answers the write with the same ID.
type Result struct {
	ID       uint64
	Outcome  Outcome
	Reason   string
	Cause    string // a sentence, where the reason alone would mislead
	Version  item.Version
	Created  bool
	Conflict bool   // it was saved beside a version that it had not named, which is kept
	Joining  bool   // the catalog has not been level since the start, but for this item perhaps
	Labels   Labels // of the saved write, if a repeat is answered from its receipt
}

// Waiting describes a queued write.
type Waiting struct {
	Timing        history.Timing // when it was first handed over
	Last          Result         // what holds it up, once a try has shown that
	MayBeSaved    bool           // it may have left the device, so others may read it whatever becomes of it here
	MayBeRefused  bool           // it has a condition, or may be older than its item's version
	UndoesSent    bool           // it is a deletion, and a write that it drops may have left the device
	FollowsQueued bool           // it is about a write that was queued when it came, and falls with that
	MetAt         time.Duration  // when its first try came, or 0
	Followed      item.Version   // of the item that it follows up, as listed at its first try; 0 if that is unknown
	Saved         item.Version   // that it has ended as, or 0
}
