package order

import (
	"cmp"
	"slices"
	"time"

	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

// Saved is a version of an own item whose commit is at hand.
type Saved struct {
	*item.Commit
	history.Timing
	Latest   time.Duration // by when it had been written, whatever any wall clock said
	Ticket   *Ticket       // of its write, or of the one that it only restores, if this disk has signed that
	Revoked  bool          // written with a key that the owner's has replaced
	Replaced bool          // some saved commit passes its write
	Settled  bool          // an owner has ruled that a later write exists
	// Inherited says that it was first sent before its signer took a lost device's place, so that one may have written after it.
	Inherited bool
	Doubt
}

// Doubt is set for a write whose request may have been held up, so that it may be any amount older than its ticket says.
// Its arrival still puts it on top, but it stays in conflict with a version that it has not named.
type Doubt struct {
	HeldUp bool
	Except []item.Version // those that it is known to follow
}

// Resolution says which of an item's versions belongs on top.
type Resolution struct {
	Top   Saved
	Again bool // it is not the highest, so the owner must sign it again. Until then nothing may go, and the rest is unset
	Fates map[item.Version]history.Fate
	// Earlier has the displaced versions that are proven to be earlier than the top. The others are conflicts.
	Earlier []item.Version
}

// Resolve puts the latest write on top, given at least one version. Where nothing tells, the higher number stays.
func Resolve(run Run, saved []Saved) Resolution {
	saved = slices.SortedFunc(slices.Values(saved), func(a, b Saved) int { return cmp.Compare(b.Version, a.Version) })
	commits := make([]*item.Commit, len(saved))
	revoked := map[*item.Commit]bool{}
	for n, s := range saved {
		commits[n], revoked[s.Commit] = s.Commit, s.Revoked
	}
	r := Resolution{Top: saved[0], Fates: history.Fates(commits, func(c *item.Commit) bool { return revoked[c] })}
	for _, s := range saved[1:] {
		if s.Replaced {
			r.Fates[s.Version] = history.Spent
		}
	}
	rivals := slices.DeleteFunc(saved[1:], func(s Saved) bool { return r.Fates[s.Version] != history.Displaced })
	for _, s := range rivals {
		if p := prove(run, s, r.Top); p == later || p == unproven && !s.Settled && outranks(run, s, r.Top) {
			r = Resolution{Top: s, Again: true}
		}
	}
	for _, s := range rivals {
		// A finder's write is never the last word on one that is not.
		mayBeLater := r.Top.Revoked || r.Top.HeldUp && !slices.Contains(r.Top.Except, s.Version)
		if !r.Again && prove(run, s, r.Top) == earlier && (s.Revoked || !mayBeLater) {
			r.Earlier = append(r.Earlier, s.Version)
		}
	}
	return r
}

// Overrules reports whether a write of this run belongs above a version of which only the unsigned news tells.
// An earlier run's never does, since the news may be true.
func Overrules(run Run, own Saved, news Tip) bool {
	return own.Ticket != nil && own.Ticket.Run == run && (own.Ticket.IsNewIn(run) && news.Ticket == nil || place(run, Write{Ticket: *own.Ticket, Since: Unknown}, news) == later)
}

// prove places a version against one with a higher number that does not descend from it.
func prove(run Run, lower, higher Saved) placing {
	switch {
	case lower.Revoked && (!higher.Revoked || lower.PublicKey != higher.PublicKey && !higher.Unvouched): // a finder's must not come back
		if (higher.Inherited || followsExport(lower, higher)) && !higher.Revoked {
			return unproven
		}
		return earlier
	case higher.Revoked && !lower.Revoked && !lower.Inherited && !onlyRestores(lower), lower.Passes(history.MarkOf(higher.Commit)), higher.Replaced, overtook(lower, higher):
		return later
	case higher.IsRestored() && higher.Restore.Over == lower.Version, overtook(higher, lower):
		return earlier
	}
	switch l, h := lower.Ticket, higher.Ticket; {
	case l != nil && h != nil && h.Before(*l):
		return later
	case l != nil && h != nil && l.Before(*h):
		return earlier
	case l != nil && h != nil:
		return unproven
	}
	return byClocks(run, lower, higher)
}

// byClocks places two versions that no one disk has signed.
func byClocks(run Run, lower, higher Saved) placing {
	switch l, h := lower.Ticket, higher.Ticket; {
	case isMeasured(lower) && isMeasured(higher) && (lower.At-higher.At).Abs() > lag+lower.Blur+higher.Blur:
		return placing(cmp.Compare(lower.At, higher.At))
	case l != nil && l.cameAfter(run, higher.Latest):
		return later
	case h != nil && h.cameAfter(run, lower.Latest):
		return earlier
	}
	return unproven
}

// overtook reports whether a version names another's write as sent before its own. One that names itself was made anew since.
func overtook(s, other Saved) bool { return s.Overtakes(other.Mark) && !other.Overtakes(other.Mark) }

// isMeasured reports whether running clocks have timed a version since its first sending.
func isMeasured(s Saved) bool {
	return s.Trust == history.Measured && !s.IsRestored() && !s.Extra.Has(item.TagUndated)
}

// onlyRestores reports whether a version has the place of the one that it brings back.
func onlyRestores(s Saved) bool { return s.IsRestored() && !s.Restore.Overwrites }

// followsExport reports whether a version lies between another and its restore. Earlier releases left no step for that.
func followsExport(lower, higher Saved) bool {
	return onlyRestores(higher) && lower.Version > higher.Restore.Over
}

// outranks reports whether the lower of two versions in conflict is the one for readers to get. Numbers come from wall
// clocks too, so they give way where the ages and a second sign both speak against them. It stays a conflict.
func outranks(run Run, lower, higher Saved) bool {
	written := higher.At + higher.Restore.Age
	// The ages put the lower one later, and differ from the numbers by more than an age may be out.
	misnumbered := lower.At-written > max(lag-clockBetween(lower.Version, higher.Version), 0)
	saidFirst := lower.Ticket != nil && lower.Ticket.Kind == Unchecked // a right clock would have put it on top
	switch {
	case lower.Revoked && !higher.Revoked:
		return followsExport(lower, higher) && !higher.Again
	case lower.Ticket != nil && higher.Ticket != nil: // a damaged log can forget a version and keep its ticket
		l, h := lower.Ticket, higher.Ticket
		metFirst := h.Seq < l.Seq && h.Latest < l.Earliest
		sentFirst := h.Kind == Dated && h.Sent+lag < l.Earliest && lower.Trust > history.SetBack // when a repeat was met says nothing
		seemsFirst := h.Kind == Guessed && h.Run == l.Run && l.Kind == First && higher.Trust >= history.WallClock && written+lag < l.Earliest
		return (metFirst || sentFirst || seemsFirst) && lower.At > written && !higher.Again && !lower.IsRestored() && !higher.IsRestored()
	case isMeasured(lower) && isMeasured(higher):
		return misnumbered && !higher.Again
	case lower.Ticket != nil && lower.Ticket.IsNewIn(run) && higher.Trust != history.Measured: // a bent age is likelier than a twin
		return true
	case onlyRestores(lower):
		return lower.Restore.Own && !higher.Again && lower.Trust > history.SetBack && lower.At > written && !sawContent(higher, lower)
	case followsExport(lower, higher) && !higher.Again:
		return true
	case lower.Ticket != nil && lower.Ticket.Run.ID == 0 && lower.Trust == history.SetBack: // the release that queued it may have saved it too, and its commits name no writes
		return false
	case lower.Extra.Has(item.TagUndated) && !saidFirst && len(higher.Passed) == item.MaxPassed: // it may repeat a write that the other had no room to name
		return false
	}
	// What a disk signs comes after what it has forgotten, unless it was taken out and put back. A second signing is not undone by a guess.
	if lower.Ticket != nil {
		return !higher.Again && (lower.At+lower.Restore.Age > written || higher.Trust == history.SetBack && !higher.IsRestored()) // an export's age may be a lower bound by itself
	}
	return higher.Ticket == nil && !higher.Again && min(lower.Trust, higher.Trust) >= history.WallClock && misnumbered // the owner's clock has had no part in these
}

// sawContent reports whether a version descends from the one that another restores.
func sawContent(s, restored Saved) bool {
	content := item.SameAsOf(restored.Type).Version
	return slices.ContainsFunc(append([]item.Ancestor{{Line: restored.Line}}, restored.Ancestry...), func(a item.Ancestor) bool {
		return s.Follows(&item.Commit{Line: a.Line, Version: content})
	})
}
