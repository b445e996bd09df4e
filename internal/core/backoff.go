package core

import (
	"time"

	"example.com/cairn/internal/wire"
)

const (
	// Under a pressure of 1, the talk of a device and its neighbours may take this share of the channel, in equal parts.
	talkShare = 0.5
	// A device can save up its part for talkSavings, and is never silenced for longer than longestSilence.
	talkSavings    = 4 * time.Second
	longestSilence = 3 * time.Second
	longestRest    = 400 * time.Millisecond
	// A plain device also rests for plainRest times what any frame has waited beyond calmWait, up to longestPlainRest.
	calmWait, plainRest, longestPlainRest = 20 * time.Millisecond, 20, 1500 * time.Millisecond
)

// backoff is how a device makes room in a jam. After a burst of bulk, which is pieces or a backlog of news that was asked
// for, it rests. All else is talk, of which it has an allowance. Beacons and custody's replies are charged, but never wait.
type backoff struct {
	jam
	// A plain device yields to nobody, so it must back off from its own delay, as TCP would. Otherwise
	// all contend at once, and the news and writes that the promises need are lost with all else.
	plain     bool
	paidAt    time.Duration // when the allowance will have made up for all talk
	restUntil time.Duration
	bulk      uint32 // a bit for each frame in the radio, the oldest lowest
}

func (b *backoff) queueBulk(behind int) { b.bulk = b.bulk&(1<<behind-1) | 1<<behind }

func (b *backoff) queueTalk(now time.Duration, behind int, airtime time.Duration, neighbours int) {
	b.bulk &= 1<<behind - 1
	cost := time.Duration(float64(airtime) * b.pressure() * float64(neighbours) / talkShare)
	b.paidAt = min(max(b.paidAt, now)+cost, now+talkSavings+longestSilence)
}

// left takes how long the radio needed for its latest frames. Each frame of bulk calls for a rest of its own length times the pressure.
func (b *backoff) left(now, waited time.Duration, frames int, bulkTime time.Duration) {
	slowness := max(float64(bulkTime)/float64(wire.Airtime(wire.MaxFrameBytes, DefaultBitsPerSecond)), 1)
	b.jam.left(now, time.Duration(float64(waited)/slowness), frames)
	for range frames {
		if b.bulk&1 != 0 {
			b.rest(now-waited, time.Duration(float64(bulkTime)*b.pressure()), now+longestRest)
		}
		b.bulk >>= 1
	}
	if b.plain && waited > calmWait {
		b.rest(now, plainRest*(waited-calmWait), now+longestPlainRest)
	}
}

// rest adds to the present rest, or begins one at from, but does not take it beyond limit.
func (b *backoff) rest(from, length, limit time.Duration) {
	b.restUntil = max(b.restUntil, min(max(b.restUntil, from)+length, limit))
}

// talkAt returns when a device with so many frames in its radio may next speak unasked. In a
// jam it gathers what it has to say while earlier talk still waits, since that cannot be taken back.
func (b *backoff) talkAt(queued int) time.Duration {
	if b.pressure() > 0 && ^b.bulk&(1<<queued-1) != 0 {
		return wire.Never // the radio brings the next step
	}
	return b.paidAt - talkSavings
}

// stepTalk runs all that may send anything but pieces, and returns when more will be due.
func (n *Node) stepTalk() time.Duration {
	r := &n.radio
	talkAt, awaited := r.backoff.talkAt(r.queued), r.awaited
	r.awaited = false
	if n.now < talkAt && !awaited && !r.out.Open() && n.now < n.beacons.due {
		wake := n.keeper.Idle(n.now, n.wall)
		n.noteNewItems()
		return min(wake, talkAt, n.stepAnswers())
	}
	wake := n.keeper.Step(n.now, n.wall)
	n.noteNewItems()
	n.stepBeacon()
	wake = min(wake, n.stepFetcher(), n.news.Step(n.now, max(newsFrames-r.queued, min(r.left, 1)), r.queued == 0))
	return min(wake, n.stepChallenges(), n.transfers.PassHush(n.now))
}

// stepAnswers carries on the exchanges of news that are sure to teach somebody something, at the pace of bulk.
func (n *Node) stepAnswers() time.Duration {
	const answerFrames = 2
	switch r := &n.radio; {
	case !n.news.Mending() || r.queued >= answerFrames:
		return wire.Never
	case n.now < r.backoff.restUntil:
		return r.backoff.restUntil
	default:
		return n.news.Step(n.now, answerFrames-r.queued, r.queued == 0)
	}
}
