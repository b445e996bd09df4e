package mobility

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.com/cairn/internal/model/item"
)

// What no crew does between two fixes. A receiver that has no fix yet does:
// it reports latitude and longitude 0, where it was last used, or a date in 1970.
const (
	maxSpeed  = 150 // metres a second, twice a helicopter's
	maxJitter = 500 // metres
	maxPause  = 30 * 24 * 3600
)

// maxStrayNotes is how many of a recording's strays are named.
const maxStrayNotes = 5

// fix is a recorder's point in degrees, with its line in the file.
type fix struct {
	Waypoint
	line int
}

// recording is the fixes of one device.
type recording []fix

func (r recording) path() (p Path) {
	for _, f := range r {
		p = append(p, f.Waypoint)
	}
	return p
}

func (r recording) lines() string {
	byLine := func(a, b fix) int { return cmp.Compare(a.line, b.line) }
	if first, last := slices.MinFunc(r, byLine).line, slices.MaxFunc(r, byLine).line; first < last {
		return fmt.Sprintf("%d-%d", first, last)
	}
	return fmt.Sprint(r[0].line)
}

// leap says how far apart two fixes are, or returns "" if one device can have recorded both.
func leap(a, b fix) string {
	seconds := max(a.T-b.T, b.T-a.T)
	east, north := item.PlaceAt(a.Y, a.X).From(item.PlaceAt(b.Y, b.X))
	metres := Point{east, north}.Distance(Point{})
	switch {
	case seconds > maxPause:
		return fmt.Sprintf("%.0f days", seconds/86400)
	case metres > maxJitter+maxSpeed*seconds || (a.Point == Point{}) != (b.Point == Point{}) && metres > maxJitter:
		return fmt.Sprintf("%.1f km and %.0f s", metres/1000, seconds)
	}
	return ""
}

// stretches cuts a recording at every leap.
func (r recording) stretches() (all []recording) {
	from := 0
	for i := 1; i <= len(r); i++ {
		if i == len(r) || leap(r[i-1], r[i]) != "" {
			all, from = append(all, r[from:i]), i
		}
	}
	return all
}

// stray is a stretch that does not fit the rest, with the nearest fix that does.
type stray struct {
	recording
	leap string
	from int // that fix's line
}

// sift joins to the longest stretch all others that the device can have gone on to, forwards and backwards in time.
func (r recording) sift() (sound recording, strays []stray) {
	all := r.stretches()
	weight := func(s recording) int {
		if s[0].Point == (Point{}) {
			return 0
		}
		return len(s)
	}
	longest := 0
	for i := range all {
		if weight(all[i]) > weight(all[longest]) {
			longest = i
		}
	}
	fits := func(stretch recording, near, to fix) bool {
		apart := leap(near, to)
		if apart != "" {
			strays = append(strays, stray{stretch, apart, to.line})
		}
		return apart == ""
	}
	sound = slices.Clone(all[longest])
	for _, later := range all[longest+1:] {
		if fits(later, later[0], sound[len(sound)-1]) {
			sound = append(sound, later...)
		}
	}
	for _, earlier := range slices.Backward(all[:longest]) {
		if fits(earlier, earlier[len(earlier)-1], sound[0]) {
			sound = slices.Concat(earlier, sound)
		}
	}
	return sound, strays
}

// withoutStrays puts a recording in time order and leaves out its stray points, which
// it names by their lines. If they are too many to be slips of the receiver, it only names them.
func (t *Trace) withoutStrays(path string, r recording) recording {
	slices.SortStableFunc(r, func(a, b fix) int { return cmp.Compare(a.T, b.T) })
	sound, strays := r.sift()
	placed := 0
	for _, f := range r {
		if f.Point != (Point{}) {
			placed++
		}
	}
	verdict := "left out as stray"
	if 3*len(sound) < 2*placed {
		sound, verdict = r, "kept, as much of the recording does not fit the rest"
	}
	name := strings.Trim(strconv.Quote(filepath.Base(path)), `"`) // it goes to a terminal
	for _, s := range strays[:min(len(strays), maxStrayNotes)] {
		t.warnf("%s:%s: %s from the point on line %d; %s", name, s.lines(), s.leap, s.from, verdict)
	}
	if len(strays) > maxStrayNotes {
		t.warnf("%s: %d more such leaps; %s", name, len(strays)-maxStrayNotes, verdict)
	}
	return sound
}

// noteRecorded says what is assumed of every recorder's file.
func (t *Trace) noteRecorded(path string, incomplete int, lacking string) {
	if incomplete > 0 {
		t.notef("%s: %d points without a %s are left out", filepath.Base(path), incomplete, lacking)
	}
	t.notef("a device goes straight across gaps in its recording, and stands at its ends with the radio on before and after")
}
