package inventory

import (
	"math/bits"
	"slices"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

const (
	// unknownShare is the chance that a neighbour lacks an item on a page that it has not sent.
	unknownShare = 0.5
	// maxLooks bounds the items that are weighed for one rider. The next choice goes on from there.
	maxLooks = 600
)

// listener is a neighbour who would decode a sum of versions, since it lacks at most one of them.
type listener struct {
	*neighbour
	share float32 // of a transfer's worth that its link lets through
	lacks bool
	gains float32 // from each piece of the one that it lacks
}

// ranks is how a member and a stranger would rank an item.
type ranks struct{ member, stranger float32 }

func (t *Table) ranks(i store.Index) ranks { return ranks{t.Rank(i, true), t.Rank(i, false)} }

func (l *listener) worth(r ranks) float32 {
	rank := r.stranger
	if l.member {
		rank = r.member
	}
	if rank <= l.floor {
		return 0
	}
	return rank * l.share
}

// Riders appends to chosen, up to its capacity, the items that do most good when added to a transfer of main.
// All the askers hold them, so they lose nothing. Any other listener gains if it lacks just a rider, and loses if it then
// lacks two. appeal scales an item's gain for how likely it is to be finished.
func (t *Table) Riders(chosen []store.Index, main store.Index, askers []item.DeviceID, appeal func(store.Index) float32) []store.Index {
	t.candidates = append(t.candidates[:0], t.held...)
	for _, id := range askers {
		n := t.neighbour(id)
		if n == nil {
			return chosen
		}
		for w := range t.candidates {
			t.candidates[w] &= n.holds.word(w)
		}
	}
	t.listeners = t.listeners[:0]
	for _, n := range t.neighbours {
		if l := t.Links.Link(n.id); l != nil && l.Quality() >= worstLink && !slices.Contains(askers, n.id) {
			t.listeners = append(t.listeners, listener{neighbour: n, share: float32(l.Quality() * l.Quality())})
		}
	}
	for last := main; len(chosen) < cap(chosen); chosen = append(chosen, last) {
		t.include(last)
		var ok bool
		if last, ok = t.bestRider(appeal); !ok {
			break
		}
	}
	return chosen
}

// include adds an item to the sum, and drops the listeners who can then no longer be counted on to decode it.
func (t *Table) include(i store.Index) {
	t.candidates.set(i, false)
	r, page, kept := t.ranks(i), pageOf(t.Store.Entry(i).Key), t.listeners[:0]
	for _, l := range t.listeners {
		if !l.holds.has(i) {
			if l.lacks {
				continue
			}
			if l.lacks, l.gains = true, l.worth(r); l.known>>page&1 == 0 {
				l.gains *= unknownShare
			}
		}
		kept = append(kept, l)
	}
	t.listeners = kept
}

func (t *Table) bestRider(appeal func(store.Index) float32) (best store.Index, ok bool) {
	var most float32
	var lacking [maxNeighbours]uint64
	for words, looks := 0, 0; words < len(t.candidates) && looks < maxLooks; words++ {
		t.nextWord = (t.nextWord + 1) % len(t.candidates)
		w, word := t.nextWord, t.candidates[t.nextWord]
		if word == 0 {
			continue
		}
		var wanted uint64
		for at := range t.listeners {
			l := &t.listeners[at]
			if lacking[at] = word &^ l.holds.word(w); !l.lacks {
				wanted |= lacking[at]
			}
		}
		for looks += bits.OnesCount64(wanted); wanted != 0; wanted &= wanted - 1 {
			i := store.Index(64*w + bits.TrailingZeros64(wanted))
			r, page := t.ranks(i), pageOf(t.Store.Entry(i).Key)
			var gain, loss float32
			for at := range t.listeners {
				if lacking[at]>>(i%64)&1 == 0 {
					continue
				}
				switch l := &t.listeners[at]; {
				case l.lacks && l.known>>page&1 != 0:
					loss += l.gains
				case l.lacks:
					loss += l.gains * unknownShare
				case l.known>>page&1 != 0:
					gain += l.worth(r)
				}
			}
			if gain == 0 {
				continue
			}
			if net := gain*appeal(i) - loss; net > most {
				best, most, ok = i, net, true
			}
		}
	}
	return best, ok
}
