package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const (
	// handoverLapse is how long a handover goes on after the last call.
	handoverLapse = 10 * time.Second
	// groupsFormIn is how long after a start a member may still pass for an outsider.
	groupsFormIn = 45 * time.Second
)

type handover struct {
	until time.Duration
	items int
	// to, unless empty, are the devices that stay. Crews that stand together are one group, so only a person can tell.
	to []item.DeviceID
	// outsiders have been in reach during this handover, and not of the group. A
	// partner that is not in reach may as well be a member that has switched off.
	outsiders map[item.DeviceID]bool
}

// needs reports whether a handover can go on, and no device outside the group is known to hold a body.
func (h *handover) needs(now time.Duration, b store.Body) bool {
	return now < h.until && len(h.outsiders) > 0 && !h.outsiders[b.Partner]
}

// outside reports whether a peer stays when this device's group leaves.
func (h *handover) outside(now time.Duration, peer Peer) bool {
	if now < h.until && len(h.to) > 0 {
		return slices.Contains(h.to, peer.ID)
	}
	return !peer.Member
}

// renew keeps a handover going, or starts one.
func (h *handover) renew(s *shelf, to []item.DeviceID) Progress {
	now := s.now
	if now >= h.until || !slices.Equal(to, h.to) {
		*h = handover{to: to, outsiders: map[item.DeviceID]bool{}}
		s.reviewBy(now)
	}
	h.until = now + handoverLapse
	var progress Progress
	known := len(to) > 0 || now >= s.startedAt+groupsFormIn
	for _, peer := range s.host.Peers() {
		if !h.outside(now, peer) {
			delete(h.outsiders, peer.ID)
		} else if known && peer.Quality >= usableLink && (h.outsiders[peer.ID] || len(h.outsiders) < maxPartners) {
			h.outsiders[peer.ID] = true
			progress.Outsiders++
		}
	}
	for _, b := range s.bodies() {
		if b.Role == store.Pending || (s.current(b) || s.isDisplaced(b)) && !h.outsiders[b.Partner] {
			progress.Left++
			progress.BytesLeft += int64(b.Bytes)
		}
	}
	h.items = max(h.items, progress.Left)
	progress.Items = h.items
	return progress
}
