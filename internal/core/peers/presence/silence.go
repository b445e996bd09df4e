package presence

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

// Word of a far device comes only every few minutes, so its age cannot tell a dead device from a crew that has walked off.
// A neighbour can: a walker fades, and a dead device stops while it is close. So the neighbours say whom they miss.
// Only people are told. Custody has its own rules.

const (
	// LeastPatience outlasts many lost beacons, and a restart.
	LeastPatience = time.Minute
	// radioPatience is the most for word that comes by radio. However slow that is, older word says too little to pass for good news.
	radioPatience = 5 * time.Minute
	// MostPatience outlasts the pauses of word that crosses two links.
	MostPatience = 3 * retoldAfar
	// stopsWithin is how soon after a beacon from close by the last word must come. Nobody walks out of range in that time.
	stopsWithin = 15 * time.Second
	// sameWord is how far the times of one word may differ, since it ages at every hop.
	sameWord = LeastPatience / 2
	// deafAfter so long without any beacon, a device may itself be what has failed.
	deafAfter = 25 * time.Second

	// tagSilence is a further field of word of a device.
	tagSilence field.Tag = 3
)

// Silence says why word of a device has stopped coming.
type Silence uint8

// The silences. Only Missed goes by radio.
const (
	Heard      Silence = iota // it has not
	Missed                    // by a device that it was close to
	Quiet                     // its word is much older than that usually gets
	BeyondLink                // the way from its site is down
)

// pace is how word of one device has been coming.
type pace struct {
	heardAt time.Duration // of the latest
	usual   time.Duration // how old it has lately got before the next came. 0 before the first
}

// follow takes the time of the latest word.
func (p *pace) follow(now, heardAt time.Duration) {
	switch {
	case p.usual == 0:
		*p = pace{heardAt, min(max(now-heardAt, LeastPatience/2), radioPatience)}
	case heardAt > p.heardAt:
		*p = pace{heardAt, min(max(now-p.heardAt, p.usual-p.usual/4, time.Second), radioPatience)}
	}
}

// hearing is the latest span in which beacons have kept coming.
type hearing struct{ since, until time.Duration }

// HearClose notes a neighbour's beacon, and whether that one is a member close by.
func (t *Table) HearClose(now time.Duration, from item.DeviceID, isClose bool) {
	if now > t.hearing.until+deafAfter {
		t.hearing.since = now
	}
	d := t.sender(from)
	if t.hearing.until, d.closeAt = now, wire.LongAgo; isClose {
		d.closeAt = now
	}
	d.pace.follow(now, d.heardAt)
}

// witness misses a device that has stopped close by, while others could be heard throughout.
func (h hearing) witness(d *device) {
	if d.direct != nil && h.until > d.heardAt+LeastPatience && d.heardAt <= d.closeAt+stopsWithin && h.since <= d.closeAt {
		d.miss(d.heardAt)
	}
}

func (d *device) miss(heardAt time.Duration) { d.missedAt = max(d.missedAt, heardAt+sameWord) }

// missed returns Missed, or else Heard.
func (d *device) missed() Silence {
	if d.heardAt <= d.missedAt {
		return Missed
	}
	return Heard
}

// Silence judges a device that has been heard of.
func (t *Table) Silence(now time.Duration, id item.DeviceID) Silence {
	d := t.byID.Get(id)
	if d == nil {
		return Heard
	}
	if d.missed() == Missed || now <= d.heardAt+LeastPatience {
		return d.missed()
	}
	if f := t.farWord(id); f.via != 0 && f.heardAt == d.heardAt { // its own site knows sooner, and says so
		if via := t.byID.Get(f.via); f.silence == Heard && (via == nil || via.session != f.viaSession || now > via.heardAt+LeastPatience || now > d.heardAt+MostPatience) {
			return BeyondLink
		}
		return f.silence
	}
	if now > d.heardAt+min(3*d.pace.usual, radioPatience) {
		return Quiet
	}
	return Heard
}

// hearSilence takes what a far end says of the silence since its word of that time.
func (t *Table) hearSilence(d *device, from item.DeviceID, heardAt time.Duration, s Silence) {
	if s == Missed {
		d.miss(heardAt)
	} else if f := t.farWord(d.id); f.via == from {
		f.silence = s
		t.setFarWord(d.id, f)
	}
}

func (s Silence) field() field.List {
	if s == Heard {
		return ""
	}
	return field.List("").With(tagSilence, string([]byte{byte(s)}))
}

// readSilence takes a later release's reason for mere quiet.
func readSilence(fields field.List) Silence {
	switch value, told := fields.Value(tagSilence); {
	case !told:
		return Heard
	case value == "" || Silence(value[0]) > BeyondLink:
		return Quiet
	default:
		return Silence(value[0])
	}
}

// LostLately reports whether a device has lately been found with an empty or old disk.
func (t *Table) LostLately(now time.Duration, id item.DeviceID) bool {
	d := t.byID.Get(id)
	return d != nil && d.lostLately(now)
}
