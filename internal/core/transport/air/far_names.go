package air

import (
	"math"
	"time"
)

// Another site's name is looked up for one read, but is then flooded over the whole site like any news, ahead of all copies,
// and every island that has missed it must catch up. So such names have a share, on spare air too. Everybody hears all of them,
// and so all count alike, however large the site is. See journal/region-miss.md.

const (
	// A notice with its name takes about a frame's time wherever it is flooded, its questions included. They get one part in farPart of the channel.
	farPart = 100
	// That can be saved up for farSavings, and on spare air for longer.
	farSavings, spareFarSavings = 15 * time.Second, 3 * time.Minute
	// Beyond that, the chance to ask halves with each farHalving of debt. A name is heard seconds after it was asked for,
	// and in that time a large site would ask for hundreds if all could.
	farHalving = 8 * time.Second
	// The debt is bounded, since a plan or a courier may bring thousands.
	mostFarDebt = spareFarSavings + 10*farHalving
)

// HeardFarName counts a name that has come only since somebody at this site has asked for it.
func (s *Scheduler) HeardFarName(now time.Duration) {
	s.load.farPaid = min(max(s.load.farPaid, now)+farPart*s.frameTime, now+mostFarDebt)
}

// FarRoom draws whether a read may ask for another.
func (s *Scheduler) FarRoom(now time.Duration) bool {
	savings := farSavings
	if s.Spare(now) {
		savings = spareFarSavings
	}
	debt := s.load.farPaid - now - savings
	return debt <= 0 || s.rand.Float64() < math.Exp2(-float64(debt)/float64(farHalving))
}
