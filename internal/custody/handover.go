package custody

import (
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
	// outsiders have been in reach during this handover, and not of the group. A
	// partner that is not in reach may as well be a member that has switched off.
	outsiders map[item.DeviceID]bool
}

// needed reports whether no device outside the group is known to hold a body.
func (h *handover) needed(b store.Body) bool { return !h.outsiders[b.Partner] }

// Handover copies what only this device's group may hold to devices outside it,
// for as long as it is called every few seconds.
func (k *Keeper) Handover(now time.Duration) Progress {
	h := &k.handover
	if now >= h.until {
		*h, k.reviewAt = handover{outsiders: map[item.DeviceID]bool{}}, now
		k.wakeBy(now)
	}
	h.until = now + handoverLapse
	var progress Progress
	for _, peer := range k.host.Peers() {
		if peer.Member {
			delete(h.outsiders, peer.ID)
		} else if now >= k.startedAt+groupsFormIn && peer.Quality >= usableLink && (h.outsiders[peer.ID] || len(h.outsiders) < maxPartners) {
			h.outsiders[peer.ID] = true
			progress.Outsiders++
		}
	}
	for _, b := range k.bodies() {
		if b.Role == store.Pending || k.current(b) && h.needed(b) {
			progress.Left++
			progress.BytesLeft += int64(b.Bytes)
		}
	}
	h.items = max(h.items, progress.Left)
	progress.Items = h.items
	return progress
}
