package air

import "time"

// Another site's name is looked up for one read, but is then flooded over the whole site like any news, ahead of all copies.
// So such news has a share. Everybody hears all of it, and so all count alike, however large the site is. See journal/region-miss.md.

const (
	// A notice with its name takes about a frame's time wherever it is flooded, its questions included. They get one part in farPart of the channel.
	farPart = 100
	// That can be saved up for farSavings. The debt is bounded, since a plan or a courier may bring thousands.
	farSavings, farDebt = 10 * time.Second, 30 * time.Second
)

// HeardFarNews counts a notice that has come only since somebody at this site has asked for it.
func (s *Scheduler) HeardFarNews(now time.Duration) {
	s.load.farPaid = min(max(s.load.farPaid, now)+farPart*s.frameTime, now+farSavings+farDebt)
}

// FarRoom reports whether there is air to ask for another.
func (s *Scheduler) FarRoom(now time.Duration) bool {
	return s.load.farPaid < now+farSavings || s.Spare(now)
}
