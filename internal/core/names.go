package core

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// nameIndex is the catalog in order of fullName. It is built at the first listing.
type nameIndex []store.Index

// fullName sorts by how the name looks, so that its spellings stand together, and then by owner.
type fullName struct{ look, name, owner string }

func fullNameOf(owner, name string) fullName { return fullName{item.Look(name), name, owner} }

func (a fullName) compare(b fullName) int {
	if order := strings.Compare(a.look, b.look); order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(a.owner, b.owner), strings.Compare(a.name, b.name))
}

func (n *Node) fullName(i store.Index) fullName { return fullNameOf(n.store.Owner(i), n.store.Name(i)) }

// after returns the position of the first item that sorts after name.
func (n *Node) after(index nameIndex, name fullName) int {
	return sort.Search(len(index), func(at int) bool { return n.fullName(index[at]).compare(name) > 0 })
}

// sortedAtOnce bounds the memory that sorting takes. All of a large catalog would be a tenth of a handheld's.
const sortedAtOnce = 1 << 16

// named is an item with how its name looks.
type named struct {
	look  string
	index store.Index
}

// byName brings the index up to date. It makes a new one, since a listing that has paused may be walking the last.
func (n *Node) byName(walk *stride) nameIndex {
	index, first, known := n.index, n.indexed, n.store.Len()
	added := make([]named, 0, min(known-first, sortedAtOnce))
	for ; first < known; first += sortedAtOnce {
		added = added[:0]
		for i := store.Index(first); int(i) < min(known, first+sortedAtOnce); i++ {
			if walk.step(); !n.store.IsChunk(i) {
				added = append(added, named{item.Look(n.store.Name(i)), i})
			}
		}
		index = n.withAdded(index, added, walk)
	}
	if known > n.indexed {
		n.index, n.indexed = index, known
	}
	return index
}

// withAdded returns a new index that has some more items.
func (n *Node) withAdded(rest nameIndex, added []named, walk *stride) nameIndex {
	slices.SortFunc(added, func(a, b named) int {
		walk.step()
		if order := strings.Compare(a.look, b.look); order != 0 {
			return order
		}
		return n.fullName(a.index).compare(n.fullName(b.index))
	})
	merged := make(nameIndex, 0, len(rest)+len(added))
	for _, a := range added {
		walk.step()
		name, reach := n.fullName(a.index), 1
		for ; reach <= len(rest) && n.fullName(rest[reach-1]).compare(name) <= 0; reach *= 2 { // its place is near if many are added
			merged, rest = append(merged, rest[:reach]...), rest[reach:]
		}
		at := n.after(rest[:min(reach-1, len(rest))], name)
		merged, rest = append(append(merged, rest[:at]...), a.index), rest[at:]
	}
	return append(merged, rest...)
}

// withPrefix returns the items whose names look as if they start with a canonical prefix.
func (n *Node) withPrefix(prefix string, walk *stride) nameIndex {
	index := n.byName(walk)
	index = index[n.after(index, fullName{look: prefix}):]
	return index[:sort.Search(len(index), func(at int) bool { return !strings.HasPrefix(n.fullName(index[at]).look, prefix) })]
}

// StoredName returns the spelling of the item that a person means. That is the one given, if the
// catalog has it or none that looks the same. Among look-alikes it is the latest that is not deleted.
func (n *Node) StoredName(owner, name string) (storedOwner, storedName string) {
	if i, known := n.store.Find(item.KeyOf(owner, name)); known && n.store.Entry(i).Version > 0 {
		return owner, name
	}
	asked, best := Selection{Prefix: name, Owner: owner}.Canonical(), store.Entry{Deleted: true}
	for _, i := range n.withPrefix(asked.Prefix, nil) {
		e, stored := n.store.Entry(i), n.fullName(i)
		if stored.look != asked.Prefix {
			break
		}
		if e.Version > 0 && n.selects(asked, i) && (best.Deleted && !e.Deleted || best.Deleted == e.Deleted && e.Version > best.Version) {
			best, owner, name = *e, stored.owner, stored.name
		}
	}
	return owner, name
}

// search is the words that must all occur in an item's name or owner.
type search []string

func (s search) finds(owner, name string) bool {
	owner, name = item.Fold(owner), item.Fold(name)
	return !slices.ContainsFunc(s, func(word string) bool {
		return !strings.Contains(name, word) && !strings.Contains(owner, word) && !beginsPath(word, owner, name)
	})
}

// beginsPath reports whether a word is the start of owner/name, and reaches past the owner.
func beginsPath(word, owner, name string) bool {
	rest, ok := strings.CutPrefix(word, owner)
	return ok && strings.HasPrefix(rest, "/") && strings.HasPrefix(name, rest[1:])
}
