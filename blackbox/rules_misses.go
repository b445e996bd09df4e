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
		c.hold("still-catching-up", x.Reason != "catching-up", x)
	}
}

// showsLevel reports whether only a process that has got level can have given an answer.
func (c *checker) showsLevel(x *Exchange) bool {
	return x.servedVersion() && x.NoFloor || x.saved() && c.stories[x.Item].isFirstTry(x)
}

// checkDoubtedItems: a process that has got level doubts only what it must. That is never a read with older=ok,
// its own items if it knows all their versions, or those of an owner that it has lately been level with. After a pause it has to get level again.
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
		if proof := level[from.process]; x.Kind == kindRead && proof != nil && proof.End < x.Sent {
			own := x.Device == from.owner
			if x.Reason == "catching-up" && !x.OlderOK && (own && (c.mayBeSavedUnknown(served[from], x) || c.mayAwaitHolders(served[from], x)) || c.mayBeOfAnyAge(served[from], x)) {
				continue
			}
			if x.OlderOK || own && !c.lostDisk(x.Device, 0, x.End) {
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

// mayAwaitHolders reports whether an owner that has restarted may still lack a holder's news, which alone would show an image that was put back.
// It has had that once it has vouched for a version from before the start, and needs none for a version that it has saved since.
func (c *checker) mayAwaitHolders(served []*Exchange, x *Exchange) bool {
	session := c.session(x.Device, x.Sent)
	if session == c.session(x.Device, 0) {
		return false
	}
	start := c.lives[x.Device].starts[session-1]
	running := c.lives[x.Device].off[session-1].to // a write counts from when it was handed over, which may be before that
	saved := func(w *write) bool { return w.began >= running && w.ack != nil && w.ack.End < x.Sent }
	vouched := func(read *Exchange) bool {
		return read.End < x.Sent && read.Checked < read.Age && read.End-read.Age+ageTolerance(read.Age) < start
	}
	return !slices.ContainsFunc(c.stories[x.Item].writes, saved) && !slices.ContainsFunc(served, vouched)
}

// mayBeOfAnyAge reports whether a device may know only a lower bound for the age of an item, which no owner's word then covers.
func (c *checker) mayBeOfAnyAge(served []*Exchange, x *Exchange) bool {
	s, least := c.stories[x.Item], int64(0)
	for _, read := range served {
		if read.Item == x.Item && read.End < x.Sent {
			least = max(least, read.Version)
		}
	}
	for _, v := range s.versions {
		if v.number >= least && v.write != nil && c.mayNotKnowAge(s, v, x) {
			return true
		}
	}
	return false
}

// vouching returns one of a process's earlier reads of an owner's items which shows that x may not be doubted, or nil.
// A disk that came after a loss may know nothing of the successors of older versions, so its word covers only those as young as its own.
func (c *checker) vouching(served []*Exchange, x *Exchange) *Exchange {
	for _, last := range slices.Backward(served) {
		if last.Sent+trustedNews < x.End {
			break
		}
		// A time that is only the version's age says nothing of the owner's other items.
		if last.End >= x.Sent || last.Checked >= last.Age || c.checkedIsBound(last) || x.End >= last.Sent-last.Checked+trustedNews {
			continue
		}
		s := c.stories[last.Item]
		asYoung := func(own *Exchange) bool {
			return own.Item == x.Item && own.End < x.Sent && (own == last || own.Sent-own.Age-ageTolerance(own.Age) > last.End-last.Age)
		}
		if !c.lostDisk(s.Owner, 0, s.versions[last.Version].first.End) || slices.ContainsFunc(served, asYoung) {
			return last
		}
	}
	return nil
}

// checkEarlyMiss: a miss may be told at once, but "no holder" must then be true of the device's lasting neighbours.
func (c *checker) checkEarlyMiss(x *Exchange) {
	if x.Kind != kindRead || x.Wait < defaultWait || x.Status == noAnswer {
		return
	}
	s, lately := c.stories[x.Item], span{x.Sent - promisedTime, x.End}
	holder := -1
	if x.Reason == "no-holder" && x.End-x.Sent < x.Wait/2 && c.running(x.Device, lately) {
		holder = slices.IndexFunc(s.holdings, func(h *holding) bool {
			return h.device != x.Device && h.from <= lately.from && lately.to <= h.to && h.Version >= x.Floor &&
				c.beside(x.Device, h.device, lately) && !s.mayBeOutranked(h.Version, x.End)
		})
	}
	if holder < 0 {
		c.hold("hasty-miss", true)
	} else {
		c.hold("hasty-miss", false, x, "though", s.holdings[holder])
	}
}
