package board

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// word is a follow-up that gives a status.
type word struct {
	schema.Claim
	follow schema.FollowUp
	rank   int           // of its status among its kind's
	over   int           // the rank of the furthest status that its writer meant to take back, or -1
	first  uint64        // the version that it was first saved as, or 0 in the outbox
	mended time.Duration // how long after it was first said its note was last edited
	guess  int64         // the AgeGuess of its whole age
	// unsureMs is the part of its age that was signed when it was said again, with no word of a guess. Some releases left that out.
	unsureMs int64
	// sinceMs is how long after the version that it is about it was said, as its writer has signed. That version is 0 if it does not say.
	sinceMs int64
	about   item.Version
	// saw has the names of the words that its writer had seen. It is nil if the follow-up does not say.
	saw []string
	// savedName is how other words name it. Without a version it has only its waitingName, which its own device alone can use.
	savedName, waitingName string
}

func (w word) name() string { return cmp.Or(w.savedName, w.waitingName) }

// wordsOf returns the words that count for a record, in the order of its thread.
func wordsOf(kind schema.Kind, thread []schema.FollowUp) (words []word) {
	for _, f := range thread {
		if w, stands := wordOf(kind, f); stands && f.Counts && w.rank >= 0 && !isReplaced(f, thread) {
			words = append(words, w)
		}
	}
	return words
}

// isReplaced reports whether a later write of a follow-up, or its deletion, waits in the outbox.
func isReplaced(f schema.FollowUp, thread []schema.FollowUp) bool {
	return slices.ContainsFunc(thread, func(other schema.FollowUp) bool {
		q := other.Queued
		if q == nil || q.State != schema.StateWaiting || item.Look(other.Label) != item.Look(f.Label) {
			return false
		}
		return f.Item != nil && f.Item.Owner == q.Owner || f.Queued != nil && f.Queued.ID < q.ID
	})
}

func wordOf(kind schema.Kind, f schema.FollowUp) (w word, stands bool) {
	w.follow, w.Status, w.BeforeEdit = f, schema.StatusWord(f.Label), f.Subject != schema.SubjectCurrent
	var contentType string
	if it := f.Item; it != nil {
		w.By, w.AgeMs, w.AgeAtLeast, w.AgeGuessed, contentType, stands = it.Owner, it.AgeMs, it.AgeAtLeast, it.AgeGuessed, it.Type, !it.Deleted
		w.Revoked, w.first, w.guess = it.Revoked, it.Version, it.AgeGuess
		if it.SameAs != nil {
			w.AgeMs, w.first = w.AgeMs+it.SameAs.EarlierMs, it.SameAs.Version
			w.guess, w.AgeGuessed, w.AgeAtLeast = w.guess+it.EarlierGuess.Amount, w.AgeGuessed || it.EarlierGuess.Guessed, w.AgeAtLeast || it.EarlierGuess.AtLeast
			if it.EarlierGuess == (schema.Guess{}) {
				w.unsureMs = it.SameAs.EarlierMs
			}
		}
	} else {
		q := f.Queued
		w.By, w.AgeMs, w.AgeAtLeast, w.AgeGuessed, contentType, w.Waiting = q.Owner, q.AgeMs, q.AgeAtLeast, q.AgeGuessed, q.Type, true
		stands = !q.Delete && q.State == schema.StateWaiting
		if q.SameAs != nil {
			w.AgeMs, w.first = w.AgeMs+q.SameAs.EarlierMs, q.SameAs.Version
		}
	}
	over, _ := item.Parameter(contentType, "over")
	saw, says := item.Parameter(contentType, "saw")
	w.rank, w.over = slices.Index(kind.Statuses, w.Status), slices.Index(kind.Statuses, over)
	if says {
		w.saw = strings.Split(saw, sawSeparator)
		w.mended, _ = cutMended(saw)
	}
	if f.Item != nil && f.Item.SinceAboutMs != nil && !IsMended(saw) {
		w.sinceMs = *f.Item.SinceAboutMs
		w.about, _ = item.About(contentType)
	}
	// The owner is left out, since another device may restore it. A version has 20 random bits.
	if w.waitingName = shortName(w.By, f.Label, over, saw); w.first != 0 {
		w.savedName = shortName(w.Status, w.first)
	}
	return w, stands
}

// shortName has 24 bits, since it only tells one record's follow-ups apart, and a content type has little room.
func shortName(parts ...any) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", parts))
	return base64.RawURLEncoding.EncodeToString(sum[:3])
}

const (
	sawSeparator = "."
	// sawNothing stands for an empty list, which a content type cannot hold.
	sawNothing = "0"
	// sawFurther among the names keeps a word a step back, whatever becomes of the status that it went back from.
	sawFurther = "further"
	// sawNoBody among them says that the word takes nothing back from the record's body, as when its writer had not read that.
	sawNoBody = "blind"
	// mostNames fit in the type of an urgent text, beside the longest status to take back.
	mostNames = 15
)
