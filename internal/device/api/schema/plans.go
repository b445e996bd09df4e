package schema

// NoMatch is the Error.Reason for a selection that has no item.
const NoMatch = "no-match"

// Values of Member.State.
const (
	MemberHere    = "here"    // it has just answered, or is this device
	MemberSilent  = "silent"  // off or out of reach, so its copies do not count
	MemberUnknown = "unknown" // never heard of, so perhaps mistyped
)

// Member is one device of a crew.
type Member struct {
	Name  string `json:"name"`
	State string `json:"state"`
}

// Crew is who is going with a device. It has no members until somebody has said.
type Crew struct {
	Members []Member `json:"members"`
	By      string   `json:"by"` // the device that was told
}

// Holder is a member, and how many items of a selection it has just said that it holds.
type Holder struct {
	Member
	HeldItems int `json:"held_items"`
}

// Readiness says how much of a selection could be read if the crew were cut off now.
type Readiness struct {
	Items      int      `json:"items"`
	Bytes      int64    `json:"bytes"`
	HeldItems  int      `json:"held_items"` // on this device
	HeldBytes  int64    `json:"held_bytes"`
	GroupItems int      `json:"group_items"` // on this device or a member of its crew that is here
	GroupBytes int64    `json:"group_bytes"`
	Unplaced   int      `json:"unplaced"`          // left out of an area only for having no place
	Behind     bool     `json:"behind"`            // the catalog may lack some
	Ready      bool     `json:"ready"`             // there are items, the crew has all, and it is behind at most for want of a link to the base
	Retired    bool     `json:"retired,omitempty"` // the office may have retired more of it, which is not counted
	Crew       []Holder `json:"crew"`
	Missing    []Item   `json:"missing"` // the first few that the crew lacks, the nearest first

	OtherSites string `json:"other_sites,omitempty"` // why their items may be lacking, which also makes it Behind

	Incident *Incident `json:"incident,omitempty"` // whatever the selection; a Plan has none
}

// Incident says how much of everything the crew has between its members, as they have lately told.
type Incident struct {
	Items      int   `json:"items"`
	Bytes      int64 `json:"bytes"`
	GroupItems int   `json:"group_items"` // on this device or a member of its crew that is here
	GroupBytes int64 `json:"group_bytes"`
	Behind     bool  `json:"behind"` // the catalog may lack some
}

// Plan is a keep or a forecast, and its progress.
type Plan struct {
	ID        string  `json:"id"`
	Prefix    string  `json:"prefix"`
	Owner     string  `json:"owner"`
	Near      *Place  `json:"near"`
	WithinM   float64 `json:"within_m"`
	Group     bool    `json:"group"`                // the whole crew follows it
	By        string  `json:"by"`                   // the device that was told
	ExpiresMs int64   `json:"expires_ms,omitempty"` // the time that a forecast has left
	Readiness
}

// Keeps lists what is kept.
type Keeps struct {
	Keeps []Plan `json:"keeps"`
}

// Forecasts lists where the crew is going next.
type Forecasts struct {
	Next []Plan `json:"next"`
}
