package blackbox

import (
	"math"
	"slices"
	"strings"
)

const (
	never = Millis(math.MaxInt64 / 2)

	// The lab plays a fault at its time or later, never earlier. This much later is allowed for.
	faultLag = 2 * second

	// A link is surely up again this long after an outage, or a start at either end.
	redialTime = 20 * second

	goodLinkShare = 0.7 // of the radio's range
)

// span is a stretch of time, ends included.
type span struct{ from, to Millis }

func overlaps(spans []span, s span) bool {
	return slices.ContainsFunc(spans, func(o span) bool { return o.from <= s.to && s.from <= o.to })
}

// life is what the faults did to one device.
type life struct {
	off      []span // from a kill to the first answer after the start
	paused   []span
	muted    []span // as scheduled
	unlinked []span // likewise
	low      []span // from a warning of its battery to the next kill
	starts   []Millis
	skews    []Fault
	losses   []span   // from the kill to the start with a wiped or older disk
	wipes    []Millis // the kills after which the disk was empty
}

// world knows who ran and who could reach whom, from the scenario and from the first answers after each start.
type world struct {
	lives   []life
	islands [][]int16 // by second and device; -1 while a device is off, paused or muted
}

func newWorld(r *Record) *world {
	w := &world{lives: make([]life, len(r.Devices))}
	for _, f := range r.Faults {
		w.lives[f.Device].play(f)
	}
	sent := make([][]*Exchange, len(r.Devices))
	for _, x := range r.Exchanges {
		sent[x.Device] = append(sent[x.Device], x)
	}
	for device, l := range w.lives {
		for i, start := range l.starts {
			l.off[i].to = min(listensAfter(sent[device], start), start+startLimit)
		}
	}
	for at := Millis(0); at <= r.AuditAt; at += second {
		w.islands = append(w.islands, w.findIslands(r, at))
	}
	return w
}

// listensAfter returns when the first request left that a started device answered. A request may connect
// later than one that left after it, so those that were refused before any answer had come still found it off.
func listensAfter(sent []*Exchange, start Millis) Millis {
	at, answeredAt := never, never
	for _, x := range sent {
		switch {
		case x.Sent < start:
		case x.Sent > answeredAt:
			return at
		case x.Status != noAnswer:
			at, answeredAt = min(at, x.Sent), min(answeredAt, x.End)
		case at != never && strings.HasSuffix(x.Error, "connection refused"):
			at = x.Sent
		}
	}
	return at
}

// startLimit is how long a start may take before the device counts as running all the same.
const startLimit = 15 * second

func (l *life) play(f Fault) {
	begun := span{f.At, never}
	switch f.Kind {
	case "kill":
		l.off = append(l.off, begun)
		if last := len(l.low) - 1; last >= 0 {
			l.low[last].to = min(l.low[last].to, f.At)
		}
	case "low-battery":
		l.low = append(l.low, begun)
	case "unlink":
		l.unlinked = append(l.unlinked, begun)
	case "relink":
		l.unlinked[len(l.unlinked)-1].to = f.At
	case "wipe", "rollback":
		l.losses = append(l.losses, span{l.off[len(l.off)-1].from, never})
		if f.Kind == "wipe" {
			l.wipes = append(l.wipes, l.off[len(l.off)-1].from)
		}
	case "start":
		l.starts = append(l.starts, f.At)
		l.off[len(l.off)-1].to = f.At + startLimit
		if last := len(l.losses) - 1; last >= 0 && l.losses[last].to == never {
			l.losses[last].to = f.At
		}
	case "skew":
		l.skews = append(l.skews, f)
	case "pause":
		l.paused = append(l.paused, begun)
	case "resume":
		l.paused[len(l.paused)-1].to = f.At + faultLag
	case "mute":
		l.muted = append(l.muted, begun)
	case "unmute":
		l.muted[len(l.muted)-1].to = f.At
	}
}

// clockChanges finds the times, from a kill to its start, in which a wall clock changed beside a disk that kept its data.
func (l *life) clockChanges() (changes []span) {
	for i, start := range l.starts {
		off := span{l.off[i].from, start}
		if !slices.Contains(l.wipes, off.from) && slices.ContainsFunc(l.skews, func(f Fault) bool { return off.from <= f.At && f.At <= off.to }) {
			changes = append(changes, off)
		}
	}
	return changes
}

func (w *world) running(device int, s span) bool {
	return !overlaps(w.lives[device].off, s) && !overlaps(w.lives[device].paused, s)
}

// dead reports whether a device surely had no process throughout s.
func (w *world) dead(device int, s span) bool {
	l, session := w.lives[device], w.session(device, s.to)
	return session < len(l.off) && l.off[session].from+faultLag <= s.from
}

// clockError is the least and the most that a device's wall clock can have been ahead during s.
func (w *world) clockError(device int, s span) (ahead span) {
	for _, f := range w.lives[device].skews {
		switch by := f.Arg * second; {
		case f.At+faultLag <= s.from:
			ahead = span{by, by}
		case f.At <= s.to:
			ahead = span{min(ahead.from, by), max(ahead.to, by)}
		}
	}
	return ahead
}

// alone reports whether a device was surely muted throughout s.
func (w *world) alone(device int, s span) bool {
	return slices.ContainsFunc(w.lives[device].muted, func(m span) bool { return m.from+faultLag <= s.from && s.to < m.to })
}

// disk numbers the disks that a device has had by a time.
func (w *world) disk(device int, at Millis) int {
	n := 0
	for _, loss := range w.lives[device].losses {
		if loss.to <= at {
			n++
		}
	}
	return n
}

// session numbers the processes that a device has had by a time.
func (w *world) session(device int, at Millis) int {
	n, _ := slices.BinarySearch(w.lives[device].starts, at+1)
	return n
}

// runningSince is when the process that a device has at a time, which must not be its first, had surely started.
func (w *world) runningSince(device int, at Millis) Millis {
	return w.lives[device].off[w.session(device, at)-1].to
}

func (w *world) lostDisk(device int, from, to Millis) bool {
	return w.disk(device, from) != w.disk(device, to)
}

// lastLoss is the loss that gave a device the disk that it has at a time, which must not be its first.
func (w *world) lastLoss(device int, at Millis) span {
	return w.lives[device].losses[w.disk(device, at)-1]
}

// near reports whether two places are close enough for a good link.
func (r *Record) near(a, b Waypoint) bool {
	return math.Hypot(a.X-b.X, a.Y-b.Y) < goodLinkShare*r.RangeM
}

// findIslands joins devices by the links that are good for the whole second from at.
func (w *world) findIslands(r *Record, at Millis) []int16 {
	const unseen = -2
	island := make([]int16, len(r.Devices))
	var places [2][]Waypoint
	for device, track := range r.Tracks {
		places[0], places[1] = append(places[0], placeAt(track, at)), append(places[1], placeAt(track, at+second))
		island[device] = -1
		if w.running(device, span{at, at + second}) && !overlaps(w.lives[device].muted, span{at - faultLag, at + second}) {
			island[device] = unseen
		}
	}
	near := func(p []Waypoint, a, b int) bool { return r.near(p[a], p[b]) }
	var join func(device int, label int16)
	join = func(device int, label int16) {
		island[device] = label
		for other := range island {
			if island[other] == unseen && near(places[0], device, other) && near(places[1], device, other) {
				join(other, label)
			}
		}
		for _, link := range r.Links {
			if end := slices.Index(link[:], device); end >= 0 && island[link[1-end]] == unseen && w.linked(link, span{at - redialTime, at + second}) {
				join(link[1-end], label)
			}
		}
	}
	for device := range island {
		if island[device] == unseen {
			join(device, int16(device))
		}
	}
	return island
}

func (w *world) linked(link [2]int, s span) bool {
	return !slices.ContainsFunc(link[:], func(end int) bool { return !w.running(end, s) || overlaps(w.lives[end].unlinked, s) })
}

// together reports whether two devices shared an island for 60 s without a break, within s.
func (w *world) together(a, b int, s span) bool {
	unbroken := Millis(0)
	for _, island := range w.during(s) {
		if island[a] < 0 || island[a] != island[b] {
			unbroken = 0
		} else if unbroken += second; unbroken >= promisedTime {
			return true
		}
	}
	return false
}

// timeToRepair is the time within s that a survivor had with any device in reach, since it could know of another's
// new disk. It could from the start of their first meeting in one island.
func (w *world) timeToRepair(survivor, lost int, s span) (had Millis) {
	knows := false
	for _, island := range w.during(s) {
		here := island[survivor]
		switch {
		case knows:
			if hasCompany(island, survivor) {
				had += second
			}
		case here >= 0 && here == island[lost]:
			had += second
			knows = had >= shortestMeeting
		default:
			had = 0
		}
	}
	return had
}

func hasCompany(island []int16, device int) bool {
	here := island[device]
	return here >= 0 && (slices.Contains(island[:device], here) || slices.Contains(island[device+1:], here))
}

// throughout reports whether something holds of the islands of every second that s touches.
func (w *world) throughout(s span, holds func(island []int16) bool) bool {
	seconds := w.during(span{s.from - s.from%second, s.to + second})
	return len(seconds) > 0 && !slices.ContainsFunc(seconds, func(island []int16) bool { return !holds(island) })
}

// during returns the islands of the whole seconds within s.
func (w *world) during(s span) [][]int16 {
	to := max(0, min(s.to/second, Millis(len(w.islands))))
	return w.islands[min((s.from+second-1)/second, to):to]
}

// shortestMeeting leaves out brushes in which no frame need pass.
const shortestMeeting = 5 * second

// promisedTime bounds both convergence and the making of a new backup.
const promisedTime = 60 * second
