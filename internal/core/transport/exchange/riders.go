package exchange

import (
	"math/bits"
	"slices"
	"time"

	"example.com/cairn/internal/core/transport/air"
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/storage/store"
)

const (
	// maxRides bounds the riders whose progress is remembered.
	maxRides = 6
	// maxLooks bounds the items that are weighed for one rider. The next choice goes on from there.
	maxLooks = 400
	// unfinishedShare is what pieces are worth that do not complete an item.
	unfinishedShare = 0.5

	// A rider gets enough pieces for a link of riderQuality. A neighbour counts as a solver from solverLink up.
	riderQuality, solverLink = 0.85, 0.35
	// guessShare is what an item counts for that a neighbour has not asked for.
	guessShare = 0.18
)

// ride is the sending of a version that is added to another's pieces.
type ride struct {
	index  store.Index
	stream *transfer.Stream
	at     time.Duration
}

// solver is a listener who would get something out of a sum, since it lacks at most one of its terms.
type solver struct {
	*listener
	member bool
	lacks  bool
	gains  float32 // from each piece of the one that it lacks
}

// riding is a sender's choice of riders.
type riding struct {
	gains    []gain // of the job, per piece
	chosenAt time.Duration
	stale    bool
	chosen   []*transfer.Stream
	rides    []ride // the latest last
	solvers  []solver
	lacking  []uint64
	nextWord int
}

func (r *riding) begin(gains []gain, pieces int) {
	r.gains, r.stale = r.gains[:0], true
	for _, g := range gains {
		if g.pieces <= pieces {
			r.gains = append(r.gains, gain{1, g.reads / float32(g.pieces), &listener{id: g.listener.id}})
		}
	}
}

func (r *riding) ride(i store.Index) *ride {
	if at := slices.IndexFunc(r.rides, func(r ride) bool { return r.index == i }); at >= 0 {
		return &r.rides[at]
	}
	return nil
}

func (r *riding) drop(i store.Index) {
	if r.ride(i) != nil {
		r.rides, r.stale = slices.DeleteFunc(r.rides, func(r ride) bool { return r.index == i }), true
	}
}

// riders returns the streams to add to a job's next piece. Deltas, and what a write waits for, go alone.
func (x *Exchange) riders(now time.Duration, j *job) []*transfer.Stream {
	r := &x.riding
	if !r.stale && now < r.chosenAt+4*x.Air.Period() {
		return r.chosen
	}
	r.chosen, r.chosenAt, r.stale = r.chosen[:0], now, false
	r.rides = slices.DeleteFunc(r.rides, func(r ride) bool { return now > r.at+spreadFor })
	if x.Plain || j.pooled || j.base != 0 || j.grade >= air.Urgent || j.stream.Bytes() < transfer.PieceBytes || !x.Transfers.Summable(j.stream.Key) {
		return nil
	}
	x.findSolvers(now, j.entry)
	for taken := []store.Index{j.entry.index}; len(r.chosen) < transfer.MaxRiders; {
		i, found := x.bestRider(now, taken, j.stream.Left)
		if !found {
			break
		}
		if r.ride(i) == nil {
			stream := x.Transfers.Open(now, x.ref(i), 0, false)
			if stream == nil {
				break
			}
			stream.Left = piecesFor(transfer.Pieces(stream.Bytes()), riderQuality)
			r.rides = append(r.rides[max(len(r.rides)+1-maxRides, 0):], ride{i, stream, now})
		}
		r.ride(i).at = now
		r.chosen, taken = append(r.chosen, r.ride(i).stream), append(taken, i)
		x.include(now, i)
	}
	return r.chosen
}

// endRides follows up the riders that have had all their pieces.
func (x *Exchange) endRides(now time.Duration, main store.Index) {
	for at := len(x.riding.rides) - 1; at >= 0; at-- {
		if r := x.riding.rides[at]; r.stream.Left <= 0 {
			x.riding.drop(r.index)
			e := x.table.entry(r.index)
			e.airedAt = now
			for at := range e.wants {
				if l := x.audience.byID.Get(e.wants[at].from); l != nil && l.holds(main) && l.quality >= usableLink {
					e.wants[at].spend(now)
				}
			}
			e.spreadAt = now
			x.offer(e)
		}
	}
}

func (x *Exchange) findSolvers(now time.Duration, e *entry) {
	r, main, guess := &x.riding, e.index, x.guess(e.index)
	r.solvers = r.solvers[:0]
	for at := range x.audience.listeners {
		l := &x.audience.listeners[at]
		s := solver{listener: l, member: l.group == x.audience.group, lacks: !l.holds(main)}
		for _, g := range r.gains {
			if g.listener.id == l.id {
				s.gains += g.reads
			}
		}
		if s.gains > 0 {
			s.lacks = true
		} else if l.quality < solverLink || l.inventory == nil && !s.lacks {
			continue
		} else if s.lacks {
			s.gains = x.perPiece(now, main, e, &s, guess)
		}
		r.solvers = append(r.solvers, s)
	}
}

// include adds an item to the sum, and drops the solvers who then lack two.
func (x *Exchange) include(now time.Duration, i store.Index) {
	r, guess, e := &x.riding, x.guess(i), x.table.find(i)
	kept := r.solvers[:0]
	for _, s := range r.solvers {
		if !s.holds(i) {
			if s.lacks {
				continue
			}
			s.lacks, s.gains = true, x.perPiece(now, i, e, &s, guess)
		}
		kept = append(kept, s)
	}
	r.solvers = kept
}

// guess is what an item is thought to be worth to a stranger and to a member.
type guess [2]struct{ reads, rank float32 }

func (x *Exchange) guess(i store.Index) (g guess) {
	g[0].reads, g[0].rank = x.Host.WorthElsewhere(i, false)
	g[1].reads, g[1].rank = x.Host.WorthElsewhere(i, true)
	return g
}

// perPiece returns what a solver that lacks an item gains from each piece of it.
func (x *Exchange) perPiece(now time.Duration, i store.Index, e *entry, s *solver, g guess) float32 {
	mine, reads := g[0], float32(0)
	if s.member {
		mine = g[1]
	}
	if s.inventory != nil && mine.rank > s.inventory.Floor {
		reads = mine.reads * guessShare
	}
	if e != nil {
		for at := range e.wants {
			if w := &e.wants[at]; w.stands(now) && w.base == 0 && !w.is(passed) {
				if l := x.audience.byID.Get(w.from); l == s.listener {
					reads = max(reads, w.each.Amount()+w.alone(now)*unfinishedShare)
				} else if l != nil && l.group == s.group {
					reads = max(reads, w.each.Amount())
				}
			}
		}
	}
	return reads * s.quality * s.quality / float32(transfer.Pieces(x.wholeBytes(i)))
}

// bestRider returns the item that adds most to a sum of so many more pieces. A solver gains if it lacks only that, and loses if it then lacks two.
func (x *Exchange) bestRider(now time.Duration, taken []store.Index, pieces int) (best store.Index, found bool) {
	r := &x.riding
	var most, total float32
	for _, s := range r.solvers {
		total += s.gains
	}
	r.lacking = slices.Grow(r.lacking[:0], len(r.solvers))[:len(r.solvers)]
	for words, looks := 0, 0; words < x.Inventory.Words() && looks < maxLooks; words++ {
		r.nextWord = (r.nextWord + 1) % x.Inventory.Words()
		held := x.Inventory.Word(r.nextWord)
		if held == 0 {
			continue
		}
		var wanted uint64
		for at := range r.solvers {
			s := &r.solvers[at]
			r.lacking[at] = held &^ s.inventory.Word(r.nextWord)
			if !s.lacks {
				wanted |= r.lacking[at]
			} else if s.gains > total/2 {
				held &^= r.lacking[at]
			}
		}
		wanted &= held
		for rest := wanted; rest != 0; rest &= rest - 1 {
			x.prefetch(store.Index(64*r.nextWord + bits.TrailingZeros64(rest)))
		}
		for ; wanted != 0; wanted &= wanted - 1 {
			i := store.Index(64*r.nextWord + bits.TrailingZeros64(wanted))
			if looks++; slices.Contains(taken, i) {
				continue
			}
			if net := x.riderGain(now, i, pieces); net > most && x.Transfers.Summable(x.ref(i).Key) && !x.Host.Withholds(i) {
				best, most, found = i, net, true
			}
		}
	}
	return best, found
}

func (x *Exchange) riderGain(now time.Duration, i store.Index, pieces int) float32 {
	r, e, key := &x.riding, x.table.find(i), x.Store.Entry(i).Key
	count := transfer.Pieces(x.wholeBytes(i))
	left := count
	if ride := r.ride(i); ride != nil {
		left = min(max(ride.stream.Left, count/3), count)
	} else if e != nil && (e.onAir > 0 || now < e.airedAt+spreadFor/2) {
		return 0 // its new holders have yet to make themselves known
	}
	var gain, loss float32
	guess := x.guess(i)
	for at := range r.solvers {
		switch s := &r.solvers[at]; {
		case r.lacking[at]>>(i%64)&1 == 0:
		case s.lacks:
			loss += s.gains
		case s.inventory.Knows(key):
			gain += x.perPiece(now, i, e, s, guess)
		}
	}
	return gain*float32(count)/float32(left)*max(min(float32(pieces)/float32(left), 1), unfinishedShare) - loss
}
