package schema

import "time"

// Item is one entry of the catalog, and the data of a watch event.
type Item struct {
	Owner            string  `json:"owner"`
	Name             string  `json:"name"`
	Version          uint64  `json:"version"`
	Bytes            int     `json:"bytes"`
	Type             string  `json:"type"`
	Place            *Place  `json:"place"`
	Extent           *Extent `json:"extent,omitempty"`
	AgeMs            int64   `json:"age_ms"`
	AgeAtLeast       bool    `json:"age_at_least,omitempty"` // AgeMs is only a lower bound
	AgeGuessed       bool    `json:"age_guessed,omitempty"`  // it rests on a wall clock that may have changed
	AgeGuess         int64   `json:"-"`                      // only on the device: ages with the same one are wrong by the same amount
	EarlierGuess     Guess   `json:"-"`                      // likewise, of the time in SameAs
	SinceAboutMs     *int64  `json:"-"`                      // of a status: how long after its record's version it was given, if its writer has measured that
	CheckedMs        int64   `json:"checked_ms"`
	CheckedAtLeast   bool    `json:"checked_at_least,omitempty"`
	Held             bool    `json:"held"`                   // this version's bytes are here
	HeldVersion      uint64  `json:"held_version,omitempty"` // may be an older one, for older=ok
	Displaced        bool    `json:"displaced"`              // its owner wrote over a saved version unseen, which is kept
	DisplacedVersion uint64  `json:"displaced_version,omitempty"`
	Conflict         bool    `json:"conflict,omitempty"`   // nothing shows which of the two was written later
	SameAs           *SameAs `json:"same_as,omitempty"`    // the version that this one only repeats
	OneHolder        bool    `json:"one_holder,omitempty"` // it is this device's own, and two holders of this version are not known
	Reach            string  `json:"reach"`
	Urgent           bool    `json:"urgent"`
	Ended            bool    `json:"ended,omitempty"` // it is an urgent TAK event that is cancelled, deleted or replaced, or is such an ending
	Deleted          bool    `json:"deleted,omitempty"`
	Revoked          bool    `json:"revoked,omitempty"` // its key has been revoked since, or it is not here and its owner has had one revoked
	Thread
}

// Values of Item.Reach: where the version's bytes are.
const (
	ReachDevice = "device"
	ReachGroup  = "group"        // the radio's, which need not be the crew
	OutOfReach  = "out-of-reach" // though a read may still get them from another group
)

// Listing is one page of the catalog.
type Listing struct {
	Items        []Item `json:"items"`
	Next         string `json:"next,omitempty"`          // send as page= for the rest
	Unplaced     int    `json:"unplaced"`                // left out of an area only for having no place
	UnknownOwner bool   `json:"unknown_owner,omitempty"` // no such device has been heard of, so it may be mistyped
	Behind       bool   `json:"behind"`                  // the catalog may lack news
	OtherSites   string `json:"other_sites,omitempty"`   // why their items may be lacking, which also makes it Behind
	Tip          uint64 `json:"tip,omitempty"`           // with name=, for an own item: the version that a write would go over, which may still wait
	TipMs        int64  `json:"tip_ms,omitempty"`        // see HeaderTimeMs
	KeyPrefix    string `json:"key_prefix,omitempty"`    // for the idempotency key of that write

	Unconfirmed *UnconfirmedWrite `json:"unconfirmed,omitempty"` // with unconfirmed=ok: that write, if it is signed and waits
	Cursor      string            `json:"cursor"`                // send as since= to watch

	Outdated []string `json:"-"` // as OWNER/NAME, the items that the Go client has left out for being below their floors

	Unsearched int        `json:"unsearched,omitempty"` // left out of a search of texts only because their bodies are large, or not here
	FollowUps  []FollowUp `json:"follow_ups,omitempty"` // of the one name that was asked for, if that has no entry
}

// WatchHeartbeat is the longest that a running device leaves a watch silent.
const WatchHeartbeat = 20 * time.Second

// Names of watch events. All but the last carry an Item.
const (
	EventVersion = "version"
	EventDeleted = "deleted"
	EventArrived = "arrived" // the body of a version that was known before
	EventReset   = "reset"
)

// Copy is one version that the device would serve or send.
type Copy struct {
	Owner   string `json:"owner"`
	Name    string `json:"name"`
	Version uint64 `json:"version"`
	Bytes   int    `json:"bytes"`
	Backup  bool   `json:"backup"`
}

// Copies lists them all.
type Copies struct {
	UsedBytes int64  `json:"used_bytes"`
	Copies    []Copy `json:"copies"`
}

// Guess is the part of a time that no running clock has counted.
type Guess struct {
	Amount           int64
	Guessed, AtLeast bool // as of an age
}
