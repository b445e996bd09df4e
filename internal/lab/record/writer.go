package record

import (
	"errors"
	"math"
	"path/filepath"
	"runtime/debug"
	"sync"
)

// Writer collects a run's records in memory and, if it has a folder, compresses
// them into it in the background. It is safe for concurrent use.
type Writer struct {
	mu       sync.Mutex
	dir      string
	run      Run
	history  stream[Op]
	holdings stream[Holding]
}

// NewWriter starts a run's records in dir, or in memory alone if dir is empty.
func NewWriter(dir string, setup Setup) (*Writer, error) {
	setup.Build = build()
	w := &Writer{dir: dir, run: Run{Setup: setup}}
	if dir == "" {
		return w, nil
	}
	if err := prepareFolder(dir); err != nil {
		return nil, err
	}
	if err := errors.Join(w.history.open(dir, historyFormat), w.holdings.open(dir, holdingFormat)); err != nil {
		return nil, errors.Join(err, w.history.close(), w.holdings.close())
	}
	return w, nil
}

var build = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
})

// Dir returns the folder, or "" for a run in memory.
func (w *Writer) Dir() string { return w.dir }

// Op records a finished operation.
func (w *Writer) Op(op Op) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if op.Kind == Probe || op.Kind == Audit {
		w.run.Probes.Add(op)
		return
	}
	w.run.Ops.Add(op)
	w.history.follow(&w.run.Ops)
}

// Holding records a device's report.
func (w *Writer) Holding(h Holding) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.run.Holdings.Add(h)
	w.holdings.follow(&w.run.Holdings)
}

// Body records a body found on a disk at the end of the run.
func (w *Writer) Body(b Body) { add(w, &w.run.Bodies, b) }

// Fault records a fault at the time it took effect.
func (w *Writer) Fault(f Fault) { add(w, &w.run.Faults, f) }

// Regroup records one change of a device's group.
func (w *Writer) Regroup(r Regroup) { add(w, &w.run.Regroups, r) }

// Member records one member of a device's group at the end of the run.
func (w *Writer) Member(m Member) { add(w, &w.run.Members, m) }

// Air records the airtime of one purpose in one second.
func (w *Writer) Air(a Air) { add(w, &w.run.Air, a) }

// Idle records the idle air of one second.
func (w *Writer) Idle(i Idle) { add(w, &w.run.Idle, i) }

// Burst records a row of pieces.
func (w *Writer) Burst(b Burst) { add(w, &w.run.Bursts, b) }

func add[Row any](w *Writer, table *Table[Row], row Row) {
	w.mu.Lock()
	defer w.mu.Unlock()
	table.Add(row)
}

// Positions records where every device is, in metres. The first call is for
// second 0, the next for second 1, and so on.
func (w *Writer) Positions(of func(device int) (x, y float64)) {
	points := make([]Point, w.run.Devices)
	for device := range points {
		x, y := of(device)
		points[device] = Point{fromCentimetres(int64(math.Round(x * 100))), fromCentimetres(int64(math.Round(y * 100)))}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.run.Positions = append(w.run.Positions, points)
}

// Close completes the files and returns the run. The writer must not be used afterwards.
func (w *Writer) Close(ending Ending) (*Run, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	run := &w.run
	run.Ending = ending
	if w.dir == "" {
		return run, run.validate()
	}
	w.history.finish(&run.Ops)
	w.holdings.finish(&run.Holdings)
	var items Table[Item]
	for _, it := range run.Items {
		items.Add(it)
	}
	err := errors.Join(
		save(w.dir, positionFormat, run.positionRows()),
		save(w.dir, itemFormat, &items),
		save(w.dir, probeFormat, &run.Probes),
		save(w.dir, bodyFormat, &run.Bodies),
		save(w.dir, faultFormat, &run.Faults),
		save(w.dir, regroupFormat, &run.Regroups),
		save(w.dir, memberFormat, &run.Members),
		save(w.dir, airFormat, &run.Air),
		save(w.dir, idleFormat, &run.Idle),
		save(w.dir, burstFormat, &run.Bursts),
		w.history.close(), w.holdings.close())
	if err != nil {
		return nil, err
	}
	if err := WriteJSON(filepath.Join(w.dir, runFile), run); err != nil {
		return nil, err
	}
	return run, run.validate()
}

// Abandon closes the files of a run that will not be finished.
func (w *Writer) Abandon() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.history.close(), w.holdings.close())
}

// positionRows lists the first position of each device and every change after it.
func (r *Run) positionRows() *Table[position] {
	var rows Table[position]
	for second, points := range r.Positions {
		for device, p := range points {
			if second == 0 || p != r.Positions[second-1][device] {
				rows.Add(position{int32(second), int32(device), p})
			}
		}
	}
	return &rows
}
