package record

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"
)

// Limits on a run, which bound the checker's tables.
const (
	maxDevices       = 1 << 14
	maxDeviceSeconds = 1 << 28
	maxEnd           = 14 * 24 * 3600 * 1000
)

// Load reads the records of a finished run.
func Load(ctx context.Context, dir string) (*Run, error) {
	path := filepath.Join(dir, runFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not the folder of a finished run: it has no %s", dir, runFile)
	} else if err != nil {
		return nil, err
	}
	run := new(Run)
	if err := json.Unmarshal(text, run); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := CheckSize(run.Devices, run.End); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var positions Table[position]
	var files errgroup.Group
	files.Go(func() error { return load(ctx, dir, historyFormat, run.Ops.Add) })
	files.Go(func() error { return load(ctx, dir, probeFormat, run.Probes.Add) })
	files.Go(func() error { return load(ctx, dir, holdingFormat, run.Holdings.Add) })
	files.Go(func() error { return load(ctx, dir, bodyFormat, run.Bodies.Add) })
	files.Go(func() error { return load(ctx, dir, faultFormat, run.Faults.Add) })
	files.Go(func() error { return load(ctx, dir, regroupFormat, run.Regroups.Add) })
	files.Go(func() error { return load(ctx, dir, airFormat, run.Air.Add) })
	files.Go(func() error { return load(ctx, dir, positionFormat, positions.Add) })
	files.Go(func() error { return load(ctx, dir, itemFormat, func(it Item) { run.Items = append(run.Items, it) }) })
	files.Go(func() error { return optional(load(ctx, dir, memberFormat, run.Members.Add)) })
	files.Go(func() error { return optional(load(ctx, dir, idleFormat, run.Idle.Add)) })
	files.Go(func() error { return optional(load(ctx, dir, burstFormat, run.Bursts.Add)) })
	if err := files.Wait(); err != nil {
		return nil, err
	}
	if err := errors.Join(run.place(&positions), run.validate()); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return run, nil
}

// optional excuses the lack of a file that the runs of earlier builds do not have.
func optional(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func load[Row any](ctx context.Context, dir string, f format[Row], add func(Row)) error {
	path := filepath.Join(dir, f.file)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := gzip.NewReader(bufio.NewReaderSize(file, 1<<16))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	lines := bufio.NewScanner(text)
	if !lines.Scan() || !f.accepts(lines.Text()) {
		return fmt.Errorf("%s line 1: the header must be %s", path, f.header)
	}
	var row fields
	for number := 2; lines.Scan() && lines.Err() == nil; number++ {
		if number%chunkRows == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		row = fields{rest: lines.Bytes(), more: true}
		add(f.read(&row))
		if row.err != nil {
			return fmt.Errorf("%s line %d: %w", path, number, row.err)
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// place undoes positionRows.
func (r *Run) place(rows *Table[position]) error {
	r.Positions = [][]Point{make([]Point, r.Devices)}
	for p := range rows.All() {
		if int(p.second) < len(r.Positions)-1 || !r.hasDevice(p.device) {
			return fmt.Errorf("%s: second %d, device %d is out of order or of range", positionFormat.file, p.second, p.device)
		}
		if int(p.second) > int(r.End/1000)+1 {
			break
		}
		for int(p.second) >= len(r.Positions) {
			r.Positions = append(r.Positions, slices.Clone(r.Positions[len(r.Positions)-1]))
		}
		r.Positions[p.second][p.device] = p.Point
	}
	return nil
}

func (r *Run) hasDevice(device int32) bool { return device >= 0 && int(device) < r.Devices }

// CheckSize returns an error if a run of so many devices that ends at this time could not be checked.
func CheckSize(devices int, end Ms) error {
	if devices < 1 || devices > maxDevices || end < 0 || end > maxEnd || devices*int(end/1000) > maxDeviceSeconds {
		return fmt.Errorf("a run of %d devices for this long is beyond the limits of %d devices, 14 days and %d device-seconds",
			devices, maxDevices, maxDeviceSeconds)
	}
	return nil
}

// validate makes sure that every row can be used as an index.
func (r *Run) validate() error {
	if err := CheckSize(r.Devices, r.End); err != nil {
		return err
	}
	if len(r.Positions) == 0 {
		return errors.New("the run recorded no positions")
	}
	for i, it := range r.Items {
		if !r.hasDevice(it.Owner) {
			return fmt.Errorf("%s line %d: the run has no device %d", itemFormat.file, i+2, it.Owner)
		}
	}
	known := func(device, item int32) bool { return r.hasDevice(device) && item >= 0 && int(item) < len(r.Items) }
	op := func(op *Op) bool { return known(op.Device, op.Item) }
	return errors.Join(
		validateRows(historyFormat, &r.Ops, op),
		validateRows(probeFormat, &r.Probes, op),
		validateRows(holdingFormat, &r.Holdings, func(h *Holding) bool { return known(h.Device, h.Item) }),
		validateRows(bodyFormat, &r.Bodies, func(b *Body) bool { return known(b.Device, b.Item) }),
		validateRows(burstFormat, &r.Bursts, func(b *Burst) bool { return known(b.Device, b.Item) }),
		validateRows(memberFormat, &r.Members, func(m *Member) bool { return r.hasDevice(m.Device) }),
		validateRows(faultFormat, &r.Faults, func(f *Fault) bool { return r.hasDevice(f.Device) }))
}

func validateRows[Row any](f format[Row], t *Table[Row], valid func(*Row) bool) error {
	for i := range t.Len() {
		if !valid(t.At(i)) {
			return fmt.Errorf("%s line %d: the run has no such device or item", f.file, i+2)
		}
	}
	return nil
}
