package outbox

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/knownbug"
)

func TestADatedRepeatMovesItsQueuedLateTryBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		known := knownbug.Expect(t, 325, "keeps its late place")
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
			known.Errorf("the older write keeps its late place, and is tried with %+v", d.last.Stamp)
		}
	})
}
