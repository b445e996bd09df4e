package search

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/core/cache/policy"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

const (
	// calm is a minute to converge and make new backups, and time to meet first.
	calm = 90 * time.Second
	// mourning is a calm long enough for a device that never returns to be given up.
	mourning = 32 * time.Minute
	// roomyBudget holds all the items of any plan many times over.
	roomyBudget = 50_000_000
)

// Plan is everything that one seed plays.
type Plan struct {
	*scenario.Scenario // has the reads and the faults
	Policy             string
	Plain              bool
	Writes             []Write       // in time order
	Storm              time.Duration // when the faults and the load end
	Troubles           []Trouble

	Order     bool // it has the draws of withOrder, and its owners' disks are checked as it goes
	TableRows int  // as in core.Config

	Holders bool // it has the draws of withHolders, and pins are held against the disks as it goes
	deeds   []deed
	Growth  bool // its edits append, and its large bodies pack

	Retire  bool  // it has the draws of withRetirements
	retired int   // versions, once it has been played
	bases   []int // the two that take over

	BacklogAt time.Duration // before then no backlog of news reaches a starting device

	Wide   bool // it may have links, a large body, low batteries and devices that fail together, and has an aftermath
	East   int  // the first device of the second site, or 0
	Ranges []Range
	Fading []int // the devices whose batteries run low in the aftermath
}

// Write is a write or a deletion, which its client may send again with the same key.
type Write struct {
	scenario.Op
	Sendings     []Sending // the first, and then the repeats
	Dated        bool      // its repeats say how late they are. Every first sending says that it is one
	Guessed      bool      // it admits that it reads that off a wall clock
	NamesVersion bool      // it says which version the item had before the first sending. If not, only that sending is a plain overwrite
	LargeBytes   int       // if not 0, it has a large body, of that size unless it is an edit
	PowerCut     bool      // all devices restart the moment that this large body is saved
	Connection   uint64    // if not 0, its first sending is pipelined behind the others with this number
}

// Sending is one request for a write.
type Sending struct {
	After       time.Duration // the first
	Queue       bool          // it may wait in the outbox
	HangUpAfter time.Duration // if not 0, its client waits no longer
	InPieces    bool          // as in sim.WriteCall
}

// planner draws a Plan.
type planner struct {
	Plan
	*rand.Rand
	devices int
	spare   int // the device that takes on another's name, or -1
}

// NewPlan returns the plan of a seed.
func NewPlan(seed uint64) *Plan { return newPlan(seed, false) }

func newPlan(seed uint64, wide bool) *Plan {
	p := &planner{Rand: rand.New(rand.NewPCG(seed, 0)), spare: -1}
	p.Scenario = &scenario.Scenario{Settings: scenario.DefaultSettings(fmt.Sprint("seed-", seed), 0)}
	p.Seed, p.devices = seed, 3+p.IntN(5)
	if p.Wide = wide; wide {
		p.devices++
	}
	p.Storm = p.between(40*time.Second, 180*time.Second).Truncate(time.Second)
	p.Seconds = int((p.Storm + calm) / time.Second)
	p.Policy = policy.Default
	if p.oneIn(8) {
		p.Policy, p.Plain = pick(p, policy.Names()...), p.oneIn(3)
	}
	p.drawRadio()
	p.drawMovement()
	p.drawItems()
	p.drawLoad()
	p.drawFaults()
	p.drawDating()
	if p.oneIn(4) { // every device has a slow card
		p.SyncMs = int(p.logUniform(10, 300))
	}
	p.drawRepeats()
	if wide {
		p.drawLinks()
		p.drawLarge()
		p.drawCrewFailures()
		p.drawFading()
	}
	p.sort()
	return &p.Plan
}

func (p *planner) sort() {
	slices.SortStableFunc(p.Writes, func(a, b Write) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(p.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
}

func pick[T any](p *planner, choices ...T) T { return choices[p.IntN(len(choices))] }

func (p *planner) oneIn(n int) bool { return p.IntN(n) == 0 }

// logUniform makes every order of magnitude between low and high as likely.
func (p *planner) logUniform(low, high float64) float64 {
	return low * math.Pow(high/low, p.Float64())
}

func (p *planner) between(low, high time.Duration) time.Duration {
	return time.Duration(p.logUniform(float64(low), float64(high))).Truncate(time.Millisecond)
}

func (p *planner) moment() time.Duration {
	return time.Duration(p.Int64N(int64(p.Storm))).Truncate(time.Millisecond)
}

func (p *planner) drawRadio() {
	p.Radio.Loss = pick(p, 0, 0.02, 0.02, 0.1, 0.2)
	p.Radio.Fade = pick(p, 0, 0.1, 0.1, 0.2)
	p.Radio.PositionErrorM = pick(p, 5.0, 5, 30, -1)
}

// drawMovement has devices walk or jump between a few sites, which may be in
// reach of each other, at the edge of it or far apart. For the calm they gather,
// or form a chain.
func (p *planner) drawMovement() {
	sites := []mobility.Point{{}}
	for range p.IntN(4) {
		sites = append(sites, sites[len(sites)-1].Add(mobility.Point{X: pick(p, 90.0, 135, 400, 400)}))
	}
	near := func(site mobility.Point) mobility.Point {
		return site.Add(mobility.Point{X: 30 * p.Float64(), Y: 30 * p.Float64()})
	}
	stay, spacing := p.logUniform(10, 120), pick(p, 5.0, 5, 45)
	end := p.Storm.Seconds()
	for device := range p.devices {
		at := near(pick(p, sites...))
		path := mobility.Path{{Point: at}}
		for t := stay * p.ExpFloat64(); t < end; t += stay * p.ExpFloat64() {
			path = append(path, mobility.Waypoint{T: t, Point: at})
			t, at = min(t+pick(p, 0.0, 2, 20), end), near(pick(p, sites...))
			path = append(path, mobility.Waypoint{T: t, Point: at})
		}
		gathered := mobility.Point{X: spacing * float64(device)}
		p.Movement = append(p.Movement, append(path, mobility.Waypoint{T: end, Point: at}, mobility.Waypoint{T: end, Point: gathered}))
	}
}

// drawItems also sets a budget that may be tight, or too small for every backup.
func (p *planner) drawItems() {
	biggest := pick(p, 2_000.0, 2_000, 20_000, 20_000, 60_000, item.MaxBodyBytes)
	count, owners := 1+p.IntN(10), p.devices
	if p.oneIn(12) { // a flood of notes, mostly of one owner
		count, owners, biggest = int(p.logUniform(65, 400)), pick(p, 1, 1, 2), 3000
	}
	total, largest := 0, 0
	for n := range count {
		it := scenario.Item{
			Owner: p.IntN(owners), Name: fmt.Sprint("item/", n),
			Bytes: int(p.logUniform(32, biggest)), Exists: !p.oneIn(4),
		}
		p.Items = append(p.Items, it)
		total, largest = total+it.Bytes+item.MaxHeadBytes, max(largest, it.Bytes+item.MaxHeadBytes)
	}
	if p.CopyBudgetBytes = roomyBudget; p.oneIn(2) {
		least := 3 * largest
		if owners < p.devices { // the backups that a device starts with must fit
			least += total
		}
		p.CopyBudgetBytes = int64(p.logUniform(float64(least), float64(4*largest+2*total)))
	}
}

func (p *planner) drawReads() {
	var reads []scenario.Op
	for range int(p.logUniform(0.05, 3) * p.Storm.Seconds()) {
		reads = append(reads, scenario.Op{At: p.moment(), Client: p.IntN(4), Device: p.IntN(p.devices), Item: p.IntN(len(p.Items))})
	}
	slices.SortStableFunc(reads, func(a, b scenario.Op) int { return cmp.Compare(a.At, b.At) })
	p.Source = scenario.OpList(reads...)
}

func (p *planner) drawLoad() {
	p.drawReads()
	for range int(p.logUniform(0.02, 0.6) * p.Storm.Seconds()) {
		at, n := p.moment(), p.IntN(len(p.Items))
		p.write(at, p.Items[n].Owner, n)
		if p.oneIn(8) { // a second client edits at the same time
			p.write(at+p.between(time.Millisecond, 300*time.Millisecond), p.Items[n].Owner, n)
		}
	}
	if p.oneIn(4) {
		p.drawBurst()
	}
}

// drawBurst has a program write fast: one item again and again, or one item after another.
func (p *planner) drawBurst() {
	at, n, stride := p.moment(), p.IntN(len(p.Items)), pick(p, 0, 0, 1)
	gap := p.between(100*time.Millisecond, time.Second)
	for range int(p.logUniform(5, 200)) {
		if p.write(at, p.Items[n].Owner, n) && p.Items[n].Bytes > 3000 {
			p.Writes[len(p.Writes)-1].Changed = 16 // or the air could not carry it
		}
		at, n = at+gap, (n+stride)%len(p.Items)
	}
}

// write reports whether there was time for it before the calm.
func (p *planner) write(at time.Duration, device, n int) bool {
	if at >= p.Storm {
		return false
	}
	w := Write{Op: scenario.Op{At: at, Kind: scenario.Write, Client: p.IntN(4), Device: device, Item: n}, Sendings: []Sending{{}}}
	w.Changed = pick(p, 16, 200, item.MaxBodyBytes)
	if p.oneIn(12) {
		w.Kind = scenario.Delete
	}
	if p.Writes = append(p.Writes, w); p.oneIn(5) {
		p.repeat(len(p.Writes)-1, at+p.between(100*time.Millisecond, time.Minute))
	}
	return true
}

func (p *planner) repeat(write int, at time.Duration) {
	if w := &p.Writes[write]; w.At < at && at < p.Storm {
		w.Sendings = append(w.Sendings, Sending{After: at - w.At})
	}
}

func (p *planner) drawDating() {
	share := pick(p, 0, 0, 0.5, 1)
	for n := range p.Writes {
		p.Writes[n].Dated = p.Float64() < share
	}
}

// writeOwn has a device write one of an owner's items, if it has any.
func (p *planner) writeOwn(at time.Duration, device, owner int) {
	for _, n := range p.Perm(len(p.Items)) {
		if p.Items[n].Owner == owner {
			p.write(at, device, n)
			return
		}
	}
}
