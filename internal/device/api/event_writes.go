package api

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

// promptRepeat is how soon after its first try a repeat finds the device as that did, as far as ages can tell.
const promptRepeat = 2 * time.Second

// Programs and commands write and delete TAK events without saying what those replace. Their device says it, whether or not a TAK server runs.

// keepEventType gives a deletion the type of the event that it ends, so that what this has replaced stays replaced.
func (s *Server) keepEventType(deletion *core.WriteRequest) {
	last := core.Listed{Name: deletion.Name}
	if deletion.Restores != nil {
		last.Type = deletion.Restores.Type
	} else {
		last.Type = s.lastType(deletion.Name)
	}
	if given := item.MediaType(last.Type); isEvent(last) && cot.Listed("", last.Name, given, 0, 0).MayReplace() && item.CheckGivenType(given) == nil {
		if _, _, e, err := s.lastEvent(deletion); err == nil {
			given = cot.TypeOfRemoved(given, e)
		}
		if age, trust := s.ageOfLast(deletion.Name); deletion.Restores == nil {
			given = cot.TypeAfter(given, age, trust == history.Measured)
		}
		deletion.Type += given
	}
}

// checkRemoval refuses a deletion after which its event would stand as before. It has its type by now.
func (s *Server) checkRemoval(deletion *core.WriteRequest) error {
	if deletion.EvenIfUnknown || !isEvent(core.Listed{Name: deletion.Name, Type: deletion.Type}) || s.device.Waiting(deletion.IdempotencyKey).Saved != 0 {
		return nil
	}
	self, words := s.device.Identity().Device, s.wordsBeside(deletion.Name)
	own := slices.IndexFunc(words, func(w cot.Word) bool { return w.Owner == self && w.Name == deletion.Name && !w.IsRemoved() })
	if own < 0 {
		return nil
	}
	rest := cot.Listed(self, deletion.Name, item.MediaType(deletion.Type), 0, 0).Aged(0, true).Removed()
	if left := words[own].Outliving(words, rest); len(left) > 0 {
		return badRequest("Nothing changed: the event would still stand, as %q on the device %s. Remove that, or delete the event in a TAK client.", left[0].Name, left[0].Owner)
	}
	return nil
}

func (s *Server) stampEvent(r request, write *core.WriteRequest) {
	self := s.device.Identity().Device
	e, isNew := newEventOf(r, write)
	listed := cot.Listed(self, write.Name, write.Type, 0, 0)
	if !isNew || listed.Describes(e) {
		return
	}
	if listed.IsDescribed() { // it is the type of the event that was edited, which "cairn put" keeps
		write.Type = schema.EventTypeAt(e.Moment("time"))
	}
	write.Type = cot.Stamp(e, self, write.Name, item.WithoutSeen(item.ServedType(write.Type)), s.wordsAbout(e, write.Name), s.isLate(write))
}

// isLate reports whether words may have come since a write's first try. A repeat need not be dated, if the device has met that.
func (s *Server) isLate(write *core.WriteRequest) bool {
	met := s.device.Waiting(write.IdempotencyKey).MetAt
	return write.RepeatAfter > promptRepeat || met != 0 && write.Arrived-met > promptRepeat
}

// newEventOf passes over a write that repeats an earlier version, since that is the same word.
func newEventOf(r request, write *core.WriteRequest) (e cot.Event, isNew bool) {
	if write.Delete || !isEvent(core.Listed{Name: write.Name, Type: write.Type}) || r.Header.Get(schema.HeaderSameAs) != "" || write.Bytes() > cot.MaxStoredBytes {
		return e, false
	}
	e, err := cot.Parse(write.Body)
	return e, err == nil
}

// wordsAbout returns those on an event's subject, and those beside the name that a program has chosen for it.
func (s *Server) wordsAbout(e cot.Event, name string) []cot.Word {
	words := s.wordsBeside(name)
	if usual := cot.WordOf(e, "", "").Name; schema.EventForAll(usual) != schema.EventForAll(name) {
		words = append(words, s.wordsBeside(usual)...)
	}
	return words
}

// wordsBeside is eventsBeside as words, with those that wait in the outbox.
func (s *Server) wordsBeside(name string) (words []cot.Word) {
	self, waiting := s.device.Identity().Device, map[string]cot.Word{}
	// The outbox comes first: a write that has left it by now is in the catalog.
	for _, entry := range s.outbox.List() {
		w := entry.Write
		if entry.Refused() || schema.EventForAll(w.Name) != schema.EventForAll(name) {
			continue
		}
		waited, trust := entry.Waited(s.device)
		word := cot.Listed(self, w.Name, item.MediaType(w.Type), entry.Bytes, 0).Aged(waited, trust == history.Measured)
		if w.Delete {
			word = word.Removed()
		} else if e, err := cot.Parse(w.Body); err == nil {
			word = word.With(e)
		}
		waiting[w.Name] = word
	}
	for _, l := range s.eventsBeside(name) {
		if _, waits := waiting[l.Name]; !waits || l.Owner != self {
			words = append(words, s.wordOf(l, true))
		}
	}
	return slices.AppendSeq(words, maps.Values(waiting))
}
