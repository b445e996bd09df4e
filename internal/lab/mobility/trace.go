package mobility

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/cairn/internal/lab/textfile"
)

// Limits on a trace, far beyond any district and any shift.
const (
	MaxDevices = 65_536
	MaxSeconds = 366 * 24 * 3600
	MaxMetres  = 2e7
)

// Trace is the movement in one or more files.
type Trace struct {
	Format   string
	Movement Movement
	Names    []string // each device's id or file, as the trace has it
	Seconds  float64
	Switches []Switch // in time order
	Notes    []string // what the reader assumed or left out
	Warnings []string // points that the files should not have, by line

	geographic bool // until Read projects them, X is longitude and Y latitude
	dated      bool // until Read moves them, times count from 1970
}

// Switch turns a device's radio off or on at T seconds.
type Switch struct {
	T      float64
	Device int
	On     bool
}

// Read reads the files as one trace, each adding its devices. It tells the
// format from the content.
func Read(progress io.Writer, paths ...string) (*Trace, error) {
	all := &Trace{}
	for i, path := range paths {
		part, err := readFile(path, progress)
		if err != nil {
			return nil, err
		}
		if i == 0 {
			all.Format, all.geographic, all.dated = part.Format, part.geographic, part.dated
		} else if part.Format != all.Format {
			return nil, fmt.Errorf("%s is %s but %s is %s; the files of one trace need one format", paths[0], all.Format, path, part.Format)
		}
		all.add(part)
	}
	if len(all.Movement) == 0 || len(all.Movement) > MaxDevices {
		return nil, fmt.Errorf("a trace needs 1 to %d devices, not %d", MaxDevices, len(all.Movement))
	}
	if all.dated {
		all.countFromFirstPoint()
	}
	if all.geographic {
		all.project()
	}
	if all.Seconds = roundTo(max(all.Seconds, all.Movement.Seconds()), 1000); all.Seconds > MaxSeconds {
		return nil, fmt.Errorf("%s: the trace spans %.0f days, which is over a year; check its times%s", strings.Join(paths, ", "), all.Seconds/86400, all.suspects())
	}
	for _, warning := range all.Warnings {
		fmt.Fprintln(progress, warning)
	}
	slices.SortStableFunc(all.Switches, func(a, b Switch) int { return cmp.Compare(a.T, b.T) })
	return all, nil
}

func (t *Trace) add(part *Trace) {
	for _, s := range part.Switches {
		t.Switches = append(t.Switches, Switch{s.T, s.Device + len(t.Movement), s.On})
	}
	if at := slices.IndexFunc(part.Names, func(name string) bool { return part.Format == "CSV" && slices.Contains(t.Names, name) }); at >= 0 {
		t.warnf("%q is in several files, and counts as a device in each; if it is one device, join the files", part.Names[at])
	}
	t.Movement, t.Names = append(t.Movement, part.Movement...), append(t.Names, part.Names...)
	t.Seconds, t.Warnings = max(t.Seconds, part.Seconds), append(t.Warnings, part.Warnings...)
	for _, note := range part.Notes {
		t.notef("%s", note)
	}
}

func (t *Trace) notef(format string, args ...any) {
	if note := fmt.Sprintf(format, args...); !slices.Contains(t.Notes, note) {
		t.Notes = append(t.Notes, note)
	}
}

// warnf is notef for a point that a recorder got wrong.
func (t *Trace) warnf(format string, args ...any) {
	if warning := fmt.Sprintf(format, args...); !slices.Contains(t.Warnings, warning) {
		t.Warnings = append(t.Warnings, warning)
	}
}

// suspects ends an error about a trace's length with where to look.
func (t *Trace) suspects() string {
	if len(t.Warnings) > 0 {
		return ", from " + t.Warnings[0]
	}
	first := slices.IndexFunc(t.Movement, func(p Path) bool { return p[0].T == 0 })
	if !t.dated || first < 0 {
		return ""
	}
	return fmt.Sprintf(", beginning with those of %q", t.Names[first])
}

// numberByID numbers the devices from 0 in the order of their ids.
func (t *Trace) numberByID(paths map[int]Path) {
	ids := slices.Sorted(maps.Keys(paths))
	for _, id := range ids {
		t.Movement, t.Names = append(t.Movement, paths[id]), append(t.Names, strconv.Itoa(id))
	}
	if len(ids) > 0 && ids[len(ids)-1] != len(ids)-1 {
		t.notef("ids %d to %d become devices 0 to %d", ids[0], ids[len(ids)-1], len(ids)-1)
	}
}

func readFile(path string, progress io.Writer) (*Trace, error) {
	file, err := textfile.Open(path, progress)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	head, err := file.Peek(file.Size())
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(head) == 0 {
		return nil, fmt.Errorf("%s: the file is empty", path)
	}
	if bytes.IndexByte(head, 0) >= 0 {
		return nil, fmt.Errorf("%s: not a text file; a trace is plain text, or gzip with a name that ends in .gz", path)
	}
	trace, err := readerFor(path, head)(file)
	if err = cmp.Or(file.Err(), err); err != nil {
		return nil, err
	}
	if len(trace.Movement) == 0 {
		return nil, fmt.Errorf("%s: read as %s, it gives no device a position", path, trace.Format)
	}
	return trace, nil
}

var (
	commentLine = regexp.MustCompile(`#[^\r\n]*`)
	ns2Line     = regexp.MustCompile(`\$(node_|ns_|god_)`)
	csvHeader   = regexp.MustCompile(`(?i)(^|[\r\n,;\t|])["#\s]*(sender )?(lat|latitude|lon|lng|long|longitude)["\s]*[\r\n,;\t|]`)
	eelLine     = regexp.MustCompile(`(?i)\snem:\d`)
)

// readerFor picks a reader by the start of the file.
func readerFor(path string, head []byte) func(*textfile.File) (*Trace, error) {
	text, name := commentLine.ReplaceAll(head, nil), strings.TrimSuffix(strings.ToLower(path), ".gz")
	switch {
	case bytes.HasPrefix(bytes.TrimSpace(head), []byte("<")):
		return readGPX
	case ns2Line.Match(text):
		return readNS2
	case eelLine.Match(text):
		return readEEL
	case strings.HasSuffix(name, ".movements"):
	case looksLikeONE(text) && !csvHeader.Match(text):
		return readONE
	case strings.HasSuffix(name, ".csv") || csvHeader.Match(head):
		return readCSV
	}
	return readBonnMotion
}

// fields cuts a line at spaces and tabs, up to any comment, reusing into.
func fields(into [][]byte, line []byte) [][]byte {
	if comment := bytes.IndexByte(line, '#'); comment >= 0 {
		line = line[:comment]
	}
	into = into[:0]
	for field := range bytes.FieldsSeq(line) {
		into = append(into, field)
	}
	return into
}

// numbers appends the value of each field, which must be finite.
func numbers(into []float64, file *textfile.File, fields ...[]byte) ([]float64, error) {
	for _, field := range fields {
		v, err := strconv.ParseFloat(string(field), 64)
		if err != nil || math.IsNaN(v) || math.IsInf(v, 0) {
			return nil, file.Errorf("%.40q is not a number", field)
		}
		into = append(into, v)
	}
	return into, nil
}

// extend adds a waypoint, which must not go back in time or off the Earth.
func (p *Path) extend(w Waypoint) error {
	if n := len(*p); n > 0 && w.T < (*p)[n-1].T {
		return fmt.Errorf("time goes back from %g to %g", (*p)[n-1].T, w.T)
	}
	if math.Abs(w.X) > MaxMetres || math.Abs(w.Y) > MaxMetres {
		return fmt.Errorf("the position %g, %g is over %g m from the origin", w.X, w.Y, MaxMetres)
	}
	*p = append(*p, w)
	return nil
}
