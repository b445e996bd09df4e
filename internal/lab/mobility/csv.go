package mobility

import (
	"bytes"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.com/cairn/internal/lab/textfile"
)

const (
	timeColumn = iota
	latitudeColumn
	longitudeColumn
	dateColumn
	validColumn
	unitColumn
	idColumn
	nameColumn
	// A Meshtastic range test also has the position of the device that logged it.
	receiverLatitudeColumn
	receiverLongitudeColumn
	rssiColumn
)

var csvColumns = []string{
	"time|fixtime|fix time|timestamp|datetime|date time|date_time|utc|seconds|devicetime|device time",
	"latitude|lat|sender lat", "longitude|lon|lng|long|sender long", "date", "valid",
	"unit|unit id|unit_id|unitid|device|device id|device_id|deviceid|device name|devicename|callsign|call sign|vehicle|tracker|node|node id|node_id|from",
	"id", "name", "rx lat", "rx long", "rx rssi",
}

// csvRow is a row with a position.
type csvRow struct {
	fix
	labels   [len(unitColumns)]string // what may name its unit
	section  int                      // counts the headers above it
	receiver bool
}

// csvReader collects a table's rows.
type csvReader struct {
	*textfile.Table
	times             clock
	rows              []csvRow
	section, unplaced int
}

// readCSV reads a table of time, unit, latitude and longitude, as fleet trackers export it.
func readCSV(file *textfile.File) (*Trace, error) {
	r := csvReader{Table: textfile.NewTable(file, csvColumns, "date", "valid", "unit", "id", "name", "rx lat", "rx long", "rx rssi")}
	// Traccar and Meshtastic put no quotes round the commas of an address or a message.
	r.Ragged = slices.ContainsFunc(r.Others(), func(heading string) bool { return heading == "address" || heading == "payload" })
	headerLine := r.Line()
	for r.Next() {
		r.readRow()
	}
	if err := r.Err(); err != nil {
		return nil, err
	}
	seconds, line, err := r.times.seconds()
	if err != nil {
		return nil, textfile.ErrorAt(file.Path, line, err)
	}
	for i := range r.rows {
		r.rows[i].T = seconds[i]
	}
	t := &Trace{Format: "CSV", geographic: true, dated: true}
	name := filepath.Base(file.Path)
	unitOf, err := r.chooseUnits(t, name)
	if err != nil {
		return nil, textfile.ErrorAt(file.Path, headerLine, err)
	}
	var units []string
	recordings := map[string]recording{}
	for _, row := range r.rows {
		unit := name + " receiver"
		if !row.receiver {
			unit = unitOf(row)
		}
		if unit == "" {
			return nil, textfile.ErrorAt(file.Path, row.line, errNoUnit)
		}
		if recordings[unit] == nil {
			units = append(units, unit)
		}
		recordings[unit] = append(recordings[unit], row.fix)
	}
	for _, unit := range units {
		if r.neverHadAFix(recordings[unit]) {
			t.notef("%s: %q is only ever at 0,0, and is left out", name, unit)
		} else {
			t.Names, t.Movement = append(t.Names, unit), append(t.Movement, t.withoutStrays(file.Path, recordings[unit]).path())
		}
	}
	t.noteRecorded(file.Path, r.unplaced, "valid position")
	t.sortNumericIDs()
	return t, nil
}

func (r *csvReader) text(column int) string {
	return strings.Join(strings.Fields(string(r.Cell(column))), " ")
}

func (r *csvReader) readRow() {
	if strings.EqualFold(r.text(latitudeColumn), r.Heading(latitudeColumn)) { // exports that were joined into one file
		r.section++
		return
	}
	// Some Meshtastic firmware ends the line before a row's last cell, which so comes to start the next row.
	if rssi, err := strconv.Atoi(r.text(timeColumn)); err == nil && rssi <= 0 && r.Heading(rssiColumn) != "" {
		if r.DropFirst(); r.text(timeColumn) == "" {
			return
		}
	}
	if slices.Contains([]string{"false", "no", "0"}, strings.ToLower(r.text(validColumn))) {
		r.unplaced++
		return
	}
	if !r.readFix(latitudeColumn, longitudeColumn) {
		r.unplaced++
	}
	r.readFix(receiverLatitudeColumn, receiverLongitudeColumn)
}

// readFix adds a row for a pair of columns, unless they are empty.
func (r *csvReader) readFix(latitude, longitude int) (found bool) {
	if len(r.Cell(latitude))+len(r.Cell(longitude)) == 0 {
		return false
	}
	if !bytes.Contains(r.Cell(latitude), []byte(".")) || !bytes.Contains(r.Cell(longitude), []byte(".")) {
		r.CheckWidth() // the spare cells may be halves of these numbers
	}
	point, err := degrees(angle(r.Table, latitude), angle(r.Table, longitude))
	r.Check(err)
	r.Check(r.times.read(r.text(dateColumn), r.text(timeColumn), r.Line()))
	row := csvRow{fix: fix{Waypoint{Point: point}, r.Line()}, section: r.section, receiver: latitude == receiverLatitudeColumn}
	for i, column := range unitColumns {
		row.labels[i] = r.text(column)
	}
	r.rows = append(r.rows, row)
	return true
}

// neverHadAFix reports whether a device only ever gave 0,0, and the others are elsewhere.
func (r *csvReader) neverHadAFix(device recording) bool {
	if slices.ContainsFunc(device, func(f fix) bool { return f.Point != Point{} }) {
		return false
	}
	placed := slices.IndexFunc(r.rows, func(row csvRow) bool { return row.Point != Point{} })
	return placed >= 0 && leap(r.rows[placed].fix, fix{Waypoint: Waypoint{T: r.rows[placed].T}}) != ""
}

var plainAngle = strings.NewReplacer(",", ".", "−", "-", "°", "")

// angle reads decimal degrees. They are below a thousand, so a comma can only be the decimal mark.
func angle(table *textfile.Table, column int) float64 {
	cell := string(table.Cell(column))
	v, err := strconv.ParseFloat(plainAngle.Replace(cell), 64)
	if err != nil {
		table.Failf("%.40q is not in decimal degrees, such as 53.5461 or -9.97", cell)
	}
	return v
}
