package outbox

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/writing"
)

func TestADeletionOfWhatALostDiskMayHaveSavedDoesNotVanish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, wiped := open(t, fake.NewPool().NewDisk(1)), newOwner(0, "")
		repeat := edit("one dead")
		repeat.RepeatAfter = time.Minute
		if !wiped.queues(t, o, repeat).MayBeSaved(wiped) {
			t.Fatal("the repeat is not taken for one that may be saved")
		}
		deletion := wiped.queues(t, o, writing.Request{Name: repeat.Name, Delete: true, IdempotencyKey: "deletion"})
		wiped.drains(t, o)
		if _, err := o.Read(deletion.ID); err != nil && wiped.Signed("deletion").Version == 0 {
			t.Errorf("the deletion is neither saved nor listed: %v", err)
		}
	})
}

func TestAFollowUpIsNotPublishedWhileItsDeletionWaitsForTheRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, d := open(t, fake.NewPool().NewDisk(1)), newOwner(0, "")
		follow := func(write writing.Request) {
			write.Name = "victims/@ada/evacuated"
			if _, _, err := o.WriteAbout(t.Context(), write, "victims", d); err != nil {
				t.Fatal(err)
			}
		}
		d.queues(t, o, edit("two people"))
		follow(edit("wrong"))
		d.queues(t, o, edit("three people"))
		follow(after("wrong", edit("wrong and urgent")))
		d.queues(t, o, after("wrong and urgent", deletion("victims/@ada/evacuated")))
		if d.drains(t, o); d.Signed("wrong").Version != 0 || d.Signed("three people").Version == 0 || len(o.List()) > 0 {
			t.Errorf("%v were published, and the outbox has %+v", d.signed, o.List())
		}
	})
}
