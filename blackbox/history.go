package blackbox

import (
	"iter"
	"net/http"
	"slices"
)

// write is a write with all its tries. An existing item's first version is one too, with the survey as its try.
type write struct {
	tries  []*Exchange
	ack    *Exchange // the first "saved"
	signed *Exchange // the first answer which says that a version was signed
	// began is the sending of the first try that was not refused. By placed the write had its number, if it ever got one.
	began, placed Millis
	replaced      Millis // placed, if a repeat to an owner that has lost its disk counts as a new write
	versions      []*version
}

func (w *write) deletes() bool { return w.tries[0].Method == http.MethodDelete }

// isAbove reports whether the write has a version above number that was first seen after a time.
func (w *write) isAbove(number int64, after Millis) bool {
	return slices.ContainsFunc(w.versions, func(v *version) bool { return v.number > number && v.first.End >= after })
}

// version is a number that some answer gave for an item.
type version struct {
	number  int64
	first   *Exchange // the earliest answer that served or acknowledged it
	deleted bool
	write   *write // nil if unknown: a deletion that was never acknowledged, or a body seen only by HEAD

	shown        []showing // gathered only if its owner is ever wiped
	lostWithCrew bool
}

// holding is a time through which a device listed one version among its copies.
type holding struct {
	Entry
	device int
	span
	maybeFrom Millis // the poll before from
	maybeTo   Millis // the poll after to
	atEnd     bool
}

// story is all that happened to one item.
type story struct {
	Item
	number    int
	writes    []*write
	reads     []*Exchange // those that gave a version
	audited   []*Exchange // the audit's insistent reads
	displaced []*Exchange // the audit's reads of displaced bodies
	versions  map[int64]*version
	top       *version // the highest that was not lost with its crew
	holdings  []*holding
	pins      []*holding // the parts of the holdings that may not be evicted: the owner's, and backups

	ownerShowed []showing
}

func (c *checker) gatherStories() {
	for number, item := range c.Items {
		c.stories = append(c.stories, &story{Item: item, number: number, versions: map[int64]*version{}})
	}
	writes := map[int]*write{}
	for _, x := range c.Exchanges {
		if x.Kind == kindCatalog {
			c.catalogs = append(c.catalogs, x)
		}
		if x.Item == noItem {
			continue
		}
		s := c.stories[x.Item]
		switch {
		case x.Kind == kindSurvey && x.servedVersion():
			s.writes = append(s.writes, &write{tries: []*Exchange{x}, ack: x, began: x.Sent - x.Age, placed: x.End, replaced: x.End})
		case x.Kind == kindWrite && writes[x.Write] == nil:
			writes[x.Write] = &write{tries: []*Exchange{x}}
			s.writes = append(s.writes, writes[x.Write])
		case x.Kind == kindWrite:
			writes[x.Write].tries = append(writes[x.Write].tries, x)
		}
		if x.Kind == kindRead && x.Client == auditor {
			s.audited = append(s.audited, x)
		}
		if x.Kind == kindDisplaced && x.Status == http.StatusOK {
			s.displaced = append(s.displaced, x)
		}
		if x.servedVersion() {
			s.reads = append(s.reads, x)
		}
	}
	for _, w := range writes {
		c.place(w)
	}
	for _, s := range c.stories {
		s.gatherVersions()
	}
	for _, w := range writes {
		c.placeBySight(w)
	}
	for _, shown := range c.showings() {
		s := c.stories[shown.Item]
		if shown.device == s.Owner {
			s.ownerShowed = append(s.ownerShowed, shown)
		}
		if v := s.versions[shown.Version]; v != nil && len(c.lives[s.Owner].wipes) > 0 {
			v.shown = append(v.shown, shown)
		}
	}
	c.gatherHoldings()
	for _, s := range c.stories {
		for _, v := range s.versions {
			v.lostWithCrew = c.lostWithCrew(s, v)
			if !v.lostWithCrew && (s.top == nil || v.number > s.top.number) {
				s.top = v
			}
		}
	}
}

func (c *checker) place(w *write) {
	w.began, w.placed, w.replaced = never, never, never
	for _, x := range w.tries {
		// A superseded repeat does nothing, though an owner that has lost a disk may find that out only after signing.
		// Nor does one whose order a pause or an undated write has hidden.
		turnedAway := x.superseded() || c.orderHidden(w, x) || c.metUndated(w, x)
		if x.refused() || c.cannotRefuseYet(x) || x != w.tries[0] && turnedAway && !c.lostDisk(x.Device, 0, x.End) {
			continue
		}
		w.began = min(w.began, x.Sent)
		if x.saved() && w.ack == nil {
			w.ack = x
		}
		switch {
		case x.Status == http.StatusAccepted:
		case w.signed == nil:
			w.placed, w.replaced = x.End, x.End
			if x.Status != noAnswer && !c.mayStandForRefusal(w, x) {
				w.signed = x
			}
		case c.lostDisk(x.Device, w.signed.Sent, x.End):
			w.replaced = x.End
		}
	}
}

// mayStandForRefusal reports whether x is an "unconfirmed" that a repeat can get with nothing signed.
func (c *checker) mayStandForRefusal(w *write, x *Exchange) bool {
	_, dated := c.datedAt(w, x)
	_, beforeStart := c.datedBeforeStart(w, x)
	beforeStart = beforeStart || x.undated() && c.session(x.Device, w.tries[0].Sent) != c.session(x.Device, x.End)
	return dated && x.superseded() || beforeStart && x.unconfirmed() && x.Reason != "in-progress" || c.standsForNotSaved(x)
}

// placeBySight dates a write by a read that came before the loss of its owner's disk, where only a repeat had an answer.
func (c *checker) placeBySight(w *write) {
	for _, v := range w.versions {
		if seen := v.first.End; seen < w.placed && w.placed != never && c.lostDisk(w.tries[0].Device, seen, w.placed) {
			w.placed = seen
		}
	}
}

func (s *story) gatherVersions() {
	see := func(x *Exchange, deleted bool, w *write) {
		v := s.versions[x.Version]
		if v == nil {
			v = &version{number: x.Version, first: x, deleted: deleted}
			s.versions[x.Version] = v
		}
		if x.End < v.first.End {
			v.first = x
		}
		if v.write == nil && w != nil {
			v.write, w.versions = w, append(w.versions, v)
		}
	}
	for _, w := range s.writes {
		for _, x := range w.tries {
			if x.saved() {
				see(x, w.deletes(), w)
			}
		}
	}
	for _, x := range s.reads {
		see(x, x.Status == http.StatusGone, s.writeOf(x.Content))
	}
}

// writeOf finds the write that sent a body. No two send the same one.
func (s *story) writeOf(content Content) *write {
	for _, w := range s.writes {
		if content.Digest != "" && w.tries[0].Content.Digest == content.Digest {
			return w
		}
	}
	return nil
}

func (s *story) isFirstTry(x *Exchange) bool {
	return slices.ContainsFunc(s.writes, func(w *write) bool { return w.tries[0] == x })
}

func (s *story) savedWrites() []*write {
	return slices.DeleteFunc(slices.Clone(s.writes), func(w *write) bool { return w.ack == nil })
}

// gatherHoldings replays the polls. A holding does not span a lost disk.
func (c *checker) gatherHoldings() {
	c.polls = make([][]*Exchange, len(c.Devices))
	for _, x := range c.Exchanges {
		if x.Kind == kindCopies && x.Status == http.StatusOK {
			c.polls[x.Device] = append(c.polls[x.Device], x)
		}
	}
	for device := range c.polls {
		for _, h := range c.follow(device, func(Entry) bool { return true }) {
			c.stories[h.Item].holdings = append(c.stories[h.Item].holdings, h)
		}
		for _, h := range c.follow(device, func(e Entry) bool { return e.Backup || c.Items[e.Item].Owner == device }) {
			c.stories[h.Item].pins = append(c.stories[h.Item].pins, h)
		}
	}
}

// listings gives each of a device's polls with all that it listed, by item. The map is reused.
func (c *checker) listings(device int) iter.Seq2[*Exchange, map[int]Entry] {
	return func(yield func(*Exchange, map[int]Entry) bool) {
		listed := map[int]Entry{}
		for _, x := range c.polls[device] {
			for _, item := range x.Gone {
				delete(listed, item)
			}
			for _, e := range x.Entries {
				listed[e.Item] = e
			}
			if !yield(x, listed) {
				return
			}
		}
	}
}

// follow finds a device's holdings among the entries that count.
func (c *checker) follow(device int, counts func(Entry) bool) (all []*holding) {
	open, previous := map[int]*holding{}, Millis(0)
	for x, listed := range c.listings(device) {
		newDisk := c.lostDisk(device, previous, x.End)
		for item, h := range open {
			if e := listed[item]; newDisk || e.Version != h.Version || !counts(e) {
				h.maybeTo = x.End
				delete(open, item)
			}
		}
		for item, e := range listed {
			if !counts(e) {
				continue
			}
			if open[item] == nil {
				open[item] = &holding{Entry: e, device: device, span: span{from: x.End}, maybeFrom: previous, maybeTo: never}
				all = append(all, open[item])
			}
			open[item].to, open[item].atEnd = x.Sent, x.Sent >= c.AuditAt
		}
		previous = x.Sent
	}
	return all
}

// endingLoss returns the loss of a disk that may have ended a holding.
func (c *checker) endingLoss(h *holding) (loss span, found bool) {
	if !c.lostDisk(h.device, h.to, h.maybeTo) {
		return span{}, false
	}
	return c.lives[h.device].losses[c.disk(h.device, h.to)], true
}
