package blackbox

// ageTolerance is the promised 2 s + 1%.
func ageTolerance(age Millis) Millis { return 2*second + age/100 }

// ageFits reports whether a read's age counts from some time within since.
func ageFits(x *Exchange, since span) bool {
	least, most := x.Sent-since.to, x.End-since.from
	return least-ageTolerance(least) <= x.Age && x.Age <= most+ageTolerance(most)
}

// checkAges counts from when the client handed the write over.
// No clock changes while a device with a disk is off, so no wrong age is excused.
func (c *checker) checkAges(s *story) {
	saved := s.savedWrites()
	for _, x := range s.reads {
		if v := s.versions[x.Version]; v.write != nil && v.write.began != never {
			at := c.handedOver(s, v)
			c.hold("wrong-age", ageFits(x, at), x, "is", x.Sent-at.to, "to", x.End-at.from, "ms old")
		}
		// A device that was level with the owner knew all that the owner's disk had by then.
		levelAt, known := x.Sent-x.Checked-ageTolerance(x.Checked), max(x.Version, x.SupersededBy)
		for _, w := range saved {
			if w.ack.Version > known && w.ack.End < x.Sent && !c.lostDisk(s.Owner, w.began, x.End) {
				c.hold("checked-too-lately", w.ack.End >= levelAt, x, "knows nothing of", w.ack)
				break
			}
		}
	}
}

// handedOver gives the times from which a version's age may count: when a try that can have made it reached the owner,
// or the first sending if that try was dated. Time in the outbox, unconfirmed or before a second signing adds nothing.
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
		case c.trulyDated(w, x):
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
