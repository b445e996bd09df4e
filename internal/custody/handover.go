package custody

import (
	"time"

	"example.com/cairn/internal/store"
)

// handoverLapse is how long a handover goes on after the last call.
const handoverLapse = 10 * time.Second

type handover struct {
	until time.Duration
	items int
}

// Handover copies what only this device's group may hold to devices outside it,
// for as long as it is called every few seconds.
func (k *Keeper) Handover(now time.Duration) Progress {
	if now >= k.handover.until {
		k.handover.items, k.reviewAt = 0, now
		k.wakeBy(now)
	}
	k.handover.until = now + handoverLapse
	var progress Progress
	peers := k.host.Peers()
	for _, peer := range peers {
		if !peer.Member && peer.Quality >= usableLink {
			progress.Outsiders++
		}
	}
	for _, b := range k.bodies() {
		if b.Role == store.Pending || k.current(b) && withinGroup(b, peers) {
			progress.Left++
			progress.BytesLeft += int64(b.Bytes)
		}
	}
	k.handover.items = max(k.handover.items, progress.Left)
	progress.Items = k.handover.items
	return progress
}

// withinGroup reports whether no device outside the group is known to hold a body.
func withinGroup(b store.Body, peers []Peer) bool {
	partner, _ := findPeer(peers, b.Partner)
	return b.Partner == 0 || partner.Member
}
