// Package schema holds the JSON bodies, header names and limits of the HTTP
// API, for the server and its clients alike. openapi.yaml describes the same.
package schema

import "time"

// DefaultAddress is where a node listens unless it is told otherwise.
const DefaultAddress = "127.0.0.1:7440"

// Headers of the API.
const (
	HeaderIncident       = "Cairn-Incident" // the incident's ID, which differs between incidents of one name
	HeaderOwner          = "Cairn-Owner"
	HeaderVersion        = "Cairn-Version"
	HeaderAge            = "Cairn-Age-Ms"
	HeaderAgeAtLeast     = "Cairn-Age-At-Least" // "true" if the age is only a lower bound
	HeaderAgeGuessed     = "Cairn-Age-Guessed"  // "true" if it rests on a wall clock that may have changed
	HeaderChecked        = "Cairn-Checked-Ms"
	HeaderCheckedAtLeast = "Cairn-Checked-At-Least"
	HeaderPlace          = "Cairn-Place"
	HeaderExtent         = "Cairn-Extent" // SOUTH,WEST,NORTH,EAST
	HeaderDisplaced      = "Cairn-Displaced"
	HeaderConflict       = "Cairn-Conflict" // "true" if the displaced version may be the later one
	HeaderUrgent         = "Cairn-Urgent"
	HeaderStoredAs       = "Content-Location" // the item's path, if it is spelled otherwise than the request's
	HeaderJoining        = "Cairn-Joining"
	HeaderSupersededBy   = "Cairn-Superseded-By"
	HeaderRevoked        = "Cairn-Revoked" // "true" if the version is signed by a key that has been revoked since
	HeaderIdempotency    = "Idempotency-Key"
	HeaderRepeatAfter    = "Cairn-Repeat-After-Ms"
)

// Defaults and limits of a request.
const (
	DefaultWait      = 5 * time.Second
	MaxWait          = 5 * time.Minute
	DefaultPageItems = 1000
	MaxPageItems     = 5000
	MaxKeyBytes      = 255
	DefaultWithinM   = 250
	DefaultForecast  = 30 * time.Minute
)

// Values of Error.Error.
const (
	BadRequest       = "bad request"
	NoToken          = "no token"
	NotTheOwner      = "not the owner"
	OtherSite        = "other site"
	NotFound         = "not found"
	MethodNotAllowed = "method not allowed"
	Queued           = "queued"
	Deleted          = "deleted"
	ConditionFailed  = "condition failed"
	TooLarge         = "too large"
	KeyReused        = "key reused"
	BaseRequired     = "base required"
	DateRequired     = "date required"
	Busy             = "busy"
	NotRetired       = "not retired"
	Internal         = "internal error"
	Unreachable      = "unreachable in this island"
	NotSaved         = "not saved"
	Unconfirmed      = "unconfirmed"
	DiskFull         = "disk full"
)

// Error is the body of every answer from 400 up.
type Error struct {
	Error          string `json:"error"`
	Reason         string `json:"reason"`
	Detail         string `json:"detail"`                    // a sentence for a person
	IdempotencyKey string `json:"idempotency_key,omitempty"` // of an unconfirmed write
}

// Place is a point in degrees.
type Place struct {
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
}
