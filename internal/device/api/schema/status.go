package schema

// Values of Status.Hearing.
const (
	HearingNeighbours = "neighbours"
	HearingOneWay     = "one-way"   // others are heard, but none of them hears this device
	HearingWrongKey   = "wrong-key" // frames arrive, but none opens with this incident's key
	HearingNothing    = "nothing"
	HearingNoRadio    = "no-radio" // it has only links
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

	Place           *Place `json:"place,omitempty"` // where it last had a position
	PlaceAgeMs      int64  `json:"place_age_ms,omitempty"`
	PlaceAgeAtLeast bool   `json:"place_age_at_least,omitempty"` // that was heard before this device started
	BatteryPercent  *int   `json:"battery_percent,omitempty"`    // when it was last heard of
	BatteryLow      bool   `json:"battery_low,omitempty"`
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

// Battery is a device's charge. It has a percentage, a time or both.
type Battery struct {
	Percent  *int   `json:"percent"`
	LeftMs   *int64 `json:"left_ms"`
	Charging bool   `json:"charging"` // or otherwise on outside power
	Low      bool   `json:"low"`      // so the device hands over, and takes backups only if no other will
}

// Amount is so many saved versions.
type Amount struct {
	Items int   `json:"items"`
	Bytes int64 `json:"bytes"`
}

// AtRisk is the most that would be lost now. Copies that no holder knows of may save some.
type AtRisk struct {
	Device Amount `json:"device"` // with this device
	Group  Amount `json:"group"`  // with its whole group, of the items that those own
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
	Strangers     int                `json:"strangers,omitempty"` // devices in range whose frames the incident's key does not open
	Links         []Link             `json:"links"`
	Base          *Base              `json:"base"` // nil unless it is one
	LAN           *LAN               `json:"lan,omitempty"`
	Devices       []Device           `json:"devices"`
	Level         bool               `json:"level"` // the catalog has been levelled since the start
	Behind        bool               `json:"behind"`
	Storage       Storage            `json:"storage"`
	BitsPerSecond int                `json:"bits_per_s"` // the channel's rate, as measured or else as configured
	Airtime       map[string]float64 `json:"airtime"`    // seconds sent, by purpose
	Counters      map[string]uint64  `json:"counters"`
	Battery       *Battery           `json:"battery"` // nil if none is known
	AtRisk        AtRisk             `json:"at_risk"`
	Risks         []string           `json:"risks"`
	Unsettled     []string           `json:"unsettled"` // own items with a write under way, which may yet land above what a read gives
	Displaced     []Item             `json:"displaced"`
	Revoked       []Revoked          `json:"revoked"`
	Releases      Releases           `json:"releases"`
	Retirement    *Retirement        `json:"retirement,omitempty"` // once there is an order
	AtRest        *AtRest            `json:"at_rest,omitempty"`    // on a base that has taken over from the handhelds
}

// Releases says which releases of Cairn are in use, among the devices that have lately been heard of.
type Releases struct {
	Own    int      `json:"own"`
	Latest int      `json:"latest"`
	Behind []string `json:"behind"` // the devices that run an earlier one than the latest
}
