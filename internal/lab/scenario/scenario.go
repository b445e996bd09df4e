package scenario

import (
	"fmt"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/model/item"
)

// Scenario is everything that a run plays. Devices and items are numbered from
// 0 by their place in Movement and Items. Once built it may be shared by goroutines.
type Scenario struct {
	Settings
	Movement  mobility.Movement
	Items     []Item
	Faults    []Fault    // in time order
	Forecasts []Forecast // in time order
	Links     []Link
	Specials  []Special // the devices that differ from the Settings
	Sites     []string  // by device, or nil: the site in its name, if any
	Source    OpSource  // nil for none; read it through Ops

	idealMiss func(Settings) float64 // nil unless the true demand is known and steady
}

// Settings is the content of scenario.json.
type Settings struct {
	// The fields are in the file's order.
	CopyBudgetBytes int64   `json:"copy_budget_bytes"`
	LAN             LAN     `json:"lan,omitzero"`
	MeasureFromS    int     `json:"measure_from_s"`
	Mobility        string  `json:"mobility"` // the movement's file in the folder
	Name            string  `json:"name"`
	Packs           float64 `json:"packs,omitzero"` // bodies shrink about so many times; 0 is 1
	Radio           Radio   `json:"radio"`
	ReadDeadlineMs  int     `json:"read_deadline_ms"`
	Seconds         int     `json:"seconds"`
	Seed            uint64  `json:"seed"`
	SyncMs          int     `json:"sync_ms,omitzero"`
	SiteCatalogs    bool    `json:"site_catalogs,omitzero"` // a device with a home site begins with only that site's share of the names
}

// SyncTime is how long the simulator's disks take over a sync.
func (s Settings) SyncTime() time.Duration { return time.Duration(s.SyncMs) * time.Millisecond }

// Radio holds the parameters of the radio model.
type Radio struct {
	BackoffSlots   Slots   `json:"backoff_slots,omitzero"`
	BitsPerS       int     `json:"bits_per_s"`
	Fade           float64 `json:"fade"`
	Loss           float64 `json:"loss"`
	PositionErrorM float64 `json:"position_error_m"` // negative: no fix
	RangeM         float64 `json:"range_m"`
	SenseRangeM    float64 `json:"sense_range_m"`
	// UnicastBitsPerS, unless 0, makes the radios a mesh that routes by itself, on which devices run with --mesh.
	UnicastBitsPerS int `json:"unicast_bits_per_s,omitzero"`
}

// Slots is how many slots a sender draws its backoff from.
type Slots int

const defaultSlots = 32

// IsZero keeps the default out of scenario.json, which the reference scenarios do not have it in.
func (s Slots) IsZero() bool { return s == defaultSlots }

// GoodLinkM returns the length below which a link is good.
func (r Radio) GoodLinkM() float64 { return 0.7 * r.RangeM }

// DefaultRadio returns the radio of the reference scenarios.
func DefaultRadio() Radio {
	return Radio{BackoffSlots: defaultSlots, BitsPerS: 2_000_000, Fade: 0.1, Loss: 0.02, PositionErrorM: 5, RangeM: 150, SenseRangeM: 250}
}

// DefaultSettings returns the reference settings, with seed 1 and the whole run scored.
func DefaultSettings(name string, seconds int) Settings {
	return Settings{
		CopyBudgetBytes: 50_000_000, Mobility: movementFile, Name: name,
		Radio: DefaultRadio(), ReadDeadlineMs: 5000, Seconds: seconds, Seed: 1,
	}
}

// Duration returns the length of the run.
func (s Settings) Duration() time.Duration { return time.Duration(s.Seconds) * time.Second }

// MeasureFrom returns the time from which operations are scored.
func (s Settings) MeasureFrom() time.Duration { return time.Duration(s.MeasureFromS) * time.Second }

// ReadDeadline returns how long a read may take before it is a miss.
func (s Settings) ReadDeadline() time.Duration {
	return time.Duration(s.ReadDeadlineMs) * time.Millisecond
}

// Devices returns how many devices there are.
func (s *Scenario) Devices() int { return len(s.Movement) }

// Item is one row of items.csv.
type Item struct {
	Owner  int
	Name   string
	Bytes  int
	At     mobility.Point // what the item is about, if Placed
	Placed bool
	Exists bool // saved before the run
	Urgent bool // the run's writes mark it so
	// How long before the run one that Exists was first and last saved.
	Made, Edited time.Duration
}

// Place returns the place that the item is about, which may be unknown.
func (it Item) Place() item.Place {
	if !it.Placed {
		return item.Place{}
	}
	return Place(it.At.X, it.At.Y)
}

// DeviceName returns the name under which device i is enrolled.
func DeviceName(i int) string { return fmt.Sprintf("d%03d", i) }

// origin is where on Earth a scenario's (0, 0) lies. Any place would do.
var origin = item.PlaceAt(53.5, 9.9)

// Place maps a scenario's metres to latitude and longitude.
func Place(x, y float64) item.Place { return origin.Moved(x, y) }
