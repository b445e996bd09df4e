package outbox

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/writing"
)

func TestADeletionDropsNoWaitingEditThatItWasNotMadeOver(t *testing.T) {
	stale := edit("stale")
	stale.IfMatch = 7
	for name, c := range map[string]struct {
		between  []writing.Request
		deletion writing.Request
	}{
		"over the version":            {nil, writing.Request{IfMatch: 7}},
		"over an edit of the version": {[]writing.Request{stale}, writing.Request{After: "stale"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, o := newOwner(7, "nobody"), open(t, fake.NewPool().NewDisk(1))
			c.deletion.Name, c.deletion.Delete, c.deletion.IdempotencyKey = "victims", true, "deletion"
			for _, write := range slices.Concat([]writing.Request{edit("two people")}, c.between, []writing.Request{c.deletion}) {
				d.queues(t, o, write)
			}
			if d.drains(t, o); d.body != "two people" || o.Count() != (Count{Refused: len(c.between) + 1}) {
				t.Errorf("%s: the item says %q, and the outbox has %+v", name, d.body, o.List())
			}
		})
	}
}

func TestADeletionOfTheVersionThatAWaitingWriteWasSignedAsSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, o := newOwner(7, "nobody"), open(t, fake.NewPool().NewDisk(1))
		d.queues(t, o, edit("two people"))
		_, _ = d.Write(t.Context(), edit("two people")) // its answer is lost
		d.queues(t, o, writing.Request{Name: "victims", Delete: true, IdempotencyKey: "deletion", IfMatch: 8})
		if d.drains(t, o); d.body != "" || len(o.List()) > 0 {
			t.Errorf("the item says %q, and the outbox has %+v", d.body, o.List())
		}
	})
}

func TestADeletionDropsWhatItWasMadeOverThoughNoClockShowsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, o := newOwner(0, ""), open(t, fake.NewPool().NewDisk(1))
		second := edit("second")
		second.After = "first"
		d.queues(t, o, edit("first"))
		d.queues(t, o, second)
		d.queues(t, o, writing.Request{Name: "victims", Delete: true, IdempotencyKey: "deletion", After: "second", RepeatAfter: time.Hour})
		if d.drains(t, o); len(d.signed) > 0 || len(o.List()) > 0 {
			t.Errorf("%v were published, and the outbox has %+v", d.signed, o.List())
		}
	})
}

func TestAFollowUpFallsWithTheWaitingWriteThatItIsAbout(t *testing.T) {
	for _, fate := range []string{"saved", "discarded", "refused", "deleted"} {
		synctest.Test(t, func(t *testing.T) {
			folder, d := fake.NewPool().NewDisk(1), newOwner(7, "three children")
			o, record := open(t, folder), edit("two people")
			record.IfAbsent = fate == "refused"
			id := d.queues(t, o, record).ID
			followUp := writing.Request{Name: "victims/@ada/evacuated", Type: item.MarkUrgent("text/plain"), Body: []byte("x"), IdempotencyKey: "follow-up"}
			if _, _, err := o.WriteAbout(t.Context(), followUp, "victims", d); err != nil {
				t.Fatal(err)
			}
			if fate == "discarded" {
				_, _ = o.Discard(id)
			} else if fate == "deleted" {
				d.queues(t, o, writing.Request{Name: "victims", Delete: true, IdempotencyKey: "deletion"})
			}
			folder.Crash()
			o = open(t, folder)
			d.drains(t, o)
			saved := d.Signed("follow-up").Version
			refused := slices.ContainsFunc(o.List(), func(e Entry) bool { return e.Write.Name == followUp.Name && e.Refused() })
			if fate == "saved" && saved <= d.Signed("two people").Version || fate != "saved" && (saved != 0 || !refused) {
				t.Errorf("with its record %s, %v were signed, and the outbox has %+v", fate, d.signed, o.List())
			}
		})
	}
}

func TestARepeatThatWaitsBehindADeletionOfNoVersionStaysUnpublished(t *testing.T) {
	for reason, repeat := range map[string]writing.Request{
		writing.Superseded:   {RepeatAfter: time.Hour},
		writing.OrderUnknown: {RepeatAfter: time.Hour, Guessed: true},
		"":                   {},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, o := newOwner(0, ""), open(t, fake.NewPool().NewDisk(1))
			d.queues(t, o, edit("corrected"))
			d.queues(t, o, writing.Request{Name: "victims", Delete: true, IdempotencyKey: "deletion"})
			repeat.Name, repeat.Body, repeat.IdempotencyKey = "victims", []byte("last"), "last"
			d.queues(t, o, repeat)
			d.drains(t, o)
			if left := o.List(); reason == "" && d.body != "last" || reason != "" && (d.body != "" || len(left) != 1 || !left[0].Refused() || left[0].Result.Reason != reason) {
				t.Errorf("%+v: the item says %q, and the outbox has %+v", repeat, d.body, left)
			}
		})
	}
}

func TestDiscardingAWriteBetweenRestartsLeavesTheOthersTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, d := fake.NewPool().NewDisk(1), newOwner(0, "")
		o := open(t, folder)
		kept, note := d.queues(t, o, edit("correction")), d.queues(t, o, note("unrelated"))
		d.queues(t, o, edit("later still"))
		for _, discards := range []bool{true, false} {
			d.guessed += 1000
			o = open(t, folder)
			if o.dateInherited(d); discards {
				_, _ = o.Discard(note.ID)
			}
		}
		if got := o.List()[0]; got.stamp != kept.stamp || got.lostTime {
			t.Errorf("%+v has become %+v", kept, got)
		}
	})
}

func TestAWriteThatWasMetBeforeIsNotPublishedPastADeletionThatMayBeLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, o := newOwner(0, ""), open(t, fake.NewPool().NewDisk(1))
		old := edit("old")
		refused := d.Meet(old)
		d.queues(t, o, edit("corrected"))
		d.queues(t, o, writing.Request{Name: "victims", Delete: true, IdempotencyKey: "deletion", After: "corrected", RepeatAfter: time.Hour, Guessed: true})
		d.drains(t, o)
		if got := o.recall(old, refused); got == nil || got.Result.Reason != writing.OrderUnknown {
			t.Errorf("its repeat gets %+v", got)
		}
	})
}

func TestADeletionThatNoClockPlacesLetsNoWaitingWriteOvertakeAnother(t *testing.T) {
	for name, c := range map[string]struct {
		first, second writing.Request
		after, want   string
	}{
		"rival edits":        {writing.Request{IfMatch: 7}, writing.Request{IfMatch: 7}, "first", "first"},
		"an edit in between": {writing.Request{IfMatch: 7}, writing.Request{After: "first"}, "first", "second"},
		"no conditions":      {after: "second"},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, o := newOwner(7, "nobody"), open(t, fake.NewPool().NewDisk(1))
			for n, write := range []writing.Request{c.first, c.second} {
				key := []string{"first", "second"}[n]
				write.Name, write.Body, write.IdempotencyKey = "victims", []byte(key), key
				d.queues(t, o, write)
			}
			d.queues(t, o, writing.Request{Name: "victims", Delete: true, IdempotencyKey: "deletion", After: c.after, RepeatAfter: time.Hour, Guessed: true})
			if d.drains(t, o); d.body != c.want || c.want == "" && len(d.signed) != 1 {
				t.Errorf("%s: the item says %q, and %v were signed", name, d.body, d.signed)
			}
		})
	}
}

func TestADeletionOverARepeatDropsNoLaterEdit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, o, repeat := newOwner(0, ""), open(t, fake.NewPool().NewDisk(1)), edit("nobody here")
		repeat.RepeatAfter = time.Minute
		d.queues(t, o, edit("two people"))
		d.queues(t, o, repeat)
		d.queues(t, o, after("nobody here", deletion("victims")))
		if d.drains(t, o); d.Signed("two people").Version == 0 || len(o.List()) != 1 || !o.List()[0].Refused() {
			t.Errorf("%v were published, and the outbox has %+v", d.signed, o.List())
		}
	})
}

func TestADeletionThatHasNotSeenAWaitingEditIsRefusedWithoutItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, alone := open(t, fake.NewPool().NewDisk(1)), saver(func(context.Context, writing.Request) (writing.Result, error) {
			return writing.Result{Outcome: writing.NotSaved, Reason: writing.Alone}, nil
		})
		go o.Drain(t.Context(), alone)
		queue(t, o, "other", "victims")
		if _, _, err := o.Write(t.Context(), edit("three people"), alone); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		late := after("key of victims", deletion("victims"))
		late.Wait = time.Minute
		if got, left, err := o.Write(t.Context(), late, alone); !left || err != nil || got.Result.Outcome != writing.ConditionFailed || len(o.List()) != 3 {
			t.Errorf("it gets %+v, %v, and the outbox has %v", got.Result, err, names(o))
		}
	})
}

func TestTheRepeatOfARefusedFollowUpThatWasRemovedIsNotPublished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, d := fake.NewPool().NewDisk(1), newOwner(7, "the Meyers")
		o, followUp := open(t, folder), note("victims/@ada/evacuated")
		record := d.queues(t, o, edit("the Schulzes"))
		queued, _, _ := o.WriteAbout(t.Context(), followUp, "victims", d)
		for _, id := range []uint64{record.ID, queued.ID} {
			if _, err := o.Discard(id); err != nil {
				t.Fatal(err)
			}
			d.drains(t, o)
		}
		if got := d.answers(t, reopen(t, folder), followUp); got.Result.Reason != writing.Superseded {
			t.Errorf("it gets %+v", got.Result)
		}
	})
}

func TestASecondDeletionIsJudgedInItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, o := newOwner(7, "saved"), open(t, fake.NewPool().NewDisk(1))
		first, anew, second := after("edited", deletion("victims")), edit("wrong house"), after("wrong house", deletion("victims"))
		edited := edit("edited")
		edited.IfMatch, anew.After, second.IdempotencyKey = 7, first.IdempotencyKey, "second deletion"
		for _, write := range []writing.Request{edited, first, anew, second} {
			d.queues(t, o, write)
		}
		if d.drains(t, o); d.body != "" || len(o.List()) > 0 {
			t.Errorf("%q is on top, and the outbox has %+v", d.body, o.List())
		}
	})
}

func TestADeletionNamesTheWritesThatItWasMadeOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, o, first := newOwner(0, ""), open(t, fake.NewPool().NewDisk(1)), edit("note")
		first.IfAbsent = true
		d.queues(t, o, first)
		d.queues(t, o, after("note", edit("edit")))
		d.queues(t, o, after("edit", deletion("victims")))
		if d.drains(t, o); !d.last.IfAbsent || !slices.Equal(d.last.OrAfter, []string{"edit", "note"}) {
			t.Errorf("it is tried as %+v", d.last)
		}
	})
}

// Custody lets a write pass the one that it names, whatever version the outbox has put for that.
func TestAFollowUpThatFallsWithItsRecordNamesNoWriteToGoOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, o := newOwner(7, "the Meyers"), open(t, fake.NewPool().NewDisk(1))
		record := d.queues(t, o, edit("the Schulzes"))
		followUp := after("an earlier follow-up", note("victims/@ada/evacuated"))
		followUp.RepeatAfter = time.Second // or it would be refused without a try
		_, _, _ = o.WriteAbout(t.Context(), followUp, "victims", d)
		if _, err := o.Discard(record.ID); err != nil {
			t.Fatal(err)
		}
		if d.drains(t, o); d.last.IfMatch != noVersion || d.last.After != "" {
			t.Errorf("it is tried as %+v", d.last)
		}
	})
}

func TestAWriteOverADeletionThatMadeNoVersionPassesNoLaterDeletion(t *testing.T) {
	for _, between := range []item.Version{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			d, o, first := newOwner(0, ""), open(t, fake.NewPool().NewDisk(1)), deletion("victims")
			d.queues(t, o, edit("wrong person"))
			d.queues(t, o, first)
			d.drains(t, o)
			d.version = between // an edit, and its deletion
			d.queues(t, o, after(first.IdempotencyKey, edit("right person")))
			if d.drains(t, o); (d.body != "") != (between == 0) {
				t.Errorf("at version %d the item says %q, and the outbox has %+v", between, d.body, o.List())
			}
		})
	}
}
