// Package schema holds the JSON bodies, header names and limits of the HTTP
// API, for the server and its clients alike. openapi.yaml describes the same.
package schema

import "time"

// DefaultAddress is where a node listens unless it is told otherwise.
const DefaultAddress = "127.0.0.1:7440"

// Headers of the API.
const (
	HeaderIncident     = "Cairn-Incident" // the incident's ID, which differs between incidents of one name
	HeaderOwner        = "Cairn-Owner"
	HeaderVersion      = "Cairn-Version"
	HeaderAge          = "Cairn-Age-Ms"
	HeaderChecked      = "Cairn-Checked-Ms"
	HeaderPlace        = "Cairn-Place"
	HeaderDisplaced    = "Cairn-Displaced"
	HeaderUrgent       = "Cairn-Urgent"
	HeaderStoredAs     = "Content-Location" // the item's path, if it is spelled otherwise than the request's
	HeaderSupersededBy = "Cairn-Superseded-By"
	HeaderRevoked      = "Cairn-Revoked" // "true" if the version is signed by a key that has been revoked since
	HeaderIdempotency  = "Idempotency-Key"
	HeaderRepeatAfter  = "Cairn-Repeat-After-Ms"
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
	Busy             = "busy"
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

// Saved answers a write that is on two devices.
type Saved struct {
	Owner   string `json:"owner"`
	Name    string `json:"name"`
	Version uint64 `json:"version"`
}

// Item is one entry of the catalog, and the data of a watch event.
type Item struct {
	Owner            string `json:"owner"`
	Name             string `json:"name"`
	Version          uint64 `json:"version"`
	Bytes            int    `json:"bytes"`
	Type             string `json:"type"`
	Place            *Place `json:"place"`
	AgeMs            int64  `json:"age_ms"`
	CheckedMs        int64  `json:"checked_ms"`
	Held             bool   `json:"held"`                   // this version's bytes are here
	HeldVersion      uint64 `json:"held_version,omitempty"` // may be an older one, for older=ok
	Displaced        bool   `json:"displaced"`              // its owner wrote over a saved version unseen, which is kept
	DisplacedVersion uint64 `json:"displaced_version,omitempty"`
	Reach            string `json:"reach"`
	Urgent           bool   `json:"urgent"`
	Deleted          bool   `json:"deleted,omitempty"`
	Revoked          bool   `json:"revoked,omitempty"` // its key has been revoked since, or it is not here and its owner has had one revoked
}

// Values of Item.Reach: where the version's bytes are.
const (
	ReachDevice = "device"
	ReachGroup  = "group"
	OutOfReach  = "out-of-reach" // though a read may still get them from another group
)

// Listing is one page of the catalog.
type Listing struct {
	Items  []Item `json:"items"`
	Next   string `json:"next,omitempty"` // send as page= for the rest
	Behind bool   `json:"behind"`         // the catalog may lack news
	Cursor string `json:"cursor"`         // send as since= to watch
}

// Names of watch events. All but the last carry an Item.
const (
	EventVersion = "version"
	EventDeleted = "deleted"
	EventArrived = "arrived" // the body of a version that was known before
	EventReset   = "reset"
)

// Readiness says how much of a selection could be read if the group were cut off now.
type Readiness struct {
	Items      int   `json:"items"`
	Bytes      int64 `json:"bytes"`
	HeldItems  int   `json:"held_items"` // on this device
	HeldBytes  int64 `json:"held_bytes"`
	GroupItems int   `json:"group_items"` // on this device or another member
	GroupBytes int64 `json:"group_bytes"`
	Behind     bool  `json:"behind"` // the catalog may lack some
	Ready      bool  `json:"ready"`  // it is not behind, and the group has all
}

// Plan is a keep or a forecast, and its progress.
type Plan struct {
	ID        string  `json:"id"`
	Prefix    string  `json:"prefix"`
	Owner     string  `json:"owner"`
	Near      *Place  `json:"near"`
	WithinM   float64 `json:"within_m"`
	Group     bool    `json:"group"`                // every member follows it
	By        string  `json:"by"`                   // the device that was told
	ExpiresMs int64   `json:"expires_ms,omitempty"` // the time that a forecast has left
	Readiness
}

// Keeps lists what is kept.
type Keeps struct {
	Keeps []Plan `json:"keeps"`
}

// Forecasts lists where the group is going next.
type Forecasts struct {
	Next []Plan `json:"next"`
}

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

// States of a queued write.
const (
	StateWaiting = "waiting" // it will be tried until it is saved
	StateRefused = "refused" // it can never be saved, and stays until it is removed
)

// QueuedWrite is a write that is on this device only.
type QueuedWrite struct {
	ID             uint64 `json:"id"`
	Owner          string `json:"owner"`
	Name           string `json:"name"`
	Bytes          int    `json:"bytes"`
	Type           string `json:"type"`
	Place          *Place `json:"place"`
	Urgent         bool   `json:"urgent"`
	Delete         bool   `json:"delete"`
	IdempotencyKey string `json:"idempotency_key"`
	AgeMs          int64  `json:"age_ms"` // since its client handed it over
	State          string `json:"state"`
	Reason         string `json:"reason"` // how its last try ended, if there was one
	Detail         string `json:"detail"`
}

// Outbox lists queued writes, oldest first.
type Outbox struct {
	Writes []QueuedWrite `json:"writes"`
}

// Imported counts what an import did with a file's versions.
type Imported struct {
	Fresh   int      `json:"fresh"`             // new to this device
	Known   int      `json:"known"`             // already here, or superseded
	Refused int      `json:"refused"`           // forged, damaged or without room
	Reasons []string `json:"reasons"`           // for the first few refusals
	Revoked []string `json:"revoked,omitempty"` // the devices that it names, if the file is a revocation
}

// Handover says how much that only this device's group holds is still to be copied out.
type Handover struct {
	Safe      bool  `json:"safe"` // to switch off
	Items     int   `json:"items"`
	Left      int   `json:"left"`
	BytesLeft int64 `json:"bytes_left"`
	Outsiders int   `json:"outsiders"` // devices in reach that may take it
}

// Values of Status.Hearing.
const (
	HearingNeighbours = "neighbours"
	HearingOneWay     = "one-way"   // others are heard, but none of them hears this device
	HearingWrongKey   = "wrong-key" // frames arrive, but none opens with this incident's key
	HearingNothing    = "nothing"
)

// Neighbour is what the device has measured of one link.
type Neighbour struct {
	Name     string    `json:"name"`
	Member   bool      `json:"member"` // of this device's group
	AgeMs    int64     `json:"age_ms"`
	Quality  float64   `json:"quality"`
	OneWay   bool      `json:"one_way"` // it does not hear this device
	UpShare  float64   `json:"up_share"`
	Lasts    float64   `json:"lasts"`    // the chance that the link holds for five more minutes
	Movement *Movement `json:"movement"` // needs a fix at both ends
	Place    *Place    `json:"place"`    // likewise
}

// Movement is how the two ends of a link move together.
type Movement struct {
	DistanceM         float64 `json:"distance_m"`
	RelativeSpeed     float64 `json:"relative_speed_m_s"`
	SpatialDependence float64 `json:"spatial_dependence"`
}

// Device is another device of the incident.
type Device struct {
	Name    string `json:"name"`
	HeardMs *int64 `json:"heard_ms"` // since it was last heard of, also through others; nil if not since this one started
}

// Storage counts what the device holds.
type Storage struct {
	Items       int   `json:"items"` // in the catalog
	Copies      int   `json:"copies"`
	Backups     int   `json:"backups"`
	Queued      int   `json:"queued"` // writes in the outbox
	UsedBytes   int64 `json:"used_bytes"`
	BudgetBytes int64 `json:"budget_bytes"`
}

// Revoked is a name whose keys base has revoked, up to a generation. A name's first key is generation 1.
type Revoked struct {
	Device     string `json:"device"`
	Generation int    `json:"generation"`
}

// Status describes the device.
type Status struct {
	Device        string             `json:"device"`
	Incident      string             `json:"incident"`
	IncidentID    string             `json:"incident_id"`
	Policy        string             `json:"policy"`
	Place         *Place             `json:"place"`
	Hearing       string             `json:"hearing"`
	Group         []string           `json:"group"`
	Neighbours    []Neighbour        `json:"neighbours"`
	Devices       []Device           `json:"devices"`
	Level         bool               `json:"level"` // the catalog has been levelled since the start
	Behind        bool               `json:"behind"`
	Storage       Storage            `json:"storage"`
	BitsPerSecond int                `json:"bits_per_s"` // the channel's rate, as measured or else as configured
	Airtime       map[string]float64 `json:"airtime"`    // seconds sent, by purpose
	Counters      map[string]uint64  `json:"counters"`
	Risks         []string           `json:"risks"`
	Displaced     []Item             `json:"displaced"`
	Revoked       []Revoked          `json:"revoked"`
}
