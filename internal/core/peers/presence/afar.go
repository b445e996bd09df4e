package presence

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Word of devices crosses links over IP, so that their ends can tell a lost disk wherever its device turns up. Only such a loss
// goes on by radio. Word of a whole far site would take the few places that beacons have for the devices nearby.

// retoldAfar is how much fresher word of a device must be to cross a link again, if nothing else has changed.
const retoldAfar = 5 * time.Minute

// Told is the word that a far end is known to have.
type Told map[item.DeviceID]word

type word struct {
	session, disk   uint32
	heardAt, lostAt time.Duration
	sent, came      bool // whether any word of the device has gone to the far end, and come from it
	ours            bool // this word has gone to it
	silence         Silence
	alarms          Signs
	exposed         bool // versions rested on it alone
}

// lacksTrouble reports whether a device has since fallen silent, been heard again, or changed its alarms. People must not wait for that.
func (was word) lacksTrouble(d *device, silence Silence) bool {
	fresher := d.heardAt > was.heardAt+sameWord
	return was.silence != Heard && fresher || silence != was.silence && (silence == Missed || was.ours) && d.heardAt > was.heardAt-sameWord ||
		d.heardAt > was.heardAt && (d.vitals.Alarms() != was.alarms || d.vitals.OnlyHere > 0 != was.exposed)
}

// LeadsTo reports whether the far end has told of a device. It does so for all that are near it, even if this end knew of them.
func (t Told) LeadsTo(id item.DeviceID) bool { return t[id].came }

// AppendDisk writes this device's disk.
func (t *Table) AppendDisk(w *wire.Writer) { t.disk.write(w) }

// ReadDisk takes what AppendDisk wrote.
func ReadDisk(r *wire.Reader) Disk { return readDisk(r) }

// Round is how far a far end has been told. The zero value is for a new one.
type Round struct {
	since, began uint32 // the surveys with which the last whole round began, and this one
	next         int
}

// AppendAfar writes about so many bytes of the word that a far end lacks, and reports whether that was all.
func (t *Table) AppendAfar(now time.Duration, w *wire.Writer, told Told, round *Round, bytes int) bool {
	if len(told) > 2*MaxDevices {
		clear(told)
		*round = Round{}
	}
	if t.surveyAfar(now); round.next == 0 {
		round.began = t.survey.number
	}
	for ; round.next < len(t.survey.gists); round.next++ {
		if t.survey.gists[round.next].changedIn <= round.since {
			continue
		}
		d := t.list[round.next]
		was, fresher := told[d.id], retoldAfar
		if d.lostLately(now) || now < t.farWord(d.id).soughtUntil {
			fresher = worthAiring
		}
		known := was.session == d.session && was.disk == d.disk && d.heardAt < was.heardAt+fresher && d.lostAt <= was.lostAt+sameLoss
		silence := t.Silence(now, d.id)
		if d.disk == 0 || known && !was.lacksTrouble(d, silence) && (was.sent || !t.Near(d.id)) {
			continue
		} else if len(*w) >= bytes {
			return false
		}
		told[d.id] = word{d.session, d.disk, d.heardAt, d.lostAt, true, was.came, true, silence, d.vitals.Alarms(), d.vitals.OnlyHere > 0}
		w.Fixed(uint64(d.id), 4)
		w.Fixed(uint64(d.session), 4)
		Disk{d.disk, d.startsNow()}.write(w)
		w.Further(releaseField(d.releaseNow()) + d.vitals.Field(d.heardAt) + silence.field())
		w.Age(now-d.heardAt+wordUnit, wordUnit) // rounded up, or it would grow younger as it goes round
		if d.lostLately(now) {
			w.Age(now-d.lostAt+2*wordUnit, wordUnit)
		} else {
			w.Uint(0)
		}
		d.sighting.Write(w, d.heardAt)
	}
	*round = Round{since: round.began}
	return true
}

// ReadAfar takes what a far end's AppendAfar wrote. It first shows each word to heard, even a word of this device or an old one.
func (t *Table) ReadAfar(sentAt time.Duration, from item.DeviceID, fromSession uint32, r *wire.Reader, told Told, heard func(id item.DeviceID, session uint32, at time.Duration)) {
	for r.More() {
		id, session, disk := item.DeviceID(r.Fixed(4)), uint32(r.Fixed(4)), readDisk(r)
		fields, heardAt, lostAgo := r.Further(), sentAt-r.Age(wordUnit), r.Age(wordUnit)
		sighting := ReadSighting(r, heardAt)
		if !r.OK() {
			return
		}
		if heard(id, session, heardAt); id == t.self {
			continue
		}
		d, lostAt := t.device(id), heardAt
		t.survey.noteRetold(d)
		d.sighting.Merge(sighting, heardAt > d.heardAt)
		vitals := ReadVitals(fields, heardAt)
		theirs := word{session, disk.ID, heardAt, wire.LongAgo, told[id].sent, true, false, readSilence(fields), vitals.Alarms(), vitals.OnlyHere > 0}
		if lostAgo > 0 {
			lostAt = sentAt - lostAgo
			d.lostAt, theirs.lostAt = max(d.lostAt, lostAt), lostAt
		}
		if told[id] = theirs; heardAt > d.heardAt {
			d.noteTeller(teller{from, int32(heardAt / wordUnit)})
			t.takeAfar(d, from, fromSession, heardAt, lostAt, session, disk)
		}
		d.takeVitals(vitals)
		t.hearSilence(d, from, heardAt, theirs.silence)
		d.takeFields(session, fields)
	}
}

// HeardAfar notes a packet from the far end of a link.
func (t *Table) HeardAfar(sentAt time.Duration, name string, session uint32, disk Disk) {
	d := t.sender(item.IDOf(name))
	if d.name = name; sentAt > d.heardAt {
		t.takeAfar(d, 0, 0, sentAt, sentAt, session, disk)
	}
}

func (t *Table) takeAfar(d *device, via item.DeviceID, viaSession uint32, heardAt, lostAt time.Duration, session uint32, disk Disk) {
	// A device that the radio hears of too is near, though a link may be quicker.
	f := t.farWord(d.id)
	if d.heardAt != f.heardAt {
		f.nearAt = d.heardAt
	}
	d.heardAt, d.session, f.heardAt, f.via, f.viaSession, f.silence = heardAt, session, heardAt, via, viaSession, Heard
	if d.noteDisk(lostAt, session, disk); !d.lostLately(heardAt) && heardAt > max(f.soughtUntil, f.nearAt+nearFor) {
		d.airedAt, d.sessionAirings, d.restartAirings = heardAt, airings, 0
	}
	t.setFarWord(d.id, f)
}

// farWord is kept for each device of which a link has brought word.
type farWord struct {
	heardAt, nearAt time.Duration // by a link, and before that by radio
	soughtUntil     time.Duration
	via             item.DeviceID // the far end that told it, unless that is the device itself
	viaSession      uint32        // and its run, since a later one may not know of the device
	silence         Silence       // as that one has told, but for Missed
}

func (t *Table) farWord(id item.DeviceID) farWord {
	if f, known := t.afar[id]; known {
		return f
	}
	return farWord{heardAt: wire.LongAgo, nearAt: wire.LongAgo, soughtUntil: wire.LongAgo}
}

func (t *Table) setFarWord(id item.DeviceID, f farWord) {
	if t.afar == nil || len(t.afar) > 2*MaxDevices {
		t.afar = map[item.DeviceID]farWord{}
	}
	t.afar[id] = f
}

// nearFor is how long the radio's word of a device counts beside a link's.
const nearFor = time.Minute

// Near reports whether word of a device comes by radio.
func (t *Table) Near(id item.DeviceID) bool {
	d, f := t.byID.Get(id), t.farWord(id)
	return id == t.self || d != nil && d.heardAt > wire.LongAgo && (d.heardAt != f.heardAt || d.heardAt < f.nearAt+nearFor)
}

// Seek has word of a device kept fresh across links, and passed on by radio, since another will need the way to it.
func (t *Table) Seek(now time.Duration, id item.DeviceID) {
	if f := t.farWord(id); id != 0 {
		f.soughtUntil = now + retoldAfar
		t.setFarWord(id, f)
	}
}
