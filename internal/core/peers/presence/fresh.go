package presence

import (
	"time"

	"example.com/cairn/internal/model/wire"
)

const (
	// maxLag is how late a frame may be before the ages in it would be wrong.
	maxLag = time.Second
	// maxBacklog is how late a proven sender's frame may be, if its Lag is allowed for.
	maxBacklog = 8 * time.Second
	// quietFor is how long a device must have been silent before a single frame can open a new session.
	quietFor = 20 * time.Second
	// driftShare is the most that two running clocks drift apart, as 1 in so many.
	driftShare = 2000
)

// stream is a run of frames from one start of one device.
type stream struct {
	counter uint64
	offset  time.Duration // our clock less the sender's, for its quickest frame
	at      time.Duration
	proof
}

func newStream(now time.Duration, h wire.Header) stream {
	return stream{counter: h.Counter, offset: now - h.Stamp, at: now}
}

// lag returns how much later than usual a frame has come.
func (s *stream) lag(now time.Duration, h wire.Header) time.Duration {
	lag := (now - h.Stamp - s.offset) % wire.StampPeriod
	if lag > wire.StampPeriod/2 {
		lag -= wire.StampPeriod
	} else if lag < -wire.StampPeriod/2 {
		lag += wire.StampPeriod
	}
	return lag
}

// hasPassed reports whether a frame is of this stream's session, and no later than its last.
func (s *stream) hasPassed(h wire.Header) bool {
	return s.at > wire.LongAgo && h.Counter>>32 == s.counter>>32 && h.Counter <= s.counter
}

// continues takes a frame if it is a later one of the stream, and on time.
func (s *stream) continues(now time.Duration, h wire.Header) bool {
	if s.at == wire.LongAgo || h.Counter <= s.counter || h.Counter>>32 != s.counter>>32 {
		return false
	}
	lag, drift := s.lag(now, h), (now-s.at)/driftShare
	// Frames from a backlog must stay in a proven stream. As a new one they would set the pace, and their ages would shrink.
	if lag > maxLag+drift && (!s.proven || lag > maxBacklog) || lag < -maxLag-drift {
		return false
	}
	s.counter, s.at = h.Counter, now
	s.offset += min(lag, drift)
	return true
}

// Verdict says how far a frame can be believed.
type Verdict int

// The verdicts on a frame.
const (
	// Stale is a duplicate, a replay or a frame that came too late.
	Stale Verdict = iota
	// Unproven is the first frame of a session. Nothing says when it was sent, so no age in it may be used.
	Unproven
	// Late is a frame from a sender's backlog. An age in it is right only once its Lag is added.
	Late
	// Live is a frame whose sender's clock keeps step with an earlier one.
	Live
)

// Judge places a frame from another device among those heard from it before.
func (t *Table) Judge(now time.Duration, h wire.Header) Verdict {
	d := t.sender(h.From)
	if !d.live.continues(now, h) {
		if d.live.hasPassed(h) || d.proposed.proven && d.proposed.hasPassed(h) {
			return Stale
		}
		if now < d.contestedAt+quietFor && !d.proposed.proven {
			return Stale
		}
		if !d.proposed.continues(now, h) {
			repeated := h.Counter == d.proposed.counter
			if d.proposed = newStream(now, h); repeated || now < d.live.at+quietFor {
				return Stale
			}
			return Unproven
		}
		// If a proven stream goes on after it was replaced, what replaced it was a recording.
		if d.proposed.proven && !d.live.proven {
			d.contestedAt = now
		}
		if d.live, d.proposed = d.proposed, d.live; !d.proposed.proven {
			d.proposed = stream{at: wire.LongAgo}
		}
	}
	if d.heardAt = now; d.session != h.Session() {
		d.session, d.disk = h.Session(), 0
	}
	if d.live.lag(now, h) > maxLag {
		return Late
	}
	return Live
}

// Lag returns about how much longer a live frame took than its sender's quickest. Less than a stamp can show counts as none.
func (t *Table) Lag(now time.Duration, h wire.Header) time.Duration {
	if lag := t.sender(h.From).live.lag(now, h); lag > wire.StampUnit {
		return lag - wire.StampUnit/2
	}
	return 0
}
