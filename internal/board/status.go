package board

import (
	"regexp"
	"slices"
	"strings"

	"example.com/cairn/internal/api/schema"
)

// cancelled ends a record, but is no step onward: it takes back all that was said.
const cancelled = "cancelled"

var (
	// repeatMark is what the page adds to a label that its device has used before.
	repeatMark = regexp.MustCompile(` \(\d+\)$`)
	overInType = regexp.MustCompile(`;\s*over=(\w+)\s*(;|$)`)
)

func statusWord(label string) string {
	return strings.ToLower(strings.TrimSpace(repeatMark.ReplaceAllString(label, "")))
}

// word is a claim, with the furthest status that its writer saw and meant to take back.
type word struct {
	schema.Claim
	over string
}

// Judge gives a record its status. first is the record's own word, and thread its follow-ups, the newest first.
//
// The newest word counts. But crews that are apart cannot see each other's, so a step back may be a correction or only late news.
// It is a correction if it names the status that it takes back. Otherwise both are shown, and the status is the one that leaves more to do.
func Judge(r *schema.Record, kind schema.Kind, first schema.Claim, thread []schema.FollowUp) {
	rank := func(status string) int { return slices.Index(kind.Statuses, status) }
	var words []word
	for _, f := range thread {
		if w, saved := wordOf(f); saved && f.Counts && rank(w.Status) >= 0 {
			words = append(words, w)
		}
	}
	// An age that is only a lower bound does not show that the rest are older.
	newest := min(len(words), 1)
	for newest < len(words) && words[newest-1].AgeAtLeast {
		newest++
	}
	// The record's own word is the oldest even after an edit, or mending a slip in it would bring its victim back.
	words = append(words, word{Claim: first})
	present := slices.MinFunc(words[:max(newest, 1)], func(a, b word) int { return rank(a.Status) - rank(b.Status) })
	if present.Status == cancelled {
		present = unseenByCancellation(words[:len(words)-1], rank, present)
	}
	r.Present, r.Disputes = present.Claim, []schema.Claim{}
	r.Open = rank(present.Status) < kind.Open
	settled := rank(present.Status)
	for _, w := range words {
		if rank(w.Status) > settled {
			r.Disputes = append(r.Disputes, w.Claim)
		}
		settled = max(settled, rank(w.over))
	}
	r.Furthest = slices.MaxFunc(append([]schema.Claim{r.Present}, r.Disputes...), func(a, b schema.Claim) int { return rank(a.Status) - rank(b.Status) }).Status
}

// Outlasts reports whether a judged record stays on the board though its owner has deleted it.
//
// An owner can take back only its own words. If another device has given a status, the record stays until its kind's
// last one, and the deletion is a dispute for as long as there is something to do.
func Outlasts(r *schema.Record, kind schema.Kind, deletion schema.Claim, thread []schema.FollowUp) bool {
	if deletion.Status = schema.ReasonDeleted; r.Open {
		r.Disputes = append(r.Disputes, deletion)
	}
	return r.Present.Status != kind.Statuses[len(kind.Statuses)-1] && slices.ContainsFunc(thread, func(f schema.FollowUp) bool {
		w, stands := wordOf(f)
		return stands && w.By != deletion.By && slices.Contains(kind.Statuses, w.Status)
	})
}

// unseenByCancellation returns the newest follow-up that has got somewhere and that no later one names, or else the cancellation.
// A crew that calls a report false must not hide that another has found the victim meanwhile.
func unseenByCancellation(followUps []word, rank func(string) int, cancellation word) word {
	seen := 0
	for _, w := range followUps {
		if w.Status != cancelled && rank(w.Status) > seen {
			return w
		}
		seen = max(seen, rank(w.over))
	}
	return cancellation
}

func wordOf(f schema.FollowUp) (w word, stands bool) {
	w.Status, w.BeforeEdit = statusWord(f.Label), f.Subject != schema.SubjectCurrent
	var contentType string
	if it := f.Item; it != nil {
		w.By, w.AgeMs, w.AgeAtLeast, w.AgeGuessed, contentType, stands = it.Owner, it.AgeMs, it.AgeAtLeast, it.AgeGuessed, it.Type, !it.Deleted
		w.Revoked = it.Revoked
		if it.SameAs != nil {
			w.AgeMs += it.SameAs.EarlierMs
		}
	} else {
		q := f.Queued
		w.By, w.AgeMs, w.AgeAtLeast, w.AgeGuessed, contentType, w.Waiting = q.Owner, q.AgeMs, q.AgeAtLeast, q.AgeGuessed, q.Type, true
		stands = !q.Delete && q.State == schema.StateWaiting
	}
	if found := overInType.FindStringSubmatch(contentType); found != nil {
		w.over = found[1]
	}
	return w, stands
}

// TakenBack returns the furthest of over and the statuses that a device's follow-ups with this label take back, or "".
// A follow-up that replaces those must name it, or the disputes that they settled would come back.
func TakenBack(kind schema.Kind, thread []schema.FollowUp, device, label, over string) string {
	for _, f := range thread {
		if w, stands := wordOf(f); stands && f.Counts && w.By == device && f.Label == label && slices.Index(kind.Statuses, w.over) > slices.Index(kind.Statuses, over) {
			over = w.over
		}
	}
	return over
}
