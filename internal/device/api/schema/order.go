package schema

// Headers by which a write says what it comes after.
const (
	HeaderAfter         = "Cairn-After"                // a condition: the key of the write that it was made over
	HeaderSentOver      = "Cairn-Sent-Over"            // its base: the item's tip before its first try, or 0 for none
	HeaderRepeatGuessed = "Cairn-Repeat-After-Guessed" // "true" if HeaderRepeatAfter rests on a wall clock
)

// Programs were once told to send back a device's time from this header of its status, or from Listing.TipMs.
// Both now give NoTime, and what comes back is ignored.
const (
	HeaderTimeMs = "Cairn-Time-Ms"
	NoTime       = 1
)

// ReasonOrderUnknown is why a write is unconfirmed if the device cannot tell whether it is older than the item's version.
const ReasonOrderUnknown = "order-unknown"

// HeaderOtherLabels lists which of urgency, type, place and extent a repeat gives otherwise than its first try. They are not taken.
const HeaderOtherLabels = "Cairn-Other-Labels"

// ReasonOtherLabels is why a key counts as reused if such a request says that it is a first try.
const ReasonOtherLabels = "other-labels"

// UnconfirmedWrite is one that its owner has signed, and that no second device is known to have.
type UnconfirmedWrite struct {
	Version uint64 `json:"version"`
	SHA256  string `json:"sha256"` // of its body, in hex
	Delete  bool   `json:"delete,omitempty"`
}

// HeaderBodyTag is a validator for If-Range which names a body, where ETag names only its number.
const HeaderBodyTag = "Cairn-Body-Tag"
