package scenario

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
)

// The files of a scenario folder.
const (
	settingsFile  = "scenario.json"
	movementFile  = "mobility.movements"
	itemsFile     = "items.csv"
	opsFile       = "ops.csv"
	faultsFile    = "faults.csv"
	forecastsFile = "forecasts.csv"
	linksFile     = "links.csv"
	devicesFile   = "devices.csv"
	sitesFile     = "sites.csv"
)

var (
	optionalFiles = []string{faultsFile, forecastsFile, linksFile, sitesFile, devicesFile}

	itemColumns  = []string{"item", "owner", "name", "bytes", "x", "y", "exists", "urgent", "edited_s", "made_s"}
	opColumns    = []string{"ms", "op", "client", "device", "item", "changed"}
	faultColumns = []string{"ms", "fault", "device", "arg"}
)

// CheckVacant returns an error if dir holds any file of a scenario, which may have been edited by hand.
func CheckVacant(dir string) error {
	for _, name := range append([]string{settingsFile, movementFile, itemsFile, opsFile}, optionalFiles...) {
		for _, path := range []string{filepath.Join(dir, name), filepath.Join(dir, name+".gz")} {
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s is already there; remove it or choose another folder", path)
			}
		}
	}
	return nil
}

// Write saves the scenario as a folder that Load reads back to the same scenario.
func (s *Scenario) Write(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	type file struct {
		name  string
		write func(io.Writer) error
	}
	files := []file{{movementFile, s.Movement.Write}, {itemsFile, s.writeItems}, {opsFile + ".gz", s.writeOps}}
	if len(s.Faults) > 0 {
		files = append(files, file{faultsFile, s.writeFaults})
	}
	if len(s.Forecasts) > 0 {
		files = append(files, file{forecastsFile, s.writeForecasts})
	}
	if len(s.Links) > 0 {
		files = append(files, file{linksFile, s.writeLinks})
	}
	if len(s.Specials) > 0 {
		files = append(files, file{devicesFile, s.writeDevices})
	}
	if len(s.Sites) > 0 {
		files = append(files, file{sitesFile, s.writeSites})
	}
	// The settings come last, so that a folder that was cut short does not load.
	for _, f := range append(files, file{settingsFile, s.writeSettings}) {
		if err := writeFile(filepath.Join(dir, f.name), f.write); err != nil {
			return err
		}
	}
	return nil
}

func writeFile(path string, write func(io.Writer) error) (err error) {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	var sink io.Writer = f
	if strings.HasSuffix(path, ".gz") {
		zipped, _ := gzip.NewWriterLevel(f, gzip.BestSpeed) // the level is valid
		defer func() { err = errors.Join(err, zipped.Close()) }()
		sink = zipped
	}
	buffered := bufio.NewWriterSize(sink, 1<<16)
	if err := write(buffered); err != nil {
		return err
	}
	return buffered.Flush()
}

func (s *Scenario) writeSettings(w io.Writer) error {
	settings := s.Settings
	settings.Mobility = movementFile
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(settings)
}

func (s *Scenario) writeItems(w io.Writer) error {
	columns := len(itemColumns)
	if !s.hasPast() {
		if columns -= 2; !s.hasUrgentItems() { // as in the reference scenarios
			columns--
		}
	}
	rows := [][]string{itemColumns[:columns]}
	for i, it := range s.Items {
		var x, y string
		if it.Placed {
			x, y = formatFloat(it.At.X), formatFloat(it.At.Y)
		}
		rows = append(rows, []string{
			strconv.Itoa(i), strconv.Itoa(it.Owner), it.Name, strconv.Itoa(it.Bytes), x, y, strconv.FormatBool(it.Exists), strconv.FormatBool(it.Urgent),
			formatFloat(it.Edited.Seconds()), formatFloat(it.Made.Seconds()),
		}[:columns])
	}
	return csv.NewWriter(w).WriteAll(rows)
}

func (s *Scenario) writeFaults(w io.Writer) error {
	rows := [][]string{faultColumns}
	for _, f := range s.Faults {
		var arg string
		if f.Kind == Skew {
			arg = formatFloat(f.Skew.Seconds())
		} else if f.Kind.argLimit(s.Devices()) > 0 {
			arg = strconv.FormatInt(f.Arg, 10)
		}
		rows = append(rows, []string{strconv.FormatInt(f.At.Milliseconds(), 10), string(f.Kind), strconv.Itoa(f.Device), arg})
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// writeOps formats rows itself: there are millions, and none needs quotes.
func (s *Scenario) writeOps(w io.Writer) error {
	_, failed := io.WriteString(w, strings.Join(opColumns, ",")+"\n")
	var row []byte
	err := s.EachOp(func(op Op) bool {
		row = append(strconv.AppendInt(row[:0], op.At.Milliseconds(), 10), ',')
		row = append(append(row, op.Kind.String()...), ',')
		for _, n := range [...]int{op.Client, op.Device, op.Item} {
			row = append(strconv.AppendInt(row, int64(n), 10), ',')
		}
		if op.Kind == Write {
			row = strconv.AppendInt(row, int64(op.Changed), 10)
		}
		row = append(row, '\n')
		_, failed = w.Write(row)
		return failed == nil
	})
	return errors.Join(err, failed)
}

func formatFloat(v float64) string { return strconv.FormatFloat(v, 'f', -1, 64) }
