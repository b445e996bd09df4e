package outbox

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/writing"
)

func TestADatedRepeatMovesItsQueuedLateTryBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, d := open(t, fake.NewPool().NewDisk(1)), newOwner(1, "unsearched")
		old, sent := edit("empty"), time.Now()
		time.Sleep(5 * time.Second)
		newer := d.Meet(edit("2 trapped")).Stamp
		d.queues(t, o, edit("2 trapped"))
		time.Sleep(4 * time.Second)
		d.queues(t, o, old)
		time.Sleep(time.Second)
		old.RepeatAfter = time.Since(sent)
		d.queues(t, o, old)
		d.drains(t, o)
		// This owner signs whatever it is given. Custody goes by the stamp.
		if d.body == "empty" && !d.last.Stamp.Before(newer.Span) {
			t.Errorf("the older write keeps its late place, and is tried with %+v", d.last.Stamp)
		}
	})
}

func TestALateTryStaysBelowADeletionOfNoVersionAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, d := fake.NewPool().NewDisk(1), newOwner(0, "")
		o, old, sent := open(t, folder), edit("wrong person"), time.Now()
		time.Sleep(5 * time.Second)
		d.queues(t, o, edit("corrected"))
		d.queues(t, o, deletion("victims"))
		time.Sleep(4 * time.Second)
		d.queues(t, o, old)
		old.RepeatAfter = time.Since(sent)
		_, _, _ = o.Admit(old, d) // it need not ask to be queued
		o = reopen(t, folder)
		d.drains(t, o)
		left := o.List()
		if len(d.signed) > 0 || len(left) != 1 || !left[0].Refused() {
			t.Fatalf("%v were published, and the outbox has %+v", d.signed, left)
		}
		if waited, _ := left[0].Waited(d); waited != time.Since(sent) {
			t.Errorf("it has waited %v of %v", waited, time.Since(sent))
		}
	})
}

// After a crash custody stamps the repeat anew, as this owner always does.
func TestARepeatWhoseDateIsRoundedUpMovesNoQueuedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, d, write := open(t, fake.NewPool().NewDisk(1)), newOwner(1, "unsearched"), edit("2 trapped")
		d.queues(t, o, write)
		time.Sleep(5 * time.Second)
		write.RepeatAfter = 5*time.Second + time.Millisecond
		d.queues(t, o, write)
		if d.drains(t, o); d.last.Stamp.Slack != 0 {
			t.Errorf("it has lost its exact stamp, and is tried with %+v", d.last.Stamp)
		}
	})
}

// paused is an owner that stamps each request with its arrival.
type paused struct{ *owner }

func (d paused) Meet(write writing.Request) writing.Standing {
	standing := d.owner.Meet(write)
	standing.Stamp.From, standing.Stamp.To = write.Arrived, write.Arrived
	return standing
}

func TestAFirstTryThatIsReadAfterItsQueuedRepeatKeepsThatBelowADeletion(t *testing.T) {
	for _, cut := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			o, d := open(t, fake.NewPool().NewDisk(1)), paused{newOwner(0, "")}
			first, earlier, deleted, repeat := edit("wrong person"), edit("unsearched"), deletion("victims"), edit("wrong person")
			earlier.Arrived, first.Arrived, deleted.Arrived, repeat.Arrived = time.Second, 2*time.Second, 5*time.Second, 8*time.Second
			for _, write := range []writing.Request{earlier, deleted, repeat} {
				if _, left, err := o.Write(t.Context(), write, d); left || err != nil {
					t.Fatal(left, err)
				}
			}
			if first.Abandoned, first.Unread = true, cut; cut {
				first.Body = nil
			}
			o.Stamp(first, d)
			if d.drains(t, o); len(d.signed) > 0 {
				t.Errorf("cut %t: %v were published", cut, d.signed)
			}
		})
	}
}

// noteless is an owner that has lost its notes, and so has only the stamp that it is handed.
type noteless struct{ *owner }

func (d noteless) Meet(write writing.Request) writing.Standing {
	standing := d.owner.Meet(write)
	standing.Stamp = cmp.Or(write.Stamp, standing.Stamp)
	return standing
}

func TestCustodyJudgesARepeatsDateAgainstTheQueuedStamp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, d, write := open(t, fake.NewPool().NewDisk(1)), newOwner(1, "unsearched"), edit("2 trapped")
		first := d.queues(t, o, write)
		write.RepeatAfter = time.Minute
		if got, _, _ := o.Write(t.Context(), write, noteless{d}); got.stamp != first.stamp {
			t.Errorf("its stamp has become %+v", got.stamp)
		}
	})
}
