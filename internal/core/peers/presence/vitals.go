package presence

import (
	"math"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

// tagVitals is a further field of a device's own part of a beacon, of a link's words, and of word of a device.
const tagVitals field.Tag = 2

// roomUnit lets the usual room travel in one byte.
const roomUnit = 250_000

// Signs are the troubles that a device can tell of itself. Bits are only appended, and those of a later release are passed on.
type Signs uint16

// The signs.
const (
	LowBattery Signs = 1 << iota
	Stopping         // it is being switched off
	Twinned          // another running device has its name
	BadDisk          // its disk stores nothing, or is only memory
	Stuck            // a queued write was not saved at once
	Charging

	// alarms are the signs whose change does not wait its turn on the air.
	alarms = LowBattery | Stopping | Twinned | BadDisk | Stuck
)

// Vitals are what a device says of its own state, for the command post. They ride with word of it, and have a time of their own,
// since a relay of an earlier release drops them.
type Vitals struct {
	At       time.Duration
	Queued   uint32 // writes in its outbox
	OnlyHere uint32 // saved versions that no other device is known to keep
	// Dismissed is the number of an order that has stood it down, though it goes on running. Word from before it had that has 0.
	Dismissed uint32
	room      uint32
	Release   uint16 // 0 if there are no vitals
	Signs     Signs
}

// Known reports whether there are any.
func (v Vitals) Known() bool { return v.Release != 0 }

// Alarms returns the signs whose change people must learn at once.
func (v Vitals) Alarms() Signs { return v.Signs & alarms }

// RoomBytes is the room that it has left for backups, rounded down.
func (v Vitals) RoomBytes() int64 { return int64(v.room) * roomUnit }

// SetRoom notes that room.
func (v *Vitals) SetRoom(bytes int64) { v.room = uint32(min(max(bytes/roomUnit, 0), math.MaxUint32)) }

// Field returns them as part of a word of that time. A sound device leaves out the last four numbers, which are 0.
func (v Vitals) Field(heardAt time.Duration) field.List {
	if !v.Known() {
		return ""
	}
	w := make(wire.Writer, 0, 32)
	w.Uint(uint64(v.Release))
	w.Age(heardAt-v.At+wordUnit/2-1, wordUnit) // rounded up, as the word's own age is
	w.Uint(uint64(v.room))
	if v.Signs != 0 || v.Queued != 0 || v.OnlyHere != 0 || v.Dismissed != 0 {
		w.Uint(uint64(v.Signs))
		w.Uint(uint64(v.Queued))
		w.Uint(uint64(v.OnlyHere))
	}
	if v.Dismissed != 0 {
		w.Uint(uint64(v.Dismissed))
	}
	return field.List("").With(tagVitals, string(w))
}

// ReadVitals finds them among the fields of a word of that time. Damaged ones are unknown, and what a later release appends is skipped.
func ReadVitals(fields field.List, heardAt time.Duration) Vitals {
	value, _ := fields.Value(tagVitals)
	r := wire.NewReader([]byte(value))
	v := Vitals{
		Release: uint16(r.Uint(math.MaxUint16)), At: heardAt - r.Age(wordUnit), room: uint32(r.Uint(math.MaxUint32)),
	}
	if r.More() {
		v.Signs, v.Queued, v.OnlyHere = Signs(r.Uint(math.MaxUint64)), uint32(r.Uint(math.MaxUint32)), uint32(r.Uint(math.MaxUint32))
	}
	if r.More() {
		v.Dismissed = uint32(r.Uint(math.MaxUint32))
	}
	if !r.OK() || !v.Known() {
		return Vitals{}
	}
	return v
}

// takeVitals keeps the later ones.
func (d *device) takeVitals(v Vitals) {
	if v.Known() && (!d.vitals.Known() || v.At > d.vitals.At) {
		d.vitals = v
	}
}

// HearVitals takes what a neighbour has said of itself in a beacon. told is as in ReadBeacon.
func (t *Table) HearVitals(now time.Duration, from item.DeviceID, fields field.List, told bool) {
	t.device(from).hearTrouble(now, now, ReadVitals(fields, now), Heard, told)
}

// vitalsAfarEvery is how often a device tells a far end of itself, while no alarm changes.
const vitalsAfarEvery = 30 * time.Second

// OwnAfar returns this device's vitals, if a far end is due to have them.
func (t *Table) OwnAfar(now time.Duration, told Told) field.List {
	if was, ever := told[t.self]; ever && now < was.heardAt+vitalsAfarEvery && was.alarms == t.OwnVitals.Alarms() {
		return ""
	}
	told[t.self] = word{heardAt: now, alarms: t.OwnVitals.Alarms()}
	return t.OwnVitals.Field(now)
}

// HearOwnAfar takes what a far end's OwnAfar returned.
func (t *Table) HearOwnAfar(sentAt time.Duration, from item.DeviceID, fields field.List) {
	t.device(from).takeVitals(ReadVitals(fields, sentAt))
}

// Vitals returns the latest that have been heard of another device.
func (t *Table) Vitals(id item.DeviceID) Vitals {
	if d := t.byID.Get(id); d != nil {
		return d.vitals
	}
	return Vitals{}
}
