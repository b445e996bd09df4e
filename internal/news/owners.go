package news

import (
	"math/bits"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// A digest shows that two catalogs differ, but not where. So owners fall into lots, and devices with an old gap
// trade a tally: a short check of each lot. A lot that agrees is in no doubt, and its clock begins again.
const (
	lots = 32
	// A lot that differs passes for the same in one tally of 17 million. The next has another salt.
	lotCheckBytes = 3
	// tallyEvery leaves most calls short.
	tallyEvery = 5 * time.Second
)

// owners is a set of lots.
type owners uint32

const allOwners owners = 1<<lots - 1

func lotOf(owner item.DeviceID) int { return int(item.Scramble(uint64(owner)) % lots) }

func (o owners) has(owner item.DeviceID) bool { return o>>lotOf(owner)&1 != 0 }

func (o owners) count() int { return bits.OnesCount32(uint32(o)) }

func (o owners) each(yield func(lot int) bool) {
	for ; o != 0 && yield(bits.TrailingZeros32(uint32(o))); o &= o - 1 {
	}
}

func (o owners) write(w *wire.Writer) { w.Fixed(uint64(o), lots/8) }

func readOwners(r *wire.Reader) owners { return owners(r.Fixed(lots / 8)) }

// lotSums has the XOR of the IDs of each lot's versions.
type lotSums [lots]uint64

// tally is a catalog's lotSums as they travel.
type tally struct {
	salt   uint16
	checks [lots]uint32
}

func (s *lotSums) tally(salt uint16) tally {
	t := tally{salt: salt}
	for lot, sum := range s {
		t.checks[lot] = uint32(item.Scramble(sum+uint64(salt)) >> (64 - 8*lotCheckBytes))
	}
	return t
}

// tallies are those that a device sends. They ride in its state.
type tallies struct {
	askedAt, sentAt time.Duration
	count           uint16
}

// owesTally is false in a busy flood, in which every lot differs.
func (n *News) owesTally(now time.Duration) bool {
	return (n.verdict.wantsTally || n.tallies.askedAt > n.tallies.sentAt) && now >= n.tallies.sentAt+tallyEvery && !n.busy(now)
}

func (n *News) writeTally(now time.Duration, w *wire.Writer) {
	n.tallies.sentAt, n.tallies.count = now, n.tallies.count+1
	t := n.order.lots.tally(n.tallies.count)
	w.Fixed(uint64(t.salt), 2)
	for _, check := range t.checks {
		w.Fixed(uint64(check), lotCheckBytes)
	}
}

func readTally(r *wire.Reader) *tally {
	t := &tally{salt: uint16(r.Fixed(2))}
	for lot := range t.checks {
		t.checks[lot] = uint32(r.Fixed(lotCheckBytes))
	}
	return t
}

// agreement says when each lot was last the same here and at a neighbour, for those that have been.
type agreement struct {
	seen owners
	at   [lots]time.Duration
}

// since returns the owners whose versions have been the same at a time or later. There are none before the first tally.
func (a *agreement) since(at time.Duration) (same owners) {
	if a == nil {
		return 0
	}
	for lot := range a.seen.each {
		same |= owners(b2i(a.at[lot] >= at)) << lot
	}
	return same
}

// hearTally follows the state that it came with.
func (n *News) hearTally(now time.Duration, from item.DeviceID, theirs *tally) {
	g := n.gaps.byPeer[from]
	if g == nil || theirs == nil {
		return
	}
	if g.agreed == nil {
		g.agreed = &agreement{}
	}
	for lot, check := range n.order.lots.tally(theirs.salt).checks {
		if check == theirs.checks[lot] {
			g.agreed.seen, g.agreed.at[lot] = g.agreed.seen|1<<lot, now
		}
	}
}
