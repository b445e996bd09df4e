package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
)

const (
	// shareStep keeps placements with one peer for a while, so that their messages share frames.
	shareStep = 500_000

	// About this many answer a call to anyone. A whole crowd's answers would drown each other.
	volunteers = 8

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
	write bool // only that was refused, and a repair has more claim
}

const leaverRank, unwillingRank, bestRank = 1, 2, 5

// rank prefers a member, who will stay in reach for audits and later edits.
func (p Peer) rank() int {
	switch {
	case p.Quality < goodLink:
		return bestRank - 2
	case p.Member:
		return bestRank
	}
	return bestRank - 1
}

// choose prefers a device that is likely to hold the item. Of the others that rank alike it takes
// the least burdened, so that no lost disk leaves much to repair.
func (pl *placer) choose(p *placement, peers []Peer) (id item.DeviceID, found bool) {
	best, lightest := 0, 0
	for _, peer := range peers {
		s := pl.shunned[peer.ID]
		shunned := s.until > pl.now && p.size >= s.bytes
		unwilling := peer.Quality < usableLink || shunned && !(s.write && p.isRepair()) || p.motive == forRelief && pl.isCrowded(peer.ID)
		if slices.Contains(p.tried, peer.ID) || p.suits != nil && !p.suits(peer) || unwilling && !p.awaited {
			continue
		}
		rank := peer.rank()
		switch place := slices.Index(p.preferred, peer.ID); {
		case p.isRepair() && pl.partners.isLeaving(peer.ID):
			rank = leaverRank
		case unwilling || shunned:
			rank = unwillingRank
		case place >= 0 && (peer.Quality >= goodLink || p.motive != forWrite):
			rank = bestRank + len(p.preferred) - place
		}
		if share := pl.burden(peer.ID) / shareStep; rank > best || rank == best && share < lightest {
			id, best, lightest = peer.ID, rank, share
		}
	}
	return id, best > 0
}

// drawn reports whether this device is among the volunteers.
func (d *device) drawn() bool { return d.rand.IntN(len(d.host.Peers())+1) < volunteers }

func (pl *placer) shun(id item.DeviceID, s shun) { setBounded(pl.shunned, id, s) }

func (pl *placer) noteCrowded(id item.DeviceID) { setBounded(pl.crowded, id, pl.now+shunFull) }

func (pl *placer) isCrowded(id item.DeviceID) bool { return pl.now < pl.crowded[id] }
