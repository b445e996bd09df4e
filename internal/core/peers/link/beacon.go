package link

import (
	"math"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A beacon's link part is a byte of flags and the interval, then the fields that the flags name.
const (
	hasPosition = 1 << iota // latitude and longitude in 2 bytes each, velocity east and north in 1 each
	hasFilter               // salt, size, bits
	isPartial               // no field: the filter lists only some of the good links
	hasFaint                // the other links, in 4 bytes
)

const (
	intervalUnit = 250 * time.Millisecond
	// Angles travel as the low 16 bits of a count of these steps, about 1.2 m each.
	// Neighbours are within a few kilometres, so the hearer knows the rest.
	degreesPerStep = 360.0 / (1 << 25)
	speedUnit      = 0.25 // metres a second

	// Filters get this many bytes a beacon on average. An unchanged one is repeated in every third.
	filterBytesPerBeacon = 24
	repeatFilterEvery    = 3
)

// announced is the state of this device's own filter.
type announced struct {
	changes uint32 // goodSet.changes when it was last sent
	beacons int    // since then
	debt    int    // bytes sent beyond the allowance
}

// AppendBeacon writes the link part of a beacon. The next must follow within about interval.
func (t *Table) AppendBeacon(now time.Duration, w *wire.Writer, interval time.Duration) {
	var flags byte
	if t.track.known(now) && !t.WithholdPosition {
		flags |= hasPosition
	}
	a := &t.announced
	a.beacons++
	a.debt = max(a.debt-filterBytesPerBeacon, 0)
	if a.debt < filterBytesPerBeacon && (a.changes != t.good.changes || a.beacons >= repeatFilterEvery) {
		if flags |= hasFilter; t.good.mask.Count() > maxListed {
			flags |= isPartial
		}
		if len(t.neighbours) > min(t.good.mask.Count(), maxListed) {
			flags |= hasFaint
		}
	}
	w.Byte(flags)
	w.Byte(byte(min(max((interval+intervalUnit-1)/intervalUnit, 1), math.MaxUint8)))
	if flags&hasPosition != 0 {
		w.Fixed(uint64(t.track.lat), 2)
		w.Fixed(uint64(t.track.lon), 2)
		for _, speed := range []float64{t.track.velocity.east, t.track.velocity.north} {
			w.Byte(byte(int8(clamp(math.Round(speed/speedUnit), math.MinInt8, math.MaxInt8))))
		}
	}
	if flags&hasFilter != 0 {
		f := t.ownFilter()
		w.Byte(f.salt)
		if w.Bytes(f.bits[:f.size]); flags&hasFaint != 0 {
			w.Fixed(uint64(t.faintLinks(&f)), 4)
		}
		*a = announced{changes: t.good.changes, debt: a.debt + 2 + int(f.size)}
	}
}

func (t *Table) ownFilter() filter {
	f := filter{salt: uint8(t.rng.Uint32()), size: uint8(min(max(t.good.mask.Count(), minFilterBytes), maxFilterBytes))}
	listed := 0
	for _, l := range t.good.each {
		if listed++; listed > maxListed {
			break
		}
		f.add(l.ID)
	}
	return f
}

func (t *Table) faintLinks(f *filter) (faint faintSet) {
	for _, l := range t.neighbours {
		if !f.has(l.ID) {
			faint |= f.faintBit(l.ID)
		}
	}
	return faint
}

func steps(p item.Place) (lat, lon uint16) {
	latDegrees, lonDegrees := p.Degrees()
	return uint16(int32(math.Round(latDegrees / degreesPerStep))), uint16(int32(math.Round(lonDegrees / degreesPerStep)))
}

// ReadBeacon takes the link part of a beacon whose frame Heard has been told of.
// A bad one fails r and changes nothing.
func (t *Table) ReadBeacon(now time.Duration, from item.DeviceID, r *wire.Reader) {
	flags, interval := r.Byte(), time.Duration(r.Byte())*intervalUnit
	var lat, lon uint16
	var velocity vector
	if flags&hasPosition != 0 {
		lat, lon = uint16(r.Fixed(2)), uint16(r.Fixed(2))
		velocity = vector{float64(int8(r.Byte())) * speedUnit, float64(int8(r.Byte())) * speedUnit}
	}
	var f filter
	if flags&hasFilter != 0 {
		f.salt, f.partial = r.Byte(), flags&isPartial != 0
		f.size = uint8(copy(f.bits[:], r.Bytes(maxFilterBytes)))
	}
	var faint faintSet
	if flags&hasFaint != 0 {
		faint = faintSet(r.Fixed(4))
	}
	if interval == 0 {
		r.Fail()
	}
	l := t.Link(from)
	if !r.OK() || l == nil {
		return
	}

	if l.interval = interval; flags&hasFilter != 0 {
		t.noteReply(now, l, &f, faint)
	}
	if c := &l.cover; flags&hasFilter != 0 || now-c.filterAt > filterIntervals*interval {
		c.filter, c.filterAt, c.cached = f, now, false
	}
	if l.placeless = flags&hasPosition == 0 || !t.track.known(now); l.placeless {
		l.motion.known = false
		return
	}
	k := &t.track
	offset := vector{float64(int16(lon-k.lon)) * k.step.east, float64(int16(lat-k.lat)) * k.step.north}
	t.sighted(now, l, offset, velocity)
}
