package holding

import (
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding/life"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
)

// A body that is outranked is set aside as displaced unless it is known to have been seen, since that loses nothing.
// But a holder that lacks the evidence first seeks it, and only then tells readers.

const (
	// evidenceWait is how long it holds the notice back.
	evidenceWait = 10 * time.Second
	// evidenceEvery is how often it asks again, so that a new neighbour settles it within a minute.
	evidenceEvery = 30 * time.Second
)

// descent is what a holder has yet to learn of a body that it has set aside.
type descent struct {
	from              item.Version // whose past may or may not include the body; 0 if there is no doubt
	under             *item.Commit // the commit that was too short to tell, or nil if none was seen
	quietUntil, askAt time.Duration
}

// withDescent returns c with those of another owner's bodies added to its ancestry that it had
// no room to name, and that the item's list of writes shows in its past. It leaves c as it is.
func (s *Shelf) withDescent(c *item.Commit, bodies []store.Body) *item.Commit {
	if c == nil || len(c.Ancestry) < item.MaxAncestors || item.IDOf(c.Owner) == s.Self {
		return c
	}
	head, longer := *c, *c // c may keep a body in memory
	for _, b := range bodies {
		old, d := s.Commit(b), &s.record(b).descent
		if old == nil || old.Version >= c.Version || c.Follows(old) {
			continue
		}
		switch reached, known := walkDown(s.lists.Of[c.Key()], c.Parent, old.Version); {
		case !known && d.under == nil:
			s.seekEvidence(b, c.Parent, &head)
		case known && reached == old.Version:
			longer.Ancestry = append(slices.Clip(longer.Ancestry), item.Ancestor{Line: old.Line, Last: old.Version})
		case known:
			*d = descent{}
		}
	}
	return &longer
}

// walkDown returns the first of a version and its ancestors that is not above another, if the list goes that far.
func walkDown(list history.List, v, to item.Version) (_ item.Version, known bool) {
	for v > to {
		at, found := list.Search(v)
		if !found {
			return 0, false
		}
		v = list[at].Parent
	}
	return v, true
}

// placeBelow takes a version that is not the highest: a displaced one, or a write that news has overtaken on its way to the disk.
func (s *Shelf) placeBelow(b store.Body, sealed *item.Sealed) error {
	overtaken := s.StateOf(b.Index, b.Version) == life.Pending && !s.Owns(b.Index)
	if err := s.Move(b, life.PlaceBelow, sealed); err != nil {
		return err
	}
	// What a deletion keeps may be on its way to the owner, because that deletion is a repeat.
	if t := s.Store.Tombstone(b.Index); t != nil && !s.Owns(b.Index) && (overtaken || history.FateUnder(&t.Commit, b.Version) == history.Spent) {
		return s.sortOut(b.Index, &t.Commit)
	}
	if held, _ := s.Store.Held(b.Index); overtaken && held.Version < b.Version {
		s.seekEvidence(b, s.Store.Entry(b.Index).Version, nil)
	}
	return s.sortOut(b.Index, nil)
}

func (s *Shelf) seekEvidence(b store.Body, from item.Version, under *item.Commit) {
	s.record(b).descent = descent{from: from, under: under, quietUntil: s.Now + evidenceWait, askAt: s.Now}
	s.reviewBy(s.Now)
}

func (s *Shelf) awaitsEvidence(b store.Body) bool {
	return s.isDisplaced(b) && s.record(b).descent.from != 0 && s.Now < s.record(b).descent.quietUntil
}

// askForEvidence asks the neighbours for the list of writes that may clear a displaced body.
func (s *Shelf) askForEvidence(b store.Body) {
	if d := &s.record(b).descent; d.from != 0 && s.Now >= d.askAt {
		d.askAt = s.After(evidenceEvery)
		s.lists.Fill(Anyone, VersionID{s.KeyOf(b.Index), d.from}, func() { s.weighEvidence(s.idOf(b)) })
	}
}

// weighEvidence acts on that list. After a disk error the next request leads here again.
func (s *Shelf) weighEvidence(id VersionID) {
	b := s.Find(id)
	if !s.isDisplaced(b) {
		return
	}
	d := &s.record(b).descent
	switch reached, known := walkDown(s.lists.Of[id.Key], d.from, b.Version); {
	case !known:
	case reached != b.Version:
		*d = descent{}
	case d.under != nil:
		_ = s.sortOut(b.Index, d.under)
	default:
		_ = s.Apply(b, history.Replaced) // only a commit can tell that it need not be kept
	}
}
