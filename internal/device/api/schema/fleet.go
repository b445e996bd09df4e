package schema

// The states of a device that needs nobody. openapi.yaml lists the others.
const FleetWell, FleetRevoked = "well", "revoked"

// Fleet is one device's view of all the incident's devices.
type Fleet struct {
	Devices []FleetDevice `json:"devices"`         // the worst first
	Risks   []string      `json:"risks"`           // why this view may mislead
	Usual   []string      `json:"usual,omitempty"` // those of the risks that a sound handheld has too
}

// FleetDevice is what is known of one device. What is unknown is nil.
type FleetDevice struct {
	Name  string   `json:"name"`
	Self  bool     `json:"self,omitempty"` // it is the one that answers
	State string   `json:"state"`          // the kind of its worst risk
	Risks []string `json:"risks"`          // sentences, the worst first

	HeardMs      *int64 `json:"heard_ms"` // since it was last heard of, also through others
	HeardAtLeast bool   `json:"heard_at_least,omitempty"`
	Release      *int   `json:"release"`

	Place           *Place `json:"place,omitempty"` // where it last had a position
	PlaceAgeMs      int64  `json:"place_age_ms,omitempty"`
	PlaceAgeAtLeast bool   `json:"place_age_at_least,omitempty"`
	BatteryPercent  *int   `json:"battery_percent,omitempty"` // when it was last heard of

	Vitals *Vitals `json:"vitals"`
}

// Vitals are what a device last said of itself.
type Vitals struct {
	AgeMs      int64 `json:"age_ms"`
	AgeAtLeast bool  `json:"age_at_least,omitempty"`
	Charging   bool  `json:"charging,omitempty"` // or otherwise on outside power
	RoomBytes  int64 `json:"room_bytes"`         // for further backups
	Queued     int   `json:"queued"`             // writes in its outbox
	OnlyHere   int   `json:"only_here"`          // saved versions that no other device is known to keep
}

// Enrolled names all the devices of an incident.
type Enrolled struct {
	IncidentID string   `json:"incident_id"`
	Devices    []string `json:"devices"`
}
