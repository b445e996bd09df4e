package blackbox

import (
	"iter"
	"slices"
)

// ageTolerance is the promised 2 s + 1%.
func ageTolerance(age Millis) Millis { return 2*second + age/100 }

// ageFits reports whether a read's age counts from some time within since.
func ageFits(x *Exchange, since span) bool {
	least, most := x.Sent-since.to, x.End-since.from
	return least-ageTolerance(least) <= x.Age && x.Age <= most+ageTolerance(most)
}

// checkAges counts from when the client handed the write over.
// A clock that changes while a disk is off only ever goes back, which its device can tell, so no wrong age is excused.
func (c *checker) checkAges(s *story) {
	saved := s.savedWrites()
	for _, x := range s.reads {
		if v := s.versions[x.Version]; v.write != nil && v.write.began != never {
			at := c.handedOver(s, v)
			evidence := []any{x, "is", x.Sent - at.to, "to", x.End - at.from, "ms old"}
			c.hold("needless-bound", !x.AgeAtLeast || c.mayNotKnowAge(s, v, x), evidence...)
			if most := x.End - at.from; x.AgeAtLeast {
				// The mark excuses only the time that is left out. What is counted has the error of any age.
				c.hold("bound-too-high", x.Age <= most+ageTolerance(most), evidence...)
			} else {
				c.hold("wrong-age", ageFits(x, at), evidence...)
			}
		}
		if c.checkedIsBound(x) {
			continue
		}
		// A device that was level with the owner knew all that had been saved by then.
		levelAt, known := x.Sent-x.Checked-ageTolerance(x.Checked), max(x.Version, x.SupersededBy)
		signedBy := x.End
		if v := s.versions[known]; v != nil {
			signedBy = min(signedBy, v.first.End)
		}
		for _, w := range saved {
			// What was signed after the loss of w can be the later of the two, though its number is lower.
			if w.ack.Version > known && w.ack.End < x.Sent && !c.lostDisk(s.Owner, min(w.began, signedBy), signedBy) {
				c.hold("checked-too-lately", w.ack.End >= levelAt, x, "knows nothing of", w.ack)
				break
			}
		}
	}
}

// checkedIsBound reports whether a read's time since the check is marked as a lower bound, and has cause to be.
// The cause ends with that of the age's mark, which needless-bound judges. An older body does not show the newest version's age.
func (c *checker) checkedIsBound(x *Exchange) bool {
	return x.CheckedAtLeast && (x.AgeAtLeast || x.SupersededBy != 0) &&
		slices.ContainsFunc(c.lives, func(l life) bool { return overlaps(l.clockChanges(), span{0, x.End}) })
}

// mayNotKnowAge reports whether a read's age can rest on a wall clock that changed while its device was off, or its write's time is unknown.
func (c *checker) mayNotKnowAge(s *story, v *version, x *Exchange) bool {
	for range c.unknownTimes(s, v, x) {
		return true
	}
	return c.mayBeUntimed(s, v)
}

// mayBeUntimed reports whether a version can be of a request that waited out a pause, or of an undated one whose first try the disk need not have met.
func (c *checker) mayBeUntimed(s *story, v *version) bool {
	first := v.write.tries[0]
	return slices.ContainsFunc(v.write.tries, func(try *Exchange) bool {
		unmet := try.undated() && !try.bare() && (first.undated() || first.Status == noAnswer || c.lostDisk(s.Owner, first.Sent, try.End))
		return try.Sent <= v.first.End && (c.pauseOver(try) >= 0 || unmet && try.Key != "")
	})
}

// unknownTimes gives each device and time off whose changed clock a read's age can rest on. It no longer
// does once that device has been for 60 s with a holder that ran throughout. Until then, others may take their copy from it.
func (c *checker) unknownTimes(s *story, v *version, x *Exchange) iter.Seq2[int, span] {
	return func(yield func(int, span) bool) {
		for device := range c.lives {
			for _, off := range c.lives[device].clockChanges() {
				if min(v.write.began, v.write.tries[0].Sent) > off.from+faultLag || x.End < off.to {
					continue
				}
				told := slices.ContainsFunc(s.holdings, func(h *holding) bool {
					return h.Version == v.number && h.from <= off.from && c.running(h.device, span{off.from, x.Sent}) &&
						c.together(device, h.device, span{off.to, min(h.to, x.Sent)})
				})
				if !told && !yield(device, off) {
					return
				}
			}
		}
	}
}

// handedOver gives the times from which a version's age may count: when a try that can have made it reached the owner,
// or the first sending if that try was dated or the disk had met both. Time in the outbox, unconfirmed or before a second signing adds nothing.
func (c *checker) handedOver(s *story, v *version) span {
	w := v.write
	first := w.tries[0]
	if first.Kind == kindSurvey {
		return span{w.began, first.End - first.Age}
	}
	at := span{w.began, first.Sent}
	for _, x := range w.tries {
		known := w.signed != nil && w.signed.End < x.Sent && !c.lostDisk(s.Owner, w.signed.Sent, x.End)
		switch {
		case known || x.Sent > v.first.End || !c.mayHaveSigned(x):
		case x.RepeatAfter > 0:
			at = span{first.Sent, max(at.to, c.arrival(x)-x.RepeatAfter)}
		case c.trulyDated(w, x), x.undated() && first.Status != noAnswer && !c.lostDisk(s.Owner, first.Sent, x.End):
			at = span{first.Sent, max(at.to, c.arrival(first))}
		default:
			at.to = max(at.to, c.arrival(x))
		}
	}
	at.to = min(at.to, v.first.End)
	return at
}

// arrival is the time by which a request had reached its device's process.
func (c *checker) arrival(x *Exchange) Millis {
	if soon := (span{x.Sent, x.Sent + answerLag}); c.running(x.Device, soon) {
		return min(x.End, soon.to)
	}
	return x.End
}

// pauseOver numbers the pause of its device that a request can have waited out, or returns -1.
func (c *checker) pauseOver(x *Exchange) int {
	return slices.IndexFunc(c.lives[x.Device].paused, func(pause span) bool { return x.Sent <= pause.to && pause.to-faultLag <= x.End })
}
