package schema

// A body of over LargeAbove bytes travels in chunks, and may take minutes.
const LargeAbove = 262_144

// HeaderPreview has, on a write, a JPEG in base64 to go ahead of a large body. On a read it marks that as the answer.
const HeaderPreview = "Cairn-Preview"

// HeaderMoving marks a 503 or 504 for a large body that is still crossing the air, so that a repeat will get further.
const HeaderMoving = "Cairn-Moving"

// Transfer is a large version on its way to or from a device.
type Transfer struct {
	Owner     string `json:"owner"`
	Name      string `json:"name"`
	Sending   bool   `json:"sending"` // it is a write, and not yet saved
	Bytes     int    `json:"bytes"`
	DoneBytes int    `json:"done_bytes"`
	LeftMs    int64  `json:"left_ms,omitempty"` // at its pace so far; left out while it has none
}

// Transfers lists them.
type Transfers struct {
	Transfers []Transfer `json:"transfers"`
}
