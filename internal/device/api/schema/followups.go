package schema

// HeaderFollowUps, on a read, has the number of follow-ups that the item's entry in the catalog lists.
const HeaderFollowUps = "Cairn-Follow-Ups"

// Values of Bearing.Subject: the version that a follow-up's writer saw, beside the one that is listed.
const (
	SubjectCurrent = "current"
	SubjectEarlier = "earlier"
	SubjectNewer   = "newer"
	SubjectUnknown = "unknown" // current or earlier
)

// Bearing is what a follow-up means for its record.
type Bearing struct {
	Subject string `json:"subject"`
	Counts  bool   `json:"counts"` // it is about this record, perhaps before an edit, and not about another of the same name

	// LeftBehind says that the board has no record at its place any more, so that it belongs on no map. It is not given under its record.
	LeftBehind bool `json:"left_behind,omitempty"`

	RecordVersion uint64 `json:"record_version,omitempty"` // that it was judged by, unless it is listed under that
}

// FollowUp is one of a record's. It has an Item, or is Queued on this device.
type FollowUp struct {
	Label string `json:"label"`
	Bearing
	Latest bool         `json:"latest"` // it counts, and no other is known to outdate it
	Item   *Item        `json:"item,omitempty"`
	Queued *QueuedWrite `json:"queued,omitempty"`
}

// Thread is what a listing of the catalog or the outbox adds to an entry.
type Thread struct {
	FollowUps *FollowUps `json:"follow_ups,omitempty"` // behind a pointer, so that entries can be compared with ==
	Bearing   *Bearing   `json:"bearing,omitempty"`    // if it is a follow-up itself
}

// FollowUps are a record's, the newest first.
type FollowUps []FollowUp

// FollowUpsOf returns nil for none.
func FollowUpsOf(all []FollowUp) *FollowUps {
	if len(all) == 0 {
		return nil
	}
	return (*FollowUps)(&all)
}

// All returns the list, which is empty for nil.
func (f *FollowUps) All() []FollowUp {
	if f == nil {
		return nil
	}
	return *f
}
