package blackbox

import (
	"net/http"
	"slices"
)

// checkForks: the save that a wiped owner wrote over unseen is reported and readable.
func (c *checker) checkForks() {
	for _, f := range c.Forks {
		s := c.stories[f.Item]
		var unseen *version
		for _, v := range s.versions {
			if w := v.write; w != nil && w.began > f.CutAt+faultLag && v.first.End < f.WipeAt && (unseen == nil || v.number > unseen.number) {
				unseen = v
			}
		}
		var last *Exchange
		for _, w := range s.savedWrites() {
			if w.began > f.WipeAt && w.ack.End < f.BackAt && (last == nil || w.ack.Version > last.Version) {
				last = w.ack
			}
		}
		// An owner that saved the same write again, as a repeat, had seen the body when it wrote over that.
		// A repeat is numbered just above its base, so it can be below its first save.
		seenAgain := func(v *version) bool {
			return v.first.End > f.WipeAt && v.number < last.Version && (v.number > unseen.number || v.first.End < last.Sent)
		}
		if unseen == nil || last == nil || slices.ContainsFunc(unseen.write.versions, seenAgain) {
			continue
		}
		// A later write that was cut short by the wipe may be the one that stands.
		kept := slices.ContainsFunc(c.Exchanges, func(x *Exchange) bool {
			return x.Kind == kindDisplaced && x.Item == f.Item && x.Status == http.StatusOK && x.Version >= unseen.number && s.writeOf(x.Content) != nil
		})
		c.holdUnless("displaced-lost", kept, c.mayBeLost(s, unseen), unseen)
	}
}

// checkDisplaced: after the calm, a body that was written over unseen is on two devices, and every reader of its item is told.
// None is told so of an owner that has never lost a disk.
func (c *checker) checkDisplaced(s *story) {
	holders, highest := map[int64][]int{}, int64(0)
	for _, x := range s.displaced {
		c.checkDisplacedBytes(s, x)
		holders[x.Version], highest = append(holders[x.Version], x.Device), max(highest, x.Version)
	}
	for number, on := range holders {
		c.hold("displaced-one-holder", len(on) >= 2, "item", s.number, "version", number, "is displaced on", on)
	}
	// Readers are told of the highest, unless a lower one is in conflict, as one is that a write has not named.
	inConflict := func(number int64) bool {
		return len(holders[number]) > 0 && s.wasPassedOver(number) && !s.wasNamed(number) &&
			!slices.ContainsFunc(s.displaced, func(x *Exchange) bool { return x.Version > number && !s.wasNamed(x.Version) })
	}
	toldAsConflict := map[int64]bool{}
	for _, x := range s.reads {
		if x.Displaced != 0 {
			c.holdUnless("falsely-displaced", c.lostDisk(s.Owner, 0, x.End) || s.wentUnnamed(x.Displaced), c.sharedAPause(s, x.Displaced), x)
		}
		if x.Conflict {
			c.holdUnless("needless-conflict", c.lostDisk(s.Owner, 0, x.End) || s.wentUnnamed(x.Displaced), c.sharedAPause(s, x.Displaced), x)
		}
		if highest != 0 && x.Sent >= c.AuditAt && x.SupersededBy == 0 {
			instead := x.Conflict && inConflict(x.Displaced)
			toldAsConflict[x.Displaced] = toldAsConflict[x.Displaced] || instead
			c.hold("displaced-untold", x.Displaced == highest || instead, x, "though", highest, "is displaced on", holders[highest])
		}
	}
	if highest == 0 {
		return
	}
	for _, x := range c.catalogs {
		if i := slices.IndexFunc(x.Entries, func(e Entry) bool { return e.Item == s.number }); i >= 0 {
			c.hold("displaced-untold", x.Entries[i].Displaced == highest || toldAsConflict[x.Entries[i].Displaced], x, "lists", x.Entries[i], "though", highest, "is displaced on", holders[highest])
		}
	}
}

// checkDisplacedBytes: a displaced version is as whole as any other. A deletion has no bytes.
func (c *checker) checkDisplacedBytes(s *story, x *Exchange) {
	w := s.writeOf(x.Content)
	deletion := w == nil && x.Content.Bytes == 0 && slices.ContainsFunc(s.writes, (*write).deletes)
	c.hold("never-written", w != nil || deletion, x)
	if v := s.versions[x.Version]; v != nil && v.write != nil {
		c.hold("two-bodies", v.write == w || v.deleted && deletion, x, "and", v)
	}
}

// wentUnnamed reports whether a write with a lower base may have gone over a version, which must then be kept.
func (s *story) wentUnnamed(number int64) bool {
	return slices.ContainsFunc(s.writes, func(w *write) bool { return s.mayHaveMissed(w, number) })
}

// wasNamed reports whether a write with a version as its base was saved above it.
func (s *story) wasNamed(number int64) bool {
	return slices.ContainsFunc(s.writes, func(w *write) bool {
		return w.tries[0].hasBase() && w.tries[0].Base == number && w.isAbove(number, 0)
	})
}

// wasPassedOver reports whether a write with another base was saved above a version, and after it. That base is higher if the owner has lost it with its disk.
func (s *story) wasPassedOver(number int64) bool {
	v := s.versions[number]
	return slices.ContainsFunc(s.writes, func(w *write) bool {
		first := w.tries[0]
		return first.hasBase() && first.Base != number && w.isAbove(number, 0) && (v == nil || v.write == nil || w.replaced >= v.write.began)
	})
}

// mayHaveMissed is wentUnnamed for one write. If no answer has its number, it must not have had that before the version's write began.
func (s *story) mayHaveMissed(w *write, number int64) bool {
	above := slices.ContainsFunc(w.versions, func(v *version) bool { return v.number > number })
	if v := s.versions[number]; len(w.versions) == 0 {
		above = v == nil || v.write == nil || v.write != w && w.placed >= v.write.began
	}
	// A first try that leaves its key to the node sends no base, but its repeat does.
	overLower := func(x *Exchange) bool {
		return x.hasBase() && x.Base < number && (x == w.tries[0] || !x.refused() && w.tries[0].refused())
	}
	return above && w.began != never && slices.ContainsFunc(w.tries, overLower)
}

// sharedAPause reports whether a version's write can have waited out one pause with another of its item, after which they are read in any order.
func (c *checker) sharedAPause(s *story, number int64) bool {
	v := s.versions[number]
	return slices.ContainsFunc(s.writes, func(w *write) bool {
		pause := c.pauseOver(w.tries[0])
		waited := func(o *write) bool {
			return o.tries[0].Device == s.Owner && o.began != never && c.pauseOver(o.tries[0]) == pause
		}
		return (v == nil || v.write == nil || v.write == w) && pause >= 0 && waited(w) &&
			slices.ContainsFunc(s.writes, func(o *write) bool { return o != w && waited(o) })
	})
}

// checkSettling: once an owner has told of a conflict, its next new write ends it, on every device that serves that write.
func (c *checker) checkSettling(s *story) {
	told := slices.IndexFunc(s.reads, func(x *Exchange) bool {
		return x.Conflict && x.Device == s.Owner && !c.lostDisk(s.Owner, x.Sent, never)
	})
	if told < 0 {
		return
	}
	last := s.writes[len(s.writes)-1]
	first, before := last.tries[0], s.reads[told]
	if !first.saved() || first.undated() || first.Sent < before.End || c.session(s.Owner, before.Sent) != c.session(s.Owner, never) {
		return
	}
	for _, x := range s.reads {
		if x.Version == first.Version && c.together(x.Device, s.Owner, span{first.End, x.Sent}) {
			c.holdUnless("conflict-unsettled", !x.Conflict || s.mayHaveMissed(last, x.Displaced), c.sharedAPause(s, x.Displaced), x, "after", first)
		}
	}
}
