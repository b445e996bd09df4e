package schema

// Draft says what an order of the office would retire.
type Draft struct {
	Order     uint32   `json:"order"` // the number that it would have
	Bases     []string `json:"bases"` // the two that have confirmed it
	Versions  int      `json:"versions"`
	Deletions int      `json:"deletions"` // among those
	Bytes     int64    `json:"bytes"`
	Owners    int      `json:"owners"`
	Examples  []string `json:"examples"`
	Spared    Spared   `json:"spared"`
	// Text is what the office is to sign. It is there only if that was asked for, and the order would change something.
	Text []byte `json:"text,omitempty"`
}

// Spared counts the selected items that stay.
type Spared struct {
	Records     int `json:"records"`     // the board's records, urgent items, follow-ups and TAK's events
	Kept        int `json:"kept"`        // that a keep on the base covers
	Unconfirmed int `json:"unconfirmed"` // not yet on both bases
	Displaced   int `json:"displaced"`   // that have a displaced version
}

// Retirement says what the office's orders have come to on a device.
type Retirement struct {
	Order       uint32 `json:"order"`       // the number of the latest
	Kept        int    `json:"kept"`        // retired versions that it still lists. A base keeps them all, and an owner its own
	Unconfirmed int    `json:"unconfirmed"` // those that stay pinned until two bases answer for them
}

// AtRest describes the versions that a base keeps with the other base, in place of the handhelds.
type AtRest struct {
	Versions     int   `json:"versions"`
	Bytes        int64 `json:"bytes"`
	Unread       int   `json:"unread"`         // those that the disk has yet to read back since the start
	ReadWithinMs int64 `json:"read_within_ms"` // the others have been found sound so lately
}
