package timeline

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/cairn/internal/lab/record"
)

const (
	// liveLag is the longest that a real process's report may trail what it
	// reports. It is usually two ticks, but a busy machine has outliers.
	liveLag = 1000
	// silentStart is how long after a start a device that has reported nothing holds nothing.
	silentStart = 10_000
	// workPerWorker keeps a tiny run on one goroutine.
	workPerWorker = 50_000
)

// Timeline is a run, indexed by device, second and item.
type Timeline struct {
	*record.Run
	// Lag is how far the time of a report or a fault may be from the truth.
	Lag    record.Ms
	Device []Device

	islands    [][]int16 // by second and device; seconds that are alike share one slice
	nextChange []int     // the next second with other islands

	ops, probes, holdings, bodies, bursts byItem
}

// New indexes a run.
func New(run *record.Run) *Timeline {
	t := &Timeline{Run: run}
	if run.Live {
		t.Lag = liveLag
	}
	t.playFaults()
	var tasks sync.WaitGroup
	items := len(run.Items)
	tasks.Go(func() { t.ops = group(&run.Ops, items, func(op *record.Op) int32 { return op.Item }) })
	tasks.Go(func() {
		t.holdings = group(&run.Holdings, items, func(h *record.Holding) int32 { return h.Item })
		t.probes = group(&run.Probes, items, func(op *record.Op) int32 { return op.Item })
		t.bodies = group(&run.Bodies, items, func(b *record.Body) int32 { return b.Item })
		t.bursts = group(&run.Bursts, items, func(b *record.Burst) int32 { return b.Item })
	})
	t.findReports()
	t.findIslands()
	tasks.Wait()
	return t
}

func (t *Timeline) playFaults() {
	t.Device = make([]Device, t.Devices)
	for i := range t.Device {
		t.Device[i].Sessions = []Session{{Period{Always, Never}, int32(i), Never, Never, Never}}
	}
	inOrder := slices.SortedStableFunc(t.Faults.All(), func(a, b *record.Fault) int { return cmp.Compare(a.At, b.At) })
	for _, f := range inOrder {
		t.Device[f.Device].play(*f)
	}
}

// findReports works out when each session had listed its bodies, which it does all at once.
func (t *Timeline) findReports() {
	for h := range t.Holdings.All() {
		s := t.Device[h.Device].Session(h.At)
		s.Reported = min(s.Reported, h.At)
	}
	for _, d := range t.Device {
		for i := 1; i < len(d.Sessions); i++ {
			s := &d.Sessions[i]
			if due := s.From + silentStart; s.Reported == Never && due < min(t.End, s.To) && !d.Paused.Touch(s.From, due) {
				s.Reported = due
			}
		}
	}
}

// ReportedBy returns when the lab must have heard of what a device did at a time.
func (t *Timeline) ReportedBy(device int32, at record.Ms) record.Ms {
	if t.Live {
		for _, p := range t.Device[device].Paused {
			if p.From <= at+t.Lag && p.To > at {
				at = p.To
			}
		}
	}
	return at + t.Lag
}

// RunsAtEnd reports whether a device is neither stopped nor paused when the run ends.
func (t *Timeline) RunsAtEnd(device int32) bool { return !t.Device[device].Halted.Touch(t.End, t.End) }

// byItem lists a table's row numbers item by item, each item's in the table's order.
type byItem struct{ starts, rows []int32 }

func group[Row any](table *record.Table[Row], items int, itemOf func(*Row) int32) byItem {
	g := byItem{make([]int32, items+2), make([]int32, table.Len())}
	for row := range table.All() {
		g.starts[itemOf(row)+2]++
	}
	for i := 2; i < len(g.starts); i++ {
		g.starts[i] += g.starts[i-1]
	}
	for i := range table.Len() {
		next := &g.starts[itemOf(table.At(i))+1]
		g.rows[*next] = int32(i)
		*next++
	}
	return g
}

func gather[Row any](into []Row, table *record.Table[Row], g byItem, item int) []Row {
	for _, row := range g.rows[g.starts[item]:g.starts[item+1]] {
		into = append(into, *table.At(int(row)))
	}
	return into
}

// Spread does jobs 0 to n-1 on as many goroutines as the amount of work is
// worth. It calls newWorker once for each, never concurrently.
func Spread(n, work int, newWorker func() func(job int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 1+work/workPerWorker) {
		do := newWorker()
		workers.Go(func() {
			for job := int(next.Add(1)) - 1; job < n; job = int(next.Add(1)) - 1 {
				do(job)
			}
		})
	}
	workers.Wait()
}

// EachItem shows every item to one of several visitors, which run concurrently.
// An Item is valid only during the visit.
func (t *Timeline) EachItem(newVisitor func() func(*Item)) {
	Spread(len(t.Items), t.Ops.Len()+t.Holdings.Len(), func() func(int) {
		visit, it := newVisitor(), &Item{t: t, spansOf: make([][]Span, t.Devices)}
		return func(number int) {
			it.load(number)
			visit(it)
		}
	})
}
