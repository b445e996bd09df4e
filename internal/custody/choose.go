package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
)

const (
	// shareStep keeps placements with one peer for a while, so that their messages share frames.
	shareStep = 500_000

	goodLink   = 0.7
	usableLink = 0.3

	// Placements that nobody waits for leave a peer in peace for a while.
	shunFull   = 30 * time.Second
	shunSilent = 5 * time.Second
)

// shun is a peer that is not to be asked for this many bytes or more until a time.
type shun struct {
	bytes int
	until time.Duration
}

const bestRank = 4

// rank prefers a member, who will stay in reach for audits and later edits.
func (p Peer) rank() int {
	switch {
	case p.Quality < goodLink:
		return 2
	case p.Member:
		return bestRank
	}
	return 3
}

// choosePeer prefers a device that is likely to hold the item. Of the others that rank alike it takes
// one that shares little with this device, so that no lost disk leaves one survivor with much to send.
func (k *Keeper) choosePeer(now time.Duration, p *placement, peers []Peer) (id item.DeviceID, found bool) {
	best, leastShared := 0, 0
	shared := k.sharedBytes()
	for _, peer := range peers {
		s := k.shunned[peer.ID]
		unwilling := peer.Quality < usableLink || s.until > now && p.size >= s.bytes || p.relieves && now < k.crowded[peer.ID]
		if slices.Contains(p.tried, peer.ID) || p.outside && !k.handover.outside(now, peer) || unwilling && !p.awaited() {
			continue
		}
		rank := peer.rank()
		switch place := slices.Index(p.preferred, peer.ID); {
		case unwilling:
			rank = 1
		case place >= 0 && (peer.Quality >= goodLink || p.write == nil):
			rank = bestRank + len(p.preferred) - place
		}
		if share := shared[peer.ID] / shareStep; rank > best || rank == best && share < leastShared {
			id, best, leastShared = peer.ID, rank, share
		}
	}
	return id, best > 0
}

func (k *Keeper) shun(now time.Duration, id item.DeviceID, bytes int, d time.Duration) {
	setBounded(k.shunned, id, shun{bytes, now + d})
}

func findPeer(peers []Peer, id item.DeviceID) (Peer, bool) {
	if n := slices.IndexFunc(peers, func(p Peer) bool { return p.ID == id }); n >= 0 {
		return peers[n], true
	}
	return Peer{}, false
}
