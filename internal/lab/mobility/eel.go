package mobility

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"example.com/cairn/internal/lab/textfile"
)

// readEEL reads the location events of an EMANE event log.
func readEEL(file *textfile.File) (*Trace, error) {
	t := &Trace{Format: "EMANE", geographic: true}
	fixes := map[int]Path{}
	var cut [][]byte
	var v []float64
	for file.Scan() {
		if cut = fields(cut, file.Bytes()); len(cut) < 3 {
			continue
		}
		if is(cut[2], "pathloss") {
			t.notef("path loss is left out; links follow from distance")
		}
		if !is(cut[2], "location") {
			continue
		}
		kind, number, _ := bytes.Cut(bytes.Trim(cut[1], `"`), []byte(":"))
		id, err := strconv.Atoi(string(number))
		if err != nil || !is(kind, "nem") || len(cut) < 5 || !is(cut[3], "gps") {
			return nil, file.Errorf("want T nem:ID location gps LAT,LON,ALT")
		}
		place := bytes.Split(bytes.Trim(bytes.Join(cut[4:], nil), `"`), []byte(","))
		if len(place) < 2 || len(place) > 4 {
			return nil, file.Errorf("want LAT,LON,ALT after gps")
		}
		if is(cut[0], "-Inf") {
			cut[0] = []byte("0")
		}
		if v, err = numbers(v[:0], file, cut[0], place[0], place[1]); err != nil {
			return nil, err
		}
		point, err := degrees(v[1], v[2])
		if err != nil {
			return nil, file.Errorf("%w", err)
		}
		fixes[id] = append(fixes[id], Waypoint{v[0], point})
	}
	if len(fixes) == 0 {
		return nil, file.Errorf("the log has no location events; path loss alone does not give positions")
	}
	for id, list := range fixes {
		fixes[id] = steps(list)
	}
	t.notef("a device stays at each location until its next one")
	t.numberByID(fixes)
	return t, nil
}

func is(field []byte, word string) bool { return bytes.EqualFold(bytes.Trim(field, `"`), []byte(word)) }

// steps makes a path that holds each fix until the next.
func steps(fixes Path) (path Path) {
	sortByTime(fixes)
	for i, fix := range fixes {
		if i > 0 && fix.Point != fixes[i-1].Point {
			path = append(path, Waypoint{fix.T, fixes[i-1].Point})
		} else if i > 0 && i < len(fixes)-1 {
			continue
		}
		path = append(path, fix)
	}
	return path
}

func sortByTime(p Path) {
	slices.SortStableFunc(p, func(a, b Waypoint) int { return cmp.Compare(a.T, b.T) })
}
