package blackbox

import (
	"net/http"
	"slices"
)

// checkRefusals: what was refused never appears.
func (c *checker) checkRefusals(s *story) {
	for _, w := range s.writes {
		first, last := w.tries[0], w.tries[len(w.tries)-1]
		// "Not saved" speaks for the whole write, while a 4xx speaks only for its own request.
		if w.began == never || last.Status == http.StatusServiceUnavailable {
			c.hold("refused-appeared", len(w.versions) == 0, w, "appeared as", w.versions)
		}
		if first.WantRefusal != 0 && first.Status != noAnswer {
			// A device that is not ready may say so first.
			kept := slices.Contains([]int{first.WantRefusal, http.StatusServiceUnavailable, http.StatusTooManyRequests}, first.Status) || c.cannotRefuseYet(first)
			forgot := first.WantRefusal == http.StatusUnprocessableEntity && slices.ContainsFunc(s.savedWrites(), func(o *write) bool {
				return o.ack.Key == first.Key && c.lostDisk(s.Owner, o.began, first.End)
			})
			c.holdUnless("bad-write-taken", kept, forgot, first, "deserves", first.WantRefusal)
		}
	}
}

// cannotRefuseYet reports whether a false condition got "unconfirmed" from an owner that was catching up after a start.
// For all that it knows, the write is a repeat that a lost disk has saved. It must still never appear.
// The same goes for one whose wait ended behind another write, which would be "not saved" if it had a date.
func (c *checker) cannotRefuseYet(x *Exchange) bool {
	session := c.session(x.Device, x.End)
	if x.WantRefusal == http.StatusPreconditionFailed && c.standsForNotSaved(x) && x.Reason != "catching-up" {
		return true
	}
	if x.WantRefusal != http.StatusPreconditionFailed || !x.unconfirmed() || x.Reason != "catching-up" || session == 0 {
		return false
	}
	return c.lostDisk(x.Device, 0, x.End) || !slices.ContainsFunc(c.Exchanges, func(proof *Exchange) bool {
		return proof.Device == x.Device && proof.End < x.Sent && c.session(x.Device, proof.Sent) == session && c.showsLevel(proof)
	})
}

// checkLoneWrites: an owner that nobody hears says "not saved", and does not blame the air.
func (c *checker) checkLoneWrites(s *story) {
	for _, w := range s.writes {
		if x := w.tries[0]; x.Kind == kindWrite && x.Status != noAnswer && c.alone(x.Device, span{x.Sent, x.End}) {
			c.hold("lone-write", x.refused() || x.Queue && x.Status == http.StatusAccepted || c.cannotDisown(x), x)
			if c.knownAlone(x) {
				c.hold("falsely-busy", x.Reason != "channel-busy", x)
			}
			if !x.Queue && c.knownAlone(x) && !s.mayWaitForAnother(w, x) {
				c.hold("slow-refusal", x.End-x.Sent < quickRefusal+answerLag, x)
			}
		}
	}
}

// cannotDisown reports whether x is called unconfirmed by an owner that cannot tell it from a repeat which it has forgotten:
// it has a condition in place of a date, and that names no version which was written since the owner's start.
func (c *checker) cannotDisown(x *Exchange) bool {
	if x.Status != http.StatusGatewayTimeout || x.Key == "" || !x.undated() || x.bare() {
		return false
	}
	return !slices.ContainsFunc(c.stories[x.Item].writes, func(w *write) bool {
		base := w.tries[0]
		return base.saved() && base.Version == x.IfMatch && c.session(x.Device, base.Sent-faultLag) == c.session(x.Device, x.End)
	})
}

// standsForNotSaved reports whether such an answer also gives a reason for which a write is not saved.
func (c *checker) standsForNotSaved(x *Exchange) bool {
	return slices.Contains([]string{"alone", "no-room", "no-time", "channel-busy", "catching-up"}, x.Reason) && c.cannotDisown(x)
}

const (
	longSilence  = 18 * second
	quickRefusal = second
)

// knownAlone reports whether a running device had heard nobody for 18 s, or since a start whose listening was over.
func (c *checker) knownAlone(x *Exchange) bool {
	if !c.running(x.Device, span{x.Sent - listenAlone, x.End}) {
		return false
	}
	since := x.Sent - longSilence
	if session := c.session(x.Device, x.Sent); session > 0 {
		since = max(since, c.lives[x.Device].starts[session-1])
	}
	return c.alone(x.Device, span{since, x.End})
}

// mayWaitForAnother reports whether another write of the item can have been signed, and not yet saved, when w was sent as x.
func (s *story) mayWaitForAnother(w *write, x *Exchange) bool {
	return slices.ContainsFunc(s.writes, func(o *write) bool {
		return o != w && o.began < x.Sent+quickRefusal && !slices.ContainsFunc(s.writes, func(since *write) bool {
			return since.ack != nil && since.ack.End < x.Sent && (since == o || since.began > o.replaced)
		})
	})
}

// standing finds the saved write that an owner surely had on top throughout x, if its disk was never lost. It is nil if
// the item surely had no version.
func (c *checker) standing(s *story, w *write, x *Exchange) (top *write, sure bool) {
	if c.lostDisk(s.Owner, 0, x.End) || x != w.tries[0] {
		return nil, false
	}
	for _, o := range s.savedWrites() {
		if o.ack.End < x.Sent && (top == nil || o.ack.Version > top.ack.Version) {
			top = o
		}
	}
	return top, !slices.ContainsFunc(s.writes, func(o *write) bool {
		return o != w && o != top && o.began <= x.End && (top == nil || o.replaced >= top.began)
	})
}

// checkStatuses: a write is refused only for a fault that it has, and 201 tells a new or deleted item from an edit.
func (c *checker) checkStatuses(s *story) {
	for _, w := range s.writes {
		for _, x := range w.tries {
			if x.Kind != kindWrite || x.WantRefusal != 0 || x.Status == noAnswer {
				continue
			}
			top, sure := c.standing(s, w, x)
			exists := top != nil && !top.deletes()
			if sure && x.saved() {
				c.hold("wrong-created", (x.Status == http.StatusCreated) == (!exists && !w.deletes()), x, "after", top)
			}
			deserved := true
			switch x.Status {
			case http.StatusForbidden, http.StatusRequestEntityTooLarge:
				deserved = false
			case http.StatusUnprocessableEntity: // a new disk may have given the key to a write that reused it
				deserved = c.lostDisk(s.Owner, 0, x.End)
			case http.StatusPreconditionRequired:
				deserved = x.bare() && !slices.ContainsFunc(w.tries, func(met *Exchange) bool {
					return met.End < x.Sent && (met.saved() || met.notSaved() || met.unconfirmed()) && !c.lostDisk(s.Owner, w.tries[0].Sent, x.End)
				})
			case http.StatusConflict:
				deserved = slices.ContainsFunc(s.writes, func(o *write) bool { return o.tries[0].Queue && o.began <= x.End })
			case http.StatusNotFound:
				deserved = w.deletes() && !(sure && exists)
			case http.StatusPreconditionFailed:
				deserved = x.IfAbsent && (!sure || exists) || x.IfMatch != 0 && (!sure || !exists || top.ack.Version != x.IfMatch)
			}
			c.hold("good-write-refused", deserved, x, "after", top)
		}
	}
}

// checkBackups: after "saved", the next poll of some other device shows the version as a backup. So it does after a
// read has served a version that no answer had called saved.
func (c *checker) checkBackups(s *story) {
	for _, w := range s.writes {
		if w.tries[0].Kind != kindWrite || w.deletes() {
			continue
		}
		if w.ack != nil {
			c.checkBackup("no-second-holder", s, w, w.ack)
		}
		for _, v := range w.versions {
			// No poll can show the backup of a version that was saved after the last ones.
			polled := c.nextPoll(s.Owner, v.first.End) != never || slices.ContainsFunc(s.holdings, func(h *holding) bool { return h.Version == v.number })
			if v.first.Kind == kindRead && polled {
				c.checkBackup("served-unsaved", s, w, v.first)
			}
		}
	}
}

// checkBackup holds a rule against x, an answer which implies that a version of w is on two devices.
func (c *checker) checkBackup(rule string, s *story, w *write, x *Exchange) {
	shown := slices.ContainsFunc(s.holdings, func(h *holding) bool {
		// By that poll the backup may have moved on, and left a copy.
		return h.device != s.Owner && h.Version >= x.Version && h.maybeFrom <= x.End &&
			slices.ContainsFunc(s.pins, func(pin *holding) bool {
				by := x.End
				if pin.device != h.device {
					by = c.nextPoll(h.device, by)
				}
				return pin.device != s.Owner && pin.Version >= x.Version && pin.maybeFrom <= by
			})
	})
	// A write that went unanswered, or into the outbox, may have found its backup at any time until x.
	saving := span{w.began, w.placed}
	if x.Kind == kindRead {
		saving.to = x.End
	}
	// A later write may release the backup before its holder is polled.
	unpolledUntil, unpolledLoss := x.End, false
	for device := range c.Devices {
		next := c.nextPoll(device, x.End)
		unpolledUntil = max(unpolledUntil, next)
		unpolledLoss = unpolledLoss || device != s.Owner && c.lostDisk(device, w.began, next) && c.wasUp(device, saving)
	}
	overtaken := slices.ContainsFunc(s.writes, func(o *write) bool { return o != w && o.began < unpolledUntil && o.placed > w.began })
	if shown || !overtaken {
		c.holdUnless(rule, shown, unpolledLoss, x)
	}
}

// wasUp reports whether a device may have run at some time during s.
func (c *checker) wasUp(device int, s span) bool {
	return !slices.ContainsFunc(c.lives[device].losses, func(off span) bool { return off.from+faultLag < s.from && s.to < off.to })
}

func (c *checker) nextPoll(device int, after Millis) Millis {
	for _, x := range c.polls[device] {
		if x.Sent > after {
			return x.End
		}
	}
	return never
}

// checkOrder: on one disk, a later write has a higher version. That covers late repeats.
func (c *checker) checkOrder(s *story) {
	for _, later := range s.savedWrites() {
		for _, earlier := range s.writes {
			if earlier.placed >= later.began || c.lostDisk(s.Owner, earlier.began, later.ack.End) {
				continue
			}
			for _, v := range earlier.versions {
				above := slices.ContainsFunc(later.versions, func(o *version) bool { return o.number > v.number })
				// A disk that has forgotten the later write may reissue the earlier one. checkTop holds the end of that.
				forgot := v.first.End > later.began && c.lostDisk(s.Owner, later.began, v.first.End) && c.mayBeReissue(s, v)
				c.holdUnless("order", above, forgot, earlier, "as", v, "is above the later", later)
			}
		}
	}
}

// checkConditions: If-Match and If-None-Match fail if the owner's disk has a save that contradicts them.
func (c *checker) checkConditions(s *story) {
	for _, w := range s.savedWrites() {
		x := w.ack
		if x.IfMatch == 0 && !x.IfAbsent {
			continue
		}
		contradicts := func(o *write) bool {
			if o.ack.End >= w.began || c.lostDisk(s.Owner, o.began, x.End) {
				return false
			}
			if x.IfAbsent {
				return !o.deletes() && !slices.ContainsFunc(s.writes, func(d *write) bool { return d.deletes() && d.began < x.End && d.replaced > o.began })
			}
			return o.ack.Version > x.IfMatch
		}
		c.hold("condition-ignored", !slices.ContainsFunc(s.savedWrites(), contradicts), x)
	}
}
