package air

import (
	"time"

	"example.com/cairn/internal/model/wire"
)

// stuckAfter is when frames that the radio never reported are taken to have gone.
const stuckAfter = 5 * time.Second

// The last newsPlaces in the radio's queue are kept for news.
const newsPlaces = 2

// queue follows the frames in the radio, which cannot be taken back.
type queue struct {
	frames  int
	news    int // of those, how many must leave before none has news
	movedAt time.Duration
	left    int           // at movedAt
	pace    time.Duration // the usual time for one frame to leave
	fastest time.Duration
	// The airtime of the pieces that were heard since movedAt, and the part of pace that such pieces explain.
	heard, explained time.Duration
}

// Queue counts a frame into the radio, and reports whether there is room for it. Beacons count as news.
func (s *Scheduler) Queue(now time.Duration, news bool) bool {
	q := &s.queue
	if q.frames == 0 || now > q.movedAt+stuckAfter {
		q.frames, q.news, q.heard, q.movedAt = 0, 0, 0, now
	}
	if q.frames == wire.QueueFrames || !news && q.frames >= wire.QueueFrames-newsPlaces {
		return false
	}
	if q.frames++; news {
		q.news = q.frames
	}
	return true
}

// Left counts frames out of the radio.
func (s *Scheduler) Left(now time.Duration, frames int) {
	q := &s.queue
	waited := now - q.movedAt
	if waited > 0 {
		q.fastest = min(q.fastest, waited)
	}
	each := min(waited/time.Duration(frames), s.clock.period)
	if frames >= q.frames && waited <= tick+s.frameTime {
		each = s.frameTime // the radio ran dry, and would have taken more
	} else if waited > 2*(tick+s.frameTime) {
		s.load.active(now, s.clock.period) // others have the air, though they may not be heard
	}
	q.news = max(q.news-frames, 0)
	q.pace += (each - q.pace) / 4
	q.explained += (min(q.heard/time.Duration(frames), max(each-s.frameTime, 0)) - q.explained) / 4
	q.heard = 0
	q.frames, q.left, q.movedAt = max(q.frames-frames, 0), frames, now
}

// Paused says that the device has not run for so long, in which its frames have not waited for the air.
func (s *Scheduler) Paused(length time.Duration) { s.queue.movedAt += length }

// Queued returns how many frames are in the radio.
func (s *Scheduler) Queued() int { return s.queue.frames }

// Pace is how long this device's frames take to leave, one after another.
func (s *Scheduler) Pace(now time.Duration) time.Duration {
	q := &s.queue
	if q.frames == 0 {
		return max(q.pace>>min((now-q.movedAt)/time.Second, 8), s.frameTime)
	}
	return max(q.pace, (now-q.movedAt)/2, s.frameTime)
}

// depth is how many frames keep the air full until the next report. A device that seldom gets the air queues few.
func (s *Scheduler) depth() int {
	const perFrameLeft = 4
	return min(perFrameLeft*max(s.queue.left, 1), int(tick/s.frameTime)+2, wire.QueueFrames-newsPlaces)
}
