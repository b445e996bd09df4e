package mobility

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// unitColumns may name a row's device. Only the first surely does: an id may number the rows, and a name a waypoint.
var unitColumns = [...]int{unitColumn, idColumn, nameColumn}

// measures are the headings that cannot hide a second device.
var measures = strings.Fields("altitude alt elevation ele speed heading course bearing accuracy hdop sats satsinview satellites snr seqno battery address attributes")

var errNoUnit = errors.New("the unit is empty")

// tally is what a column would make of the rows if it named their units.
type tally struct{ rows, units, mostRows, times int }

func (r *csvReader) tally(label int) (t tally) {
	units, times := map[string]int{}, map[float64]bool{}
	for _, row := range r.rows {
		if !row.receiver {
			units[row.labels[label]]++
			times[row.T] = true
			t.rows, t.mostRows = t.rows+1, max(t.mostRows, units[row.labels[label]])
		}
	}
	t.units, t.times = len(units), len(times)
	return t
}

// doubtful reports whether there would be more devices than points of each, and not because all report at the same few times.
func (t tally) doubtful() bool { return t.units > t.mostRows && t.times > 2*t.mostRows }

// numbersRows reports whether most of those devices would have a single point.
func (t tally) numbersRows() bool { return t.doubtful() && t.rows < 2*t.units }

// chooseUnits returns how to tell a row's device.
func (r *csvReader) chooseUnits(t *Trace, file string) (unitOf func(csvRow) string, refusal error) {
	for label, column := range unitColumns {
		heading, counts := r.Heading(column), r.tally(label)
		switch {
		case heading == "":
			continue
		case column != unitColumn && counts.numbersRows():
			refusal = fmt.Errorf("%s has %d values in %d rows, so it seems to number the rows; call the column that names the devices unit", heading, counts.units, counts.rows)
			continue
		case counts.doubtful():
			t.warnf("%q: %s gives %d devices for only %d points; if it numbers the rows, call the right column unit", file, heading, counts.units, counts.rows)
		case refusal != nil:
			t.notef("%s: id only numbers the rows, so the devices are told by %s", file, heading)
		}
		return func(row csvRow) string { return row.labels[label] }, nil
	}
	if refusal != nil {
		return nil, refusal
	}
	if others := slices.DeleteFunc(r.Others(), func(heading string) bool { return slices.Contains(measures, heading) }); len(others) > 0 {
		return nil, fmt.Errorf("no column is called unit; if %.40q or another names the devices, call it unit, or else add such a column", others[0])
	}
	t.notef("a table that names no unit is one device")
	return func(row csvRow) string {
		if r.section > 0 {
			return fmt.Sprint(file, " table ", row.section+1)
		}
		return file
	}, nil
}
