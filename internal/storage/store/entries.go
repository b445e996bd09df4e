package store

import (
	"slices"

	"example.com/cairn/internal/model/item"
)

const pageEntries = 256

// entries holds the catalog's entries. The first pages may be a template's, which many catalogs share.
// An entry leaves those when it first changes, and otherwise never moves.
type entries struct {
	pages        []*[pageEntries]Entry
	places       []uint32 // in the pages, by Index; nil if no page is shared, and so each is in the place of its number
	shared, used uint32   // places
	inherited    Index    // items that the template has, each in the place of its number
}

// Entry returns an item's entry, which the caller must not change. After a call that may have changed it, ask again.
func (t *entries) Entry(i Index) *Entry {
	at := uint32(i)
	if t.places != nil {
		at = t.places[i]
	}
	return &t.pages[at/pageEntries][at%pageEntries]
}

// key is that of the Entry. It never changes, so the template's will do, which is more likely to be in the processor's cache.
func (t *entries) key(i Index) item.Key {
	if i < t.inherited {
		return t.pages[i/pageEntries][i%pageEntries].Key
	}
	return t.Entry(i).Key
}

// edit returns an entry that may be changed.
func (t *entries) edit(i Index) *Entry {
	if i < t.inherited && t.places[i] < t.shared {
		t.places[i] = t.place(*t.Entry(i))
	}
	return t.Entry(i)
}

func (t *entries) append(e Entry) {
	if at := t.place(e); t.places != nil {
		t.places = append(t.places, at)
	}
}

func (t *entries) place(e Entry) (at uint32) {
	if at = t.used; at%pageEntries == 0 {
		t.pages = append(t.pages, new([pageEntries]Entry))
	}
	t.pages[at/pageEntries][at%pageEntries] = e
	t.used++
	return at
}

// fork returns entries that share all pages with these, which share none and must not change again.
func (t *entries) fork() entries {
	end, places := uint32(len(t.pages)*pageEntries), make([]uint32, t.used)
	for i := range places {
		places[i] = uint32(i)
	}
	return entries{pages: slices.Clone(t.pages), places: places, shared: end, used: end, inherited: Index(t.used)}
}
