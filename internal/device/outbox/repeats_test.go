package outbox

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
)

func TestTheRepeatOfASavedDeletionIsAnsweredAndDropsNothing(t *testing.T) {
	d := newOwner(t)
	d.saved("nobody")
	d.queues(deletion("old"))
	d.meet()
	d.queues(edit("2 trapped"))
	if repeat, direct := d.answers(deletion("old")), d.writes(edit("new")); repeat.Outcome != writing.Saved || direct.Outcome != writing.Behind {
		t.Errorf("the repeat gets %+v, and a new write %+v", repeat, direct)
	}
	d.ends(texts{"deletion", "2 trapped"})
}

func TestAnOldDeletionLeavesALaterWrite(t *testing.T) {
	for _, repeat := range []writing.Request{dated(10*time.Second, deletion("old")), guessed(deletion("old"))} {
		d := newOwner(t)
		d.saved("nobody")
		d.queues(edit("2 trapped"))
		d.sends(repeat)
		if d.meet(); d.says("victims") != "2 trapped" {
			t.Errorf("%q were published", d.published)
		}
	}
}

func TestADatedDeletionDropsNoEditWhoseDateMayErrHigh(t *testing.T) {
	d := newOwner(t)
	d.saved("not searched")
	d.queues(dated(15*time.Second, edit("2 trapped")), dated(9*time.Second, deletion("older")))
	d.ends(texts{"2 trapped"}, "older")
}

func TestARepeatDoesNotBringBackWhatWasDroppedOrRemoved(t *testing.T) {
	d := newOwner(t)
	began := d.now - time.Second
	d.queues(edit("wrong person"), deletion("deleted"), note("removed"))
	d.discards("removed")
	for range 2 { // while the deletion waits, and when it is saved
		d.restart()
		for _, repeat := range []writing.Request{edit("wrong person"), note("removed")} {
			if got := d.answers(repeat); got.Reason != writing.Superseded {
				t.Errorf("%q got %+v", repeat.Body, got)
			}
		}
		d.ends(texts{"deletion"})
	}
	d.queues(dated(d.now-began, edit("its first try was lost")), edit("right person"))
	if got := d.answers(deletion("deleted")); got.Outcome != writing.Saved {
		t.Errorf("the deletion's repeat got %+v", got)
	}
	d.ends(texts{"deletion", "right person"}, "its first try was lost")
}

func TestARepeatThatWaitsBehindADeletionOfNoVersionStaysUnpublished(t *testing.T) {
	for reason, write := range map[string]writing.Request{
		writing.Superseded: dated(time.Hour, edit("last")), writing.OrderUnknown: guessed(edit("last")), "": edit("last"),
	} {
		d := newOwner(t)
		d.queues(ifAbsent(edit("corrected")), after("corrected", deletion("deleted")), write)
		if write.First {
			d.ends(texts{"last"})
		} else if d.ends(nil, "last"); !t.Failed() && d.List()[0].Result.Reason != reason {
			t.Errorf("it is refused as %q, want %q", d.List()[0].Result.Reason, reason)
		}
	}
}

func TestAWriteThatWasMetBeforeIsNotPublishedPastADeletionThatMayBeLater(t *testing.T) {
	d := newOwner(t)
	d.writes(edit("old"))
	d.queues(ifAbsent(edit("corrected")), guessed(after("corrected", deletion("deleted"))))
	d.ends(nil)
	d.queues(edit("old"))
	d.ends(nil, "old")
}

func TestADatedRepeatMovesItsQueuedLateTryBack(t *testing.T) {
	d := newOwner(t)
	d.saved("unsearched")
	sent := d.now - 5*time.Second
	d.based(edit("empty"))
	d.queues(edit("2 trapped"))
	d.run(4 * time.Second)
	d.queues(edit("empty"))
	d.queues(dated(d.now-sent, edit("empty")))
	d.data.Wipe() // so that only its file knows
	d.restart()
	if waited, _ := d.List()[1].Waited(host{d}); waited != d.now-sent {
		t.Errorf("it has waited %v of %v", waited, d.now-sent)
	}
	if d.meet(); d.says("victims") != "2 trapped" {
		t.Errorf("%q were published", d.published)
	}
}

func TestALateTryStaysBelowADeletionOfNoVersionAfterARestart(t *testing.T) {
	d := newOwner(t)
	sent := d.now
	d.based(edit("wrong person"))
	d.run(5 * time.Second)
	d.queues(ifAbsent(edit("corrected")), after("corrected", deletion("deleted")))
	d.run(4 * time.Second)
	d.queues(edit("wrong person"))
	d.writes(dated(d.now-sent, edit("wrong person"))) // it need not ask to be queued
	d.restart()
	d.ends(nil, "wrong person")
}

func TestARepeatWhoseDateIsRoundedUpMovesNoQueuedWrite(t *testing.T) {
	d := newOwner(t)
	first := d.queues(edit("2 trapped"))
	d.run(4900 * time.Millisecond)
	if again := d.queues(dated(5001*time.Millisecond, edit("2 trapped"))); again.Write.Ticket != first.Write.Ticket {
		t.Errorf("%+v has become %+v", first.Write.Ticket, again.Write.Ticket)
	}
}

func TestAFirstTryThatIsReadAfterItsQueuedRepeatKeepsThatBelowADeletion(t *testing.T) {
	for _, body := range [][]byte{[]byte("wrong person"), nil} { // its upload may have been cut
		d, first := newOwner(t), edit("wrong person")
		first.Body = body
		paused := host{d}.Time()
		d.now += 9 * time.Second
		at := func(s time.Duration, w writing.Request) writing.Request { w.Arrived = paused + s*time.Second; return w }
		plain := deletion("deleted") // in a pause no client can look up a base
		plain.Keyless, first = true, d.based(first)
		d.queues(at(1, edit("unsearched")), at(5, plain), at(8, edit("wrong person")))
		host{d}.Note(at(2, first))
		if d.meet(); !slices.Equal(d.published, texts{"deletion"}) {
			t.Errorf("%q were published", d.published)
		}
	}
}

func TestADeletionOfWhatALostDiskMayHaveSavedDoesNotVanish(t *testing.T) {
	d := newOwner(t)
	if d.queues(dated(time.Minute, edit("one dead"))); !d.node.Waiting("one dead").MayBeSaved {
		t.Error("the repeat is not taken for one that may be saved")
	}
	if d.queues(deletion("deleted")); !d.node.Waiting("deleted").UndoesSent {
		t.Error("the deletion does not say so")
	}
	d.restart()
	d.ends(texts{"deletion"})
}

func TestNoKindOfRepeatUndoesTheQueuedDeletionOfASavedItem(t *testing.T) {
	d := newOwner(t)
	record := edit("wrong person")
	record.SentOver = d.saved("searching")
	d.queues(record, deletion("deleted"))
	undated := record
	undated.First = false
	for _, repeat := range []writing.Request{record, dated(time.Second, record), undated} {
		if got := d.answers(repeat); got.Reason != writing.Superseded {
			t.Errorf("%+v got %+v", repeat, got)
		}
	}
	d.ends(texts{"deletion"})
}

func TestTheRepeatOfAnEarlierDeletionIsNotSignedOverOneThatIsUnconfirmed(t *testing.T) {
	d := newOwner(t)
	d.saved("2 trapped")
	sent := d.now
	d.writes(deletion("earlier"))
	d.queues(deletion("later"))
	d.partsOnce = func() bool { return d.node.Waiting("later").MayBeSaved }
	for d.linked = true; d.linked; {
		d.run(time.Millisecond)
	}
	d.queues(dated(d.now-sent, deletion("earlier")))
	d.ends(texts{"deletion"}, "earlier")
}
