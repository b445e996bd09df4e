package record

import (
	"cmp"
	"iter"
)

// Item is what the checker needs to know of an item. Its index is its number.
type Item struct {
	Owner int32
	Bytes int32
}

// Setup is what is known before a run.
type Setup struct {
	Scenario     string          `json:"scenario"`
	ScenarioHash string          `json:"scenario_hash"`
	Seed         int64           `json:"seed"`
	Policy       string          `json:"policy"`
	Plain        bool            `json:"plain"`
	Build        string          `json:"build"` // NewWriter fills it in
	Live         bool            `json:"live"`  // real processes, whose reports reach the lab a little late
	Devices      int             `json:"devices"`
	MeasureFrom  Ms              `json:"measure_from_ms"`
	ReadDeadline Ms              `json:"read_deadline_ms"`
	RangeM       float64         `json:"range_m"`
	BudgetBytes  int64           `json:"copy_budget_bytes"`
	Packs        float64         `json:"packs,omitzero"`               // no body shrinks more times than this; 0 is 1
	Budgets      map[int32]int64 `json:"other_copy_budgets,omitempty"` // of the devices that differ
	NoRadio      []int32         `json:"no_radio,omitempty"`
	Uplinks      []Uplink        `json:"links,omitempty"`
	LANBases     []int32         `json:"lan_bases,omitempty"`    // those on the LAN link to the first of these that is
	UrgentItems  []int32         `json:"urgent_items,omitempty"` // in order
	Items        []Item          `json:"-"`
}

// StoredBytes returns the least that an item's body takes on a disk and on the air.
func (s *Setup) StoredBytes(it Item) int64 { return int64(float64(it.Bytes) / max(s.Packs, 1)) }

// Budget returns a device's copy budget.
func (s *Setup) Budget(device int32) int64 { return cmp.Or(s.Budgets[device], s.BudgetBytes) }

// The faults that stop a device's links over IP, and end that.
const (
	Unlink = "unlink"
	Relink = "relink"
)

// The faults that put a device on the LAN, and take it off.
const (
	Plug   = "plug"
	Unplug = "unplug"
)

// Uplink is a link over IP between two devices.
type Uplink struct {
	A int32 `json:"a"`
	B int32 `json:"b"`
}

// Ending is what is known only after a run.
type Ending struct {
	End       Ms      `json:"end_ms"` // when the lab stopped listening to the devices
	LateP99Ms float64 `json:"late_p99_ms"`
	Inspected bool    `json:"inspected"` // the bodies on every disk were recorded
	// Calm says that the run ended with all devices together and free of faults
	// for long enough that everything must have converged and be on two devices.
	Calm    bool   `json:"calm"`
	Void    string `json:"void_reason,omitempty"`   // why the figures do not count, apart from lateness
	Stopped bool   `json:"stopped_early,omitempty"` // by its user, in a run that may end at any time
	Usage   *Usage `json:"usage,omitempty"`
}

// Usage is what real processes took of the machine. Means and maxima are over devices.
type Usage struct {
	CPUMean          float64 `json:"cpu_mean"` // share of one core
	CPUMax           float64 `json:"cpu_max"`
	PrivateMeanBytes int64   `json:"private_mean_bytes"` // a device's peak memory
	PrivateMaxBytes  int64   `json:"private_max_bytes"`
	WrittenMeanBytes int64   `json:"written_mean_bytes"` // to its disk
	StoredMeanBytes  int64   `json:"stored_mean_bytes"`  // of bodies that it took in
	LabCores         float64 `json:"lab_cores"`          // used by the lab itself
}

// Run is everything that a run recorded.
type Run struct {
	Setup
	Ending
	Ops       Table[Op]      `json:"-"` // in any order
	Probes    Table[Op]      `json:"-"` // probes and audits
	Holdings  Table[Holding] `json:"-"`
	Bodies    Table[Body]    `json:"-"`
	Faults    Table[Fault]   `json:"-"`
	Regroups  Table[Regroup] `json:"-"`
	Members   Table[Member]  `json:"-"`
	Air       Table[Air]     `json:"-"`
	Idle      Table[Idle]    `json:"-"`
	Bursts    Table[Burst]   `json:"-"`
	Positions [][]Point      `json:"-"` // by second and device; after the last, nobody moves
}

const (
	chunkBits = 15
	chunkRows = 1 << chunkBits
)

// Table is a list of rows that grows without copying: a long run has tens of millions.
type Table[Row any] struct {
	chunks [][]Row
	rows   int
}

// Add appends a row.
func (t *Table[Row]) Add(row Row) {
	if t.rows == 0 {
		t.chunks = append(t.chunks, nil) // grows by doubling, which keeps tiny runs cheap
	} else if t.rows%chunkRows == 0 {
		t.chunks = append(t.chunks, make([]Row, 0, chunkRows))
	}
	last := &t.chunks[len(t.chunks)-1]
	*last = append(*last, row)
	t.rows++
}

// Len returns the number of rows.
func (t *Table[Row]) Len() int { return t.rows }

// At returns row i.
func (t *Table[Row]) At(i int) *Row { return &t.chunks[i>>chunkBits][i%chunkRows] }

// All yields the rows in order.
func (t *Table[Row]) All() iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		for _, chunk := range t.chunks {
			for i := range chunk {
				if !yield(&chunk[i]) {
					return
				}
			}
		}
	}
}
