package scenario

import (
	"encoding/csv"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"example.com/cairn/internal/lab/textfile"
)

// The slowest link that a device is promised to work over.
const (
	minLinkBitsPerS  = 9600
	maxLinkRoundTrip = 2 * time.Second
)

var (
	linkColumns   = []string{"a", "b", "bits_per_s", "round_trip_ms"}
	deviceColumns = []string{"device", "copy_budget_bytes", "radio"}
)

// Link is one row of links.csv: a path over IP, on which A dials B.
type Link struct {
	A, B      int
	BitsPerS  int // each way
	RoundTrip time.Duration
}

// LAN is one network whose rate all share. The fault Plug puts a device on it. The zero value is none.
type LAN struct {
	BitsPerS    int `json:"bits_per_s"`
	RoundTripMs int `json:"round_trip_ms"`
}

// RoundTrip is that of an idle network.
func (l LAN) RoundTrip() time.Duration { return time.Duration(l.RoundTripMs) * time.Millisecond }

// Special is one row of devices.csv: a device that differs from the others.
type Special struct {
	Device          int
	CopyBudgetBytes int64
	NoRadio         bool
}

// Device describes any device.
func (s *Scenario) Device(device int) Special {
	if at := slices.IndexFunc(s.Specials, func(d Special) bool { return d.Device == device }); at >= 0 {
		return s.Specials[at]
	}
	return Special{Device: device, CopyBudgetBytes: s.CopyBudgetBytes}
}

func (s *Scenario) readLinks(file *textfile.File) error {
	const a, b, rate, roundTrip = 0, 1, 2, 3
	t := textfile.NewTable(file, linkColumns)
	for t.Next() {
		l := Link{
			A: inRange(t, linkColumns, a, s.Devices()), B: inRange(t, linkColumns, b, s.Devices()), BitsPerS: inRange(t, linkColumns, rate, math.MaxInt32),
			RoundTrip: time.Duration(inRange(t, linkColumns, roundTrip, int(maxLinkRoundTrip.Milliseconds())+1)) * time.Millisecond,
		}
		if l.A == l.B {
			t.Failf("a and b are both device %d", l.A)
		} else if l.BitsPerS < minLinkBitsPerS {
			t.Failf("bits_per_s is %d; want %d or more", l.BitsPerS, minLinkBitsPerS)
		}
		s.Links = append(s.Links, l)
	}
	return t.Err()
}

func (s *Scenario) readDevices(file *textfile.File) error {
	const device, budget, radio = 0, 1, 2
	t := textfile.NewTable(file, deviceColumns, "radio")
	for t.Next() {
		d := Special{Device: inRange(t, deviceColumns, device, s.Devices()), CopyBudgetBytes: int64(t.Int(budget)), NoRadio: len(t.Cell(radio)) > 0 && !t.Bool(radio)}
		if d.CopyBudgetBytes < 1 {
			t.Failf("copy_budget_bytes is %d; want 1 or more", d.CopyBudgetBytes)
		} else if slices.ContainsFunc(s.Specials, func(other Special) bool { return other.Device == d.Device }) {
			t.Failf("device %d has a row already", d.Device)
		} else if d.NoRadio && s.LAN == (LAN{}) && !slices.ContainsFunc(s.Links, func(l Link) bool { return l.A == d.Device || l.B == d.Device }) {
			t.Failf("device %d has no radio, and no link in %s or lan in %s", d.Device, linksFile, settingsFile)
		}
		s.Specials = append(s.Specials, d)
	}
	return t.Err()
}

// writeLinks writes nothing if there are none, which keeps such a scenario's hash. So does writeDevices.
func (s *Scenario) writeLinks(w io.Writer) error {
	return writeRows(w, linkColumns, s.Links, func(l Link) []string {
		return []string{strconv.Itoa(l.A), strconv.Itoa(l.B), strconv.Itoa(l.BitsPerS), strconv.FormatInt(l.RoundTrip.Milliseconds(), 10)}
	})
}

func (s *Scenario) writeDevices(w io.Writer) error {
	return writeRows(w, deviceColumns, s.Specials, func(d Special) []string {
		return []string{strconv.Itoa(d.Device), strconv.FormatInt(d.CopyBudgetBytes, 10), strconv.FormatBool(!d.NoRadio)}
	})
}

func writeRows[Row any](w io.Writer, columns []string, rows []Row, cells func(Row) []string) error {
	if len(rows) == 0 {
		return nil
	}
	table := [][]string{columns}
	for _, row := range rows {
		table = append(table, cells(row))
	}
	return csv.NewWriter(w).WriteAll(table)
}
