package presence

import (
	"cmp"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	wordsPerBeacon = 2
	// worthAiring is how much fresher word of a device must be than what the neighbours have heard.
	worthAiring = 12 * time.Second
	// newDiskAirings is how many beacons carry word of a lost disk, since one may itself be lost.
	newDiskAirings = 3
	nameEvery      = 8 // beacons
	wordUnit       = 2 * time.Second
)

// AppendBeacon writes this device's disk, now and then its name, and word of the devices that the neighbours have least of.
func (t *Table) AppendBeacon(now time.Duration, w *wire.Writer, crowded bool) {
	t.disk.write(w)
	if t.beacons++; t.beacons < nameEvery/2 || t.beacons%nameEvery == 0 {
		w.String(t.name)
	} else {
		w.String("")
	}
	words := wordsPerBeacon
	if crowded {
		words /= 2
	}
	var previous *device
	for range words {
		var best *device
		most := worthAiring
		for _, d := range t.list {
			gain := d.heardAt - d.airedAt
			if d.lostLately(now) && d.airedAt != wire.LongAgo {
				gain *= lossHaste
			}
			if d.airedDisk != 0 && d.airedDisk != d.disk {
				gain = wire.Never // somebody may have to make new backups
			}
			if gain > most && d.disk != 0 && d != previous {
				best, most = d, gain
			}
		}
		if best == nil {
			return
		}
		best.airedAt, previous = best.heardAt, best
		if best.airings++; most != wire.Never || best.airings >= newDiskAirings {
			best.airedDisk, best.airings = best.disk, 0
		}
		w.Fixed(uint64(best.id), 4)
		w.Fixed(uint64(best.session), 4)
		Disk{best.disk, best.startsNow()}.write(w)
		// Rounding up keeps word from growing younger as it goes round.
		w.Age(now-best.heardAt+wordUnit, wordUnit)
		if best.checkedAt == wire.LongAgo {
			w.Uint(0)
		} else {
			w.Age(best.heardAt-best.checkedAt+2*wordUnit, wordUnit)
		}
		if best.lostLately(now) {
			w.Age(now-best.lostAt+2*wordUnit, wordUnit)
		} else {
			w.Uint(0)
		}
	}
}

// ReadBeacon takes a live neighbour's part of a beacon. level says that this device has all of the
// neighbour's news, and told that all of this device's good neighbours have heard the beacon too.
func (t *Table) ReadBeacon(now time.Duration, from item.DeviceID, r *wire.Reader, level, told bool) {
	disk, name := readDisk(r), r.Bytes(item.MaxOwnerBytes)
	if !r.OK() {
		return
	}
	sender := t.device(from)
	sender.airedDisk = cmp.Or(sender.airedDisk, disk.ID)
	if sender.noteDisk(now, sender.session, disk); level {
		sender.checkedAt = now
	}
	if sender.name == "" && len(name) > 0 && item.IDOf(string(name)) == from && item.CheckOwner(string(name)) == nil {
		sender.name = string(name)
	}
	for r.More() {
		id, session, disk := item.DeviceID(r.Fixed(4)), uint32(r.Fixed(4)), readDisk(r)
		heardAt := now - r.Age(wordUnit)
		unchecked, lostAgo := r.Age(wordUnit), r.Age(wordUnit)
		if !r.OK() || id == t.self {
			continue
		}
		d := t.device(id)
		d.noteTeller(teller{from, heardAt})
		if told {
			d.airedAt = max(d.airedAt, heardAt)
		} else if heardAt < d.heardAt+worthAiring {
			// Some neighbour has missed it, and always would if this counted as having told them.
			d.airedAt = max(d.airedAt, heardAt-worthAiring/2)
		}
		if told && heardAt >= d.heardAt-2*wordUnit || d.airedDisk == 0 {
			d.airedDisk = disk.ID
		}
		lostAt := heardAt // should this word itself show a loss
		if lostAgo > 0 {
			lostAt = now - lostAgo
			d.lostAt = max(d.lostAt, lostAt)
		}
		if heardAt > d.heardAt {
			d.heardAt, d.session = heardAt, session
			d.noteDisk(lostAt, session, disk)
		}
		if level && unchecked > 0 {
			d.checkedAt = max(d.checkedAt, heardAt-unchecked+wordUnit)
		}
	}
}
