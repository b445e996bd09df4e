package outbox

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/knownbug"
)

func TestADeletionOfWhatALostDiskMayHaveSavedDoesNotVanish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known := knownbug.Expect(t, 301, "neither saved nor listed")
		o, wiped := open(t, fake.NewPool().NewDisk(1)), newOwner(0, "")
		repeat := edit("one dead")
		repeat.RepeatAfter = time.Minute
		if !wiped.queues(t, o, repeat).MayBeSaved(wiped) {
			t.Fatal("the repeat is not taken for one that may be saved")
		}
		deletion := wiped.queues(t, o, custody.Request{Name: repeat.Name, Delete: true, IdempotencyKey: "deletion"})
		wiped.drains(t, o)
		if _, err := o.Read(deletion.ID); err != nil && wiped.Signed("deletion").Version == 0 {
			known.Errorf("the deletion is neither saved nor listed: %v", err)
		}
	})
}
