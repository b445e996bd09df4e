package board

import (
	"slices"

	"example.com/cairn/internal/device/api/schema"
)

// The status in a record's body is its oldest word. Like a follow-up, it is taken back only by somebody who names it.

// Own returns the status in a record's body. That is unknown while the body is out of reach, and "" if there is none to read.
func Own(r schema.Record) string {
	switch {
	case r.Fields != nil:
		return r.Fields.Status
	case r.Problem != nil && (r.Problem.Reason == schema.ReasonDeleted || r.Problem.Reason == schema.ReasonBroken):
		return ""
	}
	return schema.StatusUnknown
}

// isOwnTakenBack reports whether somebody has named the status in the record's body, which has this rank, or -1 if that is unknown.
//
// Whoever has read this version names it with any over= that reaches so far. Others name it only with that very status,
// and only if no follow-up gives it too. So mending a slip in a cancelled record does not bring its victim back.
func (o order) isOwnTakenBack(rank int) bool {
	isAlone := rank >= 0 && !o.any(func(i int) bool { return o.words[i].rank == rank })
	return slices.ContainsFunc(o.words, func(w word) bool {
		return w.over >= max(rank, 0) && !w.BeforeEdit && !slices.Contains(w.saw, sawNoBody) || isAlone && w.over == rank
	})
}
