package core

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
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
}

// OtherDevices lists them by name.
func (n *Node) OtherDevices(clock Clock) []OtherDevice {
	now, devices := n.at(clock), map[item.DeviceID]OtherDevice{}
	for i := range store.Index(n.store.Len()) {
		devices[n.store.Entry(i).OwnerID] = OtherDevice{ID: n.store.Entry(i).OwnerID, Name: n.store.Owner(i)}
	}
	for note := range n.store.Notes(heardNotes) {
		number, _ := strconv.ParseUint(note[len(heardNotes):], 16, 32)
		id, noted := item.DeviceID(number), n.noteOfDevice(note)
		devices[id] = OtherDevice{ID: id, Name: n.bestName(id, noted.name), Ago: max(now-noted.at, 0), AgoAtLeast: (n.store.Guessed() - noted.guessed).AtLeast()}
	}
	for id, at := range n.presence.Heard() {
		devices[id] = OtherDevice{ID: id, Name: n.bestName(id, devices[id].Name), Heard: true, Ago: max(now-at, 0)}
	}
	delete(devices, n.self)
	return slices.SortedFunc(maps.Values(devices), func(a, b OtherDevice) int { return cmp.Compare(a.Name, b.Name) })
}

// NoteDevices notes on the disk who has been heard of, so that a crew that is out is still missed after a restart.
// A driver calls it every few seconds, and with last set before it closes the node.
func (n *Node) NoteDevices(clock Clock, last bool) {
	now := n.at(clock)
	n.noteReplacements()
	for id, at := range n.presence.Heard() {
		note := heardNote(id)
		noted := n.noteOfDevice(note)
		name, exactly := n.bestName(id, noted.name), last || now > at+silentAfter
		if name != noted.name || noted.guessed != n.store.Guessed() || at > noted.at+noteLag || at > noted.at && exactly {
			var w wire.Writer
			w.String(name)
			w.Int(int64(at))
			w.Int(int64(n.store.Guessed()))
			_ = n.store.SetNote(note, w) // the notes have room for every device
		}
		if name != noted.name {
			n.store.Flush()
		}
	}
}

func heardNote(id item.DeviceID) string { return heardNotes + strconv.FormatUint(uint64(id), 16) }

// deviceNote says when a device was last heard of, and in which run.
type deviceNote struct {
	name    string
	at      time.Duration
	guessed store.Guess
}

func (n *Node) noteOfDevice(note string) deviceNote {
	r := wire.NewReader(n.store.Note(note))
	return deviceNote{string(r.Bytes(item.MaxOwnerBytes)), time.Duration(r.Int()), store.Guess(r.Int())}
}

// bestName keeps a name from an earlier run, if this one knows the device only by its ID.
func (n *Node) bestName(id item.DeviceID, noted string) string {
	if item.IDOf(noted) == id {
		return noted
	}
	return n.nameOf(id)
}
