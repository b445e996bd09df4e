package exchange

import "example.com/cairn/internal/core/transport/air"

// Offers reports whether, at the last Send, this device had a copy of at least this grade to send.
func (x *Exchange) Offers(least air.Grade) bool {
	s := &x.sending
	return s.job != nil && s.job.grade >= least || s.best != nil && s.best.grade >= least
}
