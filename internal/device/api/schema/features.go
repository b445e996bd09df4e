package schema

// ReasonBroken is the reason of an item that is here, and cannot be used or only in part.
const ReasonBroken = "broken"

// Problem says what an answer lacks of one item.
type Problem struct {
	Reason string `json:"reason"` // ReasonBroken, or that of a read
	Detail string `json:"detail"`
}

// Basemap describes a PMTiles item.
type Basemap struct {
	Extent  Extent `json:"extent"`
	MinZoom int    `json:"min_zoom"`
	MaxZoom int    `json:"max_zoom"`
	Credit  string `json:"credit"` // its attribution, as plain text
}

// Position is one place in both forms.
type Position struct {
	Place Place  `json:"place"`
	USNG  string `json:"usng"` // empty in the polar regions
}
