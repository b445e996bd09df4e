package holding

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
	"example.com/cairn/internal/storage/store"
)

// In a jam each offer to a named member would cost a write. So the owner's beacons say which of those versions its own card has pinned,
// and a named member that has the bytes makes itself a third, without a word. Nobody counts it before its audit or a handshake.

const (
	tagPinned field.Tag = 1
	// maxPinsTold bounds what that adds to a beacon, at 8 bytes each.
	maxPinsTold = 16
)

// pinTag is how a beacon names a version to those who have overheard its offer.
func pinTag(ticket uint64, version item.Version) uint64 {
	return item.Scramble(ticket^uint64(version)) >> 32
}

// BeaconFields go with AppendBeacon. In a jam they give the tag and the partner of the latest own versions whose named members may still listen.
func (h *Holder) BeaconFields(now time.Duration) field.List {
	if h.Host.Channel() != Jammed || h.Host.Twin() {
		return ""
	}
	h.Now = now
	var told []store.Body
	for _, b := range h.Shelf.Bodies() {
		if h.Owns(b.Index) && b.Partner != 0 && b.Partner != h.Self && len(h.Shelf.namedWithin(b, namedFor)) > 0 && !h.Store.Writing(b.Index) {
			told = append(told, b)
		}
	}
	if len(told) == 0 {
		return ""
	}
	slices.SortStableFunc(told, func(a, b store.Body) int {
		return cmp.Compare(h.Shelf.record(b).named.at, h.Shelf.record(a).named.at)
	})
	var w wire.Writer
	for _, b := range told[:min(len(told), maxPinsTold)] {
		w.Fixed(pinTag(h.Shelf.record(b).named.ticket, b.Version), 4)
		w.Fixed(uint64(b.Partner), 4)
	}
	return field.List("").With(tagPinned, string(w))
}

// HearBeaconFields takes a neighbour's.
func (h *Holder) HearBeaconFields(now time.Duration, from item.DeviceID, fields field.List) {
	value, _ := fields.Value(tagPinned)
	for r := wire.NewReader([]byte(value)); r.More(); {
		tag, partner := r.Fixed(4), item.DeviceID(r.Fixed(4))
		if !r.OK() {
			return
		}
		if v := First(h.Intake.reservations, func(v *reservation) bool {
			return v.stage == listening && v.from == from && pinTag(v.ticket, v.version) == tag
		}); v != nil {
			h.Now = now
			h.Intake.pinUnasked(v, partner)
			h.WakeBy(now)
		}
	}
}

// pinUnasked takes a version as if it had been offered, if that needs no air: its news and all of its bytes are here.
func (in *intake) pinUnasked(v *reservation, partner item.DeviceID) {
	id := VersionID{v.key, v.version}
	if v.version != in.Highest(v.key) || v.isLarge() || in.shelf.Find(id).Role != store.Copy || partner == in.Self {
		return
	}
	s := in.shelf.BodyOf(id)
	if s == nil {
		s = in.Host.Passing(v.key, v.version)
	}
	if s == nil || s.IsLarge() || item.IDOf(s.Owner) != v.from || in.Now < in.strainedUntil || in.refusalOf(v, v.version) != 0 {
		return
	}
	backup := in.shelf.fellowNow(partner)
	backup.firm = true
	_, _, v.session, _ = in.Host.Word(v.from)
	v.stage, v.unasked, v.fellows = storing, true, []fellow{backup}
	in.save(v, s)
}

// goesWhole reports whether an edit that takes one frame anyway forgoes its delta. In a jam, named members that lack its base would get it in no other way.
func (pl *Placer) goesWhole(p *Placement) bool {
	return pl.Host.Channel() == Jammed && p.Size <= wire.MaxMessageBytes && pl.shelf.lacking(pl.HeldOf(p.Key)) > 0
}
