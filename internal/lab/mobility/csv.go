package mobility

import (
	"strconv"
	"strings"

	"example.com/cairn/internal/lab/textfile"
)

const (
	timeColumn = iota
	unitColumn
	latitudeColumn
	longitudeColumn
	dateColumn
)

// readCSV reads a table of time, unit, latitude and longitude, as fleet trackers export it.
func readCSV(file *textfile.File) (*Trace, error) {
	t := &Trace{Format: "CSV", geographic: true, dated: true}
	table := textfile.NewTable(file, []string{
		"time|timestamp|datetime|date time|date_time|utc|seconds",
		"unit|unit id|unit_id|device|device id|device_id|callsign|call sign|vehicle|tracker|id|name",
		"latitude|lat", "longitude|lon|lng|long", "date",
	}, "date")
	var times clock
	var fixes recording
	var units []int
	devices, unplaced := map[string]int{}, 0
	for table.Next() {
		if len(table.Cell(latitudeColumn))+len(table.Cell(longitudeColumn)) == 0 {
			unplaced++
			continue
		}
		unit := strings.Join(strings.Fields(string(table.Cell(unitColumn))), " ")
		if unit == "" {
			table.Failf("the unit is empty")
		}
		if _, known := devices[unit]; !known {
			devices[unit], t.Names = len(t.Names), append(t.Names, unit)
		}
		point, err := degrees(angle(table, latitudeColumn), angle(table, longitudeColumn))
		table.Check(err)
		table.Check(times.read(string(table.Cell(dateColumn)), string(table.Cell(timeColumn)), table.Line()))
		fixes, units = append(fixes, fix{Waypoint{Point: point}, table.Line()}), append(units, devices[unit])
	}
	if err := table.Err(); err != nil {
		return nil, err
	}
	seconds, line, err := times.seconds()
	if err != nil {
		return nil, textfile.ErrorAt(file.Path, line, err)
	}
	recordings := make([]recording, len(t.Names))
	for i, f := range fixes {
		f.T = seconds[i]
		recordings[units[i]] = append(recordings[units[i]], f)
	}
	for _, r := range recordings {
		t.Movement = append(t.Movement, t.withoutStrays(file.Path, r).path())
	}
	t.noteRecorded(file.Path, unplaced, "position")
	t.sortNumericIDs()
	return t, nil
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
