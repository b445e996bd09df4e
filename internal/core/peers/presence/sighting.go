package presence

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// A coordinate travels in three bytes, which is good to about a metre and a half.
	coordinateShift = 8
	hasPlace        = 0x80
	maxBattery      = 100
	// A device that stays within standingMetres, which is more than a fix wavers, tells its place in one beacon of placeEvery.
	standingMetres, placeEvery = 20, 4
)

// Sighting is what people want to know of a device. It rides with the word of that device, and so needs no frames of its own.
type Sighting struct {
	PlacedAt   time.Duration
	lat, lon   int32
	placed     bool
	hasBattery bool
	battery    uint8
}

// Place is where the device last had a position. That outlasts its fix, since a crew loses that on entering a building.
func (s Sighting) Place() item.Place { return item.Place{Lat: s.lat, Lon: s.lon, Known: s.placed} }

// Battery is its charge in percent when it was last heard of.
func (s Sighting) Battery() (percent int, known bool) { return int(s.battery), s.hasBattery }

// SetPlace notes a position, unless it is unknown or a later one is known.
func (s *Sighting) SetPlace(at time.Duration, place item.Place) {
	if place.Known && (!s.placed || at > s.PlacedAt) {
		s.PlacedAt, s.lat, s.lon, s.placed = at, place.Lat, place.Lon, true
	}
}

// SetBattery notes a charge in percent.
func (s *Sighting) SetBattery(percent int, known bool) {
	s.battery, s.hasBattery = uint8(min(max(percent, 0), maxBattery)), known
}

// Merge takes what another sighting adds. later says that it came with later word of the device.
func (s *Sighting) Merge(other Sighting, later bool) {
	if s.SetPlace(other.PlacedAt, other.Place()); later {
		s.SetBattery(other.Battery())
	}
}

// Write appends it as part of a word of that time.
func (s Sighting) Write(w *wire.Writer, heardAt time.Duration) {
	var head byte
	if s.hasBattery {
		head = s.battery + 1
	}
	if !s.placed {
		w.Byte(head)
		return
	}
	w.Byte(head | hasPlace)
	w.Fixed(uint64(s.lat>>coordinateShift), 3)
	w.Fixed(uint64(s.lon>>coordinateShift), 3)
	w.Age(heardAt-s.PlacedAt+wordUnit/2, wordUnit) // rounded up, as the word's own age is
}

// ReadSighting takes what Write has appended.
func ReadSighting(r *wire.Reader, heardAt time.Duration) (s Sighting) {
	head := r.Byte()
	s.SetBattery(int(head&^hasPlace)-1, head&^hasPlace > 0)
	if head&hasPlace != 0 {
		coordinate := func(limit int32) int32 {
			return min(max(int32(r.Fixed(3))<<coordinateShift|1<<(coordinateShift-1), -limit), limit)
		}
		corner := item.PlaceAt(90, 180)
		place := item.Place{Lat: coordinate(corner.Lat), Lon: coordinate(corner.Lon), Known: true}
		s.SetPlace(heardAt-r.Age(wordUnit), place)
	}
	return s
}

// ownSighting is what the next beacon tells of this device.
func (t *Table) ownSighting() Sighting {
	s := t.Own
	if t.beacons%placeEvery != 0 && t.told.Known && s.Place().MetresFrom(t.told) < standingMetres {
		s.placed = false
	} else {
		t.told = s.Place()
	}
	return s
}

// Sighting returns what has been heard of another device.
func (t *Table) Sighting(id item.DeviceID) Sighting {
	if d := t.byID.Get(id); d != nil {
		return d.sighting
	}
	return Sighting{}
}
