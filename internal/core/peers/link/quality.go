package link

import (
	"math"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	// A larger step in a sender's counter is a restart, not loss.
	maxCounterGap uint64 = 1 << 14
	// firstQuality is assumed of a link from its first frame until more is known.
	firstQuality float32 = 0.5
	// Frames of one burst share their fate, so one second counts for at most this many trials.
	maxTrialsPerTick = 4.0
	// Recent delivery is remembered for this many seconds, and what was expected
	// of the link counts for this many trials against it.
	recentMemory, expectedTrials = 6.0, 10.0
	// Without a fix, a link is expected to deliver as it has over this many seconds,
	// against which firstQuality counts for this many trials.
	usualMemory, usualTrials = 20.0, 0.3
	// vanishChance is the chance, in one beacon interval, that a neighbour stops or leaves unforeseen.
	vanishChance = 0.01
	// silentBeacons missed in a row make a neighbour silent.
	silentBeacons = 2
	// minPar bounds how far interference may lower the bar for a good or close link, and parMemory how quickly.
	minPar, parMemory = 0.5, 30.0
)

// delivery counts the frames that a neighbour sent and those that got across.
type delivery struct {
	heard, sent int32 // since the last tick
	overdue     int32 // beacons already counted as lost in the present silence
	quality     float32

	surprise, trials        float64 // recent frames heard beyond those expected, and frames sent
	usualHeard, usualTrials float64
}

// count notes a frame that came gap frames after the one before.
func (d *delivery) count(gap int32) {
	d.heard++
	d.sent += max(gap-d.overdue, 1)
	d.overdue = 0
}

// Quality returns the chance that a frame from the device gets across now, or 0 if it is no neighbour.
func (t *Table) Quality(id item.DeviceID) float64 {
	if l := t.byID.Get(id); l != nil {
		return l.Quality()
	}
	return 0
}

// Quality returns the chance that a frame gets across now, which is taken to be the same both ways.
func (l *Link) Quality() float64 {
	if l.OneWay() {
		return 0
	}
	return float64(l.delivery.quality)
}

// Par is what interference leaves of the best links.
func (t *Table) Par() float64 { return t.par }

// Steady reports whether the neighbour is still heard, and either stands well within reach or has, over the
// last 20 s or so, got across at least half of what interference leaves of the best link.
func (t *Table) Steady(l *Link) bool {
	d := &l.delivery
	return !l.Silent() && (l.Located && l.Distance < coveredReach*t.curve.reach || d.usualHeard/(d.usualTrials+1) >= t.par*poorQuality)
}

// Shaky reports whether the neighbour stands near the edge of reach, and loses frames. A fade, or any sender beyond it, can then silence the link for seconds.
func (t *Table) Shaky(l *Link) bool {
	const sureQuality, nearPar = 0.95, 0.9
	if !l.Located {
		return l.Quality() < nearPar*t.par
	}
	return l.Distance >= coveredReach*t.curve.reach && l.Quality() < sureQuality
}

// Late reports whether a beacon of the neighbour's is overdue, and nothing else has come instead.
func (l *Link) Late() bool { return l.delivery.overdue > 0 }

// Silent reports whether so many of the neighbour's beacons are overdue that it has probably left.
func (l *Link) Silent() bool { return l.delivery.overdue >= silentBeacons }

// rate folds the last tick's frames into the link's quality: what is expected at
// its distance, corrected by how recent frames did against that expectation.
func (t *Table) rate(now time.Duration, l *Link, seconds float64) {
	d := &l.delivery
	// A counter shows loss only when a later frame arrives, but a beacon that is late shows it at once.
	if overdue := int32((now - l.lastHeard - l.interval/4) / l.interval); overdue > d.overdue {
		d.sent += overdue - d.overdue
		d.overdue = overdue
	}
	trials := min(float64(d.sent), maxTrialsPerTick)
	heard := trials * float64(d.heard) / float64(max(d.sent, 1))
	d.heard, d.sent = 0, 0

	keep := max(1-seconds/usualMemory, 0)
	d.usualHeard, d.usualTrials = d.usualHeard*keep+heard, d.usualTrials*keep+trials
	expected := (d.usualHeard + usualTrials*float64(firstQuality)) / (d.usualTrials + usualTrials)
	if l.Located {
		expected = t.curve.at(l.Distance)
		t.curve.learn(l.Distance, heard, trials)
	}
	keep = max(1-seconds/recentMemory, 0)
	d.surprise, d.trials = d.surprise*keep+heard-expected*trials, d.trials*keep+trials
	quality := clamp(expected+d.surprise/(d.trials+expectedTrials), 0.01, 0.99)

	if d.overdue > 0 {
		// The better the link was, the more likely a silence means that the neighbour is gone.
		unlucky := math.Pow(1-min(expected, 0.95), float64(d.overdue))
		quality *= unlucky / (unlucky + vanishChance*float64(d.overdue))
	}
	d.quality = float32(quality)
}

// updatePar follows the quality of the closest links. They are picked by their
// past, since the best of many noisy estimates is near 1 however much is lost.
func (t *Table) updatePar(seconds float64) {
	var sum, weights float64
	for _, l := range t.neighbours {
		near := min(l.Bond, l.Near)
		weight := near * near * near * near
		sum, weights = sum+weight*l.Quality(), weights+weight
	}
	if weights > 0 {
		approach(&t.par, max(sum/weights, minPar), seconds, parMemory)
	}
}
