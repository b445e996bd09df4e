package outbox

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
)

func overSeen(w writing.Request, version item.Version, keys ...string) writing.Request {
	w.Seen = &writing.Seen{Versions: []item.Version{version}, Keys: keys}
	return w
}

func TestADeletionDropsNoQueuedEditThatItsUserHasNotSeen(t *testing.T) {
	d := newOwner(t)
	version := d.saved("one man")
	d.data.Wipe()
	d.restart()
	d.run(5 * time.Second)
	d.queues(over(version, edit("and a child")))
	if got, left := d.sends(overSeen(deletion("d"), version)); !left || got.Result.Outcome != writing.ConditionFailed {
		t.Errorf("the deletion gets %+v", got.Result)
	}
	if d.meet(); d.says("victims") != "and a child" {
		t.Errorf("%q were published", d.published)
	}
}

func TestADeletionLeavesAnothersDoomedEditToBeRefused(t *testing.T) {
	d := newOwner(t)
	version := d.saved("one man")
	d.queues(note("ahead"), over(5, edit("theirs")), edit("mine"), overSeen(deletion("d"), version, "mine"))
	d.ends(texts{"ahead", "deletion"}, "theirs")
}
