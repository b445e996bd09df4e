package air

import (
	"slices"
	"time"
)

// WritesFollow reports whether a neighbour that is sending a write has said that another comes next. No copy goes until they end.
func (s *Scheduler) WritesFollow(now time.Duration) bool {
	return slices.ContainsFunc(s.turn.speakers, func(sp speaker) bool { return min(sp.Grade, sp.Next) >= Write && now < s.gone(now, &sp, &sp) })
}
