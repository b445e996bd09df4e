package schema

// RecordPrefix starts the name of every record, which goes on with KIND/ID.
const RecordPrefix = "records/"

// StatusUnknown is the status of a record that cannot be read, and that no follow-up has moved on.
const StatusUnknown = "unknown"

// ReasonDeleted is the Problem of a record that is left only in its follow-ups, and the status that its owner claims by that.
const ReasonDeleted = "deleted"

// Kind is one kind of record.
type Kind struct {
	Name     string   `json:"name"`
	Statuses []string `json:"statuses"` // in the order in which a record goes through them
	Open     int      `json:"open"`     // so many of the first mean that there is still something to do
	Triages  []string `json:"triages"`
}

// RecordFields is a record's body. It may have further fields.
type RecordFields struct {
	Status string `json:"status,omitempty"` // that it starts with
	Sector string `json:"sector,omitempty"`
	People *int   `json:"people,omitempty"`
	Triage string `json:"triage,omitempty"`
	Note   string `json:"note,omitempty"`
}

// Claim is one device's word on a record's status.
type Claim struct {
	Status     string `json:"status"`
	By         string `json:"by"`
	AgeMs      int64  `json:"age_ms"`
	AgeAtLeast bool   `json:"age_at_least,omitempty"`
	AgeGuessed bool   `json:"age_guessed,omitempty"`
	BeforeEdit bool   `json:"before_edit,omitempty"` // the record may have an edit that its writer had not seen
	Revoked    bool   `json:"revoked,omitempty"`     // it may be the word of whoever found a lost device
	Waiting    bool   `json:"waiting,omitempty"`     // in this device's outbox
}

// Record is a victim, a hazard or a worksite as it stands. It has an Item, or is Queued on this device.
type Record struct {
	Kind     string        `json:"kind"`
	ID       string        `json:"id"`
	Owner    string        `json:"owner"`
	Name     string        `json:"name"`
	After    uint64        `json:"after,omitempty"` // versions up to this were other records of its name
	About    uint64        `json:"about,omitempty"` // if it is deleted, what a follow-up to it gives as about=
	Place    *Place        `json:"place"`
	USNG     string        `json:"usng"`
	Fields   *RecordFields `json:"fields"` // nil if its body is the Problem
	Problem  *Problem      `json:"problem,omitempty"`
	Present  Claim         `json:"present"`
	Disputes []Claim       `json:"disputes"`           // say that it is further on, and nobody has knowingly taken them back
	Furthest string        `json:"furthest"`           // of Present and Disputes: what a follow-up by somebody who has seen them gives as over=
	Saw      string        `json:"saw"`                // names its follow-ups with a status: what such a follow-up gives as saw=
	Open     bool          `json:"open"`               // there is still something to do, or that is not known
	Waiting  bool          `json:"waiting,omitempty"`  // it, a follow-up with a status or the deletion of one is in this device's outbox
	Outdated bool          `json:"outdated,omitempty"` // the reader has seen a follow-up with a status, or its deletion, that the device lacks
	Heard    []Heard       `json:"heard"`
	Item     *Item         `json:"item,omitempty"`
	Queued   *QueuedWrite  `json:"queued,omitempty"`
}

// Heard is a follow-up that gives a status to a record of some name, or its deletion. A client keeps its floor.
type Heard struct {
	Owner   string `json:"owner"`
	Name    string `json:"name"`
	Version uint64 `json:"version"`
}

// FollowUps returns a record's, the newest first.
func (r Record) FollowUps() []FollowUp {
	if r.Item != nil {
		return r.Item.FollowUps.All()
	} else if r.Queued != nil {
		return r.Queued.FollowUps.All()
	}
	return nil
}

// Count sums the records of one kind, sector and status.
type Count struct {
	Kind    string `json:"kind"`
	Sector  string `json:"sector"` // empty if they have none, or cannot be read
	Status  string `json:"status"`
	Records int    `json:"records"`
	People  int    `json:"people"` // a victim's record that does not say counts as one
	// Uncounted is how many of those records are victims' that cannot be read, are deleted or have a displaced version. They may be about many more people.
	Uncounted int `json:"uncounted,omitempty"`
	// BeforeEdit is how many of the records have a status from before their last edit, which may have added people.
	BeforeEdit int `json:"before_edit,omitempty"`
}

// Board is the records of a selection.
type Board struct {
	Kinds    []Kind   `json:"kinds"`
	Counts   []Count  `json:"counts"`
	Records  []Record `json:"records"` // by kind and name
	Missing  int      `json:"missing"` // of those, how many could not be reached
	Broken   int      `json:"broken"`
	Disputed int      `json:"disputed"`
	Unplaced int      `json:"unplaced"` // records left out of an area only for having no place
	Behind   bool     `json:"behind"`

	OtherSites string `json:"other_sites,omitempty"` // why their items may be lacking, which also makes it Behind

	// Ended are the deleted records that have left the board. A client that has seen a follow-up which one lacks puts that one back.
	Ended []Record `json:"ended,omitempty"`
}
