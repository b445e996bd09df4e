package board

import (
	"slices"

	"example.com/cairn/internal/device/api/schema"
)

// cancelled ends a record, but is no step onward: it takes back all that was said.
const cancelled = "cancelled"

// Judge gives a record its status. own is the record's own word, and thread its follow-ups, the newest first.
//
// A word replaces those that its writer had seen. But crews that are apart cannot see each other's, so several may stand,
// and a step back may be a correction or only late news. It is a correction of the words that it has seen, up to the status that it takes back.
// Otherwise both are shown, and the status is the one that leaves more to do.
func Judge(r *schema.Record, kind schema.Kind, own schema.Claim, thread []schema.FollowUp) {
	rank := func(c schema.Claim) int { return slices.Index(kind.Statuses, c.Status) }
	o := newOrder(wordsOf(kind, thread)).below(rank(own))
	isUnread := own.Status == schema.StatusUnknown && Own(*r) != ""
	// The record's own word is the oldest even after an edit, or mending a slip in it would bring its victim back.
	r.Present, r.Disputes, r.Saw = own, []schema.Claim{}, o.names(isUnread)
	if w, found := o.safest(func(int) bool { return true }); found {
		r.Present = w.Claim
	}
	r.Waiting = own.Waiting || slices.ContainsFunc(thread, func(f schema.FollowUp) bool {
		return f.Queued != nil && f.Queued.State == schema.StateWaiting && (f.Counts || f.Queued.Delete) && kind.HasStatus(f.Label)
	})
	standing := make([]bool, len(o.words))
	for i := range standing {
		standing[i] = !o.isTakenBack(i)
	}
	ownStands := !o.isOwnTakenBack(rank(own))
	if r.Present.Status == cancelled { // a crew that calls a report false must not hide that another has found the victim
		if w, found := o.safest(func(i int) bool { return standing[i] && o.words[i].rank > 0 && o.words[i].Status != cancelled }); found {
			r.Present = w.Claim
		} else if ownStands && hasMovedOn(*r, kind, own.Status) {
			r.Present = own
		}
	}
	r.Open = rank(r.Present) < kind.Open
	for i, w := range o.words {
		if standing[i] && w.rank > rank(r.Present) {
			r.Disputes = append(r.Disputes, w.Claim)
		}
	}
	if rank(own) > rank(r.Present) && ownStands {
		r.Disputes = append(r.Disputes, own)
	}
	r.Furthest = slices.MaxFunc(append([]schema.Claim{r.Present}, r.Disputes...), func(a, b schema.Claim) int { return rank(a) - rank(b) }).Status
}

// hasMovedOn reports whether a record's own status may be more than a report. One that cannot be read may be any.
func hasMovedOn(r schema.Record, kind schema.Kind, own string) bool {
	isDeleted := r.Problem != nil && r.Problem.Reason == schema.ReasonDeleted
	return !isDeleted && own != kind.Statuses[0] && own != cancelled
}

// Outlasts reports whether a judged record stays on the board though its owner has deleted it.
//
// An owner can take back only its own words. If another device has given a status, the record stays until its kind's
// last one, and the deletion is a dispute for as long as there is something to do.
func Outlasts(r *schema.Record, kind schema.Kind, deletion schema.Claim, thread []schema.FollowUp) bool {
	r.Waiting = r.Waiting || deletion.Waiting
	if deletion.Status = schema.ReasonDeleted; r.Open {
		r.Disputes = append(r.Disputes, deletion)
	}
	return r.Present.Status != kind.Statuses[len(kind.Statuses)-1] && slices.ContainsFunc(wordsOf(kind, thread), func(w word) bool { return w.By != deletion.By })
}
