package blackbox

import "slices"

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

// pinned reports whether a device may have had a version as its own or a backup at some time during a span.
func (s *story) pinned(device int, version int64, during span) bool {
	return slices.ContainsFunc(s.pins, func(h *holding) bool {
		return h.device == device && h.Version == version && h.maybeFrom <= during.to && during.from <= h.maybeTo
	})
}
