package schema

// Saved answers a write that is on two devices.
type Saved struct {
	Owner    string `json:"owner"`
	Name     string `json:"name"`
	Version  uint64 `json:"version"`
	Conflict bool   `json:"conflict,omitempty"` // it did not name the item's version, which is kept beside it
}

// States of a queued write.
const (
	StateWaiting = "waiting" // it will be tried until it is saved
	StateRefused = "refused" // it can never be saved, and stays until it is removed

	StateDiscarded = "discarded" // only in the answer to its removal
)

// PreferBody, in a Prefer header, has the removal of a queued write answered with that write.
const PreferBody = "return=representation"

// QueuedWrite is a write that waits in the outbox. Unless it MayBeSaved, it is on this device only.
type QueuedWrite struct {
	ID             uint64  `json:"id"`
	Owner          string  `json:"owner"`
	Name           string  `json:"name"`
	Bytes          int     `json:"bytes"`
	Type           string  `json:"type"`
	Place          *Place  `json:"place"`
	Extent         *Extent `json:"extent,omitempty"`
	SameAs         *SameAs `json:"same_as,omitempty"`
	Urgent         bool    `json:"urgent"`
	Delete         bool    `json:"delete"`
	IdempotencyKey string  `json:"idempotency_key"`
	AgeMs          int64   `json:"age_ms"` // since its client handed it over
	AgeAtLeast     bool    `json:"age_at_least"`
	AgeGuessed     bool    `json:"age_guessed,omitempty"`
	MayBeSaved     bool    `json:"may_be_saved"` // it may have left the device, so others may read it even if it is discarded
	OverSeen       bool    `json:"over_seen"`    // it may be refused for an edit that its user has not seen
	Conditional    bool    `json:"conditional"`  // it may yet be refused, for its condition or as a repeat
	State          string  `json:"state"`
	Reason         string  `json:"reason"` // how its last try ended, if there was one
	Detail         string  `json:"detail"`

	DroppedMayBeSaved bool `json:"dropped_may_be_saved"`     // it is a deletion, and MayBeSaved held for a waiting write that it undoes
	FollowsQueued     bool `json:"follows_queued,omitempty"` // it is a follow-up to a write that waited, and falls with that

	Thread
}

// Outbox lists queued writes, oldest first.
type Outbox struct {
	Writes []QueuedWrite `json:"writes"`
}
