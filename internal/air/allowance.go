package air

import (
	"time"

	"example.com/cairn/internal/tune"
	"example.com/cairn/internal/wire"
)

const (
	// unheard stands for the devices that share the channel without being neighbours.
	unheard = 12
	// FrameCost is what a frame costs beyond its messages, in bytes.
	FrameCost = 250
	// savings is the most that a device can save up.
	savings = 2 * wire.MaxFrameBytes
	// newsFrames is how much of the radio's queue a backlog of news may fill.
	newsFrames = 5
)

var (
	listShare = tune.F("lists", 0.1)
	idleShare = tune.F("idlelists", 0.1)
)

// Allowance returns how many bytes of lists may be sent now. It is negative after too many.
func (s *Scheduler) Allowance(now time.Duration) int {
	share := listShare
	if !s.Busy(now) {
		share = idleShare
	}
	perSecond := share * float64(s.rate) / 8 / float64(s.neighbours+unheard)
	s.allowance, s.allowedAt = min(s.allowance+perSecond*(now-s.allowedAt).Seconds(), savings), now
	return int(s.allowance)
}

// Spend takes bytes from the allowance.
func (s *Scheduler) Spend(bytes int) { s.allowance -= float64(bytes) }

// NewsRoom returns how many frames of news may be queued now.
func (s *Scheduler) NewsRoom() int { return max(newsFrames-s.queue.frames, 0) }
