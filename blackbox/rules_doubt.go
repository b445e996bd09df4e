package blackbox

import (
	"cmp"
	"slices"
)

// trustedNews is how long after it had all of an owner's news a device surely does not doubt that owner's items.
const trustedNews = 50 * second

// checkDoubt: the air carries all news in 60 s, so after the calm no device is catching up or in doubt.
func (c *checker) checkDoubt(x *Exchange) {
	if x.Kind == kindRead && x.Status != noAnswer && x.Sent >= c.AuditAt {
		c.hold("still-catching-up", x.Reason != "catching-up" && !x.Joining, x)
	}
}

// showsLevel reports whether only a process that has got level can have given an answer.
func (c *checker) showsLevel(x *Exchange) bool {
	return !x.Joining && (x.servedVersion() && x.NoFloor || x.saved() && c.stories[x.Item].isFirstTry(x))
}

// checkDoubtedItems: a process that has got level doubts only what it must. That is never a read with older=ok,
// its own items if this run has written them, or those that an owner has lately vouched for. After a pause it has to get level again.
// Nor does it refuse a write as catching up, unless it has lost a disk.
func (c *checker) checkDoubtedItems() {
	type process struct{ device, session, pauses int }
	type source struct {
		process
		owner int
	}
	level, served := map[process]*Exchange{}, map[source][]*Exchange{}
	for _, x := range c.Exchanges {
		if x.Item == noItem || x.Status == noAnswer || overlaps(c.lives[x.Device].paused, span{x.Sent, x.End}) {
			continue
		}
		pauses, _ := slices.BinarySearchFunc(c.lives[x.Device].paused, x.Sent, func(p span, at Millis) int { return cmp.Compare(p.from, at) })
		from := source{process{x.Device, c.session(x.Device, x.Sent), pauses}, c.Items[x.Item].Owner}
		if c.dead(x.Device, span{x.Sent, x.Sent}) && !c.dead(x.Device, span{x.Sent, x.End}) { // it was sent just before a start, so the new process has answered
			from.session++
		}
		if proof := level[from.process]; x.Joining && proof != nil && proof.End < x.Sent {
			c.hold("needless-doubt", false, x, "says that it is joining after", proof)
		}
		if proof := level[from.process]; x.Kind == kindRead && proof != nil && proof.End < x.Sent {
			own := x.Device == from.owner
			if x.Reason == "catching-up" && !x.OlderOK && (own && c.mayBeSavedUnknown(served[from], x) || c.mayBeOfAnyAge(served[from], x)) {
				continue
			}
			if x.OlderOK || own && c.runKnowsLatest(x) {
				c.hold("needless-doubt", x.Reason != "catching-up", x, "after", proof)
			} else if last := c.vouching(served[from], x); last != nil {
				c.hold("needless-doubt", x.Reason != "catching-up", x, "after", last)
			}
		}
		if proof := level[from.process]; x.notSaved() && proof != nil && proof.End < x.Sent && !c.lostDisk(x.Device, 0, x.End) {
			c.hold("falsely-behind", x.Reason != "catching-up", x, "after", proof)
		}
		if level[from.process] == nil && c.showsLevel(x) {
			level[from.process] = x
		}
		if x.servedVersion() && x.SupersededBy == 0 {
			served[from] = append(served[from], x)
		}
	}
}

// runKnowsLatest reports whether no earlier run of an owner can have edited the item that x reads. That is so once its present run has
// saved a new write of it, numbered above all that may be from earlier ones: of that item, or after a lost disk of any.
// A repeat need not count as new.
func (c *checker) runKnowsLatest(x *Exchange) bool {
	var running Millis
	if c.session(x.Device, x.Sent) > 0 {
		running = c.runningSince(x.Device, x.Sent)
	}
	isNew := func(w *write) bool { return w != nil && w.tries[0].Kind == kindWrite && w.tries[0].Sent >= running }
	writes := c.stories[x.Item].writes
	var saved *Exchange
	for _, w := range writes {
		if isNew(w) && w.ack == w.tries[0] && w.ack.End < x.Sent && (saved == nil || w.ack.Version > saved.Version) {
			saved = w.ack
		}
	}
	repeatedSince := func(w *write) bool {
		first := w.tries[0]
		return (first.refused() || first.Status == noAnswer) && slices.ContainsFunc(w.tries[1:], func(try *Exchange) bool {
			return !try.refused() && try.End > saved.Sent && try.Sent < x.End && (w.ack == nil || w.ack.Version > saved.Version)
		})
	}
	if saved == nil || slices.ContainsFunc(writes, repeatedSince) {
		return false
	}
	mayBeEarlier := func(s *story, number int64) bool {
		v := s.versions[number]
		return number >= saved.Version && (v == nil || !isNew(v.write))
	}
	for _, s := range c.stories {
		if s.Owner != x.Device || s.number != x.Item && !c.lostDisk(x.Device, 0, x.End) {
			continue
		}
		for number, v := range s.versions {
			if v.first.End < x.End && mayBeEarlier(s, number) {
				return false
			}
		}
		if slices.ContainsFunc(s.holdings, func(h *holding) bool { return h.maybeFrom < x.End && mayBeEarlier(s, h.Version) }) {
			return false
		}
	}
	return true
}

// mayBeSavedUnknown reports whether an owner's own item has long had a write of which it may not know that a neighbour has saved it.
func (c *checker) mayBeSavedUnknown(served []*Exchange, x *Exchange) bool {
	s := c.stories[x.Item]
	return slices.ContainsFunc(s.writes, func(w *write) bool {
		known := func(read *Exchange) bool {
			return read.Item == x.Item && read.End < x.Sent && s.versions[read.Version].write == w
		}
		return w.began < x.End && w.tries[0].Sent+trustedNews < x.End && (w.ack == nil || w.ack.End > x.Sent) && !slices.ContainsFunc(served, known)
	})
}

// mayBeOfAnyAge reports whether a device may know only a lower bound for the age of an item, which no owner's word then covers.
// A bound replaces no better age: not one that this process has given, nor, if it is another device's, one that this disk had before.
func (c *checker) mayBeOfAnyAge(served []*Exchange, x *Exchange) bool {
	s, least, dated := c.stories[x.Item], int64(0), int64(0)
	for _, read := range served {
		if read.Item == x.Item && read.End < x.Sent {
			if least = max(least, read.Version); !read.AgeAtLeast {
				dated = max(dated, read.Version)
			}
		}
	}
	heldSince := map[int64]Millis{}
	for _, h := range slices.Backward(s.holdings) {
		if h.device == x.Device && h.from < x.Sent && !c.lostDisk(x.Device, h.maybeFrom, x.End) {
			least, heldSince[h.Version] = max(least, h.Version), h.from
		}
	}
	for _, v := range s.versions {
		if v.number < least || v.number == dated || v.write == nil {
			continue
		}
		if c.mayBeUntimed(s, v) {
			return true
		}
		since, held := heldSince[v.number]
		for device, off := range c.unknownTimes(s, v, x) {
			if device == x.Device || !held || since >= off.to {
				return true
			}
		}
	}
	return false
}

// vouching returns one of a process's earlier reads of an owner's items which shows that x may not be doubted, or nil.
// Only the run that wrote a version knows all its successors. So that run's word covers no lower number, and a marked check nothing.
func (c *checker) vouching(served []*Exchange, x *Exchange) *Exchange {
	for _, last := range slices.Backward(served) {
		if last.Sent+trustedNews < x.End {
			break
		}
		// A time that is only the version's age says nothing of the owner's other items.
		if last.End >= x.Sent || last.Checked >= last.Age || last.CheckedAtLeast || x.End >= last.Sent-last.Checked+trustedNews {
			continue
		}
		checkedAt, s := last.Sent-last.Checked, c.stories[x.Item]
		asYoung := func(own *Exchange) bool {
			return own.Item == x.Item && own.End < x.Sent && (own == last || own.Version > last.Version && own.Sent-own.Age-ageTolerance(own.Age) > last.End-last.Age)
		}
		// The device then had all that the owner had saved, if the owner had lost nothing.
		savedSince := func(w *write) bool {
			return w.ack != nil && w.ack.Version >= last.Version && w.ack.End+ageTolerance(last.Checked) < checkedAt
		}
		unwritten := !s.Exists && !slices.ContainsFunc(s.writes, func(w *write) bool { return w.began < last.End })
		known := !c.lostDisk(s.Owner, 0, last.End) && slices.ContainsFunc(s.writes, savedSince)
		if (known || unwritten || slices.ContainsFunc(served, asYoung)) && !c.mayBeNewAndGuessed(x, checkedAt) {
			return last
		}
	}
	return nil
}

// mayBeNewAndGuessed reports whether an item may have a version that came after a check, and so is not covered by it,
// and whose age has crossed a restart. Only a measured age shows that a version is too young for doubt.
func (c *checker) mayBeNewAndGuessed(x *Exchange, checkedAt Millis) bool {
	return slices.ContainsFunc(c.stories[x.Item].writes, func(w *write) bool {
		restarted := func(l life) bool { return overlaps(l.off, span{w.began, x.End}) }
		return w.began < x.End && (w.ack == nil || w.ack.End >= checkedAt) && slices.ContainsFunc(c.lives, restarted)
	})
}
