package tak

import (
	"bytes"
	"cmp"
	"slices"
	"time"
	"unicode"

	"example.com/cairn/internal/apps/cot"
)

// A program that connects for each event and never reports itself sends the same bytes as so many programs with one event each.
// So none of its words replaces another. They all stay as a dispute, and what is here bounds the cost of that.
const (
	// maxFeedWords is how many differing words on one subject a device keeps of clients that nothing tells apart.
	maxFeedWords = 8
	// feedNoticeEvery keeps such a feed's updates from drowning the crew's chat.
	feedNoticeEvery = 10 * time.Minute
)

// beyondRoom returns the word that has to give way to a new one of such a client, if any does.
// That is the one most like the new word, so that a feed pushes out its own. Of two alike it is the older, and an emergency goes last.
func (all records) beyondRoom(e event, word cot.Word, knew func(cot.Word) bool) []cot.Word {
	kept := slices.DeleteFunc(slices.Clone(all), func(r record) bool {
		return r.word.Owner != word.Owner || !word.CameTheWayOf(r.word) || !r.isHere() || knew(r.word)
	})
	if len(kept) < maxFeedWords {
		return nil
	}
	terms := termsOf(e)
	worth := func(r record) (differing int) {
		if r.word.Kind == cot.Emergency && word.Kind != cot.Emergency {
			differing = 2 * cot.MaxStoredBytes
		}
		its := termsOf(r.entry.event)
		for _, pair := range [][2]map[string]bool{{its, terms}, {terms, its}} {
			for term := range pair[0] {
				if !pair[1][term] {
					differing++
				}
			}
		}
		return differing
	}
	return []cot.Word{slices.MinFunc(kept, func(a, b record) int { return cmp.Or(worth(a)-worth(b), a.word.At.Compare(b.word.At)) }).word}
}

// termsOf returns the words in an event's text. It leaves out numbers, which are what a feed changes.
func termsOf(e event) map[string]bool {
	terms := map[string]bool{}
	for term := range bytes.FieldsFuncSeq(e.Bytes(), func(r rune) bool { return !unicode.IsLetter(r) }) {
		terms[string(term)] = true
	}
	return terms
}

// isOfOneFeed reports whether a dispute may be no more than one such program's updates.
func (v view) isOfOneFeed() bool {
	return len(v.standing) > 1 && !slices.ContainsFunc(v.standing, func(r record) bool {
		return r.word.Kind != v.standing[0].word.Kind || !v.standing[0].word.CameTheWayOf(r.word)
	})
}
