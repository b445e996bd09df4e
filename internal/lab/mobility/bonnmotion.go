package mobility

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"example.com/cairn/internal/lab/textfile"
)

// The status of a DisasterArea waypoint.
const statusUnchanged, statusOn, statusOff = 0, 1, 2

type numberRow struct {
	line   int
	values []float64
}

// readBonnMotion reads one line of "t x y" or "t x y z" waypoints for each
// device, or the DisasterArea model's column of t, x, y and status.
func readBonnMotion(file *textfile.File) (*Trace, error) {
	params, err := readParams(file.Path)
	if err != nil {
		return nil, err
	}
	var rows []numberRow
	var cut [][]byte
	marked, oneColumn := false, true
	for file.Scan() {
		marked = marked || bytes.EqualFold(bytes.TrimSpace(file.Bytes()), []byte("#3D"))
		if cut = fields(cut, file.Bytes()); len(cut) == 0 {
			continue
		}
		values, err := numbers(make([]float64, 0, len(cut)), file, cut...)
		if err != nil && len(rows) == 0 {
			return nil, fmt.Errorf("%w; want a trace of BonnMotion, ns-2, the ONE, GPX, EMANE or CSV", err)
		} else if err != nil {
			return nil, err
		}
		rows, oneColumn = append(rows, numberRow{file.Line, values}), oneColumn && len(values) == 1
	}
	if oneColumn && len(rows) > 0 {
		return disasterArea(file.Path, rows)
	}

	t := &Trace{Format: "BonnMotion"}
	flat, flatErr := routes(file.Path, rows, 3)
	solid, solidErr := routes(file.Path, rows, 4)
	switch {
	case params["model"] == "DisasterArea" && solidErr == nil:
		return disasterArea(file.Path, rows)
	case marked || solidErr == nil && (flatErr != nil || params["J"] == "3D"):
		t.Movement, err = solid, solidErr
		t.notef("waypoints are t x y z; heights are left out")
	default:
		t.Movement, err = flat, flatErr
		if solidErr == nil && params["J"] != "2D" {
			t.notef("waypoints are read as t x y; they would also fit t x y z, for which put #3D on the first line")
		}
	}
	for i := range t.Movement {
		t.Names = append(t.Names, strconv.Itoa(i))
	}
	return t, err
}

// routes reads each row as waypoints of the given number of values.
func routes(path string, rows []numberRow, stride int) (m Movement, err error) {
	for _, row := range rows {
		if len(row.values)%stride != 0 {
			return nil, textfile.ErrorAt(path, row.line, fmt.Errorf("%d numbers do not make whole waypoints of %d", len(row.values), stride))
		}
		route := make(Path, 0, len(row.values)/stride)
		for v := row.values; len(v) > 0; v = v[stride:] {
			if err := route.extend(Waypoint{v[0], Point{v[1], v[2]}}); err != nil {
				return nil, textfile.ErrorAt(path, row.line, fmt.Errorf("waypoint %d: %w", len(route)+1, err))
			}
		}
		m = append(m, route)
	}
	return m, nil
}

// disasterArea reads groups of t, x, y and status. A device's route ends where time starts again.
func disasterArea(path string, rows []numberRow) (*Trace, error) {
	t := &Trace{Format: "BonnMotion"}
	t.notef("DisasterArea layout; a device's radio is muted from status 2 until status 1")
	var v []float64
	var route *Path
	for _, row := range rows {
		for v = append(v, row.values...); len(v) >= 4; v = v[4:] {
			if route == nil || v[0] == 0 && (*route)[len(*route)-1].T > 0 {
				t.Names, t.Movement = append(t.Names, strconv.Itoa(len(t.Movement))), append(t.Movement, nil)
				route = &t.Movement[len(t.Movement)-1]
			}
			if err := errors.Join(route.extend(Waypoint{v[0], Point{v[1], v[2]}}), t.addStatus(v[0], len(t.Movement)-1, v[3])); err != nil {
				return nil, textfile.ErrorAt(path, row.line, err)
			}
		}
	}
	if len(v) > 0 {
		return nil, textfile.ErrorAt(path, rows[len(rows)-1].line, errors.New("the file ends inside a group of t, x, y and status"))
	}
	return t, nil
}

func (t *Trace) addStatus(at float64, device int, status float64) error {
	switch status {
	case statusUnchanged:
	case statusOn, statusOff:
		t.Switches = append(t.Switches, Switch{at, device, status == statusOn})
	default:
		return fmt.Errorf("the status is %g; want 0, 1 or 2", status)
	}
	return nil
}

// readParams reads NAME.params beside NAME.movements, if there is one. Its
// counts and sizes are often wrong, so it only settles the layout.
func readParams(movements string) (map[string]string, error) {
	params := map[string]string{}
	name := strings.TrimSuffix(strings.TrimSuffix(movements, ".gz"), ".movements")
	file, err := textfile.Open(name+".params", io.Discard)
	if errors.Is(err, fs.ErrNotExist) {
		return params, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	for file.Scan() {
		key, value, _ := strings.Cut(string(file.Bytes()), "=")
		params[strings.TrimSpace(key)] = strings.TrimSpace(value)
	}
	return params, file.Err()
}
