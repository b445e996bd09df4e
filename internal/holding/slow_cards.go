package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// Each body takes a sync of its own, so one slow card must not get all of a lost disk's repairs. Least of all
// a wiped owner's, which is storing its items as fast as it can fetch them.

const (
	// A card is backed up if so many bodies have been sent to it, and are not stored after cardLag. Fewer may be lost frames.
	cardQueue, cardLag = 4, time.Second
	// For dealFor after that, repairs are dealt out evenly. One that has waited for cardStuck goes to another card too.
	dealFor, cardStuck = RepairWithin / 4, 5 * time.Second
)

// watchCards looks for a peer whose card is backed up, and takes away the repairs that are stuck there.
func (r *repairs) watchCards(peers []Peer) {
	waiting := map[item.DeviceID]int{}
	for _, p := range r.underWay {
		if !p.engaged || !p.working || p.suits != nil || r.Now <= p.pulledAt+cardLag || r.Host.Pulled(p.Staged.Key()) {
			continue
		}
		if waiting[p.peer]++; waiting[p.peer] < cardQueue {
			continue
		}
		if r.dealUntil = r.Now + dealFor; r.Now > p.pulledAt+cardStuck && r.deal(p, peers) {
			p.engaged, p.sendAt = false, r.Now
		}
	}
}

// deal picks a placement's peer among those that have less than their part of the repairs, and reports whether there is one.
func (r *repairs) deal(p *Placement, peers []Peer) bool {
	dealt := map[item.DeviceID]int{}
	for _, other := range r.underWay {
		dealt[other.peer]++
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool { return peer.Quality < GoodLink || r.partners.isLeaving(peer.ID) })
	part := max(maxRepairsAtOnce*smallPerRepair/max(len(peers), 1), cardQueue)
	id, found := r.placer.choose(p, slices.DeleteFunc(peers, func(peer Peer) bool { return dealt[peer.ID] >= part }))
	if found {
		p.peer, p.Preferred = id, []item.DeviceID{id}
	}
	return found
}

// awaitsOwnCard reports whether a body that has come from elsewhere is not yet pinned on this disk. Whoever took it would count this
// device as its second holder, and end its own repair. A disk that hangs says so in its audits, and may have the last copy in memory.
func (r *repairs) awaitsOwnCard(b store.Body) bool {
	onDisk, there := r.Store.OnDisk(b.Index, b.Version)
	return (!there || onDisk.Role == store.Copy && b.Role != store.Copy) && !r.Store.Hung()
}
