package core

import (
	"time"

	"example.com/cairn/internal/core/catalog/news"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A hidden sender can drown the neighbours that have news, so that a start gets level with a stale one (news/unheard.go).
// Until that is ruled out, only a floor above 0 guards a read.

// awaitsEchoes reports whether a read is held for such neighbours. One that is still held at the end of its wait is refused.
func (n *Node) awaitsEchoes(w *waiter, i store.Index, known bool) bool {
	if w.HasFloor && w.Min > 0 {
		return false
	}
	switch overlooked := n.news.Overlooked(n.now, w.key); {
	case !overlooked && !n.news.MayHearMore(n.now, w.Owner):
		return false
	case n.now < w.deadline:
		return true
	case !known: // it is refused anyway, and this chooses the reason
		_, served := n.reads.served[item.IDOf(w.Owner)]
		return overlooked && !w.OlderOK && !served && item.IDOf(w.Owner) != n.self
	}
	return !w.OlderOK && !n.needsNoEcho(i)
}

// fetchMeanwhile has the radio and the disk do their part for a read that is held, since none of its wait may be left afterwards.
func (n *Node) fetchMeanwhile(w *waiter, i store.Index) {
	switch {
	case !n.news.Backed(w.key) && (!n.news.Level() || n.doubts(i)):
	case n.holdsCurrent(i) || n.store.Entry(i).Deleted:
		if !w.flushedEarly {
			w.flushedEarly = true
			n.store.BeforeServing(i)
		}
	case !w.fetchedEarly:
		w.fetchedEarly = true
		n.exchange.Await(n.now, i, w.deadline)
		n.uplinks.Stir()
	}
}

// askOwner ends the hold of a read that could not wait it out, as on a slow channel, if its owner is at hand.
func (n *Node) askOwner(w *waiter) {
	if n.news.MayHearMore(w.deadline, w.Owner) {
		n.news.AskForEcho(n.now, item.IDOf(w.Owner))
	}
}

// needsNoEcho reports whether an item's owner has lately vouched for it. The word of any run will do, since news that an image has forgotten
// has its minute to come, and then casts doubt. Word from before the start may be the stale neighbour's,
// and counts only once readers have been given it: the device does not take back a check that it has told.
func (n *Node) needsNoEcho(i store.Index) bool {
	vouchedAt, _ := n.vouchedAt(i)
	at, start := n.latestAt(i, vouchedAt), n.news.StartedAt()
	servedAt, served := n.reads.served[n.store.Entry(i).OwnerID]
	return n.now <= at+vouchedFor && (at >= start || served && servedAt >= start)
}

func (n *Node) noteServed(owner item.DeviceID) {
	if n.now > n.news.StartedAt()+news.OverlookedFor {
		n.reads.served = nil
		return
	}
	if n.reads.served == nil {
		n.reads.served = map[item.DeviceID]time.Duration{}
	}
	n.reads.served[owner] = n.now
}
