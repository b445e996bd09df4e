package tak

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// A program that connects for each event and never reports itself sends the same bytes as so many programs with one event each.
// So none of its words replaces another. They all stay as a dispute, and what is here bounds the cost of that.
const (
	// maxFeedWords is how many words on one subject a device keeps of clients that nothing tells apart, if they differ only in numbers.
	maxFeedWords = 8
	// maxFeedTexts is how many of one kind it takes if their texts differ. None of those ever gives way, so the next is refused.
	maxFeedTexts = 32
	// feedNoticeEvery keeps such a feed's updates from drowning the crew's chat.
	feedNoticeEvery = 10 * time.Minute
)

var errFeedIsFull = fmt.Errorf("it has %d differing words from programs that have not reported themselves. Report yourself first, or have a client edit it", maxFeedTexts)

// makeRoom returns the word that has to give way to a new one of such a client, if any does.
// That is the oldest reading of the text that has the most, so the last of each text stays.
func (all records) makeRoom(e event, word cot.Word, knew func(cot.Word) bool) ([]cot.Word, error) {
	kept := slices.DeleteFunc(slices.Clone(all), func(r record) bool { return !r.isOfFeedOf(word) || knew(r.word) })
	if len(kept) < maxFeedWords {
		return nil, nil
	}
	readings, textOf := map[string]int{withoutNumbers(e): 1}, map[itemID]string{}
	here := slices.DeleteFunc(slices.Clone(kept), func(r record) bool { return !r.isHere() })
	for _, r := range here {
		textOf[idOf(r.word)] = withoutNumbers(r.entry.event)
		readings[textOf[idOf(r.word)]]++
	}
	count := func(r record) int { return readings[textOf[idOf(r.word)]] }
	slices.SortFunc(here, func(a, b record) int { return cmp.Or(count(b)-count(a), a.word.At.Compare(b.word.At)) })
	switch {
	case len(here) > 0 && count(here[0]) > 1:
		return []cot.Word{here[0].word}, nil
	case kept.leaveNoRoomFor(word):
		return nil, errFeedIsFull
	}
	return nil, nil
}

func (r record) isOfFeedOf(word cot.Word) bool {
	return r.word.Owner == word.Owner && word.CameTheWayOf(r.word)
}

// leaveNoRoomFor counts each kind apart, so that no markers keep out an emergency.
func (all records) leaveNoRoomFor(word cot.Word) bool {
	return len(all) >= maxFeedTexts && len(slices.DeleteFunc(slices.Clone(all), func(r record) bool { return !r.isOfFeedOf(word) || r.word.Kind != word.Kind })) >= maxFeedTexts
}

var numbers = regexp.MustCompile(`-?[0-9][0-9.]*`)

func withoutNumbers(e event) string { return string(numbers.ReplaceAll(e.Bytes(), []byte("0"))) }

// fullFeed returns the device that refuses a feed's further texts, or "". It goes by the items, so the clients of all devices are told.
func (v view) fullFeed() (device string) {
	if at := slices.IndexFunc(v.standing, func(r record) bool { return v.standing.leaveNoRoomFor(r.word) }); at >= 0 {
		return v.standing[at].word.Owner
	}
	return ""
}

// isOfOneFeed reports whether a dispute may be no more than one such program's updates.
func (v view) isOfOneFeed() bool {
	return len(v.standing) > 1 && !slices.ContainsFunc(v.standing, func(r record) bool {
		return r.word.Kind != v.standing[0].word.Kind || !v.standing[0].word.CameTheWayOf(r.word)
	})
}
