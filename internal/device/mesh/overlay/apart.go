package overlay

import "time"

const (
	// apartAfter leaves a third of the promised minute for the time before another chooser was first heard.
	apartAfter = 40 * time.Second
	// A spell ends when no other chooser has been heard for spellLasts. That outlasts the loss of one announcement.
	spellLasts = 2 * freshFor
	// A jam can have kept news away for as long as the promise lasts.
	jamCounts = time.Minute
)

// spell is a time in which other choosers keep being heard.
type spell struct{ since, until time.Duration }

func (s *spell) note(now time.Duration) {
	if now >= s.until {
		s.since = now
	}
	s.until = now + spellLasts
}

// apart reports whether a jam has long kept the device from others that IP reaches. Its core hears nothing of those, and so sees no gap.
// On a clear network such a chooser is out of reach, has guests, or is a recording, and none of those may stop a device.
func (o *Overlay) apart() bool {
	return o.now < o.spell.until && o.now > o.spell.since+apartAfter && o.now < o.delays.countsUntil
}
