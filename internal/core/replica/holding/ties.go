package holding

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Two disks of one owner that know nothing of each other can draw one number for two bodies. News names a version by
// its number alone, so only devices that compare lines notice. They tell readers, until the owner gives one body a new number.

const (
	drawnNotes = "drawn/"
	// tieNotes outlast the notice of a tie, which gives way to that of the body that is displaced.
	tieNotes = "tie/"
	// reciteEvery lets holders that meet notice a tie within a minute, even if a frame is lost.
	reciteEvery = 20 * time.Second
	// recitedAtOnce keeps that to about 100 bit/s.
	recitedAtOnce = 12
)

// recital goes round the pinned versions that have item.TagDrawn, while their owners are not there to compare lines.
type recital struct {
	at    time.Duration
	empty bool   // there were no notes at the last look, and none has come
	after string // the name of the last note that was recited
}

// compareLine takes another device's word on the line of a version.
func (s *Shelf) compareLine(id VersionID, line uint32) {
	b := s.Find(id)
	if b.Version == 0 || b.Version != s.Highest(id.Key) {
		return
	}
	if c := s.Commit(b); c != nil && c.Line != line {
		s.Notices.Set(id, tied)
	}
}

// noteDrawn follows the pinning of a version. The note spares a start the reading of every commit.
func (s *Shelf) noteDrawn(c *item.Commit) {
	if c.Extra.Has(item.TagDrawn) && c.Owner != s.Identity.Device {
		var claim wire.Writer
		writeClaim(&claim, c)
		s.Store.SetNote(NoteName(drawnNotes, VersionID{c.Key(), c.Version}), claim)
		s.recital.empty = false
	}
}

// reviewTies also has each tie's holders show their bodies to its owner, since they may take each other for partners.
func (h *Holder) reviewTies() {
	r := &h.Shelf.recital
	if h.Now < r.at {
		return
	}
	if r.at = h.Now + reciteEvery; !r.empty {
		h.recite(r)
	}
	for _, key := range slices.Sorted(maps.Keys(h.Notices.KeptOf)) {
		if b := h.HeldOf(key); h.Notices.States[VersionID{key, b.Version}] == tied && h.Shelf.current(b) && !h.Owns(b.Index) {
			h.Shelf.toCompare = append(h.Shelf.toCompare, h.Store.Entry(b.Index).OwnerID)
		}
	}
}

func (h *Holder) recite(r *recital) {
	claims := maps.Collect(h.Store.Notes(drawnNotes))
	r.empty = len(claims) == 0
	names := slices.Sorted(maps.Keys(claims))
	from, _ := slices.BinarySearch(names, r.after+"\x00")
	w, count := Message(opRecital, Anyone, 0), 0
	for _, name := range slices.Concat(names[from:], names[:from]) {
		id, _ := ParseNoteName(drawnNotes, name)
		if b := h.Shelf.Find(id); !h.Shelf.current(b) {
			h.Store.SetNote(name, nil)
		} else if count < recitedAtOnce && !h.Partners.HeardOfLately(h.Store.Entry(b.Index).OwnerID) {
			w, count, r.after = append(w, claims[name]...), count+1, name
		}
	}
	if count > 0 {
		h.broadcast(w)
	}
}

func (s *Shelf) hearRecital(m *Heard) {
	for range recitedAtOnce {
		if id, line := readVersionID(&m.Reader), uint32(m.Fixed(4)); m.OK() {
			s.compareLine(id, line)
		}
	}
}
