package outbox

import (
	"time"

	"example.com/cairn/internal/writing"
)

// Steps drains an outbox as Drain does, for a driver that keeps the time itself and never blocks.
type Steps struct {
	outbox *Outbox
	host   Host
	trying *try
	rests  time.Duration // until this time of the host's
}

// Steps starts to drain the outbox.
func (o *Outbox) Steps(host Host) *Steps {
	o.dateInherited(host)
	return &Steps{outbox: o, host: host}
}

// Next returns a write to try, if one is due. Its try ends with Settle, or with a call of cancel,
// after which nothing more may be signed for it.
func (s *Steps) Next(cancel func()) (write writing.Request, due bool) {
	if s.trying != nil || s.host.Time() < s.rests && len(s.outbox.jumped) == 0 {
		return write, false
	}
	t := &try{ended: make(chan struct{})}
	close(t.ended)
	t.cancel = func() {
		if s.trying == t {
			s.trying = nil
			cancel()
		}
	}
	write, err := s.outbox.begin(t, s.host)
	if s.rests = 0; t.queued == nil {
		return write, false
	}
	if s.trying = t; err != nil {
		s.Settle(writing.Result{Outcome: writing.DiskFull})
	}
	return write, err == nil
}

// Settle takes the result of the try.
func (s *Steps) Settle(result writing.Result) {
	t := s.trying
	if s.trying = nil; !s.outbox.settle(t, result, s.host) {
		s.rests = s.host.Time() + retryAfter
	}
}
