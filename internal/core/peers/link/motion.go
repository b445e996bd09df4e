package link

import (
	"math"
	"time"

	"example.com/cairn/internal/model/item"
)

const (
	// Gains of the alpha-beta filter that smooths fixes which come once a second.
	positionGain, velocityGain = 0.4, 0.08
	// Without a fix for this long, the device's position is unknown.
	fixLifetime = 5 * time.Second
	// No change of speed puts a fix so many metres off its track. The receiver has corrected itself, or a person has set the position.
	jumpMetres = 300.0
	// Slower movement, in metres a second, cannot be told from the noise of a fix.
	stillSpeed = 1.0
	// Co-movement is a running mean over this many beacons.
	motionBeacons = 8.0

	// Seconds over which Near and Bond are averaged.
	nearMemory, bondMemory = 20.0, 400.0
	// Two devices are fully close within the first share of the radio's reach, and not at all beyond the second.
	closeReach, farReach = 0.5, 0.95
	// Without a fix the same is told by quality, as a share of par.
	closeQuality, farQuality = 0.98, 0.75
	// The more that even close links lose, the noisier that is, so this share of their loss is forgiven.
	forgivenLoss = 0.7
	// The first seconds after a start pass before every neighbour has been heard, and count for less.
	settleSeconds = 10.0
)

// vector is metres, or metres a second, to the east and north.
type vector struct{ east, north float64 }

func (v vector) plus(w vector, times float64) vector {
	return vector{v.east + w.east*times, v.north + w.north*times}
}

func (v vector) dot(w vector) float64 { return v.east*w.east + v.north*w.north }
func (v vector) length() float64      { return math.Sqrt(v.dot(v)) }

// track is this device's own smoothed position and velocity.
type track struct {
	place    item.Place
	velocity vector
	at       time.Duration
	fixes    int

	lat, lon uint16 // the place as a beacon carries it
	step     vector // the size of a step of those here
}

func (k *track) moveTo(now time.Duration, place item.Place) {
	const sampleSteps = 1000
	k.place, k.at = place, now
	k.fixes++
	k.lat, k.lon = steps(place)
	lat, lon := place.Degrees()
	east, north := item.PlaceAt(lat+sampleSteps*degreesPerStep, lon+sampleSteps*degreesPerStep).From(place)
	k.step = vector{east / sampleSteps, north / sampleSteps}
}

func (k *track) known(now time.Duration) bool { return k.place.Known && now-k.at <= fixLifetime }

// HasFix reports whether the device's last position is still fresh.
func (t *Table) HasFix(now time.Duration) bool { return t.track.known(now) }

// Fix notes the device's position, about once a second. An unknown place means that there is no fix.
func (t *Table) Fix(now time.Duration, place item.Place) {
	k := &t.track
	if !place.Known || (k.place.Known && now <= k.at) {
		return
	}
	seconds := (now - k.at).Seconds()
	var measured vector
	measured.east, measured.north = place.From(k.place)
	miss := measured.plus(k.velocity, -seconds)
	if !k.known(now) || miss.length() > jumpMetres {
		*k = track{}
		k.moveTo(now, place)
		return
	}
	step := vector{}.plus(k.velocity, seconds).plus(miss, max(positionGain, 1/float64(k.fixes+1)))
	k.moveTo(now, k.place.Moved(step.east, step.north))
	k.velocity = k.velocity.plus(miss, velocityGain/max(seconds, 1))
}

// relativeMotion is where a neighbour was and how it moved, seen from this device, at its last beacon.
type relativeMotion struct {
	known            bool
	at               time.Duration
	notedAt          time.Duration // for the horizon
	offset, velocity vector
	beacons, moving  float64 // how many samples RelativeSpeed and SpatialDependence rest on
}

// sighted notes a neighbour's offset from this device, and its velocity over the ground.
func (t *Table) sighted(now time.Duration, l *Link, offset, velocity vector) {
	m, own := &l.motion, t.track.velocity
	m.known, m.at, m.offset, m.velocity = true, now, offset, velocity.plus(own, -1)
	m.beacons = min(m.beacons+1, motionBeacons)
	approach(&l.RelativeSpeed, m.velocity.length(), 1, m.beacons)
	if faster := max(own.dot(own), velocity.dot(velocity)); faster > stillSpeed*stillSpeed {
		m.moving = min(m.moving+1, motionBeacons)
		approach(&l.SpatialDependence, own.dot(velocity)/faster, 1, m.moving)
	}
	if t.locate(now, l); l.Distance > t.curve.reach && now >= m.notedAt+noteEvery {
		m.notedAt = now
		t.horizon.note(l.Distance)
	}
}

// locate carries the last sighting forward to now.
func (t *Table) locate(now time.Duration, l *Link) {
	m := &l.motion
	l.Located = m.known && now-m.at <= max(2*downAfter, 4*l.interval)
	if !l.Located {
		*m, l.Distance, l.RelativeSpeed, l.SpatialDependence = relativeMotion{}, 0, 0, 0
		return
	}
	l.Distance = m.offsetAt(now).length()
}

// trusted returns the relative velocity, shrunk as far as it may be noise.
func (m *relativeMotion) trusted() vector {
	square := m.velocity.dot(m.velocity)
	return vector{}.plus(m.velocity, square/(square+stillSpeed*stillSpeed))
}

// remember updates the long-run measures of a present or former neighbour.
func (t *Table) remember(l *Link, seconds float64) {
	var up, closeness float64
	if l.up {
		up, closeness = 1, t.closeness(l)
	}
	l.known += seconds
	approach(&l.UpShare, up, seconds, min(l.known, bondMemory))
	// Soon after a start the means cover the time so far.
	if l.OneWay() {
		closeness = 0
	}
	approach(&l.Near, closeness, seconds, min(t.watched/3, nearMemory))
	approach(&l.Bond, closeness, seconds, min(max(t.watched/2, t.watched-settleSeconds), bondMemory))
}

func (t *Table) closeness(l *Link) float64 {
	quality := l.Quality() / t.par
	if !l.Located {
		return clamp((quality+forgivenLoss*(1-t.par)-farQuality)/(closeQuality-farQuality), 0, 1)
	}
	// A wall can part two devices that stand close.
	return min(clamp((farReach-l.Distance/t.curve.reach)/(farReach-closeReach), 0, 1), 2*quality)
}
