package blackbox

import (
	"iter"
	"net/http"
	"slices"
)

// checkEnding: after the calm, the latest save is on top, readable, and on its owner and another device.
func (c *checker) checkEnding(s *story) {
	last := map[int]*Exchange{} // the audit's last insistent read on each device
	for _, x := range s.audited {
		last[x.Device] = x
	}
	for _, w := range s.writes {
		if x := w.tries[0]; x.Status == http.StatusAccepted && !c.lostDisk(s.Owner, x.Sent, never) {
			c.hold("queued-lost", len(w.versions) > 0, x)
		}
	}
	for _, w := range s.writes {
		for _, v := range w.versions {
			if v.lostWithCrew {
				c.holdUnless("unreadable-at-end", false, true, v, "was lost with every disk that can have had it")
				c.checkAboveLost(s, v)
			}
		}
	}
	c.checkUnconfirmed(s)
	if s.top == nil {
		return
	}
	gone := c.mayBeLost(s, s.top)
	for _, x := range last {
		c.holdUnless("unreadable-at-end", x.Version == s.top.number, gone, x, "though", s.top)
		c.holdUnless("wrong-at-end", x.Version == s.top.number || !x.servedVersion(), gone, x, "though", s.top) // so that no mark for refusals hides it
	}
	c.checkTop(s)
	if !s.top.deleted {
		var holders []int
		for _, h := range s.pins {
			if h.atEnd && h.Version == s.top.number {
				holders = append(holders, h.device)
			}
		}
		c.holdUnless("one-holder-at-end", len(holders) >= 2, gone, s.top, "is own or a backup on", holders)
		c.holdUnless("owner-lacks-item", slices.Contains(holders, s.Owner), gone, s.top, "is own or a backup on", holders)
	}
}

// checkAboveLost: a new write takes its number from the clock, and so passes a lost version, which readers may still have as their floor.
func (c *checker) checkAboveLost(s *story, lost *version) {
	for _, w := range s.savedWrites() {
		first := w.tries[0]
		isNew := (first.First || first.NodeKey) && first.Status != noAnswer && c.session(s.Owner, first.End) == c.session(s.Owner, w.ack.End)
		if isNew && first.Sent > lost.first.End && c.clockError(s.Owner, span{0, w.ack.End}) == (span{}) {
			c.hold("latest-not-on-top", w.isAbove(lost.number, 0), lost, "was lost, but is above the new", w)
		}
	}
}

// topWrites finds the writes that the highest version can be from.
func (s *story) topWrites() []*write {
	switch {
	case s.top == nil:
		return nil
	case s.top.write != nil:
		return []*write{s.top.write}
	}
	return slices.DeleteFunc(slices.Clone(s.writes), func(w *write) bool { return w.deletes() != s.top.deleted || w.began == never })
}

// checkUnconfirmed: an owner keeps trying a write that it has signed, so that write or a later one ends on top.
func (c *checker) checkUnconfirmed(s *story) {
	for _, w := range s.writes {
		if w.ack == nil && w.signed != nil && !c.lostDisk(s.Owner, 0, never) {
			kept := slices.ContainsFunc(s.topWrites(), func(top *write) bool { return top.placed >= w.began })
			c.hold("unconfirmed-dropped", kept, w, "is not saved, and the highest version is", s.top)
		}
	}
}

// checkTop: the highest version is not from a write that came before a saved one. If it is, that one's body is still there.
func (c *checker) checkTop(s *story) {
	candidates := s.topWrites()
	for _, saved := range s.savedWrites() {
		kept := slices.ContainsFunc(candidates, func(w *write) bool { return w.placed >= saved.began })
		lost := func(v *version) bool { return c.mayBeLost(s, v) }
		excused := !kept && slices.ContainsFunc(saved.versions, lost)
		c.holdUnless("latest-not-on-top", kept, excused, s.top, "is above", saved)
		for _, x := range s.reads {
			if !kept && x.Sent >= c.AuditAt && x.Version == s.top.number {
				c.holdUnless("conflict-untold", x.Conflict, excused, x, "though it is above the later", saved)
			}
		}
		if !kept && !saved.deletes() && !slices.ContainsFunc(s.savedWrites(), func(o *write) bool { return o != saved && o.placed >= saved.began }) {
			// The last real edit is under a write that cannot descend from it, and so may not erase it.
			onDisk := slices.ContainsFunc(c.Files, func(f File) bool {
				return f.Item == s.number && slices.ContainsFunc(saved.versions, func(v *version) bool { return v.number == f.Version })
			})
			c.holdUnless("edit-erased", onDisk, slices.ContainsFunc(saved.versions, lost), saved, "is on no disk, under", s.top)
		}
		for _, w := range s.writes {
			passed := slices.ContainsFunc(w.versions, func(v *version) bool {
				repeat := c.lateRepeat(w, v.first.End)
				return repeat != nil && saved.ack.End < repeat.End && v.number > saved.ack.Version
			})
			if passed && w.placed < saved.began {
				c.holdUnless("edit-not-restored", kept, excused, saved, "stays under", s.top, "after", w)
			}
		}
	}
}

// checkCatalogs: after the calm, every device lists the highest version of every item, and no deleted one.
func (c *checker) checkCatalogs() {
	for _, x := range c.catalogs {
		for s, listed := range c.listedIn(x) {
			var want int64
			if s.top != nil && !s.top.deleted {
				want = s.top.number
			}
			if listed == want {
				c.hold("catalog-behind", true)
			} else {
				c.holdUnless("catalog-behind", false, s.top != nil && c.mayBeLost(s, s.top), x, "lists item", s.number, "as", listed, "not", want)
			}
		}
	}
}

// listedIn gives each item with its version in one of the audit's catalogs, or with 0.
func (c *checker) listedIn(x *Exchange) iter.Seq2[*story, int64] {
	return func(yield func(*story, int64) bool) {
		differs := map[int]int64{}
		for _, item := range x.Gone {
			differs[item] = 0
		}
		for _, e := range x.Entries {
			differs[e.Item] = e.Version
		}
		for _, s := range c.stories {
			listed, changed := differs[s.number]
			if !changed && s.Exists && len(s.writes) > 0 {
				listed = s.writes[0].tries[0].Version
			}
			if !yield(s, listed) {
				return
			}
		}
	}
}

func (c *checker) onAnyDisk(s *story, version int64) bool {
	return slices.ContainsFunc(c.Files, func(f File) bool { return f.Item == s.number && f.Version == version })
}

// checkFiles: the disks bear out the answers about backups, deletions and the budget.
func (c *checker) checkFiles() {
	used, pinned := make([]int64, len(c.Devices)), make([][]int, len(c.Items))
	for _, f := range c.Files {
		s := c.stories[f.Item]
		if s.top != nil && f.Version == s.top.number && f.Role == "pinned" {
			pinned[f.Item] = append(pinned[f.Item], f.Device)
		}
		if s.Owner != f.Device {
			used[f.Device] += int64(min(int(f.Bytes), s.Bytes)) // without the commit
		}
		if s.top != nil && s.top.deleted {
			reported := f.Role == "displaced" && slices.ContainsFunc(s.displaced, func(x *Exchange) bool { return x.Device == f.Device && x.Version == f.Version })
			c.hold("not-erased", f.Version >= s.top.number || reported && (c.lostDisk(s.Owner, 0, never) || s.wentUnnamed(f.Version) || c.sharedAPause(s, f.Version)), f, "is left after", s.top)
		}
	}
	for _, s := range c.stories {
		if on := pinned[s.number]; s.top != nil {
			c.holdUnless("unpinned-at-end", len(on) >= 2, len(on) < 2 && c.mayBeLost(s, s.top), s.top, "has a pinned file on", on)
		}
	}
	for device, bytes := range used {
		c.hold("over-budget", bytes <= c.BudgetBytes, "device", device, "has", bytes, "bytes of others' bodies on its disk")
	}
}
