package custody

import (
	"errors"
	"slices"

	"example.com/cairn/internal/custody/life"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// install makes a version the held body of its item. The store puts it in the place of one that is spent, in one step.
func (s *shelf) install(b store.Body, e life.Event, sealed *item.Sealed) error {
	b.Version = sealed.Version
	if err := s.sortOut(b.Index, &sealed.Commit); err != nil {
		return err
	}
	if err := s.move(b, e, sealed); err != nil {
		return err
	}
	if e != life.Fetch && b.Version == s.store.Entry(b.Index).Version {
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
		s.letGo(held)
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
	fates := history.Fates(s.commits(bodies, s.withDescent(other, bodies)))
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
	if !here || fate == 0 || fate == history.Displaced && s.isDisplaced(b) || fate == history.Replaced && b.Role == store.Replaced {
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
		if b.Role == store.Replaced || b.Partner == owner { // an owner that writes over a version unseen has lost it
			b.Partner, b.PartnerDisk, b.Since = 0, 0, s.now
		}
		s.toCompare = append(s.toCompare, owner)
		return s.move(b, life.Displace, nil)
	case history.Replaced:
		s.date(b, s.timing(b))
		b.Since = s.now
		return s.move(b, life.Replace, nil)
	case history.Repeat:
		if err := s.unbury(b); err != nil {
			return err
		}
		s.letGo(b)
		return s.sortOut(b.Index, nil) // another body may have replaced that one too
	}
	s.letGo(b)
	return nil
}

// unbury has what a repeat replaced count as displaced, so that its owner is shown it.
func (s *shelf) unbury(repeat store.Body) error {
	if c := s.commit(repeat); c != nil && s.stateOf(repeat.Index, c.Parent) == life.Replaced {
		return s.apply(store.Body{Index: repeat.Index, Version: c.Parent}, history.Displaced)
	}
	return nil
}

// letGo frees a body that has been outlived. A disk error leaves it to the next audit.
func (s *shelf) letGo(b store.Body) {
	switch {
	case b.Role == store.Copy:
		s.drop(b, life.Evict)
	case b.Role == store.Pinned && !s.store.Entry(b.Index).Deleted:
		s.unpin(b, life.Spend)
	default:
		s.drop(b, life.Erase)
	}
}

// release frees a surplus backup. Of a deletion the catalog has all there is.
func (s *shelf) release(b store.Body) {
	if s.unpin(b, life.Release); s.store.Entry(b.Index).Deleted && s.stateOf(b.Index, b.Version) == life.Copy {
		s.drop(b, life.Evict)
	}
}

func (s *shelf) unpin(b store.Body, e life.Event) {
	_ = s.move(store.Body{Index: b.Index, Version: b.Version}, e, nil) // the next audit tries again
	s.counters["backups_released"]++
}

// discard removes a displaced body, along with what it had replaced and nobody is shown.
func (s *shelf) discard(id versionID) error {
	b := s.find(id)
	if !b.Role.SetAside() || id.version >= s.highest(id.key) {
		return nil
	}
	if !s.store.Entry(b.Index).Deleted {
		s.dropReplacedBy(b, life.Discard)
	}
	return s.move(b, life.Discard, nil)
}

func (s *shelf) dropReplacedBy(b store.Body, e life.Event) {
	c := s.commit(b)
	for _, older := range s.of(b.Index) {
		if o := s.commit(older); c != nil && o != nil && c.Follows(o) && older.Role == store.Replaced {
			s.drop(older, e)
		}
	}
}

// review makes the displaced bodies known, and drops what has been discarded or has had its time.
func (s *shelf) review() {
	for _, b := range s.bodies() {
		if b.Role != store.Displaced || b.Version >= s.store.Entry(b.Index).Version {
			continue
		}
		if s.askForEvidence(b); s.stateOf(b.Index, b.Version) == life.Displaced && !s.awaitsEvidence(b) {
			s.notices.set(s.idOf(b), kept)
		}
	}
	hasHadItsTime := s.hasHadItsTime()
	for _, b := range slices.Concat(s.kept, s.replaced) {
		if b.Role.SetAside() && s.notices.states[s.idOf(b)] == discarded {
			_ = s.discard(s.idOf(b)) // it is gone even so
		} else if s.stateOf(b.Index, b.Version) == life.Replaced && hasHadItsTime(b) {
			s.drop(b, life.Expire)
		}
	}
}
