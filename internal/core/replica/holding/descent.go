package holding

import (
	"time"

	"example.com/cairn/internal/core/replica/holding/life"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// A body that is outranked is set aside as displaced unless a commit follows it, since that loses nothing. But a holder
// that may only lack that commit first asks its neighbours for it, and only then tells readers.

const (
	// evidenceWait is how long it holds the notice back.
	evidenceWait = 10 * time.Second
	// evidenceEvery is how often it asks after that, so that a new neighbour settles it within a minute.
	evidenceEvery = 30 * time.Second
)

// descent is a holder's search for a commit that follows a body. It is zero if there is none.
type descent struct {
	sought            bool
	found             bool // while the body was pending, and so could not go
	quietUntil, askAt time.Duration
}

// placeBelow takes a version that is not the highest: a displaced one, or a write that news has overtaken on its way to the disk.
func (s *Shelf) placeBelow(b store.Body, sealed *item.Sealed) error {
	overtaken := s.StateOf(b.Index, b.Version) == life.Pending && !s.Owns(b.Index)
	event := life.PlaceBelow
	if s.StateOf(b.Index, b.Version) == life.Pinned && !s.Owns(b.Index) {
		event = life.Place // the news may be false, so only a commit sets a backup aside
	}
	if err := s.Move(b, event, sealed); err != nil {
		return err
	}
	if s.record(b).descent.found {
		return s.Apply(b, history.Spent)
	}
	if t := s.Store.Tombstone(b.Index); t != nil && !s.Owns(b.Index) {
		return s.sortOut(b.Index, &t.Commit)
	}
	if held, _ := s.Store.Held(b.Index); overtaken && held.Version < b.Version {
		s.seekEvidence(b)
	}
	return s.sortOut(b.Index, nil)
}

// pendingOf returns another owner's writes of an item that the card has yet to pin.
func (s *Shelf) pendingOf(i store.Index) (pending []store.Body) {
	for _, r := range s.Records[i] {
		if b, _ := s.Store.Body(i, r.version); b.Role == store.Pending && !s.Owns(i) {
			pending = append(pending, b)
		}
	}
	return pending
}

// notePassed marks those that a saved commit outlives. A slow or failing card may pin them only when no such commit is at hand.
func (s *Shelf) notePassed(i store.Index, c *item.Commit) {
	for _, b := range s.pendingOf(i) {
		if old := s.Commit(b); old != nil && history.Outlives(c, old, s.Host.Flags) {
			s.record(b).descent.found = true
		}
	}
}

func (s *Shelf) seekEvidence(b store.Body) {
	if d := &s.record(b).descent; !d.sought {
		*d = descent{sought: true, quietUntil: s.Now + evidenceWait, askAt: s.Now}
		s.reviewBy(s.Now)
	}
}

func (s *Shelf) awaitsEvidence(b store.Body) bool {
	return s.isDisplaced(b) && s.record(b).descent.sought && s.Now < s.record(b).descent.quietUntil
}

func (s *Shelf) askForEvidence(displaced []store.Body) {
	w, asked := Message(opAskWitness, Anyone, 0), 0
	for _, b := range displaced {
		if d := &s.record(b).descent; d.sought && s.Now >= d.askAt && asked < claimsPerMessage && s.Commit(b) != nil {
			writeQuestion(&w, s.KeyOf(b.Index), s.Commit(b))
			if asked++; !s.awaitsEvidence(b) {
				d.askAt = s.After(evidenceEvery)
			}
		}
	}
	if asked > 0 {
		s.broadcast(w)
	}
}
