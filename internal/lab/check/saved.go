package check

import (
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var (
	ackedEarly       = rule{Saved, "acknowledged-early"}
	shownEarly       = rule{Saved, "served-early"}
	announcedEarly   = rule{Saved, "announced-early"}
	notSavedAppeared = rule{Saved, "not-saved-appeared"}
)

// checkSaved makes sure that two devices had each version before anyone could tell that it existed.
func (j *judge) checkSaved() {
	var preloaded uint64
	for i := range j.it.Ops {
		switch op := &j.it.Ops[i]; {
		case initial(op):
			preloaded = op.Version
		case op.Outcome == record.Saved && op.End == j.it.Version(op.Version).Acked:
			j.checkAck(op)
		}
	}
	unacked := 0
	for _, v := range j.it.Versions {
		if v.Number == preloaded || v.Acked == v.Seen {
			continue
		}
		// The owner signs a version, so any other holder is the second.
		if !j.hadBy(v.Number, v.Seen, func(s *timeline.Span) bool { return !j.it.Owns(s.Device, s.From) }) {
			j.flag(shownEarly, v.Seen, j.it.Owner, "version %d was on offer before a second device had it", v.Number)
		}
		if _, known := j.bodyOf[v.Number]; !known && v.Acked == timeline.Never {
			unacked++
			j.checkUnread(v, unacked)
		}
	}
	for _, s := range j.it.Spans {
		if j.retiredEarly(s) {
			j.flag(announcedEarly, s.From, s.Device, "retired version %d before two devices had a newer one", s.Version)
		}
	}
}

func (j *judge) checkAck(op *record.Op) {
	if !j.hadBy(op.Version, op.End, func(s *timeline.Span) bool { return s.Pinned && s.Device != op.Device }) {
		j.flag(ackedEarly, op.End, op.Device, "answered \"saved\" for version %d before any other device had a backup", op.Version)
	}
	d := &j.t.Device[op.Device]
	reportLost := j.t.Live && d.Session(op.Sent).To <= j.t.ReportedBy(op.Device, op.End)
	// A pin is not reported either under the news of a higher deletion, or if the step that answers finds its file damaged.
	holds := func(s *timeline.Span) bool {
		lostJustThen := s.Version == op.Version && s.End == timeline.Lost && s.To == op.End
		spoiltDeletion := s.Version == op.Version && op.Kind == record.Delete && d.Damaged(j.it.Number, s.From, op.End) // its catalog still holds it
		return s.Device == op.Device && (s.Pinned || lostJustThen || spoiltDeletion || s.Version > op.Version && j.mayBeDeletion(s.Version))
	}
	if !reportLost && !j.hadBy(op.Version, op.End, holds) {
		j.flag(ackedEarly, op.End, op.Device, "answered \"saved\" for version %d without holding it", op.Version)
	}
}

// hadBy reports whether a suitable device had had the version by then. A higher
// one will do, because two writes that end in one step give one report.
func (j *judge) hadBy(version uint64, at record.Ms, suits func(*timeline.Span) bool) bool {
	if j.t.Live && at+j.t.Lag > j.t.End {
		return true // the report may have been on its way
	}
	for i := range j.it.Spans {
		if s := &j.it.Spans[i]; s.Version >= version && suits(s) && s.From <= j.t.ReportedBy(s.Device, at) {
			return true
		}
	}
	return false
}

func (j *judge) retiredEarly(s timeline.Span) bool {
	return s.Retired && j.it.Superseded(s.Version) > s.From+j.t.Lag
}

// overruled counts the versions that false news had retired before another was seen, since their owner signs each again.
// It is 0 in a run that keeps the rule against announcing early.
func (j *judge) overruled(v timeline.Version) int {
	versions := map[uint64]bool{}
	for _, s := range j.it.Spans {
		if j.retiredEarly(s) && s.From < v.Seen {
			versions[s.Version] = true
		}
	}
	return len(versions)
}

// checkUnread looks for a refused write behind the nth version whose body nobody saw.
func (j *judge) checkUnread(v timeline.Version, nth int) {
	open, refused := 0, 0
	for _, a := range j.attempts {
		open, refused = open+a.open, refused+a.refused
	}
	if refused > 0 && nth > open+j.overruled(v) && !j.mayReissue(v) {
		j.flag(notSavedAppeared, v.Seen, j.it.Owner, "version %d is held, and only a write answered \"not saved\" can have made it", v.Number)
	}
}
