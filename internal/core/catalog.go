package core

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"

	"example.com/cairn/internal/store"
)

// MaxPage bounds the items in one page of the catalog or of its changes.
const MaxPage = 10_000

// nameIndex is the catalog in order of name and owner. It is built at the first listing.
type nameIndex []store.Index

func (n *Node) byName() nameIndex {
	if len(n.index) == n.store.Len() {
		return n.index
	}
	type named struct {
		name  string
		index store.Index
	}
	var added []named
	for i := store.Index(len(n.index)); int(i) < n.store.Len(); i++ {
		added = append(added, named{n.store.Name(i), i})
	}
	compare := func(a, b named) int {
		if order := strings.Compare(a.name, b.name); order != 0 {
			return order
		}
		return strings.Compare(n.store.Owner(a.index), n.store.Owner(b.index))
	}
	slices.SortFunc(added, compare)
	merged, rest := make(nameIndex, 0, n.store.Len()), n.index
	for _, a := range added {
		at := sort.Search(len(rest), func(at int) bool { return compare(named{n.store.Name(rest[at]), rest[at]}, a) > 0 })
		merged, rest = append(append(merged, rest[:at]...), a.index), rest[at:]
	}
	n.index = append(merged, rest...)
	return n.index
}

func (n *Node) listed(i store.Index) Listed {
	e, revoked := n.store.Entry(i), n.mayBeRevoked(i)
	held, holds := n.store.Held(i)
	l := Listed{
		Revoked: revoked,
		Owner:   n.store.Owner(i), Name: n.store.Name(i), Type: n.store.Type(i), Place: e.Place,
		Version: e.Version, Bytes: int(e.Size), Deleted: e.Deleted, Age: max(n.now-e.SavedAt, 0), Checked: n.checked(i),
	}
	if holds && !e.Deleted {
		l.Held, l.Backup = held.Version, held.Role == store.Pinned && e.OwnerID != n.self
	}
	return l
}

func (n *Node) behind() bool { return !n.news.Level() || n.news.Behind() }

func (n *Node) cursor() Cursor { return Cursor{n.radio.cipher.Session() | 1, n.news.Count()} }

// List returns a page of the catalog.
func (n *Node) List(clock Clock, q Query) Page {
	n.at(clock)
	page := Page{Behind: n.behind(), Cursor: n.cursor()}
	index, contains, limit := n.byName(), strings.ToLower(q.Contains), min(cmp.Or(q.Limit, MaxPage), MaxPage)
	first := sort.Search(len(index), func(at int) bool {
		name := n.store.Name(index[at])
		return name >= q.Prefix && (name > q.AfterName || name == q.AfterName && n.store.Owner(index[at]) > q.AfterOwner)
	})
	for _, i := range index[first:] {
		name, e := n.store.Name(i), n.store.Entry(i)
		if !strings.HasPrefix(name, q.Prefix) {
			break
		}
		_, held := n.store.Held(i)
		switch {
		case e.Version == 0, e.Deleted && !q.WithDeleted, q.HeldOnly && !held && !e.Deleted:
		case q.Owner != "" && n.store.Owner(i) != q.Owner:
		case q.Near.Known && (!e.Place.Known || math.Hypot(e.Place.From(q.Near)) > q.WithinM):
		case contains != "" && !strings.Contains(strings.ToLower(name), contains):
		case len(page.Items) == limit:
			page.More = true
			return page
		default:
			page.Items = append(page.Items, n.listed(i))
		}
	}
	return page
}

// Changes returns the items that have changed since a cursor, the cursor after
// each, and the one to go on from. ok is false if since is not this device's,
// or is too old; next is then the present.
func (n *Node) Changes(clock Clock, since Cursor, prefix, owner string, limit int) (changes []Listed, each []Cursor, next Cursor, ok bool) {
	n.at(clock)
	present := n.cursor()
	if since.Session != present.Session || since.Count > present.Count {
		return nil, nil, present, false
	}
	for next = since; next.Count < present.Count && len(changes) < min(cmp.Or(limit, MaxPage), MaxPage); {
		i, remembered := n.news.Change(next.Count)
		if !remembered {
			return nil, nil, present, false
		}
		if next.Count++; strings.HasPrefix(n.store.Name(i), prefix) && (owner == "" || n.store.Owner(i) == owner) {
			changes, each = append(changes, n.listed(i)), append(each, next)
		}
	}
	return changes, each, next, true
}

// Copies returns the bytes of the budget in use, and every copy that the device would serve or send.
func (n *Node) Copies(clock Clock) (usedBytes int64, copies []Listed) {
	n.at(clock)
	for b := range n.store.Bodies() {
		if held, _ := n.store.Held(b.Index); held.Version == b.Version && n.holdsCurrent(b.Index) && !n.store.Entry(b.Index).Deleted && !n.withholds(b.Index) {
			copies = append(copies, n.listed(b.Index))
		}
	}
	return n.usedBytes(), copies
}

func (n *Node) usedBytes() int64 { return n.store.UsedBytes() + int64(n.transfers.SpareUsed()) }
