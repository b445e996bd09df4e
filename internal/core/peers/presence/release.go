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

// noTextFor outlasts the pauses between a faint neighbour's beacons.
const noTextFor = time.Minute

// OwnFields returns what this device says of itself in further fields. Every beacon has them, since one without stands for an earlier release.
func OwnFields() field.List { return releaseField(wire.Release) }

// HearFields takes what one run of a device has said of itself.
func (t *Table) HearFields(id item.DeviceID, session uint32, fields field.List) {
	if d := t.device(id); d.takeFields(session, fields) < wire.TextRelease {
		t.noTextUntil = max(t.noTextUntil, d.heardAt+noTextFor)
	}
}

// AllUnpackText reports whether every neighbour and far end that has lately been heard has said that it unpacks the text form of bodies.
func (t *Table) AllUnpackText(now time.Duration) bool { return now >= t.noTextUntil }

// ReleaseIn returns the release that a device's further fields give, or 0.
func ReleaseIn(fields field.List) uint16 {
	value, _ := fields.Value(tagRelease)
	r := wire.NewReader([]byte(value))
	return uint16(r.Uint(math.MaxUint16))
}

func (d *device) takeFields(session uint32, fields field.List) (release uint16) {
	if release = ReleaseIn(fields); release != 0 && session == d.session {
		d.release, d.releaseIn = release, session
	}
	return release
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
