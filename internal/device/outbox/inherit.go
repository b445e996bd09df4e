package outbox

import (
	"math"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
)

// Releases up to data format 3 stored no tickets. Their writes get one each at the first start, in the order of their files.

// These states were of writes that had left the outbox unsaved. Their files have no body.
var oldEnds = map[string]writing.Outcome{"discarded": writing.Dropped, "emptied": writing.Emptied}

// oldHead is what those releases noted in place of a ticket.
type oldHead struct {
	Stamp struct {
		From    time.Duration
		Sending uint8
		Over    item.Version
	} `json:"stamp,omitzero"`
	Resent     bool   `json:"resent,omitempty"`      // its client had sent it before
	Cancels    bool   `json:"cancels,omitempty"`     // it is a deletion that has dropped queued writes
	UndoesSent bool   `json:"undoes_sent,omitempty"` // of which one may have left the device
	About      string `json:"about,omitempty"`       // the key of the waiting write that it follows up
}

const (
	oldDated   = 1                 // the Sending of a repeat that gave the time of its first try
	oldUnknown = math.MinInt64 / 2 // its From, if it took that from a wall clock
)

// inheritWithdrawals moves the keys of writes that had left unsaved to the core, so that their repeats still do nothing.
func (o *Outbox) inheritWithdrawals() {
	moved := false
	for _, gone := range o.queue {
		if oldEnds[gone.state] == 0 || gone.Damaged {
			continue
		}
		o.host.Unqueue(gone.Write.IdempotencyKey, true)
		if q := o.withID(gone.ID); q != nil { // a crash came between its note and its removal
			o.end(q, gone.Result)
		}
		moved = true
	}
	if moved {
		o.host.Sync(stalledAfter)
	}
}

func (o *Outbox) inherit(q *queued) {
	old := q.old
	if after := o.endedUnder(q.Write.After); after != nil && after.Result.Outcome == writing.Emptied {
		q.Write.After, q.Write.IfAbsent = "", true
	}
	if record := o.endedUnder(old.About); record != nil && record.Result.Outcome != writing.Saved {
		o.end(q, writing.Result{Outcome: writing.ConditionFailed})
		return
	}
	if _, name, _ := item.Followed(q.Write.Name); old.About != "" {
		q.Write.Subject, _ = o.Spelling(name)
	}
	q.Write.EvenIfUnknown, q.Write.IfPresent = old.UndoesSent || old.Cancels, q.Write.IfPresent && !old.Cancels

	write := q.dated(o.host)
	write.Inherited, write.SentOver, write.First = true, old.Stamp.Over, !old.Resent && old.Stamp.Sending != oldDated
	if !write.First {
		write.RepeatAfter, write.Guessed = max(write.Waited, time.Millisecond), write.Trust != 0
	}
	ticket, settled := o.host.Accept(write)
	if settled.Outcome != 0 {
		o.end(q, settled)
		return
	}
	q.Write.Ticket, q.inherited = ticket, false
	_ = o.replaceFile(q) // failing that, the key's receipt has the ticket
}

// endedUnder returns the write with this key, if it has had its result and none waits.
func (o *Outbox) endedUnder(key string) *queued {
	if key == "" || o.find(func(q *queued) bool { return q.Write.IdempotencyKey == key && q.waits() }) != nil {
		return nil
	}
	return o.find(func(q *queued) bool { return q.Write.IdempotencyKey == key })
}
