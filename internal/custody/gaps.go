package custody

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
	*device
	of map[item.Key][]gap
}

type gap struct {
	version item.Version
	since   time.Duration
}

func loadGaps(d *device) gaps {
	gs := gaps{d, map[item.Key][]gap{}}
	for note, value := range d.store.Notes(gapNotes) {
		r := wire.NewReader(value)
		if id, ok := parseNoteName(gapNotes, note); ok {
			gs.of[id.key] = append(gs.of[id.key], gap{id.version, time.Duration(r.Int())})
		}
	}
	return gs
}

func (gs gaps) find(id versionID) int {
	return slices.IndexFunc(gs.of[id.key], func(g gap) bool { return g.version == id.version })
}

// open does nothing for version 0.
func (gs gaps) open(id versionID, since time.Duration) {
	if id.version == 0 || gs.find(id) >= 0 {
		return
	}
	if len(gs.of[id.key]) == maxGapsPerItem {
		gs.remove(id.key, 0)
	}
	gs.note(id, since)
	gs.of[id.key] = append(gs.of[id.key], gap{id.version, since})
}

func (gs gaps) note(id versionID, since time.Duration) {
	var w wire.Writer
	w.Int(int64(since))
	gs.store.SetNote(noteName(gapNotes, id), w)
}

// age records which gaps are a day old, so that the next start need not doubt that again.
func (gs gaps) age() {
	for key, of := range gs.of {
		for n, g := range of {
			if g.since != wire.LongAgo && gs.aDayHasPassed(g.since) {
				of[n].since = wire.LongAgo
				gs.note(versionID{key, g.version}, wire.LongAgo)
			}
		}
	}
}

// close follows a new entry in a list, which may only move the gap further back.
func (gs gaps) close(id versionID, list history.List) {
	if at := gs.find(id); at >= 0 {
		since := gs.of[id.key][at].since
		gs.remove(id.key, at)
		gs.open(versionID{id.key, list.Gap(id.version)}, since)
	}
}

func (gs gaps) remove(key item.Key, at int) {
	gs.store.SetNote(noteName(gapNotes, versionID{key, gs.of[key][at].version}), nil)
	if gs.of[key] = slices.Delete(gs.of[key], at, at+1); len(gs.of[key]) == 0 {
		delete(gs.of, key)
	}
}

func (gs gaps) any(key item.Key) bool { return len(gs.of[key]) > 0 }

// mayBeRepeated reports whether an item has forgotten writes that a client may still send again.
func (gs gaps) mayBeRepeated(key item.Key) bool {
	return slices.ContainsFunc(gs.of[key], func(g gap) bool { return g.since != wire.LongAgo })
}
