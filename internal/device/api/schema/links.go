package schema

// Link is a link over IP to a device at another site.
type Link struct {
	Device        string `json:"device"`        // empty until it has first answered
	Address       string `json:"address"`       // as it is dialled, or whence it came
	Dialled       bool   `json:"dialled"`       // by this device
	LAN           bool   `json:"lan,omitempty"` // one end has found the other on its LAN
	Up            bool   `json:"up"`
	Problem       string `json:"problem,omitempty"` // why it is not up
	ForMs         int64  `json:"for_ms"`            // that it has been up, or down since it last was
	BitsPerSecond int    `json:"bits_per_s"`        // its limit, or 0
	RoundTripMs   int64  `json:"round_trip_ms"`
	BehindMs      int64  `json:"behind_ms"` // how long the far end may have had an edit that has not arrived here; 0 if it keeps up
	NewsToCome    int    `json:"news_to_come"`
	NewsToSend    int    `json:"news_to_send"`
	WantedHere    int    `json:"wanted_here"` // bodies that this device has asked for
	WantedThere   int    `json:"wanted_there"`
	ReceivedBytes int64  `json:"received_bytes"` // on this connection, with all headers
	SentBytes     int64  `json:"sent_bytes"`
}

// LAN is the network on which a device looks for a base, or is one.
type LAN struct {
	Interface string   `json:"interface"`
	Addresses []string `json:"addresses"`
	IsBase    bool     `json:"is_base"`           // it announces itself, and takes links
	Serves    int      `json:"serves"`            // devices that are linked to it
	Base      string   `json:"base,omitempty"`    // that it is linked to
	Problem   string   `json:"problem,omitempty"` // why there is none
}

// Base describes a device that fetches everything over its links.
type Base struct {
	Lacking int `json:"lacking"` // current versions
}
