package blackbox

import (
	"cmp"
	"slices"
)

// trustedNews is how long after it had all of an owner's news a device surely does not doubt that owner's items.
const trustedNews = 50 * second

// ownerLostDisk begins the evidence of such a needless doubt.
const ownerLostDisk = "of an owner that has lost a disk:"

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

// checkDoubtedItems: a process that has got level doubts only what it must. That is never its own items, a read with
// older=ok, or the items of an owner that it has lately been level with. After a pause it has to get level again.
// Nor does it refuse a write as catching up, unless it has lost a disk.
func (c *checker) checkDoubtedItems() {
	type process struct{ device, session, pauses int }
	type source struct {
		process
		owner int
	}
	level, checked := map[process]*Exchange{}, map[source]*Exchange{}
	levelAt := func(x *Exchange) Millis { return x.Sent - x.Checked }
	for _, x := range c.Exchanges {
		if x.Item == noItem || x.Status == noAnswer || overlaps(c.lives[x.Device].paused, span{x.Sent, x.End}) {
			continue
		}
		pauses, _ := slices.BinarySearchFunc(c.lives[x.Device].paused, x.Sent, func(p span, at Millis) int { return cmp.Compare(p.from, at) })
		from := source{process{x.Device, c.session(x.Device, x.Sent), pauses}, c.Items[x.Item].Owner}
		if proof := level[from.process]; x.Kind == kindRead && proof != nil && proof.End < x.Sent {
			whose := "of an owner that has kept its disk:"
			if c.lostDisk(from.owner, 0, x.End) {
				whose = ownerLostDisk
			}
			if last := checked[from]; x.Device == from.owner || x.OlderOK {
				c.hold("needless-doubt", x.Reason != "catching-up", whose, x, "after", proof)
			} else if last != nil && last.End < x.Sent && x.End < levelAt(last)+trustedNews {
				c.hold("needless-doubt", x.Reason != "catching-up", whose, x, "after", last)
			}
		}
		if proof := level[from.process]; x.notSaved() && proof != nil && proof.End < x.Sent && !c.lostDisk(x.Device, 0, x.End) {
			c.hold("falsely-behind", x.Reason != "catching-up", x, "after", proof)
		}
		if level[from.process] == nil && c.showsLevel(x) {
			level[from.process] = x
		}
		// A time that is only the version's age says nothing of the owner's other items.
		if x.servedVersion() && x.Checked < x.Age && !c.checkedIsBound(x) && x.SupersededBy == 0 && (checked[from] == nil || levelAt(x) > levelAt(checked[from])) {
			checked[from] = x
		}
	}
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
