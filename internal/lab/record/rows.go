package record

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// Ms is milliseconds: since the scenario's time 0, or of a duration.
type Ms int32

// MsOf converts a duration, saturating at about 24 days.
func MsOf(d time.Duration) Ms {
	return Ms(min(max(d.Milliseconds(), math.MinInt32), math.MaxInt32))
}

// Seconds returns m in seconds.
func (m Ms) Seconds() float64 { return float64(m) / 1000 }

// Digest is the first 8 bytes of a body's SHA-256. A deletion's is 0.
type Digest uint64

// DigestOf hashes a body.
func DigestOf(body []byte) Digest { return Shorten(sha256.Sum256(body)) }

// Shorten turns a whole SHA-256 into a Digest.
func Shorten(sum [32]byte) Digest { return Digest(binary.BigEndian.Uint64(sum[:])) }

// Kind is what an operation asks for.
type Kind uint8

// The kinds of operation. Probes and audits are the lab's own reads: they are
// checked but not scored, and are kept out of the history file.
const (
	Read Kind = iota
	Write
	Delete
	Probe // a wait=0 read, held against the device's reported holdings
	Audit // a read after a calm ending, which must get the newest version
)

var kindNames = []string{"read", "write", "delete", "probe", "audit"}

func (k Kind) String() string { return kindNames[k] }

// Writes reports whether the operation tries to make a version.
func (k Kind) Writes() bool { return k == Write || k == Delete }

// Outcome is how an operation ended.
type Outcome uint8

// The outcomes. Any refusal of a write is NotSaved. An answer that the client
// discards, because its floor rose while it waited, is OnlyOlder.
const (
	Down Outcome = iota // the device did not answer
	OK
	Deleted
	NoHolder
	ChannelBusy
	OnlyOlder
	UnknownItem
	CatchingUp
	Saved
	NotSaved
	Unconfirmed
	NoRoom // of a read
	Archived
)

var outcomeNames = []string{"down", "ok", "deleted", "no-holder", "channel-busy", "only-older",
	"unknown-item", "catching-up", "saved", "not-saved", "unconfirmed", "no-room", "archived"}

func (o Outcome) String() string { return outcomeNames[o] }

// Unfetched reports whether a read was refused because its item could not be brought.
func (o Outcome) Unfetched() bool { return o == NoHolder || o == ChannelBusy || o == NoRoom }

// OutcomeOf returns the outcome with this name, such as a read's reason.
func OutcomeOf(name string) (Outcome, bool) {
	i := slices.Index(outcomeNames, name)
	return Outcome(max(i, 0)), i >= 0
}

// Op is one operation as its client saw it. Each item that exists at time 0
// starts with a Saved Write whose times are all 0. A repeat of a write is a
// row of its own, with the Start of the first.
type Op struct {
	Version              uint64 // 0 unless OK, Deleted or Saved
	Min                  uint64 // the floor that a read carried, or the version that a write said it was made over
	Digest               Digest // of the body received, or sent whatever the outcome
	Start, Sent, End     Ms     // scheduled, really sent, answered
	Age                  Ms     // as answered; for a write, how old its client said it was, which is 0 only if undated
	Unseen               Ms     // how much earlier a simulated write may have come, for all that its paused device can tell; kept out of the history file
	Client, Device, Item int32
	Kind                 Kind
	Outcome              Outcome
	Queued               bool // the write was allowed to wait in the outbox
	Told                 Told // by a read in the simulator; kept out of the history file
	AgeAtLeast           bool // the answer marked its age as a lower bound; likewise
}

// Told is what a read's answer said of the item's other versions.
type Told uint8

// A reader is told of nothing, or of one of these.
const (
	OfDisplaced Told = iota + 1 // one was written over unseen
	OfConflict                  // and it may be the later
)

// Served reports whether a read got a version, which may be a deletion.
func (op *Op) Served() bool { return op.Outcome == OK || op.Outcome == Deleted }

// Missed reports whether a read got no whole version in time.
func (op *Op) Missed(deadline Ms) bool { return !op.Served() || op.End-op.Start > deadline }

// State is what a device would do with its bytes of an item.
type State uint8

// The states of a holding, numbered as the node numbers them.
const (
	Serving  State = iota + 1 // also of a deletion
	Retired                   // it has the bytes and knows of a newer version
	Evicted                   // the bytes made room for others
	Dropped                   // the bytes were deleted, displaced or damaged
	Withheld                  // it keeps them pinned, but lacks news, and so serves neither them nor such a deletion. It sends only what may be a last copy
	PutAway                   // the same, since the office has retired it. Nor does it tell of such a deletion
)

var stateNames = []string{"", "serving", "retired", "evicted", "dropped", "withheld", "put-away"}

// Holding is a device's report of a change in what it holds. A device's reports
// must be recorded in order. After a start it reports every body again.
type Holding struct {
	Version      uint64
	At           Ms
	Device, Item int32
	State        State
	Pinned       bool // its own item or a backup
	Fetched      bool // it has just come over the air
}

// Body is a version that the lab found on a device's disk when the run ended.
type Body struct {
	Version      uint64
	Digest       Digest
	Device, Item int32
	Bytes        int32 // with its commit, as a budget counts it; 0 if not recorded
	SetAside     bool  // its file is that of a displaced body
	Bare         bool  // it is a list that lacks a chunk, so its device is no holder
}

// The faults that the checker understands. It ignores any other kind.
const (
	Kill     = "kill" // any end of the process, a power loss included
	Start    = "start"
	Pause    = "pause"
	Resume   = "resume"
	Mute     = "mute"
	Unmute   = "unmute"
	Deafen   = "deafen" // the radio sends but does not hear
	Undeafen = "undeafen"
	Wipe     = "wipe"
	Snapshot = "snapshot"
	Rollback = "rollback"
	Skew     = "skew"     // the wall clock is Arg seconds from true
	DiskBad  = "disk-bad" // the disk is full or fails its syncs, until DiskOK
	DiskOK   = "disk-ok"
	Damage   = "damage" // the body of item Arg was damaged or lost; any file, if Arg is -1
	Block    = "block"  // frames do not pass one way or both between Device and device Arg, until Unblock
	Unblock  = "unblock"
	Become   = "become" // a stopped device gets an empty disk and the identity of device Arg
)

// Fault is a fault as it was really played. Every device runs at time 0.
type Fault struct {
	At     Ms
	Kind   string
	Device int32
	Arg    float64
}

// Regroup is one change of a device's group.
type Regroup struct {
	At     Ms
	Device int32
}

// Member says that a running device counted another, or itself, in its group when the run ended.
type Member struct{ Device, Member int32 }

// Air is the airtime of one purpose in one second, summed over all senders.
type Air struct {
	Second  int32
	Purpose string
	Time    time.Duration
}

// Idle is for how much of one second the usual device sensed no frame.
type Idle struct {
	Second int32
	Time   time.Duration
}

// Burst is the airtime of the pieces of one item that a device queued in a row, within one second.
type Burst struct {
	Time         time.Duration
	At           Ms // of the first
	Device, Item int32
}

// Point is a position in metres.
type Point struct{ X, Y float32 }
