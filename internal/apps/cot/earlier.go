package cot

import (
	"slices"
	"strings"
	"time"
)

// Items of releases up to 8756eff2 keep the meaning that they had there. Nothing new is written in these forms.

// earlierLatestMark is latestMark in those releases, for which it was enough that the ages did not contradict the clocks.
const earlierLatestMark = "!"

// traced returns the words that such a word was written over, as far as its type has them. It replaces what they replaced.
// Each is CLIENTID.DATED.MADE.CAME.EARLIER in base 36, where ID is the start of its id, and EARLIER is in seconds.
func (w Word) traced() (words []Word) {
	const fields = 5
	for f := range slices.Chunk(strings.Split(w.traces, "."), fields) {
		if len(f) == fields && len(f[0]) >= codeBytes {
			dated := number(f[1])
			words = append(words, Word{
				client: f[0][:codeBytes], id: f[0][codeBytes:], mark: earlierLatestMark,
				dated: time.UnixMilli(dated), made: time.UnixMilli(dated + number(f[2])), came: time.UnixMilli(dated + number(f[3])),
				born: w.born.Add(-time.Duration(number(f[4])) * time.Second),
			})
		}
	}
	return words
}

// replacesByTrace spares a word that may have named the traced one.
func (w Word) replacesByTrace(old Word) bool {
	return w.traces != "" && slices.ContainsFunc(w.traced(), func(t Word) bool {
		return t.dated.After(old.dated) && t.FollowsOwn(old) && !slices.ContainsFunc(old.seen, func(id string) bool { return strings.HasPrefix(id, t.id) })
	})
}
