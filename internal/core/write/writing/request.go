package writing

import (
	"time"

	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/item"
)

// noteWithin is how long a refusal may wait for the disk, however short its client's wait.
const noteWithin = 2 * time.Second

// AwaitsNote returns for how much longer the refusal of a request must wait for the disk to sync its ticket, or 0.
// If the power failed first, the same request would pass a later write. That sync began when the ticket was given.
func (r *Request) AwaitsNote(sinceArrival, sinceTicket time.Duration) time.Duration {
	if r.IdempotencyKey == "" {
		return 0
	}
	return max(r.Wait-sinceArrival, noteWithin-sinceTicket, 0)
}

// IsConditional reports whether the request has a condition that names what it goes over, as Seen does not.
func (r *Request) IsConditional() bool {
	return r.IfMatch != 0 || r.IfAbsent || r.IfPresent || r.After != ""
}

// Identity tells one of an owner's requests from another under the same key.
func (r *Request) Identity(owner string) uint64 {
	return identity(item.KeyOf(owner, r.Name), r.Delete, r.Body, r.List())
}

func (r *Request) kind() order.Kind {
	switch {
	case r.IdempotencyKey == "" || r.First && r.RepeatAfter == 0:
		return order.First
	case r.RepeatAfter == 0:
		return order.Undated
	case r.Guessed:
		return order.Guessed
	}
	return order.Dated
}

// needsDate reports whether nothing in a request says when, or over what, its write was made.
func (r *Request) needsDate() bool {
	return r.kind() == order.Undated && r.IfMatch == 0 && !r.IfAbsent && r.After == "" && r.SentOver == 0 && r.Ticket.Seq == 0 && !r.Inherited
}

// keptAge is how much older than its first sending a write is that restores a version.
func (r *Request) keptAge() time.Duration {
	if !item.SameAsOf(r.Type).Restored {
		return 0
	}
	return max(r.Waited-r.RepeatAfter, 0)
}
