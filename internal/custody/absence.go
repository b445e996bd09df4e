package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const (
	waryFor = 10 * time.Minute
	// A wary device watches a companion if what they share takes watchedAbove of the channel. Above
	// closelyWatchedAbove it does not wait for a beacon to be overdue, but only for closeWatch.
	watchedAbove, closelyWatchedAbove = 2 * time.Second, 6 * time.Second
	closeWatch                        = 3 * time.Second
	// One that is silent is called every callEvery, and is missing after so many calls. They then go on more slowly.
	callEvery, missingAfter = 400 * time.Millisecond, 4
	slowCallEvery           = 3 * time.Second
	// missedFor is how long after its last frame it counts as missing.
	missedFor = 2 * time.Minute
	// Among more neighbours than mostWatchers so many frames are lost that silence shows nothing.
	mostWatchers = 64
	// maxCallers bounds the others whose calls are noted.
	maxCallers = 64
)

// absence is the silence of a partner that was at hand, while others still are.
type absence struct {
	since     time.Duration // the last word of it
	calls     int
	callAt    time.Duration
	restUntil time.Duration                   // after nobody has taken a spare
	callers   map[item.DeviceID]time.Duration // the air that each would need, should its disk be lost
}

func (a *absence) missing(now time.Duration) bool {
	return a.calls >= missingAfter && now < a.since+missedFor
}

// othersAtRisk is the air that the other callers would need together.
func (a *absence) othersAtRisk() (sum time.Duration) {
	for _, atRisk := range a.callers {
		sum += atRisk
	}
	return sum
}

// watchAbsences calls the companions that have fallen silent, and prepares for the loss of those that are missing.
func (k *Keeper) watchAbsences(now time.Duration) {
	peers := k.host.Peers()
	for _, p := range peers {
		_, lostAt := k.host.Starts(p.ID)
		k.lostNearbyAt = max(k.lostNearbyAt, lostAt)
	}
	mayAct := k.wary(now) && len(peers) <= mostWatchers && slices.ContainsFunc(peers, Peer.atHand) && k.host.Level()
	for _, p := range k.partners {
		a := &p.absence
		if last, _, _, _ := k.host.Word(p.id); last != a.since {
			*a = absence{since: last}
		}
		atRisk := k.airtime(k.sharedBytes()[p.id])
		if !mayAct || atRisk < watchedAbove || now > a.since+missedFor {
			continue
		}
		// Fresher word through others shows a device that has only moved away.
		peer, _ := findPeer(peers, p.id)
		silent := peer.Overdue || len(a.callers) > 0 || atRisk > closelyWatchedAbove && now > a.since+closeWatch
		vanished := silent && peer.Companion && peer.HeardAt >= a.since
		if a.missing(now) {
			atRisk = k.startSpares(now, p, peers)
		}
		if (vanished || a.missing(now)) && now >= a.callAt {
			k.call(now, p, atRisk)
		}
	}
}

// wary reports whether a neighbour has lately lost its disk. The air can make good one loss in time, but not several.
func (k *Keeper) wary(now time.Duration) bool { return now < k.lostNearbyAt+waryFor }

// call also tells the partner's other partners how much is at risk here, since only the sum shows whether the air would do.
func (k *Keeper) call(now time.Duration, p *partner, atRisk time.Duration) {
	w := message(opCall, p.id, 0)
	writeAge(&w, atRisk)
	k.host.Send(w)
	k.counters["partners_called"]++
	a := &p.absence
	if a.calls++; a.calls <= missingAfter {
		a.callAt = now + callEvery
		k.reviewAt = min(k.reviewAt, a.callAt)
	} else {
		a.callAt = now + slowCallEvery
	}
}

func (k *Keeper) hearCall(from, to item.DeviceID, r *wire.Reader) {
	if to == k.self {
		k.host.Send(message(opHere, from, 0))
		return
	}
	atRisk := min(readAge(r), repairWithin)
	if at := slices.IndexFunc(k.partners, func(p *partner) bool { return p.id == to }); at >= 0 && r.OK() {
		a := &k.partners[at].absence
		if a.callers == nil || len(a.callers) >= maxCallers {
			a.callers = map[item.DeviceID]time.Duration{}
		}
		a.callers[from] = atRisk
	}
}
