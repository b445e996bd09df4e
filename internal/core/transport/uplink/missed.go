package uplink

import (
	"math/bits"
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// What an end has missed while it was off or cut off is scattered over the keys, where it takes 100 bytes to find each difference. But it is
// close together in time. So a comparison begins with a census: how many versions each end has of each period. An end that has clearly more
// of one offers them all, and the comparison waits for that. It then finds little or nothing, but it alone decides that nothing is lacking.

const (
	// Periods lie back from an anchor, and each four of them are twice as long as the four before.
	periodBits = 2
	periods    = (53 - item.VersionRandomBits) << periodBits
	// itemsPerDifference can be offered for the bytes of finding one difference.
	itemsPerDifference = 16
)

// census counts the versions that a site always hears of. The first period is all that is later than the anchor.
type census struct {
	anchor uint64 // a version's second
	counts [periods]int
}

func (c *census) periodOf(v item.Version) int {
	if secondOf(v) > c.anchor {
		return 0
	}
	back := c.anchor - secondOf(v) + 1
	shift := max(bits.Len64(back)-periodBits-1, 0)
	return shift<<periodBits + int(back>>shift)
}

func (r *ranges) census(anchor uint64) *census {
	c := &census{anchor: anchor}
	for i := range r.near {
		c.counts[c.periodOf(r.store.Entry(i).Version)]++
	}
	return c
}

// anchor returns the second of the version that was saved last. The highest might be from a clock that is years ahead.
func (r *ranges) anchor() uint64 {
	last := &store.Entry{SavedAt: wire.LongAgo}
	for i := range r.near {
		if e := r.store.Entry(i); e.SavedAt > last.SavedAt {
			last = e
		}
	}
	return secondOf(last.Version)
}

// encode leaves out the empty periods at either end.
func (c *census) encode() (w wire.Writer) {
	from, to := 0, periods
	for ; to > 0 && c.counts[to-1] == 0; to-- {
	}
	for ; from < to && c.counts[from] == 0; from++ {
	}
	w.Uint(c.anchor)
	w.Uint(uint64(from))
	for _, count := range c.counts[from:to] {
		w.Uint(uint64(count))
	}
	return w
}

func readCensus(r *wire.Reader) *census {
	c := &census{anchor: r.Uint(secondOf(item.MaxVersion))}
	for at := r.Uint(periods); at < periods && r.More(); at++ {
		c.counts[at] = int(r.Uint(store.MaxEntries))
	}
	return c
}

// worthOffering returns the periods of which the other end has missed many. An edit moves an item to a later period, so what this end has
// more of may only be what it has yet to hear of. There are none if the other end lacks so much that whole ranges of keys will show it.
func (c *census) worthOffering(theirs *census) (chosen [periods]bool, some bool) {
	var unheard, offered, theirTotal int
	for at, count := range c.counts {
		more := count - theirs.counts[at] - unheard
		if unheard, theirTotal = max(-more, 0), theirTotal+theirs.counts[at]; more*itemsPerDifference > count {
			chosen[at], offered = true, offered+count
		}
	}
	return chosen, offered > 0 && offered < theirTotal/2
}

// hearCensus answers the dialler's, if that differs.
func (u *Uplinks) hearCensus(l *link, r *wire.Reader) {
	c, theirs := &l.backlog.compare, readCensus(r)
	if !r.OK() {
		return
	}
	mine := c.rows.census(theirs.anchor)
	if !l.Dialled && *mine != *theirs {
		c.post(kindCensus, mine.encode())
	}
	if chosen, some := mine.worthOffering(theirs); some {
		for i := range c.rows.near {
			if chosen[mine.periodOf(u.Store.Entry(i).Version)] {
				u.oweOffer(l, i)
			}
		}
		c.awaited = l.backlog.added
	}
}

// tellComparison adds its messages, unless they wait for what the far end has missed.
func (b *backlog) tellComparison(d *draft) {
	isAwaited := func(p *pending) bool { return p != nil && p.number <= b.compare.awaited }
	if !isAwaited(b.head(dueNews)) && !slices.ContainsFunc(b.offers.open, func(o offer) bool { return isAwaited(&o.oldest) }) {
		b.compare.fill(d)
	}
}
