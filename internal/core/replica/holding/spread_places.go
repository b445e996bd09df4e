package holding

import (
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	// Enough repairs are under way at once that the air never waits for the next handshake.
	maxRepairsAtOnce  = 20
	repairBytesAtOnce = 1_000_000
	// maxOpenLarge bounds those of more than a frame, with the ones that are not being pulled, since they are repeated for longer.
	maxOpenLarge = 64
	// The shortest note takes about leastRepairBytes of a link, and its three round trips take up to linkRound.
	leastRepairBytes, linkRound = 500, 5 * time.Second
	// A link that has shown no limit begins with the places of one of 19.2 kbit/s.
	firstPlaces = 24
	// What can wait has one part in so many, since every neighbour may have some.
	calmPart = 4
	// smallPerRepair bodies that fit in a frame count as one: they wait for their handshakes, which share frames, and not for the air.
	smallPerRepair = 9
)

// load returns what share of the places for a step is taken. Slower ones take none, nor do those whose peer has stopped asking, up to a limit.
func (s *spread) load(n aim.Need) float64 {
	var large, small, open, bytes, link float64
	perSmall := 1.0
	if n.AtRisk && n.Pace == aim.Ahead && !n.Free() { // a low battery may have thousands, which wait for handshakes and not for the air, so they get all places
		perSmall /= calmPart
	}
	for _, p := range s.underWay {
		if p.need.Pace >= n.Pace {
			link += s.shareOfLink(p)
		}
		if p.Size > wire.MaxMessageBytes {
			open += maxOpenPerSender / maxOpenLarge
		} else {
			open += perSmall
		}
		if p.need.Pace < n.Pace || p.need.Abroad && !n.Abroad && n.Pace == aim.Fair || n.Free() && !p.need.Free() || s.needsNoAir(p) {
			continue
		}
		if p.Size <= wire.MaxMessageBytes {
			small += perSmall
		} else {
			large++
		}
		if !p.need.Free() {
			bytes += float64(min(p.Size, item.MaxSealedBytes)) // or a large one would hold up all that are small
		}
	}
	switch load := max((large+small/smallPerRepair)/maxRepairsAtOnce, open/maxOpenPerSender, link); {
	case n.Free():
		return load
	case n.Pace >= aim.Soon || n.Step == aim.HandOver:
		return max(load, bytes/repairBytesAtOnce)
	case n.Pace <= aim.Fair:
		return load * maxRepairsAtOnce
	default:
		return max(load*calmPart, bytes*calmPart/repairBytesAtOnce)
	}
}

// shareOfLink returns how much of a link's places a placement takes. With more than it carries in linkRound, their handshakes
// would wait so long that it carried little but repeats. One that has yet to choose counts as on the slowest link.
// Until a link shows its limit, each placement that succeeds adds a place, as in TCP's slow start.
func (s *spread) shareOfLink(p *Placement) (share float64) {
	links, onlyFar := s.farEnds, len(s.peers) > 0 && s.isFar(s.peers[0].ID) // all peers are far ends, or none
	if onlyFar {
		links = s.peers
	}
	for _, peer := range links {
		places := float64(peer.BytesPerSecond) * linkRound.Seconds() / leastRepairBytes
		if peer.BytesPerSecond == 0 {
			places = float64(firstPlaces + s.placed)
		}
		if !p.engaged && onlyFar || peer.ID == p.peer {
			share = max(share, 1/places)
		}
	}
	return share
}

// needsNoAir reports whether a placement's peer has stopped asking. A small repair leaves as soon as it is pulled, and then
// waits for a card, or for the repeat of a lost frame. Dozens share each frame, so a few such losses would hold up all the rest.
func (s *spread) needsNoAir(p *Placement) bool {
	sent := p.working && p.need.Pace == aim.Due && p.Size <= wire.MaxMessageBytes
	return (sent || s.Now >= p.Began+askLapse) && !s.Host.Pulled(p.stagedKey)
}
