package presence

import (
	"iter"
	"math"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

// tagRelease is a further field of a device's own part of a beacon, of its hello on a link, and of word of it.
const tagRelease field.Tag = 1

func releaseField(release uint16) field.List {
	if release == 0 {
		return ""
	}
	var w wire.Writer
	w.Uint(uint64(release))
	return field.List("").With(tagRelease, string(w))
}

// OwnFields returns what this device says of itself in further fields.
func OwnFields() field.List { return releaseField(wire.Release) }

// BeaconFields returns those of the beacon that has just been written. They go as seldom as the name does.
func (t *Table) BeaconFields() field.List {
	if !t.introduces() {
		return ""
	}
	return OwnFields()
}

// HearFields takes what one run of a device has said of itself.
func (t *Table) HearFields(id item.DeviceID, session uint32, fields field.List) {
	if fields != "" {
		t.device(id).takeFields(session, fields)
	}
}

func (d *device) takeFields(session uint32, fields field.List) {
	value, _ := fields.Value(tagRelease)
	r := wire.NewReader([]byte(value))
	if release := uint16(r.Uint(math.MaxUint16)); release != 0 && session == d.session {
		d.release, d.releaseIn = release, session
	}
}

// releaseNow returns the release of the device's present run, or 0 if that is unknown. Any restart may be an upgrade.
func (d *device) releaseNow() uint16 {
	if d.releaseIn != d.session {
		return 0
	}
	return d.release
}

// Releases yields those that are known, of the devices that have been heard of since a time.
func (t *Table) Releases(since time.Duration) iter.Seq2[item.DeviceID, int] {
	return func(yield func(item.DeviceID, int) bool) {
		for _, d := range t.list {
			if release := d.releaseNow(); release != 0 && d.heardAt >= since && !yield(d.id, int(release)) {
				return
			}
		}
	}
}
