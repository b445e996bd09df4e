package presence

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	wordsPerBeacon = 2
	// worthAiring is how much fresher word of a device must be than what the neighbours have heard.
	worthAiring = 12 * time.Second
	// Word of devices that have lost data has places of its own, so that in a large island it never waits its turn.
	lossesPerBeacon = 4
	// airings is how many beacons carry the first word of a loss, and of any start if there is room. One may be lost,
	// and what another teller is thought to have reached is out of date just when devices have moved.
	airings = 3
	// Older word than showsWayFor says little of where a device is now.
	showsWayFor = 2 * time.Minute
	// Times of a loss this close together are taken for one, heard of by different ways.
	sameLoss  = 10 * time.Second
	nameEvery = 8 // beacons
	wordUnit  = 2 * time.Second
)

// AppendBeacon writes this device's disk, now and then its name, and word of the devices that the neighbours have least of.
func (t *Table) AppendBeacon(now time.Duration, own Vouching, w *wire.Writer, crowded bool) {
	t.disk.write(w)
	own.write(w)
	t.ownSighting().Write(w, now)
	if t.beacons++; t.introduces() {
		w.String(t.name)
	} else {
		w.String("")
	}
	words := wordsPerBeacon
	if crowded {
		words /= 2
	}
	losses, others := make([]*device, 0, lossesPerBeacon), make([]*device, 0, wordsPerBeacon)
	var alarmed *device
	for _, d := range t.list {
		if t.alarmDue(now, d) && (alarmed == nil || d.alarm.before(alarmed.alarm)) {
			alarmed = d
		}
		switch {
		case d.disk == 0 || d.unaired() < worthAiring && d.sessionAirings >= airings:
		case d.lostLately(now) && d.unaired() >= worthAiring:
			losses = keepLeastAired(losses, d, lossesPerBeacon)
		default:
			others = keepLeastAired(others, d, words)
		}
	}
	aired := append(losses, others...)
	if alarmed != nil && !slices.Contains(aired, alarmed) {
		aired = append(aired, alarmed)
	}
	for _, d := range aired {
		d.air(now, w, t.introduces() || d.releaseNow() != wire.Release) // one that differs is what people must know of
	}
}

// introduces reports whether the present beacon is one of the few that tell what seldom changes.
func (t *Table) introduces() bool { return t.beacons < nameEvery/2 || t.beacons%nameEvery == 0 }

// unaired is how much fresher word of a device is than what the neighbours have been told.
// A loss of which they have not been told comes before all that, the latest first.
// Next is a restart, which may be a loss that only an audit can show.
func (d *device) unaired() time.Duration {
	if d.lossUnaired() {
		return wire.Never/2 + d.lostAt
	}
	if d.restartAirings > 0 {
		return wire.Never/4 + time.Duration(d.restartAirings)
	}
	return d.heardAt - d.airedAt
}

func (d *device) lossUnaired() bool { return d.airedLoss < d.lostAt-sameLoss }

func keepLeastAired(kept []*device, d *device, limit int) []*device {
	at := len(kept)
	for at > 0 && kept[at-1].unaired() < d.unaired() {
		at--
	}
	if at == limit {
		return kept
	}
	return slices.Insert(kept[:min(len(kept), limit-1)], at, d)
}

// air writes word of a device.
func (d *device) air(now time.Duration, w *wire.Writer, withRelease bool) {
	sighting, vitals := d.sighting, d.vitals
	if d.unaired() < worthAiring && d.missed() != Missed { // a mere repeat
		sighting.placed = false
		if vitals.Alarms() == 0 && d.alarm.airings == 0 {
			vitals = Vitals{}
		}
	}
	d.sessionAirings, d.restartAirings = min(d.sessionAirings+1, airings), max(d.restartAirings, 1)-1
	if d.lossAirings++; !d.lossUnaired() || d.lossAirings >= airings {
		d.airedLoss, d.lossAirings = d.lostAt, 0
	}
	d.airedAt = d.heardAt
	d.alarm.aired(now)
	w.Fixed(uint64(d.id), 4)
	w.Fixed(uint64(d.session), 4)
	Disk{d.disk, d.startsNow()}.write(w)
	fields := vitals.Field(d.heardAt) + d.missed().field()
	if withRelease {
		fields += releaseField(d.releaseNow())
	}
	w.Further(fields)
	// Rounding up keeps word from growing younger as it goes round. So the age is never zero.
	w.Age(now-d.heardAt+wordUnit, wordUnit)
	if d.check.at == wire.LongAgo {
		w.Uint(0)
	} else {
		w.Age(d.heardAt-d.check.at+2*wordUnit, wordUnit)
		d.check.write(w)
	}
	if d.lostLately(now) {
		w.Age(now-d.lostAt+2*wordUnit, wordUnit)
	} else {
		w.Uint(0)
	}
	sighting.Write(w, d.heardAt)
}

// repeatLosses has word of lost disks aired again, for a neighbour that has started since and so has none.
func (t *Table) repeatLosses(now time.Duration) {
	for _, d := range t.list {
		if d.lostLately(now) {
			d.airedAt = wire.LongAgo
		}
	}
}

// repeatFarWord has recent word of the devices out of earshot aired again, where beacons have room, for a neighbour that has restarted.
// Fresh word thins out with each lossy hop, so it could wait for minutes to learn the way to a partner.
func (t *Table) repeatFarWord(now time.Duration) {
	for _, d := range t.list {
		if now < d.heardAt+showsWayFor && (d.direct == nil || now > d.live.at+worthAiring) {
			d.sessionAirings = 0
		}
	}
}

// ReadBeacon takes a live neighbour's part of a beacon. level says that this device has all of the
// neighbour's news, and told that all of this device's good neighbours have heard the beacon too.
func (t *Table) ReadBeacon(now time.Duration, from item.DeviceID, r *wire.Reader, level, told bool) {
	disk, vouching, sighting, name := readDisk(r), readVouching(r), ReadSighting(r, now), r.Bytes(item.MaxOwnerBytes)
	if !r.OK() {
		return
	}
	sender := t.sender(from)
	sender.sighting.Merge(sighting, true)
	if sender.countedIn != sender.session {
		if t.repeatLosses(now); sender.countedIn != 0 {
			t.repeatFarWord(now)
		}
	}
	sender.noteDisk(now, sender.session, disk)
	if level { // an owner's word is a check only if this device has all of its teller's news
		t.noteCheck(sender, check{vouching, now})
	}
	t.noteRun(now, from, sender, sender.session, now)
	if sender.name == "" && len(name) > 0 && item.IDOf(string(name)) == from && item.CheckOwner(string(name)) == nil {
		sender.name = string(name)
	}
	for r.More() {
		id, session, disk := item.DeviceID(r.Fixed(4)), uint32(r.Fixed(4)), readDisk(r)
		fields, heardAt := r.Further(), now-r.Age(wordUnit)
		checked := noCheck
		if unchecked := r.Age(wordUnit); unchecked > 0 {
			checked = check{readVouching(r), heardAt - unchecked + wordUnit}
		}
		lostAgo, sighting := r.Age(wordUnit), ReadSighting(r, heardAt)
		if !r.OK() || id == t.self {
			continue
		}
		d := t.device(id)
		d.sighting.Merge(sighting, heardAt > d.heardAt)
		d.noteTeller(teller{from, int32(heardAt / wordUnit)})
		if told {
			d.airedAt = max(d.airedAt, heardAt)
		} else if heardAt < d.heardAt+worthAiring {
			// Some neighbour has missed it, and always would if this counted as having told them.
			d.airedAt = max(d.airedAt, heardAt-worthAiring/2)
		}
		lostAt := heardAt // should this word itself show a loss
		if lostAgo > 0 {
			lostAt = now - lostAgo
			if d.lostAt = max(d.lostAt, lostAt); told && heardAt >= d.heardAt-2*wordUnit {
				d.airedLoss = max(d.airedLoss, lostAt)
			}
		}
		// At the edge of a device's range, its stray frames are fresher than any word, but do not tell its disk.
		if heardAt > d.heardAt || d.disk == 0 && session == d.session {
			d.heardAt, d.session = max(heardAt, d.heardAt), session
			d.noteDisk(lostAt, session, disk)
		}
		if d.takeFields(session, fields); told && session == d.session {
			d.restartAirings = 0
		}
		d.hearTrouble(now, heardAt, ReadVitals(fields, heardAt), readSilence(fields), told)
		d.pace.follow(now, d.heardAt)
		t.noteRun(now, from, d, session, heardAt)
		if level {
			t.noteCheck(d, checked)
		}
	}
}
