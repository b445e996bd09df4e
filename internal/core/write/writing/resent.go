package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/core/write/order"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
)

// witnessesFirst is how long a write waits for the witnesses of those that the disk has forgotten.
const witnessesFirst = 2 * time.Second

// mayBeResent reports whether a write that names no base may be one that the disk has forgotten, and that no commit
// here names. A proxy sends a first try again as it was.
func (wr *Writer) mayBeResent(w *write, over tip) bool {
	if over.Commit == nil || !w.namesNoBase(over) {
		return false
	}
	past, forgot := over.Commit.Past(), wr.forgotLately(w.key)
	if w.Delete && !w.mayBeIn(past.Deletions) {
		return wr.mayBeListed(w.key, over)
	}
	if forgot != nil && w.SentOver < forgot.over {
		// Without a sign against it, one such write goes over another. Or a sensor's readings would all be kept, and fill the crew's disks.
		overBaseless := over.receipt != nil && over.receipt.baseless
		if forgot.lacksNames && !overBaseless || forgot.overSummed && w.mayBeIn(past.Refused) && (!overBaseless || past.Refused.IsSharp()) {
			return true
		}
	}
	return (over.Ticket == nil || forgot != nil) && wr.mayBeUnnamed(w, over) || wr.mayBeListed(w.key, over)
}

func (w *write) mayBeIn(f item.Filter) bool {
	return f.MayHave(w.mark()) || f.MayHave(markOf(w.name, 0)) // the second is of a request that was cut off
}

func (w *write) namesNoBase(over tip) bool {
	return w.IdempotencyKey != "" && !w.Keyless && w.ticket.Kind != order.Dated && w.SentOver < over.Version && w.IfMatch == 0 && w.After == ""
}

// noteLackOfNames follows the signing of a write whose commit will no longer show that a lost disk's writes are left out.
func (wr *Writer) noteLackOfNames(t turn) {
	forgot := wr.forgotLately(t.key)
	if forgot == nil {
		return
	}
	lacksNames := forgot.lacksNames || t.verdict == order.Beside && !wr.shelf.NamesAllWrites(t.key) || wr.leavesRefusedOut(t.tip)
	if summed := forgot.overSummed || wr.sumsUpRefused(t.tip); lacksNames != forgot.lacksNames || summed != forgot.overSummed {
		forgot.lacksNames, forgot.overSummed = lacksNames, summed
		wr.receipts.put(forgot)
	}
}

func (wr *Writer) leavesRefusedOut(over tip) bool {
	return over.Commit != nil && wr.isByLostDisk(over) && over.Commit.Past().Refused == nil
}

func (wr *Writer) sumsUpRefused(over tip) bool {
	return over.Commit != nil && wr.isByLostDisk(over) && over.Commit.SumsUpRefused()
}

// isByLostDisk goes by the time too, since an earlier release kept no receipt for long.
func (wr *Writer) isByLostDisk(over tip) bool {
	return over.Ticket == nil && over.At < wr.firstBegan+ageError
}

// mayBeUnnamed reports whether the commits here may leave a write out. They have room for only so many that were saved
// or refused, and a deletion names nothing that its signer had not heard of.
func (wr *Writer) mayBeUnnamed(w *write, over tip) bool {
	undoesDeletion := w.ticket.Kind == order.Undated && w.IfAbsent && over.Deleted
	return !wr.shelf.NamesAllWrites(w.key) || wr.isByLostDisk(over) && undoesDeletion || wr.leavesRefusedOut(over) ||
		wr.sumsUpRefused(over) && w.mayBeIn(over.Commit.Past().Refused)
}

// forgotLately returns the last write that went over a version which this disk had not signed, while what that replaced may be repeated.
func (wr *Writer) forgotLately(key item.Key) *receipt {
	if r := wr.receipts.forgot[key]; r != nil && wr.Now <= r.at+history.RepeatFor {
		return r
	}
	return nil
}

// mayBeListed reports whether an item has forgotten writes that only an earlier release's list names.
func (wr *Writer) mayBeListed(key item.Key, over tip) bool {
	forgot := wr.forgotLately(key)
	return wr.hidesRepeats(over) || forgot != nil && forgot.overUnnamed || (over.Ticket == nil || forgot != nil) && wr.followsListed(key, over)
}

// awaitsWitness gives the holders a while to settle that.
func (wr *Writer) awaitsWitness(t turn) bool {
	if !t.unchecked || wr.Host.Alone() {
		return false
	}
	if t.askedAt == 0 {
		t.askedAt = wr.Now
		wr.shelf.SeekChain(t.key)
	}
	waits := wr.Now < t.askedAt+witnessesFirst
	if waits && wr.Now >= t.askListsAt && wr.mayBeListed(t.key, t.tip) {
		t.askListsAt = wr.Now + holding.UrgentRetry
		for _, holder := range slices.Compact([]item.DeviceID{holding.Anyone, wr.HeldOf(t.key).Partner}) {
			wr.shelf.AskListed(t.key, t.mark(), holder)
		}
	}
	return waits
}
