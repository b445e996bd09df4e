package mobility

import (
	"bytes"
	"strconv"

	"example.com/cairn/internal/lab/textfile"
)

// looksLikeONE reports whether text starts with a header of bounds, and then a
// sample or a path.
func looksLikeONE(text []byte) bool {
	var rows [][][]byte
	for line := range bytes.FieldsFuncSeq(text, func(r rune) bool { return r == '\n' || r == '\r' }) {
		if cut := bytes.Fields(line); len(cut) > 0 {
			if rows = append(rows, cut); len(rows) == 2 {
				header, first := len(rows[0]), rows[1]
				return (header == 6 || header == 8) && (len(first) == 4 || len(first) == 5) ||
					(header == 7 || header == 9) && len(first) > 1 && bytes.Count(first[1], []byte(",")) >= 2
			}
		}
	}
	return false
}

// readONE reads the ONE's external movement, "t id x y" under a header of
// bounds, or its path form, "id t,x,y t,x,y ...".
func readONE(file *textfile.File) (*Trace, error) {
	t := &Trace{Format: "the ONE"}
	var cut [][]byte
	for len(cut) == 0 && file.Scan() {
		cut = fields(cut, file.Bytes())
	}
	header, err := numbers(nil, file, cut...)
	if err != nil || len(header) < 6 {
		return nil, file.Errorf("want the header minT maxT minX maxX minY maxY")
	}
	asPaths := len(header)%2 == 1
	if asPaths {
		header = header[1:] // the highest id
		t.notef("path form; the file of active times is not read, so every radio is always on")
	}
	start := header[0]
	if t.Seconds = header[1] - start; start != 0 {
		t.notef("time counts from the header's minT, %g", start)
	}

	devices := map[string]int{}
	var v []float64
	add := func(id []byte, sample ...[]byte) error {
		if v, err = numbers(v[:0], file, sample...); err != nil {
			return err
		}
		device, known := devices[string(id)]
		if !known {
			device, devices[string(id)] = len(t.Names), len(t.Names)
			t.Names, t.Movement = append(t.Names, string(id)), append(t.Movement, nil)
		}
		if err := t.Movement[device].extend(Waypoint{v[0] - start, Point{v[1], v[2]}}); err != nil {
			return file.Errorf("node %.40q: %w", id, err)
		}
		return nil
	}
	for err == nil && file.Scan() {
		switch cut = fields(cut, file.Bytes()); {
		case len(cut) == 0:
		case asPaths:
			for _, field := range cut[1:] {
				sample := bytes.Split(field, []byte(","))
				if len(sample) < 3 {
					return nil, file.Errorf("%.40q is not t,x,y", field)
				}
				if err := add(cut[0], sample...); err != nil {
					return nil, err
				}
			}
		case len(cut) == 4 || len(cut) == 5: // the fifth is a height
			err = add(cut[1], cut[0], cut[2], cut[3])
		default:
			err = file.Errorf("%d fields; want t id x y", len(cut))
		}
	}
	t.sortNumericIDs()
	return t, err
}

// sortNumericIDs numbers devices by id if all ids are distinct numbers. Others keep the order of first appearance.
func (t *Trace) sortNumericIDs() {
	paths := map[int]Path{}
	for device, name := range t.Names {
		if id, err := strconv.Atoi(name); err == nil {
			paths[id] = t.Movement[device]
		}
	}
	if len(paths) < len(t.Names) {
		t.notef("devices are numbered from 0 in the order in which their ids first appear")
		return
	}
	t.Movement, t.Names = nil, nil
	t.numberByID(paths)
}
