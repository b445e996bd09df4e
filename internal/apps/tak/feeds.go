package tak

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/apps/cot"
)

// A program that connects for each event and never reports itself sends the same bytes as so many programs with one event each.
// So none of its words replaces another. They all stay as a dispute, and what is here bounds the cost of that.
const (
	// maxFeedWords is how many words on one subject a device keeps of clients that nothing tells apart, if they differ only in numbers.
	maxFeedWords = 8
	// maxFeedTexts is how many of one kind it keeps if their texts differ.
	maxFeedTexts = 32
	// feedNoticeEvery keeps such a feed's updates from drowning the crew's chat.
	feedNoticeEvery = 10 * time.Minute
)

// replacedPrefix starts the names of the logs of the words that have left the map without proof that anybody had seen them.
const replacedPrefix = "tak-replaced/"

// logReplaced takes one write, however many copies the words have. A device that cannot store them must still take what replaces them.
func (s *Server) logReplaced(ctx context.Context, words []*entry) {
	var quotes []string
	isQuoted := map[string]bool{}
	for _, e := range words {
		if !isQuoted[e.word.Says] {
			isQuoted[e.word.Says], quotes = true, append(quotes, fmt.Sprintf("This word from %q has been replaced: %s", e.word.Owner, e.Bytes()))
		}
	}
	if quotes == nil {
		return
	}
	text := strings.Join(quotes, "\n") // they are only quoted, or a map would draw the log
	if _, err := s.appendTo(ctx, &s.replaced, replacedPrefix, notice(rand.Text(), text)); err != nil {
		s.report(ctx, fmt.Errorf("%.4000q is in no log: %w", text, err))
	}
}

// makeRoom returns the word that has to leave the map for a new one of such a client, if any does.
// That is the oldest reading of the text that has the most, so that a gauge pushes out no warning, or else the oldest of its kind.
func (all records) makeRoom(e event, word cot.Word, knew func(cot.Word) bool) []cot.Word {
	kept := slices.DeleteFunc(slices.Clone(all), func(r record) bool { return !r.isOfFeedOf(word) || knew(r.word) })
	if len(kept) < maxFeedWords {
		return nil
	}
	readings, textOf := map[string]int{withoutNumbers(e): 1}, map[itemID]string{}
	here := slices.DeleteFunc(slices.Clone(kept), func(r record) bool { return !r.isHere() })
	for _, r := range here {
		textOf[idOf(r.word)] = withoutNumbers(r.entry.event)
		readings[textOf[idOf(r.word)]]++
	}
	count := func(r record) int { return readings[textOf[idOf(r.word)]] }
	slices.SortFunc(here, func(a, b record) int { return cmp.Or(count(b)-count(a), a.word.At.Compare(b.word.At)) })
	// Each kind counts apart, so that no markers push out an emergency.
	isOtherKind := func(r record) bool { return r.word.Kind != word.Kind }
	if len(here) > 0 && count(here[0]) == 1 {
		if here = slices.DeleteFunc(here, isOtherKind); len(slices.DeleteFunc(kept, isOtherKind)) < maxFeedTexts {
			return nil
		}
	}
	return here[:min(len(here), 1)].words()
}

func (r record) isOfFeedOf(word cot.Word) bool {
	return r.word.Owner == word.Owner && word.CameTheWayOf(r.word)
}

var numbers = regexp.MustCompile(`-?[0-9][0-9.]*`)

func withoutNumbers(e event) string { return string(numbers.ReplaceAll(e.Bytes(), []byte("0"))) }

// fullFeed returns the device at which a feed's words may have given way, or "". It goes by the items, so the clients of all devices are told.
func (v view) fullFeed() (device string) {
	for _, r := range v.standing {
		if len(slices.DeleteFunc(slices.Clone(v.all), func(other record) bool { return !other.isOfFeedOf(r.word) })) >= maxFeedWords {
			return r.word.Owner
		}
	}
	return ""
}

// isOfOneFeed reports whether a dispute may be no more than one such program's updates.
func (v view) isOfOneFeed() bool {
	return len(v.standing) > 1 && !slices.ContainsFunc(v.standing, func(r record) bool {
		return r.word.Kind != v.standing[0].word.Kind || !v.standing[0].word.CameTheWayOf(r.word)
	})
}
