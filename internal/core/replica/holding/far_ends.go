package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/model/item"
)

// A link may be metered, so beside neighbours its far end is the last candidate, and only for a version that lacks its second holder.

// farRetry is the least time between repeats over a link, which loses nothing, but may be slow.
const farRetry = 500 * time.Millisecond

// A link that needs longer than this, with what is queued for it, is left to a neighbour that will do.
const writeByLinkWithin, repairByLinkWithin = 2 * time.Second, RepairWithin / 6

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

// chooseOrFar is choose, but takes a far end once no neighbour is left to ask. A client's write has only seconds. So it turns there
// once some neighbours have been silent, since the rest may have left with them, or from a poorly heard one if the link is quick enough.
func (pl *Placer) chooseOrFar(p *Placement, peers, far []Peer) (id item.DeviceID, found bool) {
	id, found = pl.choose(p, peers, p.left...)
	farID, farFound := pl.choose(p, far, p.left...)
	if !farFound {
		return id, found
	}
	peer := findPeer(peers, id)
	poor := (peer.Quality < GoodLink || peer.Faint) && !pl.isTooSlow(p, findPeer(far, farID))
	if !found || p.Awaited && (poor || p.Silences >= callOutAfter) {
		return farID, true
	}
	return id, true
}

// isTooSlow reports whether a far end would keep a version waiting for much of the time that it has.
func (pl *Placer) isTooSlow(p *Placement, farEnd Peer) bool {
	if p.Motive == ForWrite {
		return pl.takes(p, farEnd) > writeByLinkWithin
	}
	return pl.takes(p, farEnd) > repairByLinkWithin
}

// leaveSlowLink gives the neighbours another try every few seconds, while a link is too slow. Its transfer goes on meanwhile.
func (pl *Placer) leaveSlowLink(p *Placement) {
	if !p.engaged || p.Ticket == 0 || p.Motive == ForWrite && !p.working || p.far != 0 || p.heldBack || pl.Now < p.staysOnLinkUntil || !pl.isFar(p.peer) {
		return
	}
	if farEnd := findPeer(pl.Host.FarEnds(), p.peer); farEnd.ID == 0 || !pl.isTooSlow(p, farEnd) {
		return
	}
	peers, unhurried := pl.Host.Peers(), *p
	unhurried.Awaited = false // so that none is asked which has just refused
	if id, found := pl.choose(&unhurried, peers, p.tried...); found {
		p.left, p.staysOnLinkUntil = append(p.left, p.peer), pl.Now+shunSilent
		pl.engage(p, id, peers)
	}
}

// triesBesideLink returns how many times as often a peer is tried. Nothing is gained by going back to a link that is too slow, so a lossy neighbour gets more.
func (pl *Placer) triesBesideLink(p *Placement) int {
	if p.Motive != ForWrite && p.staysOnLinkUntil != 0 && !pl.isFar(p.peer) {
		return 3
	}
	return 1
}

// isPulled reports whether a placement's peer has a request here. That of a far end which it has turned from says nothing of a neighbour's.
func (pl *Placer) isPulled(p *Placement) bool {
	if !pl.isFar(p.peer) && slices.ContainsFunc(p.Offered, pl.isFar) {
		return pl.Host.PulledByRadio(p.stagedKey)
	}
	return pl.Host.Pulled(p.stagedKey)
}
