package blackbox

import (
	"cmp"
	"net/http"
	"slices"
)

// keysMeeting is ample for an owner to learn a neighbour's list of an item's writes.
const keysMeeting = 10 * second

// checkRepeats: a write becomes one version, however often it is sent, and an owner that knows its key does not refuse it.
func (c *checker) checkRepeats(s *story) {
	for _, w := range s.writes {
		if len(w.versions) > 0 {
			unexplained := slices.DeleteFunc(slices.Clone(w.versions), func(v *version) bool { return c.mayBeReissue(s, v) })
			forgot := len(unexplained) <= c.disksTried(w) && slices.ContainsFunc(w.tries, func(x *Exchange) bool {
				return c.mayHaveSigned(x) && c.maySignAgain(s, w, x)
			})
			c.holdUnless("saved-twice", len(unexplained) == 1, forgot, w, "appeared as", w.versions)
		}
		for _, x := range w.tries {
			switch {
			case x.Status == noAnswer:
			case w.ack != nil && x.Sent > w.ack.End && !c.lostDisk(s.Owner, w.began, x.End):
				c.hold("repeat-disowned", !x.refused() || x.Status == http.StatusTooManyRequests, w)
			case w.signed != nil && x.Sent > w.signed.End && !c.lostDisk(s.Owner, w.signed.Sent, x.End):
				c.hold("repeat-disowned", !x.notSaved(), w)
			}
		}
	}
}

// disksTried counts the owner's disks that may have taken a write as a new one.
func (c *checker) disksTried(w *write) int {
	disks := map[int]bool{}
	for _, x := range w.tries {
		if c.mayHaveSigned(x) {
			disks[c.disk(x.Device, x.End)] = true
		}
	}
	return len(disks)
}

func (c *checker) mayHaveSigned(x *Exchange) bool {
	return !x.refused() && (x.Status != noAnswer || !c.dead(x.Device, span{x.Sent, x.End}))
}

// mayBeReissue reports whether the owner had cause to write a body again as v: a lost disk had let an earlier write, or a repeat, get above it.
func (c *checker) mayBeReissue(s *story, v *version) bool {
	w, below := v.write, int64(0)
	for _, own := range w.versions {
		if own.number < v.number {
			below = max(below, own.number)
		}
	}
	if c.undoesOwnRepeat(s, v) {
		return true
	}
	between := func(number int64) bool { return below < number && number < v.number }
	unread := slices.ContainsFunc(s.holdings, func(h *holding) bool { return between(h.Version) && s.versions[h.Version] == nil })
	return below > 0 && slices.ContainsFunc(s.writes, func(o *write) bool {
		return o != w && o.began <= w.placed && c.lostDisk(s.Owner, o.began, v.first.End) &&
			(unread || c.disksTried(o) > len(o.versions) || slices.ContainsFunc(o.versions, func(its *version) bool { return between(its.number) }))
	})
}

// undoesOwnRepeat reports whether v puts a write's first save back above its own repeat. Its reads must then show the first save's age.
func (c *checker) undoesOwnRepeat(s *story, v *version) bool {
	w := v.write
	below := slices.DeleteFunc(slices.Clone(w.versions), func(own *version) bool { return own.number >= v.number })
	if len(below) != c.disksTried(w) || len(below) < 2 {
		return false
	}
	first := c.handedOver(s, slices.MinFunc(below, func(a, b *version) int { return cmp.Compare(a.first.End, b.first.End) }))
	return slices.ContainsFunc(s.reads, func(x *Exchange) bool { return x.Version == v.number && ageFits(x, first) })
}

// checkToldKeys: an owner that has lost its disk knows a repeat again once it has met a backup that names the write.
func (c *checker) checkToldKeys(s *story) {
	for _, w := range s.writes {
		for _, x := range w.tries {
			if x.Status == noAnswer || !c.lostDisk(s.Owner, w.placed, x.Sent) || w.placed > x.Sent {
				continue
			}
			if told := c.holderInIsland(s, w, x); told != nil {
				// A reissue, or an earlier repeat, may already have given the write a second number.
				v := s.versions[x.Version]
				// A number that was listed before the loss is the first save's, even if nobody read it.
				listed := slices.ContainsFunc(s.holdings, func(h *holding) bool { return h.Version == x.Version && c.lostDisk(s.Owner, h.from, x.Sent) })
				anew := x.saved() && v.first.End >= x.Sent && !listed && !c.mayBeReissue(s, v)
				c.hold("repeat-forgotten", !anew && !x.notSaved(), w, "though", told)
			}
		}
	}
}

// forgot reports whether x repeats a write to an owner that has since lost its disk.
func (c *checker) forgot(w *write, x *Exchange) bool {
	return w.began <= x.End && c.lostDisk(x.Device, w.began, x.End)
}

// mayTakeAgain reports whether x is a repeat with a date or a condition, whose owner has lost its disk and has no holder in its island.
func (c *checker) mayTakeAgain(s *story, w *write, x *Exchange) bool {
	return c.forgot(w, x) && !x.bare() && c.holderInIsland(s, w, x) == nil
}

// maySignAgain reports whether a repeat changed nothing but its write's number: no holder was in the island, and it got
// above no later save, known to the owner or not. checkAges holds it to its first age.
func (c *checker) maySignAgain(s *story, w *write, x *Exchange) bool {
	return c.mayTakeAgain(s, w, x) &&
		!slices.ContainsFunc(s.savedWrites(), func(edit *write) bool {
			return edit.began > w.placed && edit.ack.End < x.End && w.isAbove(edit.ack.Version, edit.ack.End)
		})
}

// holderInIsland finds a backup of w, or of a successor, that an owner with another disk has met, or that is in its island
// throughout x, however many hops away. An owner that has only just started is in no island until its next second.
func (c *checker) holderInIsland(s *story, w *write, x *Exchange) *holding {
	if h := c.holderMet(s, w, x); h != nil {
		return h
	}
	loss := c.lastLoss(s.Owner, x.End)
	up := c.lives[s.Owner].off[c.session(s.Owner, x.End)-1].to + second
	asking := span{max(x.Sent, up), max(x.End, up)}
	if x.saved() && !x.bare() { // it can pass nothing, so its owner need not wait for news that is still on its way
		asking.from -= keysMeeting
	}
	for _, h := range c.outlasting(s, w, loss, x.End) {
		if c.throughout(asking, func(island []int16) bool { return island[s.Owner] >= 0 && island[s.Owner] == island[h.device] }) {
			return h
		}
	}
	return nil
}

// holderMet finds such a backup that the owner has met by x: on a good link, or for the promised time in one island.
func (c *checker) holderMet(s *story, w *write, x *Exchange) *holding {
	loss := c.lastLoss(s.Owner, x.End)
	for _, h := range c.outlasting(s, w, loss, x.End) {
		since := span{loss.to, x.Sent}
		fromStart := h.from+settledNews <= loss.to && c.beside(s.Owner, h.device, span{loss.to, x.End})
		if fromStart || c.neighboured(s.Owner, h.device, since) || c.together(s.Owner, h.device, since) {
			return h
		}
	}
	return nil
}

// outlasting finds the backups that named w when its owner lost a disk, and whose own disks last until a time.
func (c *checker) outlasting(s *story, w *write, loss span, until Millis) []*holding {
	return slices.DeleteFunc(slices.Clone(s.pins), func(h *holding) bool {
		return h.device == s.Owner || h.from > loss.to || h.to < loss.to || !c.names(s, h.Version, w) || c.lostDisk(h.device, loss.to, until)
	})
}

// names reports whether a version's list surely has a saved write: it is that write, or a later one on the same disk.
// Lists last a day, which is longer than any run.
func (c *checker) names(s *story, number int64, w *write) bool {
	v := s.versions[number]
	if v == nil || v.write == nil || v.write == w {
		return v != nil && v.write == w
	}
	saved := slices.ContainsFunc(w.versions, func(own *version) bool { return own.first.End < v.write.began })
	return saved && !c.lostDisk(s.Owner, w.began, v.first.End)
}

// neighboured reports whether two devices had a good link for keysMeeting without a break, within s.
func (c *checker) neighboured(a, b int, s span) bool {
	unbroken := Millis(0)
	for at := s.from; at+second <= s.to && unbroken < keysMeeting; at += second {
		now := c.during(span{at, at + 2*second})
		if unbroken += second; len(now) == 0 || now[0][a] < 0 || now[0][a] != now[0][b] || !c.near(placeAt(c.Tracks[a], at), placeAt(c.Tracks[b], at)) {
			unbroken = 0
		}
	}
	return unbroken >= keysMeeting
}

// datedAt gives the times at which the owner can think that a repeat was first sent, if it is dated. The header leaves out the
// repeat's own way to the owner, and a key that the node made goes by its wall clock.
func (c *checker) datedAt(w *write, x *Exchange) (at span, dated bool) {
	switch first := w.tries[0]; {
	case x.RepeatAfter > 0:
		return span{x.Sent - x.RepeatAfter, x.End - x.RepeatAfter}, true
	case x.NodeKey && x != first:
		then, now := c.clockError(x.Device, span{first.Sent, first.End}), c.clockError(x.Device, span{x.Sent, x.End})
		return span{first.Sent + then.from - now.to, first.End + then.to - now.from}, true
	}
	return span{}, false
}

// datedBeforeStart reports whether a repeat surely, and whether it possibly, says that it was first sent before the owner's start.
func (c *checker) datedBeforeStart(w *write, x *Exchange) (surely, possibly bool) {
	at, dated := c.datedAt(w, x)
	session := c.session(x.Device, x.End)
	if !dated || session == 0 {
		return false, dated && at.from < 0
	}
	l := c.lives[x.Device]
	return at.to < l.starts[session-1], at.from <= l.off[session-1].to
}

// checkDatedRepeats: one from before the owner's start is never "not saved", and no repeat is signed above a newer edit that the owner knows of.
func (c *checker) checkDatedRepeats(s *story) {
	for _, w := range s.writes {
		for _, x := range w.tries[1:] {
			if before, _ := c.datedBeforeStart(w, x); before && x.Status != noAnswer {
				c.hold("dated-not-saved", !x.notSaved(), w)
			}
			for _, edit := range s.versions {
				if c.guards(s, w, x, edit) {
					c.hold("dated-overwrote", !c.signedAbove(s, w, x, edit), w, "appeared as", w.versions, "above", edit)
				}
			}
		}
	}
}

// guards reports whether x is dated before a version that its owner knew of. A bare one has the date of its first try, or must be refused.
func (c *checker) guards(s *story, w *write, x *Exchange, edit *version) bool {
	at, dated := c.datedAt(w, x)
	if first := w.tries[0]; x.bare() && first.Status != noAnswer {
		at, dated = span{first.Sent, first.End}, true
	}
	o := edit.write
	return dated && o != nil && o != w && o.began != never && o.began > max(at.to, w.tries[0].Sent)+ageTolerance(x.End-o.began) &&
		c.ownerKnew(s, edit.number, x) && !c.refusedInTurn(o, w, x.End)
}

// refusedInTurn reports whether one disk refused two writes one after the other, and lasted until a time. That fixes their order, whichever is repeated first.
func (c *checker) refusedInTurn(earlier, later *write, until Millis) bool {
	a, b := earlier.tries[0], later.tries[0]
	return a.notSaved() && b.notSaved() && a.End < b.Sent && !c.lostDisk(a.Device, a.Sent, until)
}

// signedAbove reports whether a write has a version above edit that only x, or a repeat as guarded as x, can have made.
func (c *checker) signedAbove(s *story, w *write, x *Exchange, edit *version) bool {
	return c.mayHaveSigned(x) && slices.ContainsFunc(w.versions, func(v *version) bool {
		return v.number > edit.number && v.first.End >= x.Sent && !slices.ContainsFunc(w.tries, func(y *Exchange) bool {
			misordered := !y.saved() && c.lostDisk(s.Owner, y.Sent, edit.first.End) && c.clockError(s.Owner, span{0, edit.first.End}) != span{}
			return y.Sent <= v.first.End && c.mayHaveSigned(y) && !c.guards(s, w, y, edit) && (y.End >= edit.write.began || misordered)
		})
	})
}

// ownerKnew reports whether the owner had shown a version before x, or has had to get level with a holder of it.
func (c *checker) ownerKnew(s *story, number int64, x *Exchange) bool {
	session := c.session(s.Owner, x.End)
	shown := slices.ContainsFunc(s.ownerShowed, func(shown showing) bool {
		return shown.Version == number && shown.to < x.Sent &&
			(c.session(s.Owner, shown.from) == session || shown.served && !c.lostDisk(s.Owner, shown.from, x.End))
	})
	return shown || session > 0 && x.Status != noAnswer && slices.ContainsFunc(s.holdings, func(h *holding) bool {
		start := c.lives[s.Owner].starts[session-1]
		return h.Version == number && h.device != s.Owner && h.from+settledNews <= start && start <= h.to &&
			c.beside(s.Owner, h.device, span{start, x.End})
	})
}

// orderHidden reports whether a repeat got order-unknown from an owner that has lost no disk, after its first try had waited out a pause.
func (c *checker) orderHidden(w *write, x *Exchange) bool {
	return x != w.tries[0] && x.Reason == "order-unknown" && c.pauseOver(w.tries[0]) >= 0 && !c.lostDisk(x.Device, 0, x.End)
}

// metUndated reports whether a repeat got order-unknown under an undated write that its owner met after the repeat's first try, and saved.
// That write may itself be a repeat of a try that never arrived, so either can be the later. A save that is dated after the first try ends the doubt.
// A bare repeat opens none: it is saved only if its owner has met its first try.
func (c *checker) metUndated(w *write, x *Exchange) (open bool) {
	first := w.tries[0]
	if x == first || x.Reason != "order-unknown" {
		return false
	}
	for _, o := range c.stories[x.Item].writes {
		ack := slices.IndexFunc(o.tries, (*Exchange).saved)
		if o == w || ack < 0 {
			continue
		}
		met := o.tries[slices.IndexFunc(o.tries, func(y *Exchange) bool { return y.Status != noAnswer })]
		if !met.undated() && o.tries[0].Sent > arrivedBy(first) && o.tries[ack].End < x.Sent {
			return false
		}
		signed := slices.ContainsFunc(o.tries, func(y *Exchange) bool { return y.Sent <= x.End && c.mayHaveSigned(y) })
		open = open || met.undated() && !met.bare() && arrivedBy(met) >= first.Sent && signed
	}
	return open
}

// arrivedBy is when an owner that runs has met a request, which it may answer much later.
func arrivedBy(x *Exchange) Millis { return min(x.End, x.Sent+ageTolerance(0)) }

// checkSuperseded: a repeat is turned away only if a version can have been signed since its first sending, or since the pause began that hid its order.
func (c *checker) checkSuperseded(s *story) {
	for _, w := range s.writes {
		for _, x := range w.tries {
			since := w.tries[0].Sent
			if c.orderHidden(w, x) {
				since = min(since, c.lives[x.Device].paused[c.pauseOver(w.tries[0])].from)
			} else if !x.superseded() {
				continue
			}
			if at, dated := c.datedAt(w, x); dated {
				since = min(since, at.from)
			}
			since -= ageTolerance(x.End - since)
			changed := slices.ContainsFunc(s.writes, func(o *write) bool {
				if o == w { // to a new disk, the write's own version is another's
					return w.began < x.Sent && c.lostDisk(s.Owner, w.began, x.End)
				}
				return o.began <= x.End && (o.replaced >= since || c.lostDisk(s.Owner, o.began, x.End) && len(o.versions) > 1)
			})
			c.hold("falsely-superseded", changed, w)
		}
	}
}

// lateRepeat finds the last try, sent by a time, that an owner with another disk than the write's first may have saved as a new write.
func (c *checker) lateRepeat(w *write, by Millis) *Exchange {
	for _, x := range slices.Backward(w.tries) {
		if w.placed < x.Sent && x.Sent <= by && c.mayHaveSigned(x) && c.lostDisk(x.Device, w.began, x.End) {
			return x
		}
	}
	return nil
}

// trulyDated reports whether a repeat tells its owner when it was first sent. A node's key does not once the clock is wrong.
func (c *checker) trulyDated(w *write, x *Exchange) bool {
	_, dated := c.datedAt(w, x)
	return dated && (x.RepeatAfter > 0 || c.clockError(x.Device, span{w.tries[0].Sent, x.End}) == span{})
}

// checkRestoring: a repeat that has passed a newer edit is off the top within 60 s of its owner's meeting a holder.
func (c *checker) checkRestoring(s *story) {
	for _, w := range s.writes {
		for _, v := range w.versions {
			repeat := c.lateRepeat(w, v.first.End)
			if repeat == nil {
				continue
			}
			loss := c.lastLoss(s.Owner, repeat.End)
			onTop := span{v.first.End, c.lastOnOwner(s, v)}
			for _, h := range c.outlasting(s, w, loss, onTop.to) {
				// The edit's body must be at hand too: on that holder, or on the owner's present disk.
				passed := slices.ContainsFunc(s.savedWrites(), func(edit *write) bool {
					return edit.began > w.placed && edit.ack.End < repeat.End && edit.ack.Version < v.number &&
						(edit.ack.Version == h.Version || edit.began > loss.to)
				})
				if passed && !c.lostDisk(s.Owner, loss.to, onTop.to) {
					c.hold("slow-restore", !c.together(s.Owner, h.device, onTop), w, "is still on top at", onTop.to, "ms as", v, "though", h)
				}
			}
		}
	}
}

// lastOnOwner is the last time at which an owner served or listed a version.
func (c *checker) lastOnOwner(s *story, v *version) (last Millis) {
	for _, x := range s.reads {
		if x.Device == s.Owner && x.Version == v.number && x.SupersededBy == 0 {
			last = max(last, x.Sent)
		}
	}
	for _, h := range s.pins {
		if h.device == s.Owner && h.Version == v.number {
			last = max(last, h.to)
		}
	}
	return last
}

// checkUndoing: if a write that was saved twice is the newest real edit, its forgotten version is not left as displaced.
func (c *checker) checkUndoing(s *story) {
	for _, w := range s.writes {
		if c.lateRepeat(w, never) == nil || s.top == nil || s.top.write != w || len(w.versions) < 2 {
			continue
		}
		left := slices.ContainsFunc(s.displaced, func(d *Exchange) bool { return d.Content.Digest == w.tries[0].Content.Digest })
		c.hold("repeat-left-displaced", !left, w, "is on top, and also displaced")
	}
}
