package news

import (
	"math/bits"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A digest shows that two catalogs differ, but not where. So owners fall into lots, and devices with an old gap
// trade a tally: a short check of each lot. A lot that is as it has once been here is in no doubt, and its clock begins again.
const (
	lots = claims.LotCount
	// The lots are followed back through all remembered changes. One that differs then passes in one look of a million. The next tally has another salt.
	lotCheckBytes = 4
	tallyBytes    = 2 + 8 + lots*lotCheckBytes
	// tallyEvery leaves most calls short.
	tallyEvery = 5 * time.Second
	// A device cannot know who hears it without being heard, so one beacon in so many has a tally unasked.
	beaconsPerTally = 3
)

// owners is a set of lots.
type owners uint32

const allOwners owners = 1<<lots - 1

func (o owners) has(owner item.DeviceID) bool { return o>>claims.LotOf(owner)&1 != 0 }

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
	salt    uint16
	checks  [lots]uint32
	highest item.Version // in the whole catalog, which so has no successor of this or any above
}

func (s *lotSums) tally(salt uint16) tally {
	t := tally{salt: salt}
	for lot, sum := range s {
		t.checks[lot] = t.checkOf(sum)
	}
	return t
}

func (t *tally) checkOf(sum uint64) uint32 {
	return uint32(item.Scramble(sum+uint64(t.salt)) >> (64 - 8*lotCheckBytes))
}

// includedOf returns the lots of which this catalog has all that another has: they are the same, but for the latest changes here.
func (n *News) includedOf(theirs *tally) (included owners) {
	sums := n.order.lots
	look := func(lot int) { included |= owners(b2i(theirs.checkOf(sums[lot]) == theirs.checks[lot])) << lot }
	for lot := range lots {
		look(lot)
	}
	for back := 0; back < len(n.changes) && included != allOwners; back++ {
		c := n.changeBack(back)
		e := n.Store.Entry(c.index)
		lot := claims.LotOf(e.OwnerID)
		if included.has(e.OwnerID) || c.to == 0 {
			continue
		}
		if sums[lot] ^= item.VersionHash(e.Key, c.to); c.from > 0 {
			sums[lot] ^= item.VersionHash(e.Key, c.from)
		}
		look(lot)
	}
	return included
}

// tallies are those that a device sends. They ride in its state.
type tallies struct {
	askedAt, sentAt time.Duration
	count           uint16
	beacons         int          // since the last
	secondLooks     []secondLook // that are owed
}

// owesTally reports whether one is wanted, here or by a neighbour. A flood that jams the air leaves no room for that.
func (n *News) owesTally(now time.Duration) bool {
	return (n.verdict.wantsTally || n.tallies.askedAt > n.tallies.sentAt) && now >= n.tallies.sentAt+tallyEvery && !(n.busy(now) && n.jam > 0)
}

func (n *News) writeTally(w *wire.Writer) {
	n.tallies.count, n.tallies.beacons = n.tallies.count+1, 0
	t := n.order.lots.tally(n.tallies.count)
	w.Fixed(uint64(t.salt), 2)
	w.Uint(uint64(n.order.highest))
	for _, check := range t.checks {
		w.Fixed(uint64(check), lotCheckBytes)
	}
}

func readTally(r *wire.Reader) *tally {
	t := &tally{salt: uint16(r.Fixed(2)), highest: item.Version(r.Uint(uint64(item.MaxVersion)))}
	for lot := range t.checks {
		t.checks[lot] = uint32(r.Fixed(lotCheckBytes))
	}
	return t
}

// agreement says when a neighbour last had nothing in each lot that is lacking here, for those of which that is known.
type agreement struct {
	seen owners
	at   [lots]time.Duration
	// Its last tally. What that has more may only be on its way.
	last    *tally
	heardAt time.Duration
}

// since returns the owners whose lots have agreed at a time or later. There are none before the first tally.
func (a *agreement) since(at time.Duration) (same owners) {
	if a == nil {
		return 0
	}
	for lot := range a.seen.each {
		same |= owners(b2i(a.at[lot] >= at)) << lot
	}
	return same
}

// highestSince returns the highest version that the neighbour can have had at a time.
func (a *agreement) highestSince(at time.Duration) item.Version {
	if a == nil || a.heardAt < at {
		return item.MaxVersion
	}
	return a.last.highest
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
	n.reviewTally(now, g)
	g.agreed.last, g.agreed.heardAt = theirs, now
	n.reviewTally(now, g)
}

// reviewTally holds a gap's last tally against the catalog. Most gaps close before that is worth the work.
func (n *News) reviewTally(now time.Duration, g *gap) {
	a := g.agreed
	if a.last == nil || now <= min(g.since, n.begun(g))+behindAfter && !g.sudden {
		return
	}
	a.clear(n.includedOf(a.last))
}

// clear notes lots of the last tally that this catalog includes.
func (a *agreement) clear(included owners) {
	for lot := range included.each {
		a.seen, a.at[lot] = a.seen|1<<lot, a.heardAt
	}
}
