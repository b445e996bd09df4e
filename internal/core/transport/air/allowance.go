package air

import (
	"time"

	"example.com/cairn/internal/model/wire"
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
	// While needs fill the channel, lists get one part in pressedPart of their share, since few copies can go.
	pressedPart = 16

	// A device can save up its part of talkShare for talkSavings, and is never silenced for longer than longestSilence.
	talkShare      = 0.15
	talkSavings    = 4 * time.Second
	longestSilence = 3 * time.Second
	// listShare is the part of the channel for the lists of a device and its neighbours.
	listShare = 0.1
)

// Allowance returns how many bytes of lists may be sent now. It is negative after too many.
func (s *Scheduler) Allowance(now time.Duration) int {
	perSecond := listShare * float64(s.rate) / 8 / float64(s.neighbours+unheard)
	if s.Full(now) {
		perSecond /= pressedPart
	}
	s.allowance, s.allowedAt = min(s.allowance+perSecond*(now-s.allowedAt).Seconds(), savings), now
	return int(s.allowance)
}

// Spend takes bytes from the allowance.
func (s *Scheduler) Spend(bytes int) { s.allowance -= float64(bytes) }

// Talked counts a frame of custody's or a pull. Each is repeated until it is answered, so together they could jam the channel.
func (s *Scheduler) Talked(now time.Duration, airtime time.Duration) {
	// Its cost is nothing while frames leave at once and there is no jam, and else its sender's part of talkShare.
	crowding := min(max(float64(s.Pace(now))/float64(tick+2*s.frameTime)-0.5, s.Jam(now)), 1)
	cost := time.Duration(crowding * float64(airtime) * float64(s.neighbours) / talkShare)
	s.talkPaid = min(max(s.talkPaid, now)+cost, now+talkSavings+longestSilence)
}

// TalkAt returns when such frames may next be sent unasked. Answers count too, and others decide how many those are, so a silence runs from the last turn.
func (s *Scheduler) TalkAt() time.Duration {
	return min(s.talkPaid-talkSavings, s.talkTurnAt+longestSilence)
}

// TakeTalkTurn says that the device now sends whatever such frames are due.
func (s *Scheduler) TakeTalkTurn(now time.Duration) { s.talkTurnAt = now }

// Patience is the least time between repeats of a message. It grows with the square of the number
// who wait for the channel, so that a jam drains instead of feeding itself.
func (s *Scheduler) Patience(now time.Duration) time.Duration {
	pace := s.Pace(now)
	return 2 * pace * (pace / s.frameTime)
}

// NewsRoom returns how many frames of news may be queued now, and when more may. A backlog is bulk, and waits out the window.
// However much else is in the radio, so may one frame of news be.
func (s *Scheduler) NewsRoom(now time.Duration) (frames int, again time.Duration) {
	least := max(1-s.queue.news, 0)
	if s.Quiet(now) {
		return least, s.clock.began(now) + s.clock.window
	}
	return max(newsFrames-s.queue.frames, least), wire.Never
}
