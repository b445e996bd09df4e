package store

import (
	"slices"

	"example.com/cairn/internal/model/item"
)

// change is one alteration of the shelf that the disk has yet to follow.
type change struct {
	index Index
	key   item.Key
	is    slot   // what it put on the shelf; empty for a removal
	was   []slot // what it took off
	data  []byte // to write; nil if the bytes are on the disk
	from  string // the file that is to become is.file, if there is one
	aside bool   // the removed file is damaged, and is kept
	after Ticket // the last that was issued before it

	partnered []Body // those of was whose partners have been set since, which an undo must not take back

	// A batch owns these from Work until Finish.
	started bool
	draft   string // where data is, until it takes its name
	bundled bool   // data has gone into a bundle instead
	touched bool   // is.file may exist
	dropped bool   // the files of was are gone
	err     error
}

func (c *change) removes() bool { return c.is.file == "" }

// durable reports whether the log has a part in the change.
func (c *change) durable() bool {
	return c.is.Role != Copy || slices.ContainsFunc(c.was, func(old slot) bool { return old.Role != Copy })
}

// withdraws reports whether a version that could be served no longer can.
func (c *change) withdraws() bool {
	return slices.ContainsFunc(c.was, func(old slot) bool {
		return old.Role.servable() && (old.Version != c.is.Version || !c.is.Role.servable())
	})
}

// recasts reports whether a file takes another role.
func (c *change) recasts() bool { return c.from != "" && c.was[0].Role.filed() != c.is.Role.filed() }

// backlog is what the disk has yet to do.
type backlog struct {
	queue        []*change // in the order made
	backlogBytes int
	undone       uint64

	unlinked   []Index    // have lost a servable file that a crash could bring back
	looseNames bool       // a file was removed or renamed since the folder was last synced
	litter     []string   // files that are still to be removed
	misnamed   []renaming // files still named for a role that they failed to take
	unpinned   []bodyID   // those whose files a crash could leave as copies, until their old names are synced
	mendDue    bool
}

type renaming struct {
	body     bodyID
	from, to string
}

// changeBytes is about the memory that a change takes beside its data.
const changeBytes = 400

// Undone counts the changes that were undone because the disk failed.
func (s *Store) Undone() uint64 { return s.undone }

// enqueue hands the disk a change that has been made to the shelf.
func (s *Store) enqueue(c *change) {
	c.key, c.after = s.Entry(c.index).Key, s.flushes.issued
	if c.withdraws() {
		s.markUnlinked(c.index)
	}
	s.queue = append(s.queue, c)
	s.backlogBytes += changeBytes + len(c.data)
}

func (s *Store) dequeue(gone func(*change) bool) {
	s.queue = slices.DeleteFunc(s.queue, func(c *change) bool {
		if !gone(c) {
			return false
		}
		s.backlogBytes -= changeBytes + len(c.data)
		return true
	})
}

// lastChange returns an item's latest change that the disk has not finished, or nil.
func (s *Store) lastChange(i Index) *change {
	for _, c := range slices.Backward(s.queue) {
		if c.index == i {
			return c
		}
	}
	return nil
}

// OnDisk returns a body as the disk has it before it follows the queued changes. One that is being removed no longer counts.
func (s *Store) OnDisk(i Index, version item.Version) (Body, bool) {
	id := bodyID{i, version}
	body, there := s.Body(i, version)
	for _, c := range slices.Backward(s.queue) {
		if at := slices.IndexFunc(c.was, func(old slot) bool { return old.id() == id }); at >= 0 && c.removes() {
			return Body{}, false
		} else if at >= 0 && !c.was[at].wasUnread {
			body, there = c.was[at].Body, true
		} else if c.is.id() == id {
			body, there = Body{}, false
		}
	}
	if slices.Contains(s.unpinned, id) {
		body.Role = Copy
	}
	return body, there
}

func (s *Store) markUnlinked(i Index) {
	if e := s.edit(i); !e.is(unlinked) {
		e.set(unlinked, true)
		s.unlinked = append(s.unlinked, i)
	}
}

// undoFrom takes back a failed change and the item's later ones, which build on
// it. Removals stand. It reports whether any of them was more than a copy.
func (s *Store) undoFrom(failed *change) (durable bool) {
	held, _ := s.Held(failed.index)
	var removals, undone []*change // removals has the earliest last
	for _, c := range slices.Backward(s.queue[slices.Index(s.queue, failed):]) {
		if c.index != failed.index {
			continue
		}
		if c.removes() {
			removals = append(removals, c)
			continue
		}
		durable, undone = durable || c.durable(), append(undone, c)
		var removal *change
		if n := s.slotOf[c.is.id()]; n != 0 {
			s.unshelve(n)
		} else if at := slices.IndexFunc(removals, func(r *change) bool { return len(r.was) > 0 && r.was[0].id() == c.is.id() }); at >= 0 {
			removal, removals[at].was = removals[at], nil
		}
		s.restore(c, removal)
	}
	s.dequeue(func(c *change) bool { return slices.Contains(undone, c) || c.removes() && len(c.was) == 0 })
	s.undone += uint64(len(undone))
	s.announceChange(failed.index, held)
	return durable
}

// restore brings back what a change replaced. If the version has been removed since, that removal gets the earlier file.
func (s *Store) restore(c, removal *change) {
	for _, old := range c.was {
		if old.Role != Copy {
			s.markBodyUnlogged(old.id())
		}
		if at := slices.IndexFunc(c.partnered, func(b Body) bool { return b.id() == old.id() }); at >= 0 {
			old.takePartner(&c.partnered[at])
		}
		if old.Version == c.is.Version && c.data != nil {
			old.verified = false // its file may have been written over
		}
		if old.Version == c.is.Version && removal != nil {
			removal.was = []slot{old}
		} else if old.wasUnread {
			old.wasUnread = false
			s.unreadBodies = append(s.unreadBodies, old)
		} else {
			s.shelve(old)
		}
	}
	if !c.touched {
		return
	}
	if c.is.Role != Copy {
		s.markBodyUnlogged(c.is.id())
	}
	// Under its new name the body could be served after a restart, even if a
	// higher version had been served and evicted in between.
	if s.mendDue = true; c.from != "" {
		s.misnamed = append(s.misnamed, renaming{c.is.id(), c.is.file, c.from})
		if c.is.Role == Copy && !slices.Contains(s.unpinned, c.is.id()) {
			s.unpinned = append(s.unpinned, c.is.id())
		}
	} else {
		s.litter = append(s.litter, c.is.file)
	}
	if c.is.Role.servable() && !slices.ContainsFunc(c.was, func(old slot) bool { return old.Role.servable() && old.Version == c.is.Version }) {
		s.markUnlinked(c.index)
	}
}

// whereabouts returns a body's bytes if they are not written yet. Otherwise it
// returns the names that its file takes in turn, so that a reader who tries them
// in that order finds it even while a batch renames it.
func (s *Store) whereabouts(body *slot) (data []byte, names []string) {
	for _, r := range s.misnamed {
		if r.body == body.id() {
			names = append(names, r.from)
		}
	}
	for _, c := range s.queue {
		if c.removes() || c.is.id() != body.id() {
			continue
		}
		if c.data != nil {
			data = c.data
		}
		names = append(names, c.from)
	}
	return data, append(names, body.file)
}
