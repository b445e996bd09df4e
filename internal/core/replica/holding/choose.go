package holding

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
)

const (
	// shareStep keeps placements with one peer for a while, so that their messages share frames.
	shareStep = 500_000

	// About this many answer a call to anyone. A whole crowd's answers would drown each other.
	Volunteers = 8

	// A pressing transfer pays for every lost piece. So it prefers a firm link to an even spread, and leaves a poorLink.
	poorLink = 0.5

	GoodLink   = 0.7
	usableLink = 0.3

	// Placements that nobody waits for leave a peer in peace for a while.
	ShunFull   = 30 * time.Second
	shunSilent = 5 * time.Second
)

// shun is a peer that is not to be asked for this many bytes or more until a time.
type shun struct {
	bytes int
	until time.Duration
	write bool // only that was refused, or room within the share, and a repair has more claim
}

const leaverRank, unwillingRank, lowRank, poorRank, bestRank = 1, 2, 3, 4, 6

// rank prefers a member, who will stay in reach for audits and later edits.
func (p Peer) rank() int {
	switch {
	case p.Quality < GoodLink:
		return poorRank
	case p.Member:
		return bestRank
	}
	return bestRank - 1
}

// pace is the bytes a second that a far end's link carries. One that has shown no limit may be as slow as any, so it is
// taken for no quicker than the radio: worth a try only in place of a link that would break the promise.
func (pl *Placer) pace(peer Peer) int { return cmp.Or(peer.BytesPerSecond, pl.Host.BitsPerSecond()/8) }

// takes returns how long a far end would keep a version waiting.
func (pl *Placer) takes(p *Placement, peer Peer) time.Duration {
	bytes := peer.WaitingBytes
	if !p.working || p.peer != peer.ID { // or it is among those
		bytes += p.Size
	}
	return time.Duration(bytes) * time.Second / time.Duration(pl.pace(peer))
}

// outpaces reports whether another far end would be done much sooner than one whose link has shown its limit.
// A placement goes back only to a link that is itself much quicker, or it could follow the shorter queue to and fro.
func (pl *Placer) outpaces(p *Placement, other, peer Peer) bool {
	open := !slices.Contains(p.tried, other.ID) || slices.Contains(p.left, other.ID) && pl.pace(other) > 2*pl.pace(peer)
	return open && other.Quality >= GoodLink && pl.takes(p, peer) > time.Second+2*(pl.takes(p, other)+other.RoundTrip)
}

func (pl *Placer) isOutpaced(p *Placement, peer Peer, peers []Peer) bool {
	return peer.BytesPerSecond != 0 && slices.ContainsFunc(peers, func(other Peer) bool { return pl.outpaces(p, other, peer) })
}

// choose prefers a device that is likely to hold the item. Of the others that rank alike it takes
// the one that has least pinned, so that no lost disk leaves much to repair. Of those that have been asked, it takes only one that may be again.
func (pl *Placer) choose(p *Placement, peers []Peer, again ...item.DeviceID) (id item.DeviceID, found bool) {
	best, lightest := 0, 0
	for _, peer := range peers {
		s := pl.shunned[peer.ID]
		shunned := s.until > pl.Now && p.Size >= s.bytes
		unwilling := peer.Quality < usableLink || shunned && !(s.write && p.isRepair()) || p.Motive == forRelief && pl.isCrowded(peer.ID) ||
			p.Motive == forThird && pl.isShort(peer.ID) && !p.need.Presses() // that word may be minutes old
		if slices.Contains(p.tried, peer.ID) && !slices.Contains(again, peer.ID) || p.suits != nil && !p.suits(peer) || unwilling && !p.Awaited {
			continue
		}
		rank, share := peer.rank(), pl.share(p, peer)
		switch place := slices.Index(p.Preferred, peer.ID); {
		case p.isRepair() && pl.partners.isLeaving(peer.ID):
			rank = leaverRank
		case pl.neighbours.standing(peer.ID) == aim.Fading && (place < 0 || !p.isRepair()) && peer.Quality >= usableLink && !shunned:
			rank = lowRank
		case unwilling || shunned, (p.Motive == ForWrite || p.isRepair()) && place < 0 && pl.isPastShare(peer.ID, p.Size):
			if rank = unwillingRank; p.isRepair() && !peer.Shaky { // a small budget's last room is needed for what the large one has already
				share = -int(pl.neighbours.free(peer.ID) / shareStep)
			}
		case (p.Motive == ForWrite || p.isRepair() && place < 0) && pl.isOutpaced(p, peer, peers):
			rank = poorRank
		case p.Awaited && peer.Shaky && (place < 0 || !pl.needsDelta(p, peers)):
			rank, share = poorRank, 0 // so the best link is taken, which comes first
		case place >= 0 && (peer.Quality >= GoodLink || p.Motive != ForWrite):
			rank = bestRank + len(p.Preferred) - place
		}
		if rank > best || rank == best && share < lightest {
			id, best, lightest = peer.ID, rank, share
		}
	}
	return id, best > 0
}

// needsDelta reports whether an edit is best sent to its backup even over a shaky link: its whole body would take long, or no link is firm.
func (pl *Placer) needsDelta(p *Placement, peers []Peer) bool {
	return pl.airtime(p.Size) > time.Second || !slices.ContainsFunc(peers, func(peer Peer) bool { return !peer.Shaky && peer.Quality >= GoodLink })
}

// isPastShare reports whether a peer has said, or shown, that so many bytes would not fit the backups' share of its budget.
func (pl *Placer) isPastShare(id item.DeviceID, bytes int) bool {
	s, room := pl.shunned[id], pl.neighbours.told[id].room
	return s.until > pl.Now && s.bytes > 0 && bytes >= s.bytes || room > 0 && room-roomUnit < int64(bytes)
}

// share is how full a peer counts. A large one takes all that is not a new backup, and those too once the others are a quarter full.
// Until then they are spread, since its loss would leave so much to repair.
func (pl *Placer) share(p *Placement, peer Peer) int {
	share := pl.neighbours.pinned(peer.ID) / shareStep
	if p.need.Pace >= aim.Soon && peer.Shaky {
		return share + int(pl.budget/shareStep)
	} else if !pl.neighbours.isLarge(peer.ID) {
		return share
	} else if p.Motive == forThird || p.Motive == forRelief {
		return -1
	}
	return min(share, int(pl.budget/4/shareStep)-1)
}

// drawn reports whether this device is among the volunteers.
func (d *Device) drawn() bool { return d.Rand.IntN(len(d.Host.Peers())+1) < Volunteers }

func (pl *Placer) shun(id item.DeviceID, s shun) { SetBounded(pl.shunned, id, s) }

func (pl *Placer) noteCrowded(id item.DeviceID) { SetBounded(pl.crowded, id, pl.Now+ShunFull) }

func (pl *Placer) isCrowded(id item.DeviceID) bool { return pl.Now < pl.crowded[id] }

func (pl *Placer) noteShort(id item.DeviceID) { SetBounded(pl.short, id, pl.Now+auditEvery) }

func (pl *Placer) isShort(id item.DeviceID) bool { return pl.Now < pl.short[id] || pl.isCrowded(id) }

// leavePoorLinks turns a pressing transfer to another peer: once if its first has walked off while it waited for the air, and whenever its link turns out to be slow.
func (s *spread) leavePoorLinks() {
	for _, p := range s.underWay {
		peers := s.peers
		if s.isFar(p.peer) {
			peers = s.placer.peersOf(p)
		}
		switch peer := findPeer(peers, p.peer); {
		case p.need.Pace < aim.Soon || !p.working || s.Host.Channel() == Jammed:
		case s.placer.isOutpaced(p, peer, peers):
			s.placer.turnToQuicker(p, peer, peers)
		case len(p.tried) <= 1 && peer.Quality < poorLink:
			if id, found := s.placer.choose(p, peers); found && findPeer(peers, id).Quality >= GoodLink {
				p.engaged, p.sendAt = false, s.Now
			}
		}
	}
}

func (pl *Placer) turnToQuicker(p *Placement, slow Peer, peers []Peer) {
	quicker := slices.DeleteFunc(slices.Clone(peers), func(other Peer) bool { return !pl.outpaces(p, other, slow) })
	if id, found := pl.choose(p, quicker, p.left...); found {
		p.left, p.sendAt = append(p.left, slow.ID), pl.Now
		pl.engage(p, id, peers)
	}
}
