package core

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

const (
	heardNotes = "heard/"
	// A note of when a device was heard of lags by no more than this, or the disk would never rest.
	noteLag = 5 * time.Minute
	// silentAfter is when a device's last word is noted exactly.
	silentAfter = 30 * time.Second
)

// OtherDevice is a device that has ever been heard of, or owns an item.
type OtherDevice struct {
	ID         item.DeviceID
	Name       string
	Heard      bool          // of, since this device started
	Ago        time.Duration // since it was last heard of, directly or through others
	AgoAtLeast bool          // Ago leaves out a time that no clock could tell

	Place           item.Place // where it last had a position
	PlaceAgo        time.Duration
	PlaceAgoAtLeast bool // that was heard before this device started
	Battery         int  // percent, when it was last heard of
	HasBattery      bool

	Vitals    presence.Vitals // the latest, which may be older than the word of it
	VitalsAgo time.Duration
	Silence   presence.Silence // now, or else when this device last ran
}

// TellPlace gives the position that others are to know this device by. Unlike a fix, it may come seldom, and predicts no links.
func (n *Node) TellPlace(clock Clock, place item.Place) {
	n.beacons.told, n.beacons.toldAt = place, n.at(clock)
	n.sharePlace(clock, place)
}

// toldPlaceHolds is how long such a position passes for the present one, where a victim may be put. A walker covers about 40 m.
const toldPlaceHolds = 30 * time.Second

func (n *Node) sharePlace(clock Clock, place item.Place) {
	if !n.config.WithholdPosition {
		n.presence.Own.SetPlace(n.at(clock), place)
	}
}

// BatteryLow reports whether it last said so.
func (d OtherDevice) BatteryLow() bool { return d.Vitals.Signs&presence.LowBattery != 0 }

// OtherDevices lists them by name.
func (n *Node) OtherDevices(clock Clock) []OtherDevice {
	now, devices := n.at(clock), map[item.DeviceID]OtherDevice{}
	for id, name := range n.store.Owners {
		devices[id] = OtherDevice{ID: id, Name: name}
	}
	for note := range n.store.Notes(heardNotes) {
		id, noted := deviceOfNote(note), n.noteOfDevice(note)
		devices[id] = OtherDevice{ID: id, Name: n.bestName(id, noted.name), Ago: max(now-noted.at, 0), AgoAtLeast: (n.store.Guessed() - noted.guessed).AtLeast()}
	}
	for id, at := range n.presence.Heard() {
		devices[id] = OtherDevice{ID: id, Name: n.bestName(id, devices[id].Name), Heard: true, Ago: max(now-at, 0)}
	}
	delete(devices, n.self)
	for id, d := range devices {
		noted := n.noteOfDevice(heardNote(id))
		seen := n.lastSighting(id, noted)
		d.Place, d.PlaceAgo, d.PlaceAgoAtLeast = seen.Place(), max(now-seen.PlacedAt, 0), seen.Place() != n.presence.Sighting(id).Place()
		d.Battery, d.HasBattery = seen.Battery()
		d.Vitals = n.lastVitals(id, noted)
		if d.VitalsAgo, d.Silence = max(now-d.Vitals.At, 0), noted.silence; d.Heard {
			d.Silence = n.presence.Silence(now, id)
		}
		devices[id] = d
	}
	return slices.SortedFunc(maps.Values(devices), func(a, b OtherDevice) int { return cmp.Compare(a.Name, b.Name) })
}

// hearsay is all that decides whether a device's note is written again, besides that note.
type hearsay struct {
	at        time.Duration
	guessed   store.Guess
	run       presence.Start
	id        item.DeviceID
	dismissed uint32
	alarms    presence.Signs
	silence   presence.Silence

	exactly, named, hasVitals bool
}

// NoteDevices notes on the disk who has been heard of, so that a crew that is out is still missed after a restart.
// A driver calls it every few seconds, and with last set before it closes the node.
func (n *Node) NoteDevices(clock Clock, last bool) {
	now, place := n.at(clock), 0
	n.noteReplacements()
	for id, at := range n.presence.Heard() {
		vitals := n.presence.Vitals(id)
		is := hearsay{
			at: at, guessed: n.store.Guessed(), run: n.presence.LastStart(id), id: id, dismissed: vitals.Dismissed,
			alarms: vitals.Alarms(), silence: n.presence.Silence(now, id), exactly: last || now > at+silentAfter,
			named: n.presence.Name(id) != "" || n.store.OwnerNamed(id) != "", hasVitals: vitals.Known(),
		}
		if place == len(n.beacons.hearsay) {
			n.beacons.hearsay = append(n.beacons.hearsay, hearsay{})
		}
		if is != n.beacons.hearsay[place] { // of thousands, few have changed
			n.beacons.hearsay[place] = is
			n.noteDevice(&is)
		}
		place++
	}
}

func (n *Node) noteDevice(is *hearsay) {
	note, at := heardNote(is.id), is.at
	noted := n.noteOfDevice(note)
	name, vitals, run := n.bestName(is.id, noted.name), n.lastVitals(is.id, noted), cmp.Or(is.run, noted.run)
	if run != noted.run || name != noted.name || is.silence != noted.silence || vitals.Alarms() != noted.vitals.Alarms() || vitals.Dismissed != noted.vitals.Dismissed ||
		noted.guessed != is.guessed || at > noted.at+noteLag || at > noted.at && is.exactly {
		var w wire.Writer
		w.String(name)
		w.Int(int64(at))
		w.Int(int64(is.guessed))
		n.lastSighting(is.id, noted).Write(&w, at)
		w.Byte(byte(is.silence))
		w.Further(vitals.Field(at))
		run.Write(&w)
		_ = n.store.SetNote(note, w) // it is short
	}
	if name != noted.name {
		n.store.Flush()
	}
}

func heardNote(id item.DeviceID) string { return heardNotes + strconv.FormatUint(uint64(id), 16) }

func deviceOfNote(note string) item.DeviceID {
	number, _ := strconv.ParseUint(note[len(heardNotes):], 16, 32)
	return item.DeviceID(number)
}

// recallDisks is for the end of a link. Of a far device it passes on only word of a loss, and all others who knew that disk may have restarted too.
func (n *Node) recallDisks() {
	if n.config.Links.Dials > 0 || n.config.Links.Listens {
		for note := range n.store.Notes(heardNotes) {
			n.presence.RecallStart(n.now, deviceOfNote(note), n.noteOfDevice(note).run)
		}
	}
}

// deviceNote says when a device was last heard of, and in which run.
type deviceNote struct {
	name    string
	at      time.Duration
	guessed store.Guess
	seen    presence.Sighting
	silence presence.Silence
	vitals  presence.Vitals
	run     presence.Start // zero in the notes of earlier releases
}

func (n *Node) noteOfDevice(note string) deviceNote {
	r := wire.NewReader(n.store.Note(note))
	name, at, guessed := r.String(item.MaxOwnerBytes), time.Duration(r.Int()), store.Guess(r.Int())
	return deviceNote{name, at, guessed, presence.ReadSighting(&r, at), presence.Silence(r.Byte()), presence.ReadVitals(r.SkipFurther(), at), presence.ReadStart(&r)}
}

func (n *Node) lastVitals(id item.DeviceID, noted deviceNote) presence.Vitals {
	if heard := n.presence.Vitals(id); heard.Known() {
		return heard
	}
	return noted.vitals
}

// lastSighting prefers what this run has heard, since the times of earlier runs may rest on a wrong clock.
func (n *Node) lastSighting(id item.DeviceID, noted deviceNote) presence.Sighting {
	seen := n.presence.Sighting(id)
	if _, _, _, heard := n.presence.Word(id); !seen.Place().Known {
		seen.Merge(noted.seen, !heard)
	}
	return seen
}

// bestName keeps a name from an earlier run, if this one knows the device only by its ID.
func (n *Node) bestName(id item.DeviceID, noted string) string {
	if item.IDOf(noted) == id {
		return noted
	}
	return n.nameOf(id)
}
