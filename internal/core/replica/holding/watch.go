package holding

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding/aim"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/sparse"
	"example.com/cairn/internal/storage/store"
)

// A review of tens of thousands of bodies takes a tenth of a second, and nearly all of them are as they were. So on a large
// shelf it looks only at those that have changed or are not safe, and at the next few top-ups. It looks at all again whenever
// word of one of their holders changes, and at each recheck, which makes up for any event that has gone unnoticed.

const (
	// smallShelf bodies are all looked at in every review.
	smallShelf = 2000
	// topUpsInView is more than can be under way at once.
	topUpsInView = 512
	// Rechecks go through about so many bodies a second, but come at least once a minute.
	recheckedPerSecond = 1000
)

// watch is the bodies that a review looks at.
type watch struct {
	whole  bool // all of them
	items  []store.Index
	listed sparse.Set    // has the same
	bodies []store.Body  // of those, or nil after a change
	topUps []store.Index // that wait their turn to be looked at again
	words  map[item.DeviceID]word
	around surroundings
}

// word is what the needs of a safe body depend on, of each of its holders and its owner.
type word struct {
	standing          aim.Standing
	away, low         bool
	disk              uint32
	lostAt, revokedAt time.Duration
}

// surroundings say whether there is anybody to take a further copy.
type surroundings struct{ members, strangers bool }

func (w *watch) add(i store.Index) {
	if w.bodies = nil; !w.listed.Has(int(i)) {
		w.listed.Put(int(i), true)
		w.items = append(w.items, i)
	}
}

func (w *watch) clear() {
	for _, i := range w.items {
		w.listed.Put(int(i), false)
	}
	w.items, w.bodies = w.items[:0], nil
}

func (s *Shelf) isLarge() bool { return len(s.kept) > smallShelf }

func (s *Shelf) recheckAfter() time.Duration {
	return min(max(time.Duration(len(s.kept)/recheckedPerSecond)*time.Second, recheckEvery), time.Minute)
}

// inView is Bodies, for a review.
func (s *Shelf) inView() []store.Body {
	if s.watch.whole {
		return s.Bodies()
	} else if s.watch.bodies == nil {
		s.watch.bodies = s.bodiesOf(s.watch.items)
	}
	return s.watch.bodies
}

func bySize(a, b store.Body) int { return cmp.Compare(a.Bytes, b.Bytes) }

// bodiesOf is Bodies for some items, of which none is named twice.
func (s *Shelf) bodiesOf(items []store.Index) (bodies []store.Body) {
	for _, i := range items {
		for _, r := range s.Records[i] {
			if b, _ := s.Store.Body(i, r.version); b.Role != store.Copy && b.Role != store.Replaced && !s.Store.IsChunk(i) && !s.AtBases(b) {
				bodies = append(bodies, s.weighed(b))
			}
		}
	}
	slices.SortStableFunc(bodies, bySize)
	return bodies
}

// relisted returns Bodies with those of some items as they are now.
func (s *Shelf) relisted(changed sparse.Set) []store.Body {
	var items []store.Index
	for i := range changed.All {
		items = append(items, store.Index(i))
	}
	added := s.bodiesOf(items)
	merged := make([]store.Body, 0, len(s.kept)+len(added))
	for _, b := range s.kept {
		for ; len(added) > 0 && bySize(added[0], b) < 0; added = added[1:] {
			merged = append(merged, added[0])
		}
		if !changed.Has(int(b.Index)) {
			merged = append(merged, b)
		}
	}
	return append(merged, added...)
}

func (s *spread) wordOf(id item.DeviceID) word {
	_, disk, _, _ := s.Host.Word(id)
	_, lostAt := s.Host.Starts(id)
	return word{s.neighbours.standing(id), s.isAway(id), s.neighbours.told[id].low, disk, lostAt, s.Host.RevokedAt(id)}
}

// widenView has a review look at all bodies, if anything has happened that may concern them.
func (s *spread) widenView() {
	w := &s.shelf.watch
	for _, m := range s.pleas.asked {
		w.add(m.Index)
	}
	around := surroundings{len(s.members) > 0, len(s.strangers) > 0}
	w.whole, w.around = w.whole || around != w.around || s.handover.running(), around
	for id, was := range w.words {
		w.whole = w.whole || s.wordOf(id) != was
	}
}

// isSafe reports whether a body can at most come to need a top-up, for as long as it and the word of its holders stay the same.
// A new version has steps that only wait for their time.
func (s *spread) isSafe(b store.Body) bool {
	isNew := s.Now < s.Store.Entry(b.Index).SavedAt+RepairWithin && !s.isBacklog(b)
	return s.shelf.current(b) && !isNew && b.Partner != 0 && b.Partner != s.Self &&
		s.neighbours.standing(s.Self) == aim.Sound && s.partner(b).Standing == aim.Sound && !s.neighbours.told[b.Partner].low &&
		!slices.ContainsFunc(s.shelf.fellows.all(b), func(f fellow) bool { return f.lostAt != 0 })
}

// narrowView chooses the bodies for the next review, given the jobs of this one. Top-ups that cannot begin make way for the others.
func (s *spread) narrowView(jobs []job, channel Channel) {
	w, seen := &s.shelf.watch, s.shelf.inView()
	s.Counters["bodies_reviewed"] += uint64(len(seen))
	if w.clear(); w.whole {
		w.topUps, w.words = nil, nil
	}
	if w.whole = !s.shelf.isLarge(); w.whole {
		return
	}
	s.follow(s.Self)
	for _, b := range seen {
		if !s.isSafe(b) {
			w.add(b.Index)
		}
		s.follow(s.Store.Entry(b.Index).OwnerID)
		s.follow(b.Partner)
		for _, f := range s.shelf.fellows.all(b) {
			s.follow(f.id)
		}
	}
	unsafe := len(w.items)
	for _, j := range jobs {
		_, resting := s.resting[s.attemptAt(j.Body, j.Need)]
		if len(w.items) < unsafe+topUpsInView && !resting && !s.waits(j, channel) {
			w.add(j.Index)
		} else if !w.listed.Has(int(j.Index)) {
			w.topUps = append(w.topUps, j.Index)
		}
	}
	for ; len(w.topUps) > 0 && len(w.items) < unsafe+topUpsInView; w.topUps = w.topUps[1:] {
		w.add(w.topUps[0])
	}
}

// follow notes the word of a device, unless that is done. What has been noted must stand until all bodies have been judged by a later one.
func (s *spread) follow(id item.DeviceID) {
	w := &s.shelf.watch
	if w.words == nil {
		w.words = map[item.DeviceID]word{}
	}
	if _, followed := w.words[id]; !followed && id != 0 {
		w.words[id] = s.wordOf(id)
	}
}
