package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const maxReplacedRepairs = 4

// replacedRepairs gets a replaced body that has lost its second holder another, during its day. That is the other
// holder of the version above it, since an owner that finds a repeat out asks that one's holders for what lies under it.
type replacedRepairs struct {
	*Device
	shelf    *Shelf
	repairs  *repairs
	underWay []*Placement
	resting  map[VersionID]time.Duration // until when, after a failure
}

func newReplacedRepairs(r *repairs) *replacedRepairs {
	return &replacedRepairs{Device: r.Device, shelf: r.shelf, repairs: r, resting: map[VersionID]time.Duration{}}
}

// review leaves the air to other repairs first.
func (r *replacedRepairs) review() {
	if r.shelf.Bodies(); len(r.repairs.underWay) > 0 || !r.Host.Level() {
		return
	}
	for _, b := range r.shelf.replaced {
		if len(r.underWay) == maxReplacedRepairs {
			return
		}
		begun := slices.ContainsFunc(r.underWay, func(p *Placement) bool { return r.idOf(p.body) == r.idOf(b) })
		if begun || r.Now < r.resting[r.idOf(b)] || r.Now > b.Since+history.RepeatFor {
			continue
		}
		if to := r.takerOf(b); to != 0 && r.Peer(to).Quality >= usableLink {
			r.start(b, to)
		}
	}
}

// takerOf returns where a body is to go, or 0. In a handover that is the device that has taken the version above it.
func (r *replacedRepairs) takerOf(b store.Body) item.DeviceID {
	switch above, h := r.HeldOf(r.KeyOf(b.Index)), r.repairs.handover; {
	case !r.shelf.current(above):
		return 0
	case h.needs(b) && r.shelf.isUnderEdit(b):
		return h.shown[r.idOf(above)]
	case b.Partner == 0:
		return above.Partner
	}
	return 0
}

// isUnderEdit reports whether a body is replaced, by no deletion, and within its day.
func (s *Shelf) isUnderEdit(b store.Body) bool {
	return b.Role == store.Replaced && !s.listed(b) && s.Now <= b.Since+history.RepeatFor && s.asksToKeep(s.Commit(b))
}

// asksToKeep reports whether the version that is pinned here asks for an earlier one, which may be nil, to be kept.
func (s *Shelf) asksToKeep(old *item.Commit) bool {
	if old == nil {
		return false
	}
	above := s.HeldOf(old.Key())
	if above.Version == 0 || !s.current(above) {
		return false
	}
	c := s.Commit(above)
	return c != nil && c.Follows(old) && history.FateUnder(c, old.Version) == history.Replaced
}

func (r *replacedRepairs) start(b store.Body, to item.DeviceID) {
	s := r.shelf.Read(b)
	if s == nil {
		return
	}
	p := &Placement{Key: s.Key(), Motive: forDisplaced, Keeps: true, suits: func(peer Peer) bool { return peer.ID == to }}
	p.Stored = func(by item.DeviceID, disk uint32) {
		r.repairs.handover.placed(b, by)
		if b := r.shelf.Find(r.idOf(b)); b.Role == store.Replaced {
			b.Partner, b.PartnerDisk, b.Since = by, disk, r.Now
			r.shelf.setPartner(b)
		}
		r.end(p)
		r.reviewBy(r.Now) // the next may start
	}
	r.repairs.placer.Begin(p)
	r.repairs.placer.Stage(p, b, s, nil)
	r.underWay = append(r.underWay, p)
}

func (r *replacedRepairs) step() {
	for _, p := range r.underWay {
		if id := r.idOf(p.body); r.shelf.Find(id).Role != store.Replaced || !r.repairs.placer.Advance(p) {
			SetBounded(r.resting, id, r.Now+ShunFull)
			r.end(p)
		}
	}
}

func (r *replacedRepairs) end(p *Placement) {
	r.underWay = Without(r.underWay, p)
	r.repairs.placer.End(p)
}

// isReplaced reports whether a body is offered as such.
func (v *reservation) isReplaced() bool { return v.motive == forDisplaced && v.keeps }

// wantsReplaced reports whether the version that is pinned here asks for an offered one to be kept, and there is room for that.
func (in *intake) wantsReplaced(v *reservation) bool {
	return in.shelf.asksToKeep(v.commit) &&
		(in.Owns(in.HeldOf(v.key).Index) || in.shelf.Find(VersionID{v.key, v.version}).Role == store.Replaced || in.hasRoomToKeep(v))
}

// hasRoomToKeep gives a replaced body the room that a write would get, less what it takes to read the largest item.
func (in *intake) hasRoomToKeep(v *reservation) bool {
	coming := 0
	for _, other := range in.reservations {
		if other == v || other.isReplaced() && other.stage > reserved && other.stage < stored {
			coming += other.size
		}
	}
	toRead := in.Store.LargestSize() + item.MaxHeadBytes
	return in.shelf.canKeepOthers(coming) && in.hasRoom(v, false, in.shelf.backupBytes()+int64(coming+toRead))
}
