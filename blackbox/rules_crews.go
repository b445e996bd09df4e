package blackbox

import (
	"iter"
	"math"
	"slices"
)

// checkHandOver: what a device keeps through a minute of low battery, beside two with charge, two with charge have pinned by then.
func (c *checker) checkHandOver(s *story) {
	for _, h := range s.pins {
		for _, low := range c.lives[h.device].low {
			from := max(low.from+faultLag, h.from)
			minute := span{from, from + promisedTime}
			if minute.to > min(h.to, low.to) || s.mayBeOutranked(h.Version, minute.to) {
				continue
			}
			var helpers, keepers []int
			for device, l := range c.lives {
				if overlaps(l.low, minute) {
					continue
				}
				if c.running(h.device, minute) && c.beside(h.device, device, minute) {
					helpers = append(helpers, device)
				}
				if s.pinned(device, h.Version, minute) {
					keepers = append(keepers, device)
				}
			}
			if len(helpers) >= 2 {
				c.hold("not-handed-over", len(keepers) >= 2, h, "with a low battery from", low.from, "ms, and of those with charge only", keepers)
			}
		}
	}
}

// checkMeetings: a new version that an owner has throughout its crew's first meeting with others is pinned on one of those.
func (c *checker) checkMeetings(s *story) {
	for _, m := range c.Meetings {
		for _, h := range s.pins {
			if h.device != s.Owner || !slices.Contains(m.Crew, s.Owner) || h.from > m.From || h.to < m.To || s.Exists && h.Version == s.writes[0].tries[0].Version {
				continue
			}
			abroad := false
			for device := range c.Devices {
				abroad = abroad || !slices.Contains(m.Crew, device) && s.pinned(device, h.Version, span{m.From, m.To})
			}
			c.hold("only-in-crew", abroad, h, "and no other crew did by", m.To, "ms")
		}
	}
}

// lostWithCrew reports whether the owner and all that can have heard of a version were wiped at one moment, and nothing has shown it since, or elsewhere.
// It needs no sight of the backup, which no poll lists for a deletion. The ending's rules then hold of the highest version that is left.
func (c *checker) lostWithCrew(s *story, v *version) bool {
	wipes := c.lives[s.Owner].wipes
	next, _ := slices.BinarySearch(wipes, v.first.Sent-faultLag)
	if v.write == nil || v.write.began > v.first.End || next == len(wipes) {
		return false
	}
	life := span{v.write.began, wipes[next] + faultLag}
	var crew []int
	for device := range c.mayHaveHeard(s.Owner, life) {
		if !slices.Contains(c.lives[device].wipes, wipes[next]) {
			return false
		}
		crew = append(crew, device)
	}
	return len(crew) >= 2 &&
		!slices.ContainsFunc(v.shown, func(by showing) bool { return by.to > life.to || !slices.Contains(crew, by.device) }) &&
		!slices.ContainsFunc(v.write.tries, func(x *Exchange) bool { return x.Version == v.number && x.End > life.to }) &&
		!slices.ContainsFunc(s.holdings, func(h *holding) bool { return h.Version == v.number && h.to > life.to }) &&
		!c.onAnyDisk(s, v.number)
}

// gaveWayToLost reports whether only a crew had pinned a version, on two devices, when it wrote a successor that was then lost with it.
func (c *checker) gaveWayToLost(s *story, v *version) bool {
	for _, next := range s.versions {
		if !next.lostWithCrew || next.number <= v.number {
			continue
		}
		var holders []int
		for device := range c.Devices {
			if s.pinned(device, v.number, span{next.write.began, never}) {
				holders = append(holders, device)
			}
		}
		crew := slices.Collect(c.mayHaveHeard(s.Owner, span{next.write.began, next.first.End}))
		if len(holders) >= 2 && !slices.ContainsFunc(holders, func(device int) bool { return !slices.Contains(crew, device) }) {
			return true
		}
	}
	return false
}

// mayHaveHeard gives a device and all that its word can have reached during a span, through any others.
// It errs towards more: it takes twice the radio's range, and knows of no fault.
// They come one by one, since finding all of a district takes seconds and the second mostly settles the question.
func (c *checker) mayHaveHeard(from int, during span) iter.Seq[int] {
	reaches := func(a, b int) bool {
		for at := during.from; at < during.to+second; at += second {
			if p, q := placeAt(c.Tracks[a], at), placeAt(c.Tracks[b], at); math.Hypot(p.X-q.X, p.Y-q.Y) < 2*c.RangeM {
				return true
			}
		}
		return slices.Contains(c.Links, [2]int{a, b}) || slices.Contains(c.Links, [2]int{b, a})
	}
	return func(yield func(int) bool) {
		heard := []int{from}
		for i := 0; i < len(heard) && yield(heard[i]); i++ {
			for device := range c.Devices {
				if !slices.Contains(heard, device) && reaches(heard[i], device) {
					heard = append(heard, device)
				}
			}
		}
	}
}

// pinned reports whether a device may have had a version as its own or a backup at some time during a span.
func (s *story) pinned(device int, version int64, during span) bool {
	return slices.ContainsFunc(s.pins, func(h *holding) bool {
		return h.device == device && h.Version == version && h.maybeFrom <= during.to && during.from <= h.maybeTo
	})
}
