package core

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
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

func (n *Node) byName() nameIndex {
	if n.indexed == n.store.Len() {
		return n.index
	}
	type named struct {
		name  fullName
		index store.Index
	}
	var added []named
	for ; n.indexed < n.store.Len(); n.indexed++ {
		if i := store.Index(n.indexed); !n.store.IsChunk(i) {
			added = append(added, named{n.fullName(i), i})
		}
	}
	slices.SortFunc(added, func(a, b named) int { return a.name.compare(b.name) })
	merged, rest := make(nameIndex, 0, n.store.Len()), n.index
	for _, a := range added {
		at := n.after(rest, a.name)
		merged, rest = append(append(merged, rest[:at]...), a.index), rest[at:]
	}
	n.index = append(merged, rest...)
	return n.index
}

// withPrefix returns the items whose names look as if they start with a canonical prefix.
func (n *Node) withPrefix(prefix string) nameIndex {
	index := n.byName()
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
	for _, i := range n.withPrefix(asked.Prefix) {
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
		return !strings.Contains(name, word) && !strings.Contains(owner, word) && !strings.HasPrefix(owner+"/"+name, word)
	})
}
