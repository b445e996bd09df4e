package api

import (
	"context"
	"slices"

	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/model/item"
)

// furtherOf is for an event that replaces more words than its type can name. It returns what queues its further items,
// which does nothing unless the event has been saved or queued by then. That takes the name of an item that has been set aside meanwhile.
func (s *Server) furtherOf(r request, write core.WriteRequest) (queue func(aside string)) {
	self, given := s.device.Identity().Device, item.MediaType(write.Type)
	e, isNew := newEventOf(r, &write)
	if !isNew || cot.Listed(self, write.Name, given, 0, 0).IsDescribed() {
		return func(string) {}
	}
	// Whatever comes while the write waits is nothing that it has seen.
	words, isLate := s.wordsAbout(e, write.Name), s.isLate(&write)
	over := s.conditionsOn(words)
	return func(aside string) {
		for _, word := range cot.FurtherOfStamped(e, self, write.Name, given, words, isLate, []string{aside}) {
			further := core.WriteRequest{Name: word.Name, Type: word.Type(), Body: write.Body, Place: write.Place, Subject: write.Name, Seen: over[word.Name]}
			further.IfAbsent = further.Seen == nil
			if s.makeKey(&further); item.MediaType(s.lastType(write.Name)) == given {
				_, _, _ = s.outbox.Write(context.Background(), further) // without it, the words that are left show as a dispute
			}
		}
	}
}

// removalOfFurther is for the deletion of an event. It returns what deletes its copies in further items,
// which does nothing unless the deletion has been saved or queued by then.
func (s *Server) removalOfFurther(deletion core.WriteRequest) (remove func()) {
	if !deletion.Delete || deletion.EvenIfUnknown || !isEvent(core.Listed{Name: deletion.Name, Type: deletion.Type}) {
		return func() {}
	}
	self, words := s.device.Identity().Device, s.wordsBeside(deletion.Name)
	stands := func(w cot.Word) bool { return w.Owner == self && w.Name == deletion.Name && !w.IsRemoved() }
	rests := cot.Listed(self, deletion.Name, item.MediaType(deletion.Type), 0, 0).Removed().RestsOfCopies(words)
	// Without its body, the type may be that of a word which has been set aside.
	if _, _, _, err := s.lastEvent(&deletion); rests == nil || err != nil && slices.ContainsFunc(words, stands) {
		return func() {}
	}
	over := s.conditionsOn(words)
	return func() {
		if slices.ContainsFunc(s.wordsBeside(deletion.Name), stands) {
			return
		}
		s.discardFurtherOfDropped(deletion.Name)
		if s.device.Entry(self, deletion.Name).Version == 0 { // it only takes back a first write, which then replaces nothing
			return
		}
		for _, rest := range rests {
			further := core.WriteRequest{Name: rest.Name, Type: rest.Type(), Delete: true, EvenIfUnknown: true, Subject: deletion.Name, Seen: over[rest.Name]}
			further.Wait = max(deletion.Arrived+deletion.Wait-s.device.Time(), 0)
			s.makeKey(&further)
			_, _, _ = s.outbox.Write(context.Background(), further) // without it, the copy is still shown nowhere
		}
	}
}

// discardFurtherOfDropped keeps the further items of puts that a deletion has dropped from staying in the outbox as refused.
func (s *Server) discardFurtherOfDropped(name string) {
	queued := s.outbox.List()
	if slices.ContainsFunc(queued, func(e outbox.Entry) bool { return e.Write.Name == name && !e.Write.Delete && !e.Refused() }) {
		return
	}
	for _, entry := range queued {
		if entry.Write.Subject == name && !entry.Write.Delete && schema.FirstEventName(entry.Write.Name) == schema.FirstEventName(name) {
			_, _, _ = s.outbox.Discard(entry.ID) // it may have left by now
		}
	}
}

// discardFurtherOfDeletion does the same for a deletion that has been discarded. Its own are those before the item's next write.
func (s *Server) discardFurtherOfDeletion(discarded outbox.Entry) {
	for _, entry := range s.outbox.List() {
		switch {
		case entry.ID < discarded.ID:
		case !discarded.Write.Delete || entry.Write.Name == discarded.Write.Name:
			return
		case entry.Write.Delete && entry.Write.Subject == discarded.Write.Name && schema.FirstEventName(entry.Write.Name) == schema.FirstEventName(discarded.Write.Name):
			_, _, _ = s.outbox.Discard(entry.ID) // it may have left by now
		}
	}
}

// conditionsOn returns, for each own item among the words, a condition that only what it has now meets.
func (s *Server) conditionsOn(words []cot.Word) map[string]*writing.Seen {
	self, queued, over := s.device.Identity().Device, s.outbox.List(), map[string]*writing.Seen{}
	for _, w := range words {
		if w.Owner == self {
			over[w.Name] = &writing.Seen{Versions: []item.Version{s.device.Entry(self, w.Name).Version}, OnlyNow: true}
		}
	}
	for _, entry := range queued {
		if seen := over[entry.Write.Name]; seen != nil {
			seen.Keys = append(seen.Keys, entry.Write.IdempotencyKey)
		}
	}
	return over
}
