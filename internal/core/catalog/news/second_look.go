package news

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// A tally clears a lot only on a device that remembers it so, and one that has restarted or joined late may not.
// Where the tally's sender cannot be asked, such a device shows the open lots to its neighbours and far ends, who say which they can clear.

// maxSecondLooks bounds the answers in one state.
const maxSecondLooks = 4

// secondLook says that a catalog includes some lots of a tally. So does any that includes that catalog.
type secondLook struct {
	of       uint64 // the tally's id
	included owners
}

func (t *tally) id() (id uint64) {
	for _, check := range t.checks {
		id = item.Scramble(id + uint64(check))
	}
	return id
}

// openTally returns the agreement with one of the neighbours that cannot be asked, and the lots that it leaves open.
func (n *News) openTally(now time.Duration) (*agreement, owners) {
	open := func(g *gap) owners { return ^g.agreed.since(min(g.agreed.heardAt, now-claims.MakeAfter)) }
	g := n.drawGap(func(g *gap) bool {
		return g.unheard.holds(now) && now > g.unheard.from+overdueAfter && g.agreed != nil && n.jam == 0 && open(g) != 0
	})
	if g == nil {
		return nil, 0
	}
	return g.agreed, open(g)
}

func openTallyBytes(open owners) int { return 8 + 2 + lots/8 + open.count()*lotCheckBytes }

func writeOpenTally(w *wire.Writer, t *tally, open owners) {
	w.Fixed(t.id(), 8)
	w.Fixed(uint64(t.salt), 2)
	open.write(w)
	for lot := range open.each {
		w.Fixed(uint64(t.checks[lot]), lotCheckBytes)
	}
}

// hearOpenTally reports whether this catalog clears any of the lots, so that another look is owed.
func (n *News) hearOpenTally(r *wire.Reader, owed *[]secondLook) bool {
	id, t, open := r.Fixed(8), tally{salt: uint16(r.Fixed(2))}, readOwners(r)
	for lot := range open.each {
		t.checks[lot] = uint32(r.Fixed(lotCheckBytes))
	}
	if !r.OK() || len(*owed) >= maxSecondLooks {
		return false
	}
	look := secondLook{id, n.includedOf(&t) & open}
	if look.included == 0 || slices.Contains(*owed, look) {
		return false
	}
	*owed = append(*owed, look)
	return true
}

func secondLooksBytes(looks []secondLook) int { return 1 + len(looks)*(8+lots/8) }

func writeSecondLooks(w *wire.Writer, looks []secondLook) {
	w.Uint(uint64(len(looks)))
	for _, look := range looks {
		w.Fixed(look.of, 8)
		look.included.write(w)
	}
}

func readSecondLooks(r *wire.Reader) (looks []secondLook) {
	for range r.Uint(maxSecondLooks) {
		looks = append(looks, secondLook{r.Fixed(8), readOwners(r)})
	}
	return looks
}

// takeSecondLooks follows a state that this catalog includes.
func (n *News) takeSecondLooks(looks []secondLook) {
	for _, look := range looks {
		for _, g := range n.gaps.list {
			if a := g.agreed; a != nil && a.last.id() == look.of {
				a.clear(look.included)
			}
		}
	}
}

func (n *News) drawGap(fits func(*gap) bool) (drawn *gap) {
	found := 0
	for _, g := range n.gaps.list {
		if !fits(g) {
			continue
		}
		if found++; found == 1 || n.Rand.IntN(found) == 0 {
			drawn = g
		}
	}
	return drawn
}
