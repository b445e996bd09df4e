package custody

import (
	"errors"
	"slices"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// install makes a version the held body of its item.
func (s *shelf) install(b store.Body, sealed *item.Sealed) error {
	if err := s.sortOut(b.Index, &sealed.Commit); err != nil {
		return err
	}
	if err := s.put(b, sealed); err != nil {
		return err
	}
	if b.Version = sealed.Version; b.Role != store.Copy && b.Version == s.store.Entry(b.Index).Version {
		s.date(b, s.timing(b))
	}
	return nil
}

// supersede acts on the sight of a commit that this device does not keep as a backup.
func (s *shelf) supersede(i store.Index, c *item.Commit) {
	if s.sortOut(i, c) != nil {
		return // the owner's word, or the next recheck, does the same
	}
	if held, holds := s.store.Held(i); holds && held.Version < c.Version && (held.Role == store.Pinned || c.Deleted) {
		s.release(held)
	}
}

// sortOut gives an item's bodies the fates that their commits, and another, call for.
// It leaves a pinned body that is spent to the caller, who may have its successor.
func (s *shelf) sortOut(i store.Index, other *item.Commit) (err error) {
	bodies := s.of(i)
	if len(bodies) == 0 {
		return nil
	}
	if held, holds := s.store.Held(i); other == nil && holds {
		other = s.commit(held)
	}
	fates := history.Fates(s.commits(bodies, other))
	for _, b := range bodies {
		fate, judged := fates[b.Version]
		if !judged && b.Role == store.Pinned && other != nil && b.Version < other.Version {
			fate = history.Displaced // it cannot be read just now
		}
		if c := s.commit(b); judged && b.Role == store.Pinned && other != nil && c.Line != other.Line && c.Mark != 0 && !s.owns(i) {
			s.toName = append(s.toName, c)
		}
		if fate != history.Spent || b.Role != store.Pinned {
			err = errors.Join(err, s.apply(b, fate))
		} else {
			s.notices.clear(s.idOf(b))
		}
	}
	return err
}

// commits returns those of the bodies that can be read, and another, which may be nil or among them.
func (s *shelf) commits(bodies []store.Body, other *item.Commit) (commits []*item.Commit) {
	for _, b := range bodies {
		if c := s.commit(b); c != nil && (other == nil || c.Version != other.Version) {
			commits = append(commits, c)
		}
	}
	if other != nil {
		commits = append(commits, other)
	}
	return commits
}

// apply carries out a body's fate, if it has one.
func (s *shelf) apply(b store.Body, fate history.Fate) error {
	b, here := s.store.Body(b.Index, b.Version)
	if !here || fate == 0 || fate == history.Displaced && s.isDisplaced(b) || fate == history.Replaced && s.isReplaced(b) {
		return nil
	}
	if b.Role == store.Pinned && s.read(b) == nil && s.find(s.idOf(b)).Version == 0 {
		return nil // it has turned out to be damaged
	}
	if fate != history.Displaced {
		if s.notices.clear(s.idOf(b)); s.isDisplaced(b) && b.Partner != 0 {
			s.toCompare = append(s.toCompare, b.Partner) // it counts on this device
		}
	}
	switch fate {
	case history.Displaced:
		owner := s.store.Entry(b.Index).OwnerID
		if b.Partner == s.self || b.Partner == owner { // an owner that writes over a version unseen has lost it
			b.Partner, b.PartnerDisk, b.Since = 0, 0, s.now
		}
		b.Role, s.toCompare = store.Displaced, append(s.toCompare, owner)
	case history.Replaced:
		s.date(b, s.timing(b))
		b.Role, b.Partner, b.PartnerDisk, b.Since = store.Displaced, s.self, 0, s.now
	case history.Repeat:
		if c := s.commit(b); c != nil && s.isReplaced(s.find(versionID{c.Key(), c.Parent})) {
			if err := s.apply(store.Body{Index: b.Index, Version: c.Parent}, history.Displaced); err != nil {
				return err
			}
		}
		s.release(b)
		return s.sortOut(b.Index, nil) // another body may have replaced that one too
	default:
		s.release(b)
		return nil
	}
	return s.update(b)
}

// release frees a body from its duty. A disk error leaves it to the next audit.
func (s *shelf) release(b store.Body) {
	if b.Role == store.Pinned && !s.store.Entry(b.Index).Deleted {
		_ = s.update(store.Body{Index: b.Index, Version: b.Version, Role: store.Copy})
		s.counters["backups_released"]++
	} else {
		_ = s.remove(b)
	}
}

// discard removes a displaced body, along with what it had replaced and nobody is shown.
func (s *shelf) discard(id versionID) error {
	b := s.find(id)
	if b.Role != store.Displaced || id.version >= s.highest(id.key) {
		return nil
	}
	if !s.store.Entry(b.Index).Deleted {
		s.dropReplacedBy(b)
	}
	return s.remove(b)
}

func (s *shelf) dropReplacedBy(b store.Body) {
	c := s.commit(b)
	for _, older := range s.of(b.Index) {
		if o := s.commit(older); c != nil && o != nil && c.Follows(o) && s.isReplaced(older) {
			_ = s.remove(older) // it is gone even so
		}
	}
}

// review makes the displaced bodies known, and drops what has been discarded or has had its time.
func (s *shelf) review() {
	for _, b := range s.bodies() {
		if b.Role == store.Displaced && b.Version < s.store.Entry(b.Index).Version {
			s.notices.set(s.idOf(b), kept)
		}
	}
	for _, b := range slices.Concat(s.kept, s.replaced) {
		if b.Role == store.Displaced && s.notices.states[s.idOf(b)] == discarded {
			_ = s.discard(s.idOf(b)) // it is gone even so
		} else if s.isReplaced(b) && s.aDayHasPassed(b.Since) {
			_ = s.remove(b)
		}
	}
	s.trimReplaced(true, s.roomForOwnReplaced())
	s.trimReplaced(false, s.roomForReplaced(0))
}
