package outbox

import (
	"cmp"
	"errors"
	"slices"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/writing"
)

// Why a write is refused that does not go through the outbox.
var (
	ErrBehind       = errors.New("an earlier write of the item waits in the outbox")
	ErrSubjectWaits = errors.New("a write of the item that it follows up waits in the outbox")
)

var takenBack = writing.Result{
	Outcome: writing.Unconfirmed, Reason: writing.Superseded,
	Cause: "This write, or its item, was deleted while it waited in the outbox, so a repeat does nothing.",
}

// noVersion is a condition that never holds.
const noVersion = item.MaxVersion + 1

// identityOf tells requests under one key apart, as custody does. All of an outbox's have one owner.
func identityOf(write writing.Request) uint64 { return write.Identity("") }

// Admit readies a write that does not go through the outbox. If its key settles it, it returns that entry instead.
func (o *Outbox) Admit(write writing.Request, host Host) (_ writing.Request, settled *Entry, err error) {
	return o.AdmitAbout(write, "", host)
}

// AdmitAbout is Admit for a follow-up, as in WriteAbout. Ahead of its record, it would pass for one about the version before.
func (o *Outbox) AdmitAbout(write writing.Request, subject string, host Host) (_ writing.Request, settled *Entry, err error) {
	type answer struct {
		write   writing.Request
		settled *Entry
	}
	a, err := unlessStalled(o, func() (a answer, err error) {
		a.write, a.settled, err = o.admit(write, subject, host)
		return a, err
	})
	if errors.Is(err, ErrStalled) {
		host.Meet(write) // so that its repeat passes no later write
	}
	if err != nil {
		return write, nil, err
	}
	return a.write, a.settled, nil
}

func (o *Outbox) admit(write writing.Request, subject string, host Host) (_ writing.Request, settled *Entry, err error) {
	o.lock()
	defer o.unlock()
	standing := o.meet(write, host)
	if settled = o.recall(write, standing); settled != nil {
		return write, settled, nil
	}
	if !standing.Signed && o.lastOf(write.Name) != nil {
		return write, nil, ErrBehind
	}
	if !standing.Signed && o.recordOf(subject) != nil {
		return write, nil, ErrSubjectWaits
	}
	return resolve(write, o.gone, host), nil, nil
}

// Stamp fixes the place in the order of a request that is not carried out, or not yet. A repeat of it may be queued already.
func (o *Outbox) Stamp(write writing.Request, host Host) {
	standing := host.Meet(write)
	_, _ = unlessStalled(o, func() (none struct{}, _ error) { // failing that, custody's note has the place
		o.lock()
		defer o.unlock()
		o.checkRuns(host)
		o.moveBack(write, standing, host)
		return none, nil
	})
}

func (o *Outbox) meet(write writing.Request, host Host) writing.Standing {
	o.checkRuns(host)
	if q := o.waitingUnder(write.IdempotencyKey); q != nil && q.identity == identityOf(write) {
		write.Stamp = q.stamp // custody may have lost its note, and only it knows what the clock is worth since
	}
	standing := host.Meet(write)
	o.moveBack(write, standing, host)
	return standing
}

func (o *Outbox) waitingUnder(key string) *queued {
	return o.find(func(q *queued) bool { return q.Write.IdempotencyKey == key && !q.Refused() })
}

// moveBack gives a queued write the earlier place and age that another of its requests has shown, if it has.
func (o *Outbox) moveBack(write writing.Request, standing writing.Standing, clock Clock) {
	q := o.waitingUnder(write.IdempotencyKey)
	switch {
	case q == nil:
		return
	case write.Unread && (q.Write.Name != write.Name || !standing.Stamp.CameBefore(q.stamp)):
		return
	case !write.Unread && (q.identity != identityOf(write) || !standing.Stamp.Corrects(q.stamp)):
		return
	}
	waited, _ := q.Waited(clock)
	by := max(clock.Time()-standing.Timing.At-waited, 0)
	q.stamp, q.handedOver, q.came = standing.Stamp, q.handedOver.earlier(by), q.came.earlier(by)
	_ = o.replaceFile(q) // failing that, custody's note has the place
	o.jump()
}

// checkRuns looks, once, for stamps from before a loss of the log that counts the runs. They then go by their IDs.
func (o *Outbox) checkRuns(clock Clock) {
	if o.runsChecked {
		return
	}
	o.runsChecked = true
	all := slices.SortedFunc(slices.Values(slices.Concat(o.queue, o.gone)), func(a, b *queued) int { return cmp.Compare(b.ID, a.ID) })
	later, lost := clock.Guessed(), false
	for _, q := range all {
		if guessed := q.handedOver.guessed; guessed != nil {
			lost, later = lost || *guessed > later, *guessed
		}
		if lost {
			q.stamp.Span, q.lostTime = inheritedStamp(q.ID, "").Span, true
			if q.stamp.Sending == history.Dated {
				q.stamp.From = history.Unknown
			}
		}
	}
}

// recall returns the answer to a write that has been saved, or that has left the outbox unsaved.
func (o *Outbox) recall(write writing.Request, standing writing.Standing) *Entry {
	if standing.Result.Outcome != 0 {
		return &Entry{Result: standing.Result}
	}
	identity := identityOf(write)
	for _, q := range o.gone {
		same := q.Write.IdempotencyKey == write.IdempotencyKey && q.identity == identity
		switch {
		case same && q.state == emptied:
			return &Entry{Result: writing.Result{Outcome: writing.NotFound}, handover: handover{cancels: true}}
		case same:
			return &Entry{Result: takenBack}
		}
	}
	if refusal, below := o.belowEmptied(write, standing.Stamp); below {
		return &Entry{Result: refusal}
	}
	return nil
}

// belowEmptied orders a write against the deletions of its item that made no version, of which custody knows nothing.
func (o *Outbox) belowEmptied(write writing.Request, stamp history.Stamp) (refusal writing.Result, below bool) {
	namesLater := stamp.Over != 0 || write.IfMatch != 0 || write.After != ""
	for _, q := range o.gone {
		switch {
		case q.state != emptied || q.Write.Name != write.Name:
		case stamp.Before(q.stamp.Span):
			return takenBack, true
		case stamp.Run != 0 && !q.stamp.Widest().Before(stamp.Span) && !namesLater:
			refusal, below = refusals[writing.OrderUnknown], true
		}
	}
	return refusal, below
}

// lastOf returns the last waiting write of an item, or nil.
func (o *Outbox) lastOf(name string) *queued {
	for _, q := range slices.Backward(o.queue) {
		if q.Write.Name == name && !q.Refused() {
			return q
		}
	}
	return nil
}

// recordOf returns the waiting write that a follow-up to an item is about, or nil.
func (o *Outbox) recordOf(subject string) *queued {
	if last := o.lastOf(subject); last != nil && !last.Write.Delete {
		return last
	}
	return nil
}

// resolve states a write's conditions in versions.
func resolve(write writing.Request, gone []*queued, host Host) writing.Request {
	if write.After != "" {
		write.IfMatch = noVersion
		if over := host.Signed(write.After); over.Version != 0 {
			write.IfMatch = over.Version
		} else if slices.ContainsFunc(gone, func(q *queued) bool {
			return q.state == emptied && q.Write.IdempotencyKey == write.After && q.Write.Name == write.Name
		}) {
			write.OrMatch = []item.Version{0} // that deletion has made no version, so any has come between
		}
	}
	write.Withdrawn = withdrawn(write, gone, host)
	return write
}

// inherit gives a deletion the condition of the writes that it undoes, if it was made over the last of them.
// If it was made over anything else, it has not seen that write, and fails as it would with a neighbour in reach.
// Where that leaves no version to name, it returns the write whose place in the order is all that guards later edits.
func inherit(deletion writing.Request, undone []*queued, host Host) (_ writing.Request, inPlaceOf *queued) {
	for _, q := range slices.Backward(undone) {
		over := q.Write
		signed := host.Signed(over.IdempotencyKey).Version
		switch {
		case deletion.After == over.IdempotencyKey || deletion.IfMatch != 0 && signed != 0 && deletion.Allows(true, signed):
			deletion.After, deletion.IfMatch, deletion.OrMatch, deletion.IfAbsent = over.After, over.IfMatch, over.OrMatch, over.IfAbsent
			deletion.OrAfter = append(deletion.OrAfter, over.IdempotencyKey) // a disk that is gone may have saved it
			if over.After == "" && over.IfMatch == 0 && !over.IfAbsent {
				inPlaceOf = q
			}
		case deletion.After != "" || deletion.IfMatch != 0 || deletion.IfAbsent, inPlaceOf != nil && !q.stamp.Widest().Before(inPlaceOf.stamp.Span):
			deletion, inPlaceOf = doom(deletion), nil
		}
	}
	return deletion, inPlaceOf
}

// doom gives a write a condition that no version meets.
func doom(write writing.Request) writing.Request {
	write.IfMatch, write.OrMatch, write.After, write.OrAfter, write.Withdrawn = noVersion, nil, "", nil, nil
	return write
}
