package holding

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/store"
)

// Some doubt raises no alarm, so a taker need not share it. A device that sends a version in doubt therefore tells its neighbours
// so, beforehand and for as long as it has cause. One of them that sends it on tells only the time that is left, or two could keep each other in doubt for good.

const (
	// doubtLeads a transfer by enough for a second telling, and for the hearers' next tick.
	doubtLeads = 2 * ReviewEvery
	// doubtLasts after the last telling, so that a few lost frames do not lift it.
	doubtLasts = 10 * time.Second
	// doubtsPerMessage fit a frame. Of more, each telling has others.
	doubtsPerMessage = 64
)

type toldDoubts struct {
	sent  map[VersionID]time.Duration // since when each has been told of
	turn  []VersionID                 // the same, the next to be told first
	fresh []VersionID                 // that have yet to join them
	heard map[VersionID]time.Duration // until when
	dueAt time.Duration
}

// hasToldDoubt reports whether the neighbours know of any doubt about a body, and otherwise sees to that.
func (s *spread) hasToldDoubt(b store.Body) bool {
	t, id := &s.doubts, s.idOf(b)
	if s.doubtLeft(id, doubtLasts) == 0 {
		return true
	}
	if _, told := t.sent[id]; !told {
		t.sent[id], t.fresh = s.Now, append(t.fresh, id)
	}
	return s.Now >= t.sent[id]+doubtLeads
}

func (s *spread) tellDoubts() {
	t := &s.doubts
	maps.DeleteFunc(t.heard, func(_ VersionID, until time.Duration) bool { return s.Now >= until })
	if len(t.fresh) > 0 {
		t.turn = slices.Concat(t.fresh, t.turn)
		for ids := range slices.Chunk(t.fresh, doubtsPerMessage) {
			s.sayDoubted(ids)
		}
		t.fresh = nil
	}
	if len(t.turn) == 0 || s.Now < t.dueAt {
		return
	}
	t.turn = slices.DeleteFunc(t.turn, func(id VersionID) bool {
		ended := s.Highest(id.Key) != id.Version || s.doubtLeft(id, doubtLasts) == 0
		if ended {
			delete(t.sent, id)
		}
		return ended
	})
	if count := min(len(t.turn), doubtsPerMessage); count > 0 {
		s.sayDoubted(t.turn[:count])
		t.turn, t.dueAt = slices.Concat(t.turn[count:], t.turn[:count]), s.Now+ReviewEvery
	}
}

// doubtLeft returns how long the neighbours are to doubt a version: so long if this device has cause itself.
func (s *spread) doubtLeft(id VersionID, own time.Duration) time.Duration {
	if i, known := s.Store.Find(id.Key); known && s.Host.DoubtsAlone(i) {
		return own
	}
	return max(s.doubts.heard[id]-s.Now, 0).Truncate(time.Second)
}

func (s *spread) sayDoubted(ids []VersionID) {
	w, tellings := Message(opDoubted, Anyone, 0), len(s.doubts.turn)/doubtsPerMessage+1 // from one of a version to its next
	for _, id := range ids {
		id.Write(&w)
		w.Age(min(s.doubtLeft(id, doubtLasts*time.Duration(tellings)), auditEvery), time.Second)
	}
	s.broadcast(w)
}

func (s *spread) hearDoubts(m *Heard) {
	for m.More() {
		if id, left := readVersionID(&m.Reader), m.Age(time.Second); m.OK() {
			SetBounded(s.doubts.heard, id, max(s.doubts.heard[id], s.Now+min(left, auditEvery)))
		}
	}
}

// HearsDoubts reports whether a neighbour has lately said that it doubts a version which it has sent.
func (h *Holder) HearsDoubts() bool { return len(h.spread.doubts.heard) > 0 }

// HearsDoubt reports whether that is so of the catalog's version of an item.
func (h *Holder) HearsDoubt(i store.Index) bool {
	_, heard := h.spread.doubts.heard[VersionID{h.KeyOf(i), h.Store.Entry(i).Version}]
	return heard
}
