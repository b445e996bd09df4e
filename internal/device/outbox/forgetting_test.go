package outbox

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
)

// meetsManyKeys has the owner refuse more writes than it keeps receipts of.
func (d *owner) meetsManyKeys() {
	for n := range 16_500 {
		d.node.Note(d.clock(), of("gas", edit(fmt.Sprint("reading ", d.now, n))))
	}
	d.run(time.Second)
}

func TestACorrectionGoesAboveAQueuedEditHoweverManyKeysComeBetween(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		d := newOwner(t)
		d.saved("not searched")
		d.queues(edit("empty"))
		d.restart()
		d.meetsManyKeys()
		if d.queues(edit("2 trapped")); restartsAgain {
			d.restart()
		}
		d.ends(texts{"empty", "2 trapped"})
	}
}

func TestAnItemKeepsTheReceiptOfItsLastVersionAndOfNoOther(t *testing.T) {
	d := newOwner(t)
	d.saved("not searched")
	version := d.saved("empty")
	d.meetsManyKeys()
	d.restart()
	d.meetsManyKeys()
	if got := d.writes(guessed(edit("empty"))); got.Outcome != writing.Saved || got.Version != version {
		t.Errorf("the repeat of the last version gets %+v", got)
	}
	if d.node.Waiting("not searched").MayBeSaved {
		t.Error("the version before still has its receipt")
	}
}

func TestAWipedOwnerSignsTheDeletionOfAnItemThatItDoesNotKnow(t *testing.T) {
	based := deletion("d")
	based.SentOver = 1000
	for name, writes := range map[string][]writing.Request{
		"behind an edit": {edit("sealed"), deletion("d")}, "made over one": {edit("sealed"), after("sealed", deletion("d"))}, "with a base": {based},
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restart ", restart), func(t *testing.T) {
				d := newOwner(t) // which cannot tell that it is not a wiped one among strangers
				if d.queues(writes...); restart {
					d.restart()
				}
				d.ends(texts{"deletion"})
			})
		}
	}
}

func TestTheTipStandsForAWaitingWriteThatHasOnlyItsCondition(t *testing.T) {
	undated := func(w writing.Request) writing.Request { w.First = false; return w }
	for name, writes := range map[string]func(item.Version) []writing.Request{
		"If-Match": func(v item.Version) []writing.Request { return []writing.Request{undated(over(v, edit("empty")))} },
		"Cairn-After": func(item.Version) []writing.Request {
			return []writing.Request{edit("locked"), undated(after("locked", edit("empty")))}
		},
	} {
		d := newOwner(t)
		d.queues(writes(d.saved("not searched"))...)
		d.run(3 * time.Second)
		correction := undated(edit("2 trapped"))
		correction.SentOver = d.node.Tip("victims")
		d.queues(correction)
		if d.meet(); d.says("victims") != "2 trapped" {
			t.Errorf("%s: %q were published, and %q refused", name, d.published, d.keys(true))
		}
	}
}

func TestTheRepeatOfAWriteThatWasSavedJustBeforeACrashIsToldSo(t *testing.T) {
	d := newOwner(t)
	d.linked = true
	first := d.writes(edit("2 trapped"))
	d.restart()
	d.writes(edit("3 trapped"))
	if got := d.writes(guessed(edit("2 trapped"))); got.Outcome != writing.Saved || got.Version != first.Version {
		t.Errorf("it got %+v, and its repeat gets %+v", first, got)
	}
}

func TestAQueuedWriteKeepsItsBaseAndWhatItsUserHadSeen(t *testing.T) {
	d, write := newOwner(t), edit("empty")
	write.SentOver, write.Keyless, write.Seen = 7, true, &writing.Seen{Versions: []item.Version{7}, Keys: []string{"a"}}
	d.queues(write)
	d.restart()
	if got := d.List()[0].Write; got.SentOver != 7 || !got.Keyless || fmt.Sprint(got.Seen) != fmt.Sprint(write.Seen) {
		t.Errorf("it has become %+v", got)
	}
}
