package blackbox

import (
	"cmp"
	"net/http"
	"slices"
)

// checkBodies: each answer is exactly what one write had sent by then, and a version is only ever one thing.
func (c *checker) checkBodies(s *story) {
	for _, x := range s.reads {
		v := s.versions[x.Version]
		switch {
		case x.Status == http.StatusGone:
			asked := slices.ContainsFunc(s.writes, func(w *write) bool { return w.deletes() && w.began <= x.End })
			c.hold("never-written", asked, x)
			c.hold("two-bodies", v.deleted, x, "and", v)
		case x.Content.Digest != "":
			w := s.writeOf(x.Content)
			c.hold("never-written", w != nil && w.tries[0].Content == x.Content && w.tries[0].Sent <= x.End &&
				(x.Kind != kindSurvey || x.Content.Bytes == s.Bytes), x, x.Content)
			if w != nil && w.tries[0].KeepsPlace {
				c.hold("place-not-kept", x.Content.Place == w.tries[0].Content.Place, x, x.Content, "though the earlier place was", w.tries[0].Content.Place)
			}
			c.hold("two-bodies", !v.deleted && (w == nil || v.write == w), x, "and", v)
		}
	}
	for _, w := range s.writes {
		for _, x := range w.tries {
			if x.saved() {
				c.hold("two-bodies", s.versions[x.Version].write == w, x, "and", s.versions[x.Version])
			}
		}
	}
}

func (c *checker) checkFloors(s *story) {
	for _, x := range s.reads {
		if x.Floor > 0 {
			c.hold("below-floor", x.Version >= x.Floor, x)
		}
		if x.SupersededBy != 0 {
			c.hold("older-unasked", x.OlderOK && x.SupersededBy > x.Version, x)
		}
		if x.FloorAsETag || x.Status == http.StatusNotModified {
			matches := x.FloorAsETag && x.Version == x.Floor && x.Status != http.StatusGone
			c.hold("wrong-304", matches == (x.Status == http.StatusNotModified), x)
		}
	}
}

// showing is a moment by which a device had shown that it knew of a version.
type showing struct {
	span
	Entry
	device int
	served bool
	listed bool // Entry is a whole line of a catalog, a poll or a watch
	source any
}

// showings returns them in order of their ends.
func (c *checker) showings() []showing {
	var all []showing
	for _, x := range c.Exchanges {
		show := func(e Entry, served bool) {
			all = append(all, showing{span{x.Sent, x.End}, e, x.Device, served, x.Item == noItem, x})
		}
		if x.servedVersion() || x.saved() {
			show(Entry{Item: x.Item, Version: x.Version, Deleted: c.stories[x.Item].versions[x.Version].deleted}, true)
		}
		if x.SupersededBy != 0 {
			show(Entry{Item: x.Item, Version: x.SupersededBy}, false)
		}
		if x.Kind == kindCopies || x.Kind == kindCatalog {
			for _, e := range x.Entries {
				show(e, false)
			}
		}
	}
	for _, w := range c.Watches {
		for _, e := range w.Events {
			all = append(all, showing{span{w.From, e.At}, e, w.Device, false, true, "a watch"})
		}
	}
	slices.SortStableFunc(all, func(a, b showing) int { return cmp.Compare(a.to, b.to) })
	return all
}

// checkDeviceMemory: a disk never serves below what it has served. A process serves below what it knows
// only for older=ok, with a warning, and never once it knows of a deletion. Neither forgets that the item exists.
func (c *checker) checkDeviceMemory() {
	type key struct{ device, item, epoch int }
	served, known := map[key]*showing{}, map[key]*showing{}
	raise := func(highest map[key]*showing, k key, s *showing) {
		if highest[k] == nil || s.Version > highest[k].Version {
			highest[k] = s
		}
	}
	showings := c.showings()
	for _, x := range c.Exchanges {
		for ; len(showings) > 0 && showings[0].to < x.Sent; showings = showings[1:] {
			s := &showings[0]
			raise(known, key{s.device, s.Item, c.session(s.device, s.from)}, s)
			if s.served {
				raise(served, key{s.device, s.Item, c.disk(s.device, s.from)}, s)
			}
		}
		if x.Kind == kindRead && x.Status != noAnswer {
			if s := cmp.Or(served[key{x.Device, x.Item, c.disk(x.Device, x.End)}], known[key{x.Device, x.Item, c.session(x.Device, x.End)}]); s != nil {
				c.hold("item-forgotten", x.Reason != "unknown-item", x, "after", s.Version, "in", s.source)
			} else if c.Items[x.Item].Exists && c.disk(x.Device, x.End) == 0 {
				c.hold("item-forgotten", x.Reason != "unknown-item", x, "though its first catalog had the item")
			}
		}
		if !x.servedVersion() {
			continue
		}
		if s := served[key{x.Device, x.Item, c.disk(x.Device, x.End)}]; s != nil {
			c.hold("device-went-back", x.Version >= s.Version, x, "after", s.source)
		}
		if s := known[key{x.Device, x.Item, c.session(x.Device, x.End)}]; s != nil {
			warned := x.SupersededBy >= s.Version && (!s.Deleted || x.SupersededBy > s.Version)
			c.hold("served-superseded", x.Version >= s.Version || warned, x, "after", s.Version, "in", s.source)
		}
	}
}

// checkOffers: once a process has shown a version, its next poll has no older one among those that it would send.
func (c *checker) checkOffers() {
	for _, shown := range c.showings() {
		polled := c.nextPoll(shown.device, shown.to)
		if polled == never || c.session(shown.device, polled) != c.session(shown.device, shown.from) {
			continue
		}
		for _, h := range c.stories[shown.Item].holdings {
			if h.device == shown.device && h.from <= polled && h.to > shown.to {
				c.hold("offers-superseded", h.Version >= shown.Version, h, "after", shown.Version, "in", shown.source)
			}
		}
	}
}

// checkAnnouncements: every version in a listing, a poll or an event can have come from a write that was not refused.
func (c *checker) checkAnnouncements() {
	for _, shown := range c.showings() {
		if shown.served {
			continue
		}
		s := c.stories[shown.Item]
		v := s.versions[shown.Version]
		possible := slices.ContainsFunc(s.writes, func(w *write) bool {
			if v != nil && v.write != nil {
				return w == v.write && w.began <= shown.to
			}
			return w.began <= shown.to && (c.provedDisplaced(w, shown.Version) || len(w.versions) == 0 || c.lostDisk(s.Owner, 0, shown.to))
		})
		c.hold("phantom-version", possible, "item", shown.Item, "version", shown.Version, "in", shown.source)
	}
}

// provedDisplaced reports whether the audit read a write's very bytes as a displaced version. That gives the number of a try
// whose answer was lost together with the owner's disk, so that a repeat became another version.
func (c *checker) provedDisplaced(w *write, number int64) bool {
	x := w.tries[0]
	return slices.ContainsFunc(c.stories[x.Item].displaced, func(d *Exchange) bool {
		return d.Version == number && d.Content.Digest == x.Content.Digest && len(w.tries) > 1 && c.lostDisk(x.Device, w.began, w.tries[len(w.tries)-1].Sent)
	})
}

// checkConvergence: after 60 s with a holder of a newer version, a device neither serves nor lists an older one.
func (c *checker) checkConvergence(s *story) {
	if len(s.versions) < 2 {
		return
	}
	check := func(device int, version int64, at span, evidence any) {
		for _, h := range s.holdings {
			if h.Version >= version && c.mustKnow(device, h, at) {
				c.hold("still-serving", h.Version == version, evidence, "though", h)
				if h.Version != version {
					return
				}
			}
		}
	}
	for _, x := range s.reads {
		check(x.Device, max(x.Version, x.SupersededBy), span{x.Sent, x.End}, x)
	}
	for _, h := range s.holdings {
		check(h.device, h.Version, span{h.to, h.to}, h)
	}
}

// mustKnow reports whether a device had been with a holder for 60 s by a time.
func (c *checker) mustKnow(device int, h *holding, at span) bool {
	// A device that lost its disk has forgotten what it heard before.
	met := span{h.from, min(h.to, at.from)}
	for _, loss := range c.lives[device].losses {
		if loss.to <= at.to {
			met.from = max(met.from, loss.to)
		}
	}
	return met.to-met.from >= promisedTime && c.together(device, h.device, met)
}

// checkDeletions: a deletion converges like any version. Polls do not list deletions, so its one known holder is
// the owner, from "saved" until another write or the loss of its disk.
func (c *checker) checkDeletions(s *story) {
	for _, w := range s.savedWrites() {
		if !w.deletes() || c.lostDisk(s.Owner, w.began, w.ack.End) {
			continue
		}
		deletion := &holding{Entry: Entry{Item: s.number, Version: w.ack.Version}, device: s.Owner, span: span{w.ack.End, never}}
		for _, other := range s.writes {
			if other != w && other.replaced >= w.began {
				deletion.to = min(deletion.to, other.began)
			}
		}
		if losses, disk := c.lives[s.Owner].losses, c.disk(s.Owner, w.ack.End); disk < len(losses) {
			deletion.to = min(deletion.to, losses[disk].from)
		}
		for _, x := range s.reads {
			if c.mustKnow(x.Device, deletion, span{x.Sent, x.End}) {
				c.hold("still-undeleted", x.Version >= deletion.Version || x.SupersededBy > deletion.Version, x, "after", w.ack)
			}
		}
		for _, h := range s.holdings {
			if c.mustKnow(h.device, deletion, span{h.to, h.to}) {
				c.hold("still-undeleted", h.Version > deletion.Version, h, "after", w.ack)
			}
		}
	}
}

// settledNews is ample for a version's news to reach all of its holder's neighbours.
const settledNews = 10 * second

// checkLevelling: a device that starts beside a holder knows of that version before it saves, or answers without a floor.
func (c *checker) checkLevelling(x *Exchange) {
	answers := x.Kind == kindRead && x.NoFloor && (x.servedVersion() || x.Reason == "unknown-item")
	session := c.session(x.Device, x.Sent)
	if session == 0 || !answers && !(x.saved() && c.stories[x.Item].isFirstTry(x)) {
		return
	}
	start := c.lives[x.Device].starts[session-1]
	since := span{start, x.End}
	for _, h := range c.stories[x.Item].holdings {
		if h.device != x.Device && h.from+settledNews <= start && x.End <= h.to && c.beside(x.Device, h.device, since) {
			c.hold("answered-before-level", max(x.Version, x.SupersededBy) >= h.Version, x, "after its start at", start, "ms, though", h)
		}
	}
}

// beside reports whether a starting device was a running one's neighbour, with both radios on, throughout s.
func (c *checker) beside(starter, other int, s span) bool {
	lagged := span{s.from - faultLag, s.to}
	near := c.running(other, lagged) && !overlaps(c.lives[starter].muted, lagged) && !overlaps(c.lives[other].muted, lagged)
	for at := s.from; near && at < s.to+second; at += second {
		near = c.near(placeAt(c.Tracks[starter], at), placeAt(c.Tracks[other], at))
	}
	return near
}

// checkHeldReads: a process serves an own item or a backup that it lists before and after the read, unless it is catching up.
// So a write that is not yet saved supersedes nothing, and the polls that other rules rest on are true.
func (c *checker) checkHeldReads(x *Exchange) {
	if x.Kind != kindRead || x.Method != http.MethodGet || x.Status == noAnswer || x.Reason == "catching-up" {
		return
	}
	for _, h := range c.stories[x.Item].pins {
		if h.device == x.Device && h.from < x.Sent && x.End < h.to && x.Floor <= h.Version &&
			c.session(x.Device, x.Sent) == c.session(x.Device, c.nextPoll(x.Device, x.End)) {
			c.hold("held-unserved", x.Version == h.Version, x, "though", h)
		}
	}
}

// checkDescriptions: a catalog, a poll or an event describes a version as it was written. Polls have no type or place.
func (c *checker) checkDescriptions() {
	for _, shown := range c.showings() {
		v := c.stories[shown.Item].versions[shown.Version]
		if !shown.listed || v == nil || v.write == nil {
			continue
		}
		want := v.write.tries[0].Content
		evidence := []any{"device", shown.device, "has", shown.Entry, "in", shown.source, "for", want, "of", v}
		c.hold("listed-size", shown.Deleted == v.deleted && shown.Bytes == want.Bytes, evidence...)
		if x, _ := shown.source.(*Exchange); !v.deleted && (x == nil || x.Kind != kindCopies) {
			c.hold("listed-type-or-place", shown.Type == want.Type && shown.Place == want.Place, evidence...)
		}
	}
}
