package report

import (
	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/record"
)

// VoidAboveMs is how late the lab may be, at the 99th percentile, in a run that counts.
const VoidAboveMs = 100

// Report is the content of report.json. Figures cover the operations scheduled
// from the scenario's measure_from_s on, and shares run from 0 to 1.
type Report struct {
	Reads          int                `json:"reads"`
	Writes         int                `json:"writes"`
	Miss           float64            `json:"miss"`
	MissLarge      float64            `json:"miss_large"`
	MissHot        float64            `json:"miss_hot"`
	MissWorstTenth float64            `json:"miss_worst_tenth"`
	MissFirstRead  float64            `json:"miss_first_read"`
	MissByReason   map[string]float64 `json:"miss_by_reason"`
	Within100Ms    float64            `json:"within_100ms"`
	Within1S       float64            `json:"within_1s"`
	MissToldP50Ms  int                `json:"miss_told_p50_ms"`
	MissToldP90Ms  int                `json:"miss_told_p90_ms"`
	MissToldP99Ms  int                `json:"miss_told_p99_ms"`
	Fresh          float64            `json:"fresh"`
	Accessible     float64            `json:"accessible"`
	SavedWithin5S  float64            `json:"saved_within_5s"`
	ConvergeS      float64            `json:"converge_s"`
	Refreshed      float64            `json:"refreshed"`
	Regroups       float64            `json:"regroups_per_10min"`
	Refetched      float64            `json:"refetched"`
	Airtime        map[string]float64 `json:"airtime"`
	AirLedger      map[string]float64 `json:"air_ledger"`
	OneGroup       float64            `json:"one_group"`
	FourHolders    float64            `json:"four_holders"`
	Urgent         *Urgent            `json:"urgent,omitempty"`
	Survival       Survival           `json:"survival,omitzero"`
	check.Result
	LateP99Ms    float64 `json:"late_p99_ms"`
	Void         bool    `json:"void"`
	Build        string  `json:"build"`
	Policy       string  `json:"policy"`
	Plain        bool    `json:"plain"`
	Seed         int64   `json:"seed"`
	Scenario     string  `json:"scenario"`
	ScenarioHash string  `json:"scenario_hash"`

	VoidReason   string        `json:"void_reason,omitempty"`
	StoppedEarly bool          `json:"stopped_early,omitempty"`
	Usage        *record.Usage `json:"usage,omitempty"`

	Devices      int     `json:"devices"`
	Seconds      int     `json:"seconds"`
	MeasureFromS float64 `json:"measure_from_s"`
	// LargeReads, FirstReads and FetchedBytes are what MissLarge, MissFirstRead and Refetched are shares of. With none, the share is 0.
	LargeReads   int `json:"large_reads"`
	FirstReads   int `json:"first_reads"`
	FetchedBytes int `json:"fetched_bytes"`
	// LinkedWrites and OutdatedCopies are what SavedWithin5S and Refreshed are shares of. With none, the share is 1.
	LinkedWrites   int `json:"linked_writes"`
	OutdatedCopies int `json:"outdated_copies"`
	// SettledVersions is what OneGroup is a share of. With none, the share is 0.
	SettledVersions int `json:"settled_versions"`
	// SavedVersions is the same for FourHolders.
	SavedVersions int `json:"saved_versions"`
	// Trials counts the occasions on which each promise could have been broken.
	Trials map[check.Promise]int `json:"trials_by_promise"`
	// AirSeconds is the time on the air by kind of frame, summed over all senders.
	AirSeconds   map[string]float64 `json:"air_seconds"`
	MissByMinute []float64          `json:"miss_by_minute"` // from time 0
	MissByCause  []Cause            `json:"miss_by_cause"`  // largest first

	Series Series `json:"-"`
	scene  *scene // only of a run with a folder
}

// Cause is the misses that have the same reason, nearest copy and size.
type Cause struct {
	Reason string  `json:"reason"`
	Copy   string  `json:"copy"`
	Size   string  `json:"size"`
	Reads  int     `json:"reads"`
	Share  float64 `json:"share"` // of all reads
}

// Series is the whole run second by second. Reads count at their scheduled time.
type Series struct {
	Reads, Misses, Islands []int
	causes                 map[timedCause]int
}

// Failed reports whether a promise was broken or the run is void.
func (r *Report) Failed() bool { return r.Violations > 0 || r.Void }
