package blackbox

import "slices"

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
