package schema

// Headers by which a write says what it comes after.
const (
	HeaderAfter         = "Cairn-After"                // a condition: the key of the write that it was made over
	HeaderSentOver      = "Cairn-Sent-Over"            // a version of the item that existed before its first try
	HeaderRepeatGuessed = "Cairn-Repeat-After-Guessed" // "true" if HeaderRepeatAfter rests on a wall clock
)

// ReasonOrderUnknown is why a write is unconfirmed if the device cannot tell whether it is older than the item's version.
const ReasonOrderUnknown = "order-unknown"

// ReasonOtherLabels is why a key counts as reused if its write has the same body, but another urgency, type or place.
const ReasonOtherLabels = "other-labels"
