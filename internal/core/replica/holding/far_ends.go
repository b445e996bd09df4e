package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

// A link may be metered, so beside neighbours its far end is the last candidate, and only for a version that lacks its second holder.

// farRetry is the least time between repeats over a link, which loses nothing, but may be slow.
const farRetry = 500 * time.Millisecond

// peersOf lists the devices among which a placement's peer of the moment was chosen.
func (pl *Placer) peersOf(p *Placement) []Peer {
	if pl.isFar(p.peer) {
		if far := pl.Host.FarEnds(); len(far) > 0 {
			return far
		}
	}
	return pl.Host.Peers()
}

// lastResorts lists the far ends that a placement may turn to. What is stored there takes no room of the neighbours' repairs.
func (pl *Placer) lastResorts(p *Placement) []Peer {
	if p.Motive != ForWrite && !p.isRepair() || p.far != 0 {
		return nil
	}
	if far := pl.Host.FarEnds(); len(far) > 0 && !pl.takesRoomOfRepairs(p, far) {
		return far
	}
	return nil
}

// chooseOrFar is choose, but takes a far end in place of a neighbour that is full, low, leaving or poorly heard.
// So does a client's write once some neighbours have been silent, since the rest may have left with them.
func (pl *Placer) chooseOrFar(p *Placement, peers, far []Peer) (id item.DeviceID, found bool) {
	id, rank := pl.best(p, peers, p.left)
	peer, hasCopy := findPeer(peers, id), p.isRepair() && slices.Contains(p.Preferred, id)
	fit := rank > lowRank && (peer.Quality >= GoodLink && !peer.Faint || hasCopy) && !(p.Awaited && p.Silences >= callOutAfter)
	if farID, farRank := pl.best(p, far, p.left); !fit && farRank > min(rank, lowRank) {
		return farID, true
	}
	return id, rank > 0
}
