package core

import (
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Clock is the time as the driver sees it.
type Clock struct {
	Running time.Duration // never jumps, and counts pauses; its zero is the driver's choice
	Wall    time.Time     // may be wrong, and may jump
}

// Frame is one broadcast.
type Frame struct {
	Bytes   []byte // never changed afterwards
	Purpose string // what its airtime is booked to
}

// Output is what a step asks of the driver. Its slices are reused by the next step.
type Output struct {
	Frames   []Frame
	Packets  []Packet // for links over IP
	Reads    []ReadResult
	Writes   []WriteResult
	Holdings []Holding
	Regroups int           // changes of this device's group
	News     bool          // Changes has more
	Wake     time.Duration // step again at this Clock.Running, if nothing comes sooner
}

// ReadRequest asks for one whole version of an item.
type ReadRequest struct {
	Owner, Name string
	Min         item.Version
	HasFloor    bool // Min was sent, even as 0
	OlderOK     bool
	Wait        time.Duration
	Span        Span // nil if the whole body is needed
	WhileMoving bool // Wait counts from the last piece of a chunk that has come
}

// Span says which bytes of a large version a read needs. Only their chunks are fetched.
type Span interface {
	Of(*item.Commit) (from, to int)
}

// Why a read got no version.
const (
	NoHolder    = "no-holder"
	ChannelBusy = "channel-busy"
	OnlyOlder   = "only-older"
	UnknownItem = "unknown-item"
	CatchingUp  = "catching-up"
	NoRoom      = "no-room"
	Archived    = "archived"
)

// Caveats says how far a version's Age and Checked can be trusted.
type Caveats struct {
	AgeAtLeast, CheckedAtLeast bool        // it leaves out a time that no clock could tell, or may leave out a run that the owner has forgotten
	AgeGuessed                 bool        // it is wrong, even as such a bound, if a wall clock changed while its device was off; or slow links have blurred it
	Guess                      store.Guess // of the catalog's version
}

// ReadResult answers the read with the same ID.
type ReadResult struct {
	ID           uint64
	Sealed       *item.Sealed // a version or a deletion; nil if there is a Reason. Chunk gives the parts of a large one
	Age, Checked time.Duration
	Joining      bool // the catalog has not been level since the start, but for this item perhaps
	Caveats
	SupersededBy item.Version
	Displaced    item.Version // a saved version that the owner wrote over unseen, and that is kept; else 0
	Conflict     bool         // nothing proves that this version is later than every such one
	Revoked      bool         // Sealed is signed by a key that has been revoked since
	Reason       string
	Detail       string // sentences for a person, if there is more to say than the Reason
	RetryAfter   time.Duration
	Moving       bool   // it is large, and still arriving
	Recycle      func() // unless nil, it lets a later read reuse the memory of Sealed, which must not be used afterwards
	Taken        func() // unless nil, it says that the chunks of a large version have been taken. It is a call into the node
}

// HoldingState is what a device would do with its bytes of an item.
type HoldingState byte

// The states of a holding.
const (
	Serving  HoldingState = iota + 1 // it would serve and send this version
	Retired                          // it knows of a newer one
	Evicted                          // the bytes made room for others
	Dropped                          // the bytes were deleted, displaced or damaged
	Withheld                         // it keeps them pinned, but lacks news, and so serves neither them nor such a deletion. It sends only what may be a last copy
	PutAway                          // the same, since the office has retired it. Nor does it tell of such a deletion
)

// Holding reports a change in what the device holds. After a start, every body is reported once.
type Holding struct {
	Key     item.Key
	Version item.Version
	State   HoldingState
	Pinned  bool // its own item or a backup
	Fetched bool // it has just come over the air
}

// Listed is one item of the catalog.
type Listed struct {
	Owner, Name, Type string
	Place             item.Place
	Version           item.Version
	Held              item.Version // the version whose bytes are here, or 0
	Displaced         item.Version // see ReadResult
	Conflict          bool         // likewise. A displaced version has it if it may be the later
	Bytes             int
	DistanceM         float64 // in a page with the nearest first, by which it is sorted
	InGroup           bool    // another member holds Version
	Arrived           bool    // among changes: its body has come, after the news of it
	Skips             bool    // among changes: it stands for an earlier version or deletion, which can no longer be told
	Deleted, Backup   bool
	Threadless        bool // it is no follow-up, and the catalog has none to it
	OneHolder         bool // it is this device's own, and no second holder of Version is known
	Revoked           bool // its key has been revoked since, or it is not here and its owner has had one revoked
	Age, Checked      time.Duration
	Caveats
}

// Query selects a page of the catalog, in order of name and then owner.
type Query struct {
	Prefix, Owner           string
	Contains                string // words that must all occur in the name or the owner
	HeldOnly, WithDeleted   bool
	WithRetired             bool       // also what is retired and still here, since the bases may lack it
	Near                    item.Place // with WithinM, only items about places this close
	WithinM                 float64
	InGroupOnly, UrgentOnly bool
	NotHeld, NotUrgent      bool
	PictureOnly             bool // see item.InPicture
	NearestFirst            bool // with Near; a later page also needs AfterM
	AfterM                  float64
	AnyDisk                 bool // Checked counts from when the owner's present disk was last matched, even for versions from before it
	Exact                   bool // only the item whose owner and name are Owner and Prefix, byte for byte
	AfterName, AfterOwner   string
	Limit                   int
}

// Cursor marks a point in the changes that this device has learned since it started.
type Cursor struct {
	Session  uint32
	Count    uint64
	Arrivals uint64
}

// Page is a part of the catalog.
type Page struct {
	Coverage
	Items    []Listed
	More     bool
	Cursor   Cursor
	Unplaced int // with Near: the items that were left out only for having no place
}

// Neighbour is what the device has measured of one link.
type Neighbour struct {
	Name                    string
	Member                  bool
	OneWay                  bool // it does not hear this device
	Age                     time.Duration
	Quality, UpShare, Lasts float64 // Lasts is the chance that the link holds for five more minutes
	HasFix                  bool    // the rest needs a fix at both ends
	Place                   item.Place
	DistanceM               float64
	RelativeSpeed           float64
	SpatialDependence       float64
}

// Status describes the device.
type Status struct {
	Device, Incident, Policy string
	Place                    item.Place
	Group                    []string
	Neighbours               []Neighbour
	Strangers                int // devices in range whose frames the incident's key does not open
	Uplinks                  []UplinkStatus
	Base                     bool // it fetches everything over its links
	BaseLacks                int  // versions, so far
	Level, Behind            bool
	Items, Copies, Backups   int
	BitsPerSecond            int // the channel's rate, as measured or else as configured
	UsedBytes, BudgetBytes   int64
	Airtime                  map[string]time.Duration // sent, by purpose
	Counters                 map[string]uint64        // "frames_foreign" counts frames that the incident's key did not open
	Risks                    []string                 // sentences, one for each thing that puts a promise at risk
	Revoked                  []identity.Revoked
	Releases                 Releases
	Retirement               Retirement
	Unsettled                []string // own items that have a write under way
	Battery                  Battery
	BatteryLow               bool     // so the device hands over
	OnlyHere                 Amount   // that no other device which will last is known to keep
	OnlyInGroup              Amount   // of its members' own, that no other crew is known to keep
	Displaced                []Listed // saved bodies that their owner wrote over without having seen them
}

// HandoverProgress says how much that only this device's group holds is still to be copied out.
type HandoverProgress = holding.Progress

// WriteRequest asks for a new version of one of this device's items.
type WriteRequest = writing.Request

// WriteResult answers the write with the same ID.
type WriteResult = writing.Result
