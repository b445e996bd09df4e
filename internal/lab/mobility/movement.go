package mobility

import (
	"math"
	"sort"
	"time"
)

// Point is a position in metres east (X) and north (Y) of an origin.
type Point struct{ X, Y float64 }

// Add returns p moved by q.
func (p Point) Add(q Point) Point { return Point{p.X + q.X, p.Y + q.Y} }

// Sub returns the step from q to p.
func (p Point) Sub(q Point) Point { return Point{p.X - q.X, p.Y - q.Y} }

// Scale returns p with both coordinates multiplied by k.
func (p Point) Scale(k float64) Point { return Point{p.X * k, p.Y * k} }

// Distance returns the metres between p and q.
func (p Point) Distance(q Point) float64 { return math.Hypot(p.X-q.X, p.Y-q.Y) }

// Waypoint is a position at T seconds.
type Waypoint struct {
	T float64
	Point
}

// Path is one device's route: at least one waypoint, in time order. The device
// goes straight between them and rests at both ends. Two waypoints with the
// same time are a jump.
type Path []Waypoint

// At returns the position at t seconds.
func (p Path) At(t float64) Point {
	return p.before(sort.Search(len(p), func(i int) bool { return p[i].T > t }), t)
}

// before returns the position at t, given the first waypoint that is later.
func (p Path) before(next int, t float64) Point {
	if next == 0 || next == len(p) {
		return p[max(next-1, 0)].Point
	}
	a, b := p[next-1], p[next]
	k := (t - a.T) / (b.T - a.T)
	return a.Scale(1 - k).Add(b.Scale(k))
}

// Movement is the path of every device, by device number.
type Movement []Path

// Still returns a movement of devices that stand at the given points.
func Still(points ...Point) Movement {
	m := make(Movement, len(points))
	for i, p := range points {
		m[i] = Path{{Point: p}}
	}
	return m
}

// At returns one device's position. A Cursor is faster for all devices.
func (m Movement) At(device int, t time.Duration) Point { return m[device].At(t.Seconds()) }

// Seconds returns the time of the last waypoint.
func (m Movement) Seconds() (last float64) {
	for _, p := range m {
		last = max(last, p[len(p)-1].T)
	}
	return last
}

// Bounds returns the corners of the smallest rectangle that holds every path.
func (m Movement) Bounds() (low, high Point) {
	low, high = m[0][0].Point, m[0][0].Point
	for _, p := range m {
		for _, w := range p {
			low = Point{min(low.X, w.X), min(low.Y, w.Y)}
			high = Point{max(high.X, w.X), max(high.Y, w.Y)}
		}
	}
	return low, high
}

// Cursor gives all positions at once, without a search while time moves forward.
type Cursor struct {
	movement  Movement
	seconds   float64
	next      []int
	positions []Point
}

// Cursor returns a new cursor, for use by one goroutine.
func (m Movement) Cursor() *Cursor {
	return &Cursor{movement: m, next: make([]int, len(m)), positions: make([]Point, len(m))}
}

// Positions returns every device's position at t. The next call overwrites the slice.
func (c *Cursor) Positions(t time.Duration) []Point {
	seconds := t.Seconds()
	if seconds < c.seconds {
		clear(c.next)
	}
	c.seconds = seconds
	for i, p := range c.movement {
		next := c.next[i]
		for next < len(p) && p[next].T <= seconds {
			next++
		}
		c.next[i], c.positions[i] = next, p.before(next, seconds)
	}
	return c.positions
}
