package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/textfile"
	"example.com/cairn/internal/model/item"
)

// Limits on a scenario's numbers.
const (
	maxItems  = 5_000_000
	maxClient = 1<<24 - 1
	maxSkew   = 100 * 366 * 24 * time.Hour
)

// optionalTable matches what a person may have meant for a table that a scenario can do without.
var optionalTable = regexp.MustCompile(`(?i)^(fault|forecast|link|device|site)s?(\.(csv|tsv|txt|xlsx?|gz))*$`)

func refuseMisnamed(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if name := strings.TrimSuffix(entry.Name(), ".gz"); optionalTable.MatchString(name) && !slices.Contains(optionalFiles, name) && !entry.IsDir() {
			return fmt.Errorf("%s would be ignored: the lab reads only %s", filepath.Join(dir, entry.Name()), strings.Join(optionalFiles, ", "))
		}
	}
	return err
}

func loadFolder(dir string, progress io.Writer) (*Scenario, error) {
	settings, err := readSettings(filepath.Join(dir, settingsFile), progress)
	if err != nil {
		return nil, err
	}
	if err := refuseMisnamed(dir); err != nil {
		return nil, err
	}
	movement := filepath.FromSlash(strings.ReplaceAll(settings.Mobility, `\`, "/"))
	if !filepath.IsAbs(movement) {
		movement = filepath.Join(dir, movement)
	}
	trace, err := mobility.Read(progress, movement)
	if err != nil {
		return nil, err
	}
	if len(trace.Movement) < 2 {
		return nil, fmt.Errorf("%s: %w", movement, errOneDevice)
	}
	s := &Scenario{Settings: settings, Movement: trace.Movement, Faults: radioFaults(trace)}

	if err := readTable(dir, itemsFile, progress, s.readItems); err != nil {
		return nil, err
	}
	err = readTable(dir, faultsFile, progress, func(file *textfile.File) error { return s.readFaults(file, progress) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := readTable(dir, forecastsFile, progress, s.readForecasts); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := readTable(dir, sitesFile, progress, s.readSites); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := readTable(dir, linksFile, progress, s.readLinks); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := readTable(dir, devicesFile, progress, s.readDevices); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	pass := func(progress io.Writer, yield func(Op) bool) error {
		return readTable(dir, opsFile, progress, func(file *textfile.File) error { return s.readOps(file, yield) })
	}
	s.Source = func(yield func(Op) bool) error { return pass(io.Discard, yield) }
	return s, pass(progress, func(Op) bool { return true })
}

var errOneDevice = errors.New("there is one device; a scenario needs two, since every item is saved on two")

// readTable opens NAME or NAME.gz, and calls read.
func readTable(dir, name string, progress io.Writer, read func(*textfile.File) error) error {
	path := filepath.Join(dir, name)
	if _, err := os.Stat(path + ".gz"); err == nil {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s and %[1]s.gz are both there; remove the one that should not be played", path)
		}
		path += ".gz"
	}
	file, err := textfile.Open(path, progress)
	if err != nil {
		return err
	}
	defer file.Close()
	return read(file)
}

// inRange reads a column that numbers one of count things.
func inRange(t *textfile.Table, names []string, column, count int) int {
	n := t.Int(column)
	switch {
	case n >= 0 && n < count:
		return n
	case count == 0:
		t.Failf("%s is %d, but there are none", names[column], n)
	default:
		t.Failf("%s is %d; want 0 to %d", names[column], n, count-1)
	}
	return 0
}

func (s *Scenario) readItems(file *textfile.File) error {
	const number, owner, name, size, x, y, exists, urgent, edited, made = 0, 1, 2, 3, 4, 5, 6, 7, 8, 9
	type fullName struct {
		owner int
		name  string
	}
	var lines []int // of each item; 0 for one not yet seen
	named := map[fullName]int{}
	t := textfile.NewTable(file, itemColumns, "x", "y", "urgent", "edited_s", "made_s")
	for t.Next() {
		i := inRange(t, itemColumns, number, maxItems)
		it := Item{
			Owner: inRange(t, itemColumns, owner, s.Devices()), Name: string(t.Cell(name)),
			Bytes: inRange(t, itemColumns, size, item.MaxBodyBytes+1), Exists: t.Bool(exists),
		}
		if it.Placed = len(t.Cell(x))+len(t.Cell(y)) > 0; it.Placed {
			it.At = mobility.Point{X: t.Float(x), Y: t.Float(y)}
		}
		if max(math.Abs(it.At.X), math.Abs(it.At.Y)) > mobility.MaxMetres {
			t.Failf("x and y are over %g m from the origin", mobility.MaxMetres)
		}
		if it.Urgent = len(t.Cell(urgent)) > 0 && t.Bool(urgent); it.Urgent && it.Bytes > item.MaxUrgentBytes {
			t.Failf("bytes is %d; an urgent item has at most %d", it.Bytes, item.MaxUrgentBytes)
		}
		it.Edited, it.Made = readPast(t, edited, made)
		t.Check(item.CheckName(it.Name))
		for len(lines) <= i {
			lines, s.Items = append(lines, 0), append(s.Items, Item{})
		}
		if lines[i] > 0 {
			t.Failf("item %d is also on line %d", i, lines[i])
		}
		if line := named[fullName{it.Owner, it.Name}]; line > 0 {
			t.Failf("device %d already has an item called %q, on line %d", it.Owner, it.Name, line)
		}
		s.Items[i], lines[i], named[fullName{it.Owner, it.Name}] = it, t.Line(), t.Line()
	}
	if gap := slices.Index(lines, 0); gap >= 0 && t.Err() == nil {
		return textfile.ErrorAt(file.Path, lines[len(lines)-1],
			fmt.Errorf("there is an item %d but no item %d; number the items from 0 with no gaps", len(lines)-1, gap))
	}
	return t.Err()
}

func (s *Scenario) readOps(file *textfile.File, yield func(Op) bool) error {
	const ms, kind, client, device, number, changed = 0, 1, 2, 3, 4, 5
	var last time.Duration
	t := textfile.NewTable(file, opColumns)
	for t.Next() {
		op := Op{
			At:   time.Duration(inRange(t, opColumns, ms, maxMs)) * time.Millisecond,
			Kind: OpKind(t.Word(kind, opNames[:])), Client: inRange(t, opColumns, client, maxClient+1),
			Device: inRange(t, opColumns, device, s.Devices()), Item: inRange(t, opColumns, number, len(s.Items)),
		}
		if op.Kind == Write {
			op.Changed = inRange(t, opColumns, changed, math.MaxInt32)
		}
		if op.At < last {
			t.Failf("ms goes back from %d to %d; sort the rows by ms", last.Milliseconds(), op.At.Milliseconds())
		}
		if last = op.At; op.Kind != Read && t.Check(nil) && !s.mayWrite(op) {
			t.Failf("device %d cannot %s item %d; only its owner, device %d, can", op.Device, op.Kind, op.Item, s.Items[op.Item].Owner)
		}
		if !t.Check(nil) || !yield(op) {
			break
		}
	}
	return t.Err()
}

// mayWrite reports whether the op's device owns its item, or has been given the owner's identity.
func (s *Scenario) mayWrite(op Op) bool {
	owner := s.Items[op.Item].Owner
	return op.Device == owner || slices.ContainsFunc(s.Faults, func(f Fault) bool {
		return f.Kind == Become && f.Device == op.Device && f.Arg == int64(owner)
	})
}

// readFaults sorts the rows by time, and leaves out with a warning those that would change nothing.
func (s *Scenario) readFaults(file *textfile.File, warnings io.Writer) error {
	const ms, kind, device, arg = 0, 1, 2, 3
	type row struct {
		Fault
		line int
	}
	var rows []row
	for _, f := range s.Faults { // those of the trace
		rows = append(rows, row{f, 0})
	}
	var words []string
	for _, k := range faultKinds {
		words = append(words, string(k))
	}
	t := textfile.NewTable(file, faultColumns, "arg")
	for t.Next() {
		f := Fault{
			At:   time.Duration(inRange(t, faultColumns, ms, maxMs)) * time.Millisecond,
			Kind: faultKinds[t.Word(kind, words)], Device: inRange(t, faultColumns, device, s.Devices()),
		}
		if f.Kind == Skew {
			seconds := t.Float(arg)
			if math.Abs(seconds) > maxSkew.Seconds() {
				t.Failf("arg is %g; want a skew in seconds, of up to 100 years", seconds)
			}
			f.Skew = time.Duration(math.Round(seconds*1000)) * time.Millisecond
		} else if limit := f.Kind.argLimit(s.Devices()); limit > 0 {
			f.Arg = int64(inRange(t, faultColumns, arg, limit))
		}
		if f.Kind == BeenOff && t.Check(nil) {
			t.Check(s.checkBeenOff(f))
		}
		if f.Kind == Plug && s.LAN == (LAN{}) {
			t.Failf("there is no lan in %s to plug into", settingsFile)
		}
		rows = append(rows, row{f, t.Line()})
	}
	if err := t.Err(); err != nil {
		return err
	}
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(a.At, b.At) })
	states := make([]deviceState, s.Devices())
	s.Faults = nil
	for _, r := range rows {
		switch err := states[r.Device].apply(r.Kind); {
		case err == nil:
			s.Faults = append(s.Faults, r.Fault)
		case !errors.Is(err, errNoEffect):
			return textfile.ErrorAt(file.Path, r.line, fmt.Errorf("%s of device %d: %w", r.Kind, r.Device, err))
		case r.line > 0:
			fmt.Fprintf(warnings, "%s:%d: %s of device %d is left out: %v\n", file.Path, r.line, r.Kind, r.Device, err)
		}
	}
	return nil
}

// maxMs bounds a time in a table. On 32 bits that is 24 days.
const maxMs = min(1000*mobility.MaxSeconds, math.MaxInt)
