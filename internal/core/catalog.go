package core

import (
	"cmp"
	"slices"
	"strings"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// MaxPage bounds the items in one page of the catalog or of its changes.
const MaxPage = 10_000

func (n *Node) listed(i store.Index) Listed {
	e, revoked := n.store.Entry(i), n.mayBeRevoked(i)
	held, holds := n.store.Held(i)
	l := Listed{
		Revoked: revoked, Displaced: n.keeper.Displaced(e.Key), Conflict: n.keeper.Notices.Conflict(e.Key),
		Owner: n.store.Owner(i), Name: n.store.Name(i), Type: n.store.Type(i), Place: n.store.Place(i),
		Version: e.Version, Bytes: int(e.Size), Deleted: e.Deleted, Age: max(n.now-e.SavedAt, 0), Checked: n.checked(i),
		Caveats: n.caveats(i, e.Version, e.SavedAt),
	}
	if holds && !e.Deleted && !n.chunks.Lacks(held) {
		l.Held, l.Backup = held.Version, held.Role == store.Pinned && e.OwnerID != n.self && n.outlivesCrash(i, held.Version)
	}
	l.OneHolder = e.OwnerID == n.self && (!holds || held.Version != e.Version || !n.isOnTwoDisks(held))
	l.Threadless = n.isThreadless(i)
	l.InGroup = !e.Deleted && n.inGroup(i)
	return l
}

// selects reports whether a canonical selection picks an item.
func (n *Node) selects(s Selection, i store.Index) bool {
	return s.Covers(n.store.Owner(i), n.store.Name(i), n.placeFor(s, i))
}

// List returns a page of the catalog.
func (n *Node) List(clock Clock, q Query) Page { return n.ListPausing(clock, q, nil) }

// ListPausing is List for a driver that has reads to answer. It calls pause every few hundred items, and until that returns the node may be used for anything else.
func (n *Node) ListPausing(clock Clock, q Query, pause func()) Page {
	n.at(clock)
	scope := q.scope()
	page, limit := Page{Coverage: n.coverage(scope), Cursor: n.cursor()}, min(cmp.Or(q.Limit, MaxPage), MaxPage)
	selection := scope.Selection.Selection
	walk := &stride{pause: pause}
	n.followUpIndex(walk) // which areas need, and so do the page's threads
	index, words := n.candidates(&q, selection.Prefix, walk), search(strings.Fields(item.Fold(q.Contains)))
	wanted := func(i store.Index) bool { return n.matches(&q, words, i) }
	if len(words) > 0 || selection.Near.Known {
		index = n.sift(index, walk, func(i store.Index) bool {
			place := n.placeFor(selection, i)
			return wanted(i) && (!selection.Near.Known || !place.Known || selection.Distance(place) <= selection.WithinM)
		})
	}
	page.Unplaced = n.unplaced(index, selection, wanted, walk)
	if first := n.after(index, fullNameOf(q.AfterOwner, q.AfterName)); q.NearestFirst {
		index = n.byDistance(index, selection, q.AfterM, first, walk)
	} else {
		index = index[first:]
	}
	for _, i := range index {
		if walk.step(); !wanted(i) || !n.selects(selection, i) {
			continue
		}
		if page.More = len(page.Items) == limit; page.More {
			break
		}
		if scope.Unasked {
			n.vouchFor(&page.Coverage, i)
		}
		l := n.listed(i)
		if at := n.presence.CheckedAt(n.store.Entry(i).OwnerID); q.AnyDisk && at >= n.now-l.Checked {
			l.Checked, l.CheckedAtLeast = n.now-at, false
		}
		if q.NearestFirst {
			l.DistanceM = selection.Distance(n.placeFor(selection, i))
		}
		if len(page.Items) == stepsBetweenPauses { // a long page is not to be copied again and again
			page.Items = slices.Grow(page.Items, min(limit, len(index))-len(page.Items))
		}
		page.Items = append(page.Items, l)
	}
	page.Level = page.Level && !n.behind()
	return page
}

// candidates returns the items that a query with a canonical prefix may find. A client asks for one name before each write, and that sorts no catalog.
func (n *Node) candidates(q *Query, prefix string, walk *stride) nameIndex {
	if !q.Exact {
		return n.withPrefix(prefix, walk)
	}
	if i, known := n.store.Find(item.KeyOf(q.Owner, q.Prefix)); known && n.store.Owner(i) == q.Owner && n.store.Name(i) == q.Prefix && !n.store.IsChunk(i) {
		return nameIndex{i}
	}
	return nil
}

// sift returns the items of an index that pass a test which few do. It tests them in the order in which they lie in memory, which is several times as quick.
func (n *Node) sift(index nameIndex, walk *stride, passes func(store.Index) bool) (passed nameIndex) {
	kept := make([]bool, n.store.Len())
	for _, i := range index {
		kept[i] = true
	}
	for i := range kept {
		walk.step()
		kept[i] = kept[i] && passes(store.Index(i))
	}
	for _, i := range index {
		if kept[i] {
			passed = append(passed, i)
		}
	}
	return passed
}

// matches reports whether an item passes all that a query asks beyond its selection.
func (n *Node) matches(q *Query, words search, i store.Index) bool {
	e, held, urgent := n.store.Entry(i), n.holdsWhole(i), item.IsUrgent(n.store.Type(i))
	switch {
	case e.Version == 0, n.isHidden(i) && !(q.WithRetired && (held || e.Deleted)), e.Deleted && !q.WithDeleted:
	case q.HeldOnly && !held && !e.Deleted, q.NotHeld && held, q.UrgentOnly && !urgent, q.NotUrgent && urgent:
	case q.InGroupOnly && !held && !n.inGroup(i), q.PictureOnly && !item.InPicture(n.store.Name(i)):
	default:
		return len(words) == 0 || words.finds(n.store.Owner(i), n.store.Name(i))
	}
	return false
}

// byDistance sorts the items of an area that lie beyond afterM, or exactly so far and from first on in the index.
func (n *Node) byDistance(index nameIndex, area Selection, afterM float64, first int, walk *stride) (sorted []store.Index) {
	type placed struct {
		metres float64
		at     int
	}
	var within []placed
	for at, i := range index {
		walk.step()
		if metres := area.Distance(n.placeFor(area, i)); metres <= area.WithinM && (metres > afterM || metres == afterM && at >= first) {
			within = append(within, placed{metres, at})
		}
	}
	slices.SortFunc(within, func(a, b placed) int {
		walk.step()
		return cmp.Or(cmp.Compare(a.metres, b.metres), a.at-b.at)
	})
	for _, p := range within {
		sorted = append(sorted, index[p.at])
	}
	return sorted
}

// Copies returns the bytes of the budget in use, and every copy that the device would serve or send.
func (n *Node) Copies(clock Clock) (usedBytes int64, copies []Listed) {
	n.at(clock)
	for b := range n.store.Bodies() {
		if held, _ := n.store.Held(b.Index); held.Version == b.Version && n.holdsWhole(b.Index) && !n.store.Entry(b.Index).Deleted && !n.withholds(b.Index) && !n.isHidden(b.Index) {
			copies = append(copies, n.listed(b.Index))
		}
	}
	return n.usedBytes(), copies
}

func (n *Node) usedBytes() int64 {
	return n.store.UsedBytes() + int64(n.transfers.ScratchUsed()+n.uplinks.PartialBytes())
}
