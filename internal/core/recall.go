package core

import (
	"slices"

	"example.com/cairn/internal/core/replica/bases"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A name in another spelling, and the hash of a TAK package, find their items through the catalog. What is retired must first be back in that.

// mostLike is more than keyboards make of one name, or phones of one package.
const mostLike = 16

// Recall says how far that has come.
type Recall byte

// The answers. The zero value is the one that can give no other item.
const (
	RecallUnknown Recall = iota // the very name may be a retired item's
	RecallAsking                // ask again shortly
	RecallDone                  // the catalog has what the name finds
)

// RecallSpellings has a base bring back the item that a name means: the one that is spelt just so, or else those that look like it.
func (n *Node) RecallSpellings(clock Clock, owner, name string) Recall {
	now, key, order := n.at(clock), item.KeyOf(owner, name), n.retirements.Order()
	if i, known := n.store.Find(key); order.Serial == 0 || n.retirements.IsWhole() || known && n.isShown(i) {
		return RecallDone
	}
	if order.UpTo(item.IDOf(owner), name) > 0 {
		switch n.retirements.bases.Seek(now, key) {
		case bases.Asked:
			return RecallAsking
		case bases.Unreached, bases.Recalled:
			return RecallUnknown
		}
	}
	return n.recallLike(bases.Likeness{Owner: owner, Name: name}, n.isShown)
}

// RecallPackage does the same for the TAK package whose mark has a name.
func (n *Node) RecallPackage(clock Clock, mark string) Recall {
	if n.at(clock); !n.mayBeRetired(Selection{Prefix: mark}) {
		return RecallDone
	}
	return n.recallLike(bases.Likeness{Name: mark}, func(i store.Index) bool { return n.isShown(i) && n.store.Name(i) != mark })
}

func (n *Node) recallLike(l bases.Likeness, isBack func(store.Index) bool) Recall {
	if slices.ContainsFunc(retireHost{n}.Like(l), isBack) {
		return RecallDone
	}
	if finding := n.retirements.bases.SeekLike(n.now, l); finding == bases.Asked || finding == bases.Recalled {
		return RecallAsking
	}
	return RecallDone
}

func (n retireHost) Like(l bases.Likeness) (items []store.Index) {
	asked := Selection{Prefix: l.Name, Owner: l.Owner}.Canonical()
	if l.Owner == "" && !item.IsPackageMark(l.Name) {
		return nil
	}
	for _, i := range n.withPrefix(asked.Prefix, nil) {
		if len(items) == mostLike || l.Owner != "" && n.fullName(i).look != asked.Prefix {
			break
		}
		if n.store.Entry(i).Version > 0 && n.selects(asked, i) {
			items = append(items, i)
		}
	}
	return items
}
