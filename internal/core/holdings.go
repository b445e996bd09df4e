package core

import (
	"slices"

	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/storage/store"
)

// holdings turns changes of the store and the catalog into one report for each item and step.
type holdings struct {
	reported  map[store.Index]Holding
	touched   []store.Index
	doubted   flags // by lacksNews, when they were last looked at
	fetched   []transfer.Ref
	evicted   []store.Index
	unwritten []store.Index // to be looked at again in the next step
	listed    bool          // the first report of this run has been made
	unchecked []store.Index // planned copies that have yet to be read since the start
	deletions []store.Index // of which one has been reported, in order
}

func (h *holdings) touch(i store.Index) { h.touched = append(h.touched, i) }

// touchDeletions is for a change of what may be withheld. Most deletions have no body, by which they would be found.
func (h *holdings) touchDeletions() { h.touched = append(h.touched, h.deletions...) }

func (n *Node) watchHoldings() {
	h := &n.holdings
	h.reported = map[store.Index]Holding{}
	n.cache.Evicting = func(b store.Body) {
		h.evicted = append(h.evicted, b.Index)
		n.noteLastCopy(b)
	}
	n.store.OnChange = func(i store.Index) {
		if !n.store.IsChunk(i) {
			n.chunks.ListChanged(i)
		} else {
			n.uplinks.Changed(n.store.Entry(i).Key)
		}
		h.touch(n.store.ItemOf(i))
		n.stir(n.store.ItemKey(i))
	}
	for i := range store.Index(n.store.Len()) {
		if _, holds := n.store.Held(i); holds || n.store.Entry(i).Deleted && !n.config.Unwatched {
			h.touch(i)
		}
		n.pursue(i, false)
	}
}

func (n *Node) holding(i store.Index) Holding {
	e := n.store.Entry(i)
	held, holds := n.store.Held(i)
	h := Holding{Key: e.Key, Version: held.Version, State: Serving, Pinned: holds && held.Role == store.Pinned}
	switch {
	case n.store.IsChunk(i):
		return Holding{}
	case n.isHidden(i) && e.Deleted:
		h.Version, h.Pinned, h.State = e.Version, h.Pinned && held.Version == e.Version, PutAway
	case e.Deleted:
		h.Version, h.Pinned = e.Version, h.Pinned && held.Version == e.Version
		if n.doubts(i) { // a read of it is refused, as of any version
			h.State = Withheld
		}
	case !holds, n.chunks.Lacks(held):
		return Holding{}
	case held.Version < e.Version:
		h.State = Retired
	case n.isHidden(i):
		h.State = PutAway
	case n.withholds(i):
		return Holding{}
	case n.doubts(i):
		h.State = Withheld
	}
	return h
}

func (n *Node) reportHoldings() {
	h := &n.holdings
	for _, i := range h.touched {
		if n.inventory.Update(i); n.config.Unwatched {
			continue
		}
		h.doubted.set(i, n.lacksNews(i))
		was, is := h.reported[i], n.asOnDisk(i, h.reported[i], n.holding(i))
		switch {
		case is == was:
			continue
		case is.State == 0:
			delete(h.reported, i)
			if is = (Holding{Key: was.Key, Version: was.Version, State: Dropped}); slices.Contains(h.evicted, i) {
				is.State = Evicted
			}
		default:
			h.reported[i] = is
			if at, listed := slices.BinarySearch(h.deletions, i); !listed && n.store.Entry(i).Deleted {
				h.deletions = slices.Insert(h.deletions, at, i)
			}
			is.Fetched = is.Version != was.Version && slices.Contains(h.fetched, transfer.Ref{Key: is.Key, Version: is.Version})
		}
		n.output.Holdings = append(n.output.Holdings, is)
	}
	// A run's first report is its whole list. With nothing to list it still makes one, or a later change would pass for that.
	if !h.listed && len(n.output.Holdings) == 0 && n.store.Len() > 0 {
		n.output.Holdings = append(n.output.Holdings, Holding{Key: n.store.Entry(0).Key, State: Dropped})
	}
	h.listed = h.listed || len(n.output.Holdings) > 0
	slices.Sort(h.unwritten)
	h.touched = append(h.touched[:0], slices.Compact(h.unwritten)...)
	h.unwritten, h.fetched, h.evicted = h.unwritten[:0], h.fetched[:0], h.evicted[:0]
}
