package district

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
)

// keptClaims is how many of the recent holdings are kept to draw spot checks from.
const keptClaims = 4096

// Recorder turns what nodes and the air report into a run's rows. Its own
// methods are for one goroutine at a time.
type Recorder struct {
	*record.Writer
	district *District
	random   *rand.Rand
	first    []record.Op
	claims   []record.Holding
	airtime  map[string]time.Duration // booked so far
	idle     time.Duration            // likewise
	bursts   bursts
}

// NewRecorder starts the records of a run in dir, or in memory alone if dir is
// empty. It hashes the first bodies and, for a folder, the scenario, which takes seconds on a large one.
func (d *District) NewRecorder(dir, policy string, plain, live bool) (*Recorder, error) {
	// A run goes on until its last answer.
	if err := record.CheckSize(d.Devices(), record.MsOf(d.Duration()+d.ReadDeadline()+time.Minute)); err != nil {
		return nil, err
	}
	setup := record.Setup{
		Scenario: d.Name, Seed: int64(d.Seed), Policy: policy, Plain: plain, Live: live, Devices: d.Devices(),
		MeasureFrom: record.MsOf(d.MeasureFrom()), ReadDeadline: record.MsOf(d.ReadDeadline()),
		RangeM: d.Radio.RangeM, BudgetBytes: d.CopyBudgetBytes, Packs: d.Packs, LANBases: d.lanBases(),
	}
	for i, it := range d.Items {
		if it.Urgent {
			setup.UrgentItems = append(setup.UrgentItems, int32(i))
		}
		setup.Items = append(setup.Items, record.Item{Owner: int32(it.Owner), Bytes: int32(it.Bytes)})
	}
	for _, l := range d.Links {
		setup.Uplinks = append(setup.Uplinks, record.Uplink{A: int32(l.A), B: int32(l.B)})
	}
	for _, special := range d.Specials {
		if setup.Budgets == nil {
			setup.Budgets = map[int32]int64{}
		}
		if setup.Budgets[int32(special.Device)] = special.CopyBudgetBytes; special.NoRadio {
			setup.NoRadio = append(setup.NoRadio, int32(special.Device))
		}
	}
	var err error
	if dir != "" {
		if setup.ScenarioHash, err = d.Hash(); err != nil {
			return nil, err
		}
	}
	writer, err := record.NewWriter(dir, setup)
	if err != nil {
		return nil, err
	}
	r := &Recorder{Writer: writer, district: d, random: rand.New(rand.NewPCG(d.Draw("probes", 0, 0), 0))}
	r.first, r.bursts = d.listFirstWrites(), d.newBursts()
	return r, nil
}

// FirstWrites starts the history with a saved write of each existing item, which is so much older at time 0 than the scenario says.
func (r *Recorder) FirstWrites(age time.Duration) {
	for _, row := range r.first {
		row.Age += record.MsOf(age)
		r.Op(row)
	}
}

// Reported records what a node said of its holdings and its group. Items that are not the scenario's are left out.
func (r *Recorder) Reported(at time.Duration, device int, holdings []core.Holding, regroups int) {
	for _, h := range holdings {
		if i, ok := r.district.ItemOf(h.Key); ok {
			r.Holds(at, device, i, h)
		}
	}
	for range regroups {
		r.Regroup(record.Regroup{At: record.MsOf(at), Device: int32(device)})
	}
}

// Holds records one change of a device's holdings, by its item's number.
func (r *Recorder) Holds(at time.Duration, device, item int, h core.Holding) {
	row := record.Holding{
		At: record.MsOf(at), Device: int32(device), Item: int32(item), Version: uint64(h.Version),
		State: record.State(h.State), Pinned: h.Pinned, Fetched: h.Fetched,
	}
	r.Holding(row)
	if len(r.claims) < keptClaims {
		r.claims = append(r.claims, row)
	} else {
		r.claims[r.random.IntN(keptClaims)] = row
	}
}

// Group records the members that a device names as its group when the run ends.
func (r *Recorder) Group(device int, members []string) {
	for _, member := range r.district.DevicesOf(members) {
		r.Member(record.Member{Device: int32(device), Member: int32(member)})
	}
}

// Probe draws a spot check of a holding that was reported lately: the row of a
// read to send with wait=0 and min=0.
func (r *Recorder) Probe(at time.Duration) (row record.Op, ok bool) {
	if len(r.claims) == 0 {
		return row, false
	}
	claim, now := r.claims[r.random.IntN(len(r.claims))], record.MsOf(at)
	return record.Op{Kind: record.Probe, Client: -1, Device: claim.Device, Item: claim.Item, Start: now, Sent: now}, true
}

// Second records the positions, and the airtime of the second that has just
// ended. Call it at every whole second of the air, from 0.
func (r *Recorder) Second(air medium.Totals, positions []mobility.Point) {
	r.Positions(func(device int) (x, y float64) { return positions[device].X, positions[device].Y })
	total := air.Airtime
	for _, purpose := range slices.Sorted(maps.Keys(total)) {
		if used := total[purpose] - r.airtime[purpose]; used > 0 {
			r.Air(record.Air{Second: int32(air.Now/time.Second) - 1, Purpose: purpose, Time: used})
		}
	}
	if air.Now > 0 {
		r.Idle(record.Idle{Second: int32(air.Now/time.Second) - 1, Time: air.Idle - r.idle})
	}
	r.airtime, r.idle = total, air.Idle
	for device := range positions {
		r.endBurst(device)
	}
}
