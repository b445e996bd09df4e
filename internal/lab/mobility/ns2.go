package mobility

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"example.com/cairn/internal/lab/textfile"
)

// exportBorder is what BonnMotion adds to x and y when it exports to ns-2.
const exportBorder = 10

// order is one "set X_" or "setdest" of an ns-2 script.
type order struct {
	line   int
	t      float64    // -Inf for a start position
	axis   int        // 0 to 2 for set; -1 for setdest
	count  int        // of values
	values [4]float64 // as written
}

// readNS2 reads an ns-2 movement script. It picks out the lines that move a
// node, and never evaluates the Tcl.
func readNS2(file *textfile.File) (*Trace, error) {
	t := &Trace{Format: "ns-2"}
	orders := map[int][]order{}
	var cut [][]byte
	for file.Scan() {
		line := file.Bytes()
		for i, c := range line {
			if c == '"' || c == '{' || c == '}' || c == ';' {
				line[i] = ' '
			}
		}
		cut = fields(cut, line)
		id, o, err := parseOrder(file, cut)
		if err != nil {
			return nil, err
		}
		if o.count > 0 {
			orders[id] = append(orders[id], o)
		}
	}
	arrivals := timesAreArrivals(orders)
	if arrivals {
		t.notef("DisasterArea export: times are arrivals, start positions get the 10 m that destinations have, and status 2 mutes a radio until status 1")
	}
	paths, lastOrder := map[int]Path{}, 0.0
	for device, id := range slices.Sorted(maps.Keys(orders)) {
		slices.SortStableFunc(orders[id], func(a, b order) int { return cmp.Compare(a.t, b.t) })
		var node ns2Node
		for _, o := range orders[id] {
			if err := node.obey(o, arrivals); err != nil {
				return nil, textfile.ErrorAt(file.Path, o.line, fmt.Errorf("node %d: %w", id, err))
			}
			if arrivals && o.axis < 0 {
				_ = t.addStatus(o.t, device, o.values[3]) // timesAreArrivals has checked it
			}
		}
		if len(node.path) == 0 {
			return nil, textfile.ErrorAt(file.Path, orders[id][0].line, fmt.Errorf("node %d: %w", id, errNoStart))
		}
		paths[id], lastOrder = node.path, max(lastOrder, orders[id][len(orders[id])-1].t)
	}
	t.numberByID(paths)
	t.notef("a script states no duration, so the trace ends with the last arrival; the last order is at %.1f s", lastOrder)
	return t, nil
}

// parseOrder returns an order with no values for a line that moves no node.
func parseOrder(file *textfile.File, cut [][]byte) (id int, o order, err error) {
	o = order{line: file.Line, t: math.Inf(-1), axis: -1}
	var when []byte
	if len(cut) > 3 && string(cut[1]) == "at" {
		when, cut = cut[2], cut[3:]
	}
	if len(cut) < 2 {
		return 0, o, nil
	}
	node, values := cut[0], cut[2:]
	switch string(cut[1]) {
	case "setdest":
		if len(values) < 3 || len(values) > 4 {
			return 0, o, file.Errorf("setdest has %d values; want x, y and speed", len(values))
		}
	case "set":
		if len(values) > 0 {
			o.axis = slices.Index([]string{"X_", "Y_", "Z_"}, string(values[0]))
		}
		if o.axis < 0 {
			return 0, o, nil
		}
		if values = values[1:]; len(values) != 1 {
			return 0, o, file.Errorf("set has %d values; want one number", len(values))
		}
	default:
		if slices.ContainsFunc(cut, func(word []byte) bool { return string(word) == "setdest" }) {
			return 0, o, file.Errorf(`want $ns_ at T "$node_(I) setdest X Y SPEED"`)
		}
		return 0, o, nil
	}
	_, index, _ := bytes.Cut(node, []byte("("))
	if id, err = strconv.Atoi(string(bytes.TrimSuffix(index, []byte(")")))); err != nil {
		return 0, o, file.Errorf("%.40q is not a numbered node such as $node_(0); a script is read, never run", node)
	}
	if len(values) == 4 && (string(values[2]) == "NaN" || string(values[2]) == "Infinity") {
		values[2] = []byte("0") // DisasterArea's speed for a leg that takes no time
	}
	o.count = len(values)
	if _, err = numbers(o.values[:0], file, values...); err != nil || when == nil {
		return id, o, err
	}
	var at [1]float64
	_, err = numbers(at[:0], file, when)
	o.t = at[0]
	return id, o, err
}

// timesAreArrivals tells DisasterArea's "X Y SPEED STATUS" from the 3D export's
// "X Y Z SPEED": every last value is a status, and most third values are the
// speed of a leg that ends at the order's time.
func timesAreArrivals(orders map[int][]order) bool {
	legs, fitting, idle := 0, 0, 0
	for _, list := range orders {
		var last *order
		for i := range list {
			o := &list[i]
			if o.axis >= 0 {
				continue
			}
			status := o.values[3]
			if o.count != 4 || status != statusUnchanged && status != statusOn && status != statusOff {
				return false
			}
			if status == statusUnchanged && o.values[2] > 0 {
				idle++ // as a 3D order this would go nowhere
			}
			if last != nil && o.t > last.t {
				speed := math.Hypot(o.values[0]-last.values[0], o.values[1]-last.values[1]) / (o.t - last.t)
				if legs++; math.Abs(speed-o.values[2]) <= 0.01*speed {
					fitting++
				}
			}
			last = o
		}
	}
	return 2*fitting > legs || idle > 0
}

var errNoStart = errors.New("no start position; want set X_ and set Y_")

// ns2Node builds a path from one node's orders, in time order.
type ns2Node struct {
	path   Path // ends with the planned arrival of the current leg
	start  [2]float64
	placed [2]bool
	height Path // Z in X, with the same times as the current leg; it only sets a 3D leg's duration
	z      float64
}

func (n *ns2Node) obey(o order, arrivals bool) error {
	if o.axis == 2 {
		n.z, n.height = o.values[0], nil
		return nil
	}
	if o.axis >= 0 && (len(n.path) == 0 || math.IsInf(o.t, -1)) {
		return n.place(o, arrivals)
	}
	if len(n.path) == 0 {
		return errNoStart
	}
	if arrivals && o.axis < 0 {
		return n.arrive(o)
	}
	now := max(o.t, 0)
	here := n.stop(now)
	switch o.axis {
	case 0:
		return n.path.extend(Waypoint{now, Point{o.values[0], here.Y}})
	case 1:
		return n.path.extend(Waypoint{now, Point{here.X, o.values[0]}})
	}
	to, z, speed := Point{o.values[0], o.values[1]}, n.z, o.values[o.count-1]
	if o.count == 4 {
		z = o.values[2]
	}
	if speed < 0 {
		return fmt.Errorf("the speed is %g", speed)
	} else if speed == 0 {
		return nil
	}
	arrival := now + math.Hypot(here.Distance(to), z-n.z)/speed
	n.height = append(n.height[:0], Waypoint{now, Point{X: n.z}}, Waypoint{arrival, Point{X: z}})
	return n.path.extend(Waypoint{arrival, to})
}

func (n *ns2Node) place(o order, arrivals bool) error {
	if n.start[o.axis], n.placed[o.axis] = o.values[0], true; arrivals {
		n.start[o.axis] += exportBorder
	}
	if !n.placed[0] || !n.placed[1] {
		return nil
	}
	n.path = n.path[:0]
	return n.path.extend(Waypoint{0, Point{n.start[0], n.start[1]}})
}

// stop ends the current leg at the point reached by now.
func (n *ns2Node) stop(now float64) Point {
	tail := n.path[max(len(n.path)-2, 0):]
	here := tail.At(now)
	if len(n.height) > 0 {
		n.z, n.height = n.height.At(now).X, n.height[:0]
	}
	if last := &tail[len(tail)-1]; last.T > now {
		*last = Waypoint{now, here}
	} else if last.T < now {
		n.path = append(n.path, Waypoint{now, here})
	}
	return here
}

// arrive follows an order whose time is the arrival. The speed says when a pause before it ended.
func (n *ns2Node) arrive(o order) error {
	last, to := n.path[len(n.path)-1], Point{o.values[0], o.values[1]}
	if speed := o.values[2]; speed > 0 {
		if leave := o.t - last.Distance(to)/speed; leave > last.T {
			n.path = append(n.path, Waypoint{leave, last.Point})
		}
	}
	return n.path.extend(Waypoint{o.t, to})
}
