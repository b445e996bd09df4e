package tak

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/cairn/internal/cot"
)

// Programs and commands write and delete items without saying what they replace. Here the server says it for them.

// keepReplaced stores a deletion where a word would come back, since a deleted item no longer says what it has replaced.
func (s *Server) keepReplaced(ctx context.Context, rest record) error {
	if !rest.word.IsRemoved() || rest.entry == nil {
		return nil
	}
	all := s.shared.records(rest.key())
	others := slices.DeleteFunc(slices.Clone(all), func(r record) bool { return r.word.IsRemoved() })
	if !slices.ContainsFunc(others.standing(), func(r record) bool { return r.word.Kind != cot.Ending && cot.IsReplaced(r.word, []cot.Word{rest.word}) }) {
		return nil
	}
	deletion, words := rest.entry.Clone(), all.words()
	deletion.SetMoment("time", all.lastTime().Add(time.Millisecond))
	isGone := func(old cot.Word) bool {
		return old.IsRemoved() || cot.IsReplaced(old, []cot.Word{rest.word}) || cot.IsSettled(old, words)
	}
	word := cot.WordOf(deletion, s.self, "")
	if rest.word.Owner == s.self {
		word = word.Named(rest.word.Name)
	}
	return s.write(ctx, entryOf(deletion, inFreeItem(word, words, isGone).Replacing(words, isGone), 0))
}

// keepOthersReplaced stands in for an owner that runs without a TAK server.
func (s *Server) keepOthersReplaced(ctx context.Context) error {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	for id, at := range s.removed {
		if time.Since(at) < grace {
			continue
		}
		if err := s.keepReplaced(ctx, s.shared.item(id)); err != nil {
			return err
		}
		delete(s.removed, id)
	}
	return nil
}

// spareUnseen is for a word that has just become known. An own item that names nothing would replace it by its time alone,
// though its writer cannot have seen it. So that item is stored again, with the names of the others that it replaces.
func (s *Server) spareUnseen(ctx context.Context, heard record) (failed error) {
	all := s.shared.records(heard.key())
	words := all.words()
	for _, own := range all {
		replaces := func(old cot.Word) bool { return cot.IsReplaced(old, []cot.Word{own.word}) }
		if own.word.Owner != s.self || own.word.IsDescribed() || !own.isHere() || time.Since(own.entry.made) < ageError ||
			!replaces(heard.word) || heard.word.AddsNothingTo(own.word) || cot.IsReplaced(own.word, words) {
			continue
		}
		word := cot.WordOf(own.entry.event, s.self, "").Named(own.word.Name)
		word = word.Replacing(words, func(old cot.Word) bool { return replaces(old) && !old.Is(heard.word) })
		failed = errors.Join(failed, s.write(ctx, entryOf(own.entry.event, word, time.Since(own.entry.made))))
	}
	return failed
}
