package blackbox

import "slices"

// checkReleases: a backup goes only for a newer version or another backup, and an own item only for a newer version.
func (c *checker) checkReleases(s *story) {
	for _, h := range s.pins {
		if _, lost := c.endingLoss(h); lost || h.maybeTo == never {
			continue
		}
		takenOver := h.device != s.Owner && slices.ContainsFunc(s.pins, func(o *holding) bool {
			return o.device != s.Owner && o.device != h.device && o.Version == h.Version && o.maybeFrom <= h.maybeTo && o.maybeTo >= h.to
		})
		c.hold("backup-dropped", takenOver || s.mayBeOutranked(h.Version, h.maybeTo), h, "as own or a backup, and not at", h.maybeTo, "ms")
	}
}

// mayBeOutranked reports whether a version above number can have been saved by a time.
func (s *story) mayBeOutranked(number int64, by Millis) bool {
	return slices.ContainsFunc(s.holdings, func(h *holding) bool { return h.Version > number && h.maybeFrom <= by }) ||
		slices.ContainsFunc(s.writes, func(w *write) bool {
			if len(w.versions) == 0 { // nobody showed its number
				v := s.versions[number]
				return w.began <= by && (v == nil || v.write == nil || w.replaced >= v.write.began || w.tries[0].Queue)
			}
			return w.began <= by && slices.ContainsFunc(s.numbersOf(w), func(v *version) bool { return v.number > number })
		})
}

// numbersOf adds to a deletion's versions those that no answer ties to any. It has no body to be known by when it is signed again.
func (s *story) numbersOf(w *write) []*version {
	all := slices.Clone(w.versions)
	for _, v := range s.versions {
		if w.deletes() && v.deleted && v.write == nil {
			all = append(all, v)
		}
	}
	return all
}

// checkRepairs: a survivor has a second holder before it has had 60 s to make one.
func (c *checker) checkRepairs(s *story) {
	for _, lost := range s.pins {
		loss, found := c.endingLoss(lost)
		if !found {
			continue
		}
		survives := func(h *holding) bool {
			return h.device != lost.device && h.Version == lost.Version && h.from <= loss.to && loss.to <= h.to
		}
		// Only a pin repairs a pin. Where all pins have gone, a copy that is the last of all must at least spread.
		holders, pinned := s.pins, slices.ContainsFunc(s.pins, survives)
		if !pinned {
			holders = s.holdings
		}
		for _, survivor := range holders {
			if !survives(survivor) {
				continue
			}
			single := s.single(survivor, holders, loss.to)
			had := c.timeToRepair(survivor.device, lost.device, single)
			evidence := []any{survivor, "and was alone from", single.from, "to", single.to, "ms, with", had, "ms to repair, after", lost}
			c.hold("slow-repair", had < promisedTime || !pinned && !c.together(lost.device, survivor.device, single), evidence...)
			if pinned {
				c.measure("slow-repair", had, evidence...)
			}
		}
	}
}

// single is the time from a moment on in which surely no other device was among the holders, or had a newer version.
func (s *story) single(survivor *holding, holders []*holding, from Millis) span {
	single := span{from, survivor.to}
	end := func(among []*holding, least int64) {
		for _, h := range among {
			if h.device != survivor.device && h.Version >= least && h.to >= from {
				single.to = min(single.to, h.maybeFrom)
			}
		}
	}
	end(holders, survivor.Version)
	end(s.holdings, survivor.Version+1)
	return single
}

// mayBeLost reports whether the owner and a backup both lost their disks, before the later had 60 s to repair.
func (c *checker) mayBeLost(s *story, v *version) bool {
	if v.lostWithCrew {
		return true
	}
	if slices.ContainsFunc(s.holdings, func(h *holding) bool { return h.atEnd && h.Version == v.number }) ||
		slices.ContainsFunc(s.displaced, func(x *Exchange) bool { return x.Version == v.number }) {
		return false
	}
	if c.gaveWayToLost(s, v) && !c.onAnyDisk(s, v.number) {
		return true
	}
	since := v.first.Sent
	if v.write != nil {
		since = v.write.began
	}
	for _, own := range c.lives[s.Owner].losses {
		for device, l := range c.lives {
			for _, other := range l.losses {
				if device == s.Owner || own.to < since || other.to < since || !c.mayHaveBackedUp(s, v, since, device, other) {
					continue
				}
				first, survivor, between := s.Owner, device, span{own.to, other.from}
				if other.from < own.from {
					first, survivor, between = device, s.Owner, span{other.to, own.from}
				}
				outlasted := slices.ContainsFunc(s.pins, func(h *holding) bool { return h.Version == v.number && h.to > between.to+faultLag })
				if !outlasted && c.timeToRepair(survivor, first, between) < promisedTime {
					return true
				}
			}
		}
	}
	return false
}

// mayHaveBackedUp reports whether the disk that a device lost can have had the backup of a version written since a time.
func (c *checker) mayHaveBackedUp(s *story, v *version, since Millis, device int, loss span) bool {
	unpolled := c.nextPoll(device, v.first.End) > loss.from && loss.from+faultLag > since
	return unpolled || slices.ContainsFunc(s.pins, func(h *holding) bool {
		ending, _ := c.endingLoss(h)
		displaced := v != s.top && h.from < loss.to // kept, though no longer listed
		return h.device == device && h.Version == v.number && (ending == loss || displaced)
	})
}
