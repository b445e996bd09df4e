package core

import (
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// followUpIndex ties the catalog's follow-ups to the names that they follow. It is brought up to date when it is asked.
type followUpIndex struct {
	items    int                        // of the catalog that it has looked at
	byRecord map[string][]store.Index   // by how the record's name looks, whoever owns that
	byOwner  map[fullName][]store.Index // likewise, with its owner. All crews may number their victims from 1
	recordOf map[store.Index]fullName
}

func (n *Node) followUpIndex(walk *stride) *followUpIndex {
	f := &n.threads
	for ; f.items < n.store.Len(); walk.step() {
		i := store.Index(f.items)
		f.items++
		if owner, name, ok := item.Followed(n.store.Name(i)); ok {
			if f.byRecord == nil {
				f.byRecord, f.recordOf = map[string][]store.Index{}, map[store.Index]fullName{}
				f.byOwner = map[fullName][]store.Index{}
			}
			record := fullNameOf(owner, name)
			f.byRecord[record.look], f.recordOf[i] = append(f.byRecord[record.look], i), record
			f.byOwner[looksOf(owner, name)] = append(f.byOwner[looksOf(owner, name)], i)
		}
	}
	return f
}

func looksOf(owner, name string) fullName { return fullNameOf(item.Look(owner), item.Look(name)) }

// followUpsTo returns the follow-ups to any owner's item of this name, deleted ones too.
func (n *Node) followUpsTo(name string) []store.Index {
	return n.followUpIndex(nil).byRecord[item.Look(name)]
}

func (n *Node) isThreadless(i store.Index) bool {
	f := n.followUpIndex(nil)
	_, follows := f.recordOf[i]
	return len(f.recordOf) == 0 || !follows && len(n.followUpsTo(n.store.Name(i))) == 0
}

// find returns the item that a read of this name would.
func (n *Node) find(owner, name string) (store.Index, bool) {
	i, known := n.store.Find(item.KeyOf(n.StoredName(owner, name)))
	return i, known && n.isShown(i)
}

// recordPlace returns the place of the item that a follow-up is about. An area that has a record has its follow-ups too.
func (n *Node) recordPlace(followUp store.Index) item.Place {
	if record, follows := n.followUpIndex(nil).recordOf[followUp]; follows {
		if i, known := n.find(record.owner, record.name); known { // a record's deletion keeps its place
			return n.store.Place(i)
		}
	}
	return item.Place{}
}

// placeFor returns an item's place, or its record's if that is nearer to a selection's area.
func (n *Node) placeFor(s Selection, i store.Index) item.Place {
	own := n.store.Place(i)
	if !s.Near.Known {
		return own
	}
	if other := n.recordPlace(i); other.Known && (!own.Known || s.Distance(other) < s.Distance(own)) {
		return other
	}
	return own
}

// FollowUps lists the follow-ups to an item, deleted ones too. With no owner it takes those to any owner's item of that name.
func (n *Node) FollowUps(clock Clock, owner, name string) (followUps []Listed) {
	n.at(clock)
	all := n.followUpsTo(name)
	if owner != "" {
		all = n.threads.byOwner[looksOf(owner, name)]
	}
	for _, i := range all {
		if n.isShown(i) {
			followUps = append(followUps, n.listed(i))
		}
	}
	return followUps
}

// Entry lists the item that a read of this name finds, even if it is deleted. It has no version if there is none.
func (n *Node) Entry(clock Clock, owner, name string) Listed {
	storedOwner, storedName := n.StoredName(owner, name)
	if l := n.ExactEntry(clock, storedOwner, storedName); l.Version != 0 {
		return l
	}
	return Listed{Owner: owner, Name: name}
}

// ExactEntry is Entry for this very spelling.
func (n *Node) ExactEntry(clock Clock, owner, name string) Listed {
	n.at(clock)
	if i, known := n.store.Find(item.KeyOf(owner, name)); known && n.isShown(i) {
		return n.listed(i)
	}
	return Listed{Owner: owner, Name: name}
}
