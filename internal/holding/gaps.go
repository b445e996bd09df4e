package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	gapNotes       = "gap/"
	maxGapsPerItem = 16
)

// gaps are the own versions that this device knows of, and that its lists lack: proof that it has
// forgotten writes. They are noted on disk, since a write over one leaves no trace of it in the catalog.
type gaps struct {
	*Device
	of map[item.Key][]gap
}

type gap struct {
	version item.Version
	since   time.Duration
}

func loadGaps(d *Device) gaps {
	gs := gaps{d, map[item.Key][]gap{}}
	for note, value := range d.Store.Notes(gapNotes) {
		r := wire.NewReader(value)
		if id, ok := parseNoteName(gapNotes, note); ok {
			gs.of[id.Key] = append(gs.of[id.Key], gap{id.Version, time.Duration(r.Int())})
		}
	}
	return gs
}

func (gs gaps) find(id VersionID) int {
	return slices.IndexFunc(gs.of[id.Key], func(g gap) bool { return g.version == id.Version })
}

// open does nothing for version 0.
func (gs gaps) open(id VersionID, since time.Duration) {
	if id.Version == 0 || gs.find(id) >= 0 {
		return
	}
	if len(gs.of[id.Key]) == maxGapsPerItem {
		gs.remove(id.Key, 0)
	}
	gs.note(id, since)
	gs.of[id.Key] = append(gs.of[id.Key], gap{id.Version, since})
}

func (gs gaps) note(id VersionID, since time.Duration) {
	var w wire.Writer
	w.Int(int64(since))
	gs.Store.SetNote(NoteName(gapNotes, id), w)
}

// age records which gaps are a day old, so that the next start need not doubt that again.
func (gs gaps) age() {
	for key, of := range gs.of {
		for n, g := range of {
			if g.since != wire.LongAgo && gs.aDayHasPassed(g.since) {
				of[n].since = wire.LongAgo
				gs.note(VersionID{key, g.version}, wire.LongAgo)
			}
		}
	}
}

// close follows a new entry in a list, which may only move the gap further back.
func (gs gaps) close(id VersionID, list history.List) {
	if at := gs.find(id); at >= 0 {
		since := gs.of[id.Key][at].since
		gs.remove(id.Key, at)
		gs.open(VersionID{id.Key, list.Gap(id.Version)}, since)
	}
}

func (gs gaps) remove(key item.Key, at int) {
	gs.Store.SetNote(NoteName(gapNotes, VersionID{key, gs.of[key][at].version}), nil)
	if gs.of[key] = slices.Delete(gs.of[key], at, at+1); len(gs.of[key]) == 0 {
		delete(gs.of, key)
	}
}

func (gs gaps) any(key item.Key) bool { return len(gs.of[key]) > 0 }

// MayBeRepeated reports whether an item has forgotten writes that a client may still send again.
func (gs gaps) MayBeRepeated(key item.Key) bool {
	return slices.ContainsFunc(gs.of[key], func(g gap) bool { return g.since != wire.LongAgo })
}
