package holding

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// A version's two partners count on each other, durably. Nobody counts on its third holder: when a partner
// is lost, the other makes sure of a new one as if there were no third, and that then costs only a handshake.
// So what is known of thirds need not be durable, and a mistake about one breaks no promise.

// thirds are the third holders of this device's versions. After a start their claims tell of them again.
type thirds struct {
	*Device
	latest map[store.Index]third
}

type third struct {
	id      item.DeviceID
	version item.Version
	at      time.Duration // when it last said that it has it
}

func (ts *thirds) note(b store.Body, id item.DeviceID) {
	ts.latest[b.Index] = third{id, b.Version, ts.Now}
}

// of returns a body's third holder, or 0.
func (ts *thirds) of(b store.Body) item.DeviceID {
	if t := ts.latest[b.Index]; t.version == b.Version && t.id != b.Partner {
		return t.id
	}
	return 0
}

// claimed takes a device's word that it has a body pinned beside the two partners, and reports whether it is to stay the third.
func (ts *thirds) claimed(b store.Body, id item.DeviceID, willing bool) bool {
	if known := ts.of(b); known != 0 && known != id {
		return false
	}
	if ts.note(b, id); !willing {
		delete(ts.latest, b.Index)
	}
	return willing
}

// forgetLost forgets those that have lost a disk, or have not told of their version for long.
func (ts *thirds) forgetLost() {
	maps.DeleteFunc(ts.latest, func(_ store.Index, t third) bool {
		_, lostAt := ts.Host.Starts(t.id)
		return lostAt > t.at || ts.ranSince(t.at) > presumedLost
	})
}

// isThird reports whether a body is pinned here as a third, and has yet to be counted on.
func (s *Shelf) isThird(b store.Body) bool {
	return b.Role == store.Pinned && b.Partner != 0 && s.third.has[s.idOf(b)]
}

// placed is as much of a placement as its confirmation tells a listener.
type placed struct {
	by      item.DeviceID
	version item.Version
}

// overhearStored notes who has taken another's version, since nothing else tells a third who the backup is.
func (s *Shelf) overhearStored(m Heard) {
	if version := ReadVersion(&m.Reader); m.OK() {
		SetBounded(s.storedBy, placed{m.To, version}, m.From)
	}
}

// hasLostHolder reports whether there is word that another holder of a body has lost a disk since it was pinned here.
// The review of partners may come too late, and follows only one of them.
func (s *Shelf) hasLostHolder(b store.Body) bool {
	lost := func(id item.DeviceID) bool {
		_, lostAt := s.Host.Starts(id)
		return max(lostAt, s.Host.RevokedAt(id)) >= b.Since
	}
	if backup, known := s.storedBy[placed{b.Partner, b.Version}]; known && lost(backup) {
		return true
	}
	last, disk, _, heard := s.Host.Word(b.Partner) // a restart here forgets the losses, but not the partner's disk
	return lost(b.Partner) || lost(s.Store.Entry(b.Index).OwnerID) || heard && last >= b.Since && b.PartnerDisk != 0 && disk != b.PartnerDisk
}

// dropThirds turns at least so many bytes of thirds into copies, and reports whether there were any.
// Those of a partner that has not been heard of lately go last, since it may be lost.
func (s *Shelf) dropThirds(bytes int64) (some bool) {
	for _, since := range []time.Duration{s.Now - nearlyInReach, wire.LongAgo} {
		for _, b := range slices.Backward(s.Bodies()) {
			if bytes <= 0 {
				return some
			}
			if last, _, _, heard := s.Host.Word(b.Partner); s.isThird(b) && (heard && last > since || since == wire.LongAgo) {
				if s.hasLostHolder(b) {
					s.third.set(s.idOf(b), false) // it is a backup from now on
					continue
				}
				s.release(b)
				bytes, some = bytes-int64(b.Bytes), true
			}
		}
	}
	return some
}

// trimThirds drops those that take the room of reads, of kept items or of the log.
func (s *Shelf) trimThirds() {
	if backups, thirds := s.pinnedBytes(); thirds > 0 {
		s.dropThirds(max(backups+thirds-s.uncrowdedBytes(), -s.Host.SpareRoom(), s.Store.Shortfall()))
	}
}

// IsThird reports whether an item is pinned here, but would give way.
func (h *Holder) IsThird(i store.Index) bool {
	held, _ := h.Store.Held(i)
	return h.Shelf.isThird(held)
}

// DropThirds lets a full disk evict so many bytes of thirds, and reports whether there were any.
func (h *Holder) DropThirds(bytes int64) bool { return h.Shelf.dropThirds(bytes) }
