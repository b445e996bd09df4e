package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// A spare is a third copy, which no promise counts on. If one of the two holders is lost, it becomes the backup without a transfer.

const (
	// Spares are made of what a missing companion holds, until the rest would take sparedAbove of the channel to
	// replace. Most absences are not losses, and spares for all of them would take the air from the few that matter.
	sparedAbove = 14 * time.Second

	maxSparesAtOnce  = 4
	spareBytesAtOnce = 250_000
	spareRest        = 30 * time.Second
	// spareKeepers try to keep a repair that they overhear. About half of them get every piece.
	spareKeepers = 2
)

// startSpares has copies made of the bodies that are shared with a missing partner, largest first.
// It returns the air that those with no copy nearby would take.
func (k *Keeper) startSpares(now time.Duration, missing *partner, peers []Peer) (atRisk time.Duration) {
	others := missing.absence.othersAtRisk()
	if atRisk = k.airtime(k.sharedBytes()[missing.id]); atRisk+others <= sparedAbove {
		return atRisk
	}
	bodies := slices.DeleteFunc(slices.Clone(k.bodies()), func(b store.Body) bool {
		return b.Partner != missing.id || !k.current(b) || k.store.Entry(b.Index).Deleted
	})
	k.surveyFor(now, bodies)
	bodies = slices.DeleteFunc(bodies, func(b store.Body) bool {
		key := k.store.Entry(b.Index).Key
		return k.findings[key].holder != 0 || k.backingUp(key) != nil
	})
	bytes := 0
	for _, b := range bodies {
		bytes += b.Bytes
	}
	for _, b := range slices.Backward(bodies) {
		if k.store.Entry(b.Index).OwnerID == missing.id {
			continue // after a loss it must go to its owner anyway, and a repair takes it there soonest
		}
		key, excess := k.store.Entry(b.Index).Key, k.airtime(bytes)+others-sparedAbove
		if excess <= 0 || now < max(k.findings[key].waitUntil, missing.absence.restUntil) || !k.maySpare() {
			break
		}
		// A run of them goes to one peer, so that their messages share frames.
		keeper := bestKeeper(item.Key(missing.id)<<32|item.Key(k.self)+item.Key(bytes/shareStep), peers)
		// Of those who miss one device, the one with most to send goes first.
		k.startBackup(now, b, &placement{key: key, preferred: []item.DeviceID{keeper}, missed: missing.id, need: excess + k.airtime(bytes)/4})
		bytes -= b.Bytes
	}
	return k.airtime(bytes)
}

func (k *Keeper) maySpare() bool {
	count, bytes := k.underWay((*placement).spare)
	return count < maxSparesAtOnce && bytes < spareBytesAtOnce && k.slack >= repairWithin-headStart
}

func (p *placement) spare() bool { return p.missed != 0 }

// spareIsMoot reports whether the partner is back, or known to be lost.
func (k *Keeper) spareIsMoot(now time.Duration, p *placement, held store.Body) bool {
	return p.spare() && (held.Partner != p.missed || !k.partner(now, p.missed).absence.missing(now))
}

func (k *Keeper) spared(now time.Duration, p *placement, by item.DeviceID) {
	k.findings[p.key] = finding{holder: by, rank: bestRank, expires: now + latestSurvey}
	k.counters["spares_made"]++
	k.endBackup(now, p)
	k.reviewAt = now // the next may start
}

// Precaution says how badly a spare of an item is needed to forestall a late repair, or 0 if it is not.
func (k *Keeper) Precaution(key item.Key) time.Duration {
	if p := k.backingUp(key); p != nil {
		return p.need
	}
	return 0
}

func (p Peer) atHand() bool { return p.Companion && p.Quality >= goodLink && !p.Overdue }

func bestKeeper(draw item.Key, peers []Peer) (best item.DeviceID) {
	for _, p := range peers {
		if p.atHand() && (best == 0 || item.Rendezvous(draw, p.ID) > item.Rendezvous(draw, best)) {
			best = p.ID
		}
	}
	return best
}

// Volunteers reports whether this device is among the few that keep a spare of a companion's repair.
func (k *Keeper) Volunteers(key item.Key, from, to item.DeviceID) bool {
	peers := k.host.Peers()
	if sender, _ := findPeer(peers, from); !sender.atHand() {
		return false
	}
	ahead, mine := 0, item.Rendezvous(key, k.self)
	for _, p := range peers {
		if p.ID != from && p.ID != to && p.atHand() && item.Rendezvous(key, p.ID) > mine {
			ahead++
		}
	}
	return ahead < spareKeepers
}
