package holding

import (
	"errors"
	"slices"

	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Install makes a version the held body of its item. The store puts it in the place of one that is spent, in one step.
func (s *Shelf) Install(b store.Body, e life.Event, sealed *item.Sealed) error {
	b.Version = sealed.Version
	followsOn := s.StateOf(b.Index, sealed.Parent) == life.Pinned
	var last *item.Commit
	if held := s.HeldOf(sealed.Key()); held.Role == store.Pinned {
		last = s.Commit(held)
	}
	if err := s.sortOut(b.Index, &sealed.Commit); err != nil {
		return err
	}
	if err := s.Move(b, e, sealed); err != nil {
		return err
	}
	if e != life.Fetch {
		s.witnesses.consider(sealed, last)
		s.noteDrawn(&sealed.Commit)
	} else {
		s.witnesses.considerCopy(sealed)
	}
	if e != life.Fetch && !followsOn && len(sealed.Passed) == item.MaxPassed {
		s.SeekChain(sealed.Key())
	}
	if e != life.Fetch && b.Version == s.Store.Entry(b.Index).Version {
		s.Date(b, s.Timing(b))
	}
	return nil
}

// supersede acts on the sight of a commit that this device does not keep as a backup.
func (s *Shelf) supersede(i store.Index, c *item.Commit) {
	if s.sortOut(i, c) != nil {
		return // the owner's word, or the next recheck, does the same
	}
	if held, holds := s.Store.Held(i); holds && held.Version < c.Version && (held.Role == store.Pinned || c.Deleted) && !outlasts(held, c) {
		s.letGo(held)
	}
}

// sortOut gives an item's bodies the fates that their commits, and another, call for.
// It leaves a pinned body that is spent to the caller, who may have its successor.
func (s *Shelf) sortOut(i store.Index, other *item.Commit) (err error) {
	if other != nil {
		s.notePassed(i, other)
	}
	bodies := s.Of(i)
	if len(bodies) == 0 {
		return nil
	}
	if held, holds := s.Store.Held(i); other == nil && holds {
		other = s.Commit(held)
	}
	fates := history.Fates(s.commits(bodies, other), s.Host.Flags)
	for _, b := range bodies {
		fate, judged := fates[b.Version]
		if !judged && b.Role == store.Pinned && other != nil && b.Version < other.Version {
			fate = history.Displaced // it cannot be read just now
		}
		if b.Role == store.Replaced && (fate != history.Spent || other == nil || other.KeepFrom != 0) {
			continue // it waits out its day, or a write of this release
		}
		if judged && fate == history.Displaced && s.Commit(b) != nil && s.witnesses.over(s.KeyOf(i), s.Commit(b)) != nil {
			fate = history.Spent
		} else if fate == history.Displaced && other != nil && (len(other.Ancestry) == item.MaxAncestors || len(other.Passed) == item.MaxPassed) {
			s.seekEvidence(b)
		}
		if fate != history.Spent || b.Role != store.Pinned {
			err = errors.Join(err, s.Apply(b, fate))
		} else {
			s.clearOutlived(b)
		}
	}
	return err
}

// commits returns those of the bodies that can be read, and another, which may be nil or among them.
func (s *Shelf) commits(bodies []store.Body, other *item.Commit) (commits []*item.Commit) {
	for _, b := range bodies {
		if c := s.Commit(b); c != nil && (other == nil || c.Version != other.Version) {
			commits = append(commits, c)
		}
	}
	if other != nil {
		commits = append(commits, other)
	}
	return commits
}

// Apply carries out a body's fate, if it has one.
func (s *Shelf) Apply(b store.Body, fate history.Fate) error {
	b, here := s.Store.Body(b.Index, b.Version)
	if !here || fate == 0 || fate == history.Displaced && b.Role.SetAside() {
		return nil
	}
	if b.Role == store.Pinned && s.Read(b) == nil && s.Find(s.idOf(b)).Version == 0 {
		return nil // it has turned out to be damaged
	}
	if fate == history.Displaced && s.isHusk(b) {
		s.witnesses.keep(s.Commit(b)) // so that its write is not taken for new if it comes again
		return s.Move(b, life.Erase, nil)
	}
	if fate == history.Displaced {
		owner := s.Store.Entry(b.Index).OwnerID
		if b.Partner == owner || b.Partner == theBases { // an owner that writes over a version unseen has lost it
			b.Partner, b.PartnerDisk, b.Since = 0, 0, s.Now
		}
		s.toCompare = append(s.toCompare, owner)
		return s.Move(b, life.Displace, nil)
	}
	if s.clearOutlived(b); s.isDisplaced(b) && b.Partner != 0 {
		s.toCompare = append(s.toCompare, b.Partner) // it counts on this device
	}
	s.letGo(b)
	return nil
}

// clearOutlived ends the telling of a body that is spent. If that was never displaced here, and another may have its number, the notice may be that one's.
func (s *Shelf) clearOutlived(b store.Body) {
	id := s.idOf(b)
	if !s.Notices.States[id].isTold() {
		return
	}
	if c := s.Commit(b); b.Role.SetAside() || c == nil || !c.Extra.Has(item.TagDrawn) && !s.Host.Flags(c) {
		s.Notices.Clear(id)
	}
}

// letGo frees a body that has been outlived. A disk error leaves it to the next audit.
func (s *Shelf) letGo(b store.Body) {
	switch {
	case b.Role == store.Copy:
		s.Drop(b, life.Evict)
	case b.Role == store.Pinned && !s.Store.Entry(b.Index).Deleted && !s.Store.WasDeleted(b.Index, b.Version):
		s.unpin(b, life.Spend)
	default:
		s.Drop(b, life.Erase)
	}
}

// release frees a surplus backup. Of a deletion the catalog has all there is.
func (s *Shelf) release(b store.Body) {
	if s.unpin(b, life.Release); s.Store.Entry(b.Index).Deleted && s.StateOf(b.Index, b.Version) == life.Copy {
		s.Drop(b, life.Evict)
	}
}

func (s *Shelf) unpin(b store.Body, e life.Event) {
	_ = s.Move(store.Body{Index: b.Index, Version: b.Version}, e, nil) // the next audit tries again
	s.Counters["backups_released"]++
}

// discard removes a displaced body.
func (s *Shelf) discard(id VersionID) error {
	b := s.Find(id)
	if !b.Role.SetAside() || id.Version >= s.Highest(id.Key) {
		return nil
	}
	return s.Move(b, life.Discard, nil)
}

// clearAncestors ends the telling of the versions in a body's past, since their own holders may all be gone.
// The top's commit leaves the highest, which hides no other from readers, and whose number may be a tie's.
func (s *Shelf) clearAncestors(b store.Body) {
	key := s.KeyOf(b.Index)
	told := slices.Sorted(slices.Values(s.Notices.KeptOf[key]))
	if len(told) == 0 || s.Commit(b) == nil || s.Host.Flags(s.Commit(b)) {
		return
	}
	c := s.Commit(b)
	if s.isDisplaced(b) {
		s.Notices.Clear(VersionID{key, c.Parent}) // an earlier release's number shows no line
	} else {
		told = told[:len(told)-1]
	}
	for _, v := range told {
		if history.DescendsFrom(s.witnesses.nearestAbove(v, c), v) {
			s.Notices.Clear(VersionID{key, v})
		}
	}
}

// clearAncestorsOfTops does so for each item with several notices whose top is pinned here.
func (s *Shelf) clearAncestorsOfTops() {
	var keys []item.Key
	for key, told := range s.Notices.KeptOf {
		if len(told) > 1 && s.current(s.HeldOf(key)) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		s.clearAncestors(s.HeldOf(key))
	}
}

// noticeOf returns what a holder can tell of a displaced body by itself. A lost device's may have no owner in reach to settle it.
func (s *Shelf) noticeOf(b store.Body) notice {
	if s.Host.RevokedKeys() == 0 || s.Notices.States[s.idOf(b)] > Kept {
		return Kept
	}
	if old := s.Commit(b); old != nil && s.Host.Flags(old) {
		if top := s.BodyOf(VersionID{old.Key(), s.Highest(old.Key())}); top != nil && history.IsLaterThanRevoked(&top.Commit, old, s.Host.Flags) {
			return Settled
		}
	}
	return Kept
}

// review makes the displaced bodies known, and drops what has been discarded or has had its time.
func (s *Shelf) review() {
	var displaced []store.Body
	bodies := s.inView()
	for _, b := range bodies {
		if b.Role != store.Displaced || b.Version >= s.Store.Entry(b.Index).Version {
			continue
		}
		s.clearAncestors(b)
		if s.record(b).atStart && !s.Owns(b.Index) && s.Notices.States[s.idOf(b)] == 0 {
			s.seekEvidence(b) // the last run did not tell of it, and may have been asking, or failed to erase it
		}
		if displaced = append(displaced, b); !s.awaitsEvidence(b) {
			s.Notices.Set(s.idOf(b), s.noticeOf(b))
		}
		if s.Notices.askAt == wire.Never && s.Notices.keepsHidden(s.idOf(b)) { // the notice has come before the body was set aside
			s.Notices.askSoon()
		}
	}
	s.clearAncestorsOfTops()
	s.askForEvidence(displaced)
	s.askForLinks()
	for _, list := range [...][]store.Body{bodies, s.replaced} {
		for _, b := range list {
			if b.Role.SetAside() && s.Notices.States[s.idOf(b)] == Discarded {
				_ = s.discard(s.idOf(b)) // it is gone even so
			} else if b.Role.SetAside() && s.StateOf(b.Index, b.Version) == life.Replaced && s.aDayHasPassed(b.Since) {
				s.Drop(b, life.Erase)
			}
		}
	}
}
