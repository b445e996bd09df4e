package core

import (
	"cmp"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// rememberedArrivals is how far a watch may fall behind before it is reset.
const rememberedArrivals = 4096

// arrivals lists the bodies that came after the news of their versions, and the items of whose displaced versions there is news.
type arrivals struct {
	items []arrival // a ring
	count uint64
	held  flags  // the current version's body was here at the end of the last step
	news  uint64 // how many changes of the catalog held takes into account
}

type arrival struct {
	index store.Index
	body  bool
}

func (n *Node) addArrival(next arrival) {
	a := &n.arrivals
	if len(a.items) < rememberedArrivals {
		a.items = append(a.items, next)
	}
	a.items[a.count%rememberedArrivals] = next
	a.count++
	n.output.News = true
}

func (n *Node) noteArrivals(touched []store.Index) {
	a := &n.arrivals
	for ; a.news < n.news.Count(); a.news++ {
		if i, remembered := n.news.Change(a.news); remembered {
			a.held.set(i, n.holdsWhole(i))
		}
	}
	for _, i := range touched {
		if held := n.holdsWhole(i); a.held.set(i, held) && held && !n.store.IsChunk(i) {
			n.addArrival(arrival{i, true})
		}
	}
	for _, key := range n.keeper.Notices.Changed() {
		if i, known := n.store.Find(key); known && n.store.Entry(i).Version != 0 {
			n.addArrival(arrival{index: i})
		}
	}
}

// cursor has another session after each order, so that watchers list anew.
func (n *Node) cursor() Cursor {
	return Cursor{(n.radio.cipher.Session() + 2*n.retirements.Order().Serial) | 1, n.news.Count(), n.arrivals.count}
}

// Changes returns the items whose versions or bodies have come since a cursor, the
// cursor after each, and the one to go on from. ok is false if since is not this
// device's, or is too old; next is then the present.
func (n *Node) Changes(clock Clock, since Cursor, prefix, owner string, limit int) (changes []Listed, each []Cursor, next Cursor, ok bool) {
	n.at(clock)
	present, selection := n.cursor(), Selection{Prefix: prefix, Owner: owner}.Canonical()
	if since.Session != present.Session || since.Count > present.Count || present.Arrivals-since.Arrivals > uint64(len(n.arrivals.items)) {
		return nil, nil, present, false
	}
	for next = since; next != present && len(changes) < min(cmp.Or(limit, MaxPage), MaxPage); {
		i, remembered := n.news.Change(next.Count)
		arrived, number := next.Count == present.Count, next.Count
		switch {
		case arrived:
			a := n.arrivals.items[next.Arrivals%rememberedArrivals]
			i, arrived = a.index, a.body
			next.Arrivals++
		case remembered:
			next.Count++
		default:
			return nil, nil, present, false
		}
		if n.isShown(i) && n.selects(selection, i) && (!arrived || n.holdsWhole(i) && !n.store.Entry(i).Deleted) {
			l := n.listed(i)
			l.Arrived, l.Skips = arrived, number < present.Count && n.skips(number, l)
			changes, each = append(changes, l), append(each, next)
		}
	}
	return changes, each, next, true
}

// burst is how long a watch that keeps up may take to ask for a change.
const burst = time.Second

// skips reports whether a watch misses something by getting an item's present entry for a change. The catalog has no other.
// Of a burst of edits, the last is all that the device itself is sure to hear.
func (n *Node) skips(number uint64, present Listed) bool {
	version, at := n.news.Overtaken(number)
	return version != 0 && (n.now-at > burst || version <= item.RecordAfter(present.Type, present.Version))
}
