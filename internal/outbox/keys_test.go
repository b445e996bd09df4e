package outbox

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/disk"
	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/writing"
)

// reopen loses the power, and starts again.
func reopen(t *testing.T, folder *fake.Disk) *Outbox {
	folder.Crash()
	return open(t, folder)
}

// answers sends a write that must not be queued.
func (d *owner) answers(t *testing.T, o *Outbox, write writing.Request) Entry {
	t.Helper()
	entry, left, err := o.Write(t.Context(), write, d)
	if !left || err != nil {
		t.Fatalf("%+v: left %v, %v", write, left, err)
	}
	if _, direct, err := o.Admit(write, d); err != nil || direct == nil || direct.Result != entry.Result {
		t.Fatalf("%+v gets %+v with the outbox, and %+v, %v without", write, entry.Result, direct, err)
	}
	return entry
}

// settledKeys is an owner that has saved a deletion.
type settledKeys struct{ *owner }

func (d settledKeys) Meet(write writing.Request) writing.Standing {
	if write.Delete {
		return writing.Standing{Result: writing.Result{Outcome: writing.Saved, Version: 3}, Signed: true}
	}
	return d.owner.Meet(write)
}

func TestTheRepeatOfASavedWriteIsAnsweredAndDropsNothing(t *testing.T) {
	o, d := open(t, fake.NewPool().NewDisk(1)), settledKeys{newOwner(3, "")}
	d.queues(t, o, edit("2 trapped"))
	entry, left, err := o.Write(t.Context(), deletion("victims"), d)
	_, direct, directErr := o.Admit(deletion("victims"), d)
	if !left || errors.Join(err, directErr) != nil || entry.Result.Version != 3 || direct.Result.Version != 3 || !slices.Equal(names(o), []string{"victims"}) {
		t.Errorf("got %+v, %v and %+v, %v; queued %+v", entry, err, direct, directErr, o.List())
	}
	if _, _, err := o.Admit(edit("new"), d); !errors.Is(err, ErrBehind) {
		t.Errorf("a new write passes the waiting one: %v", err)
	}
}

func TestARepeatDoesNotBringBackWhatWasDroppedOrRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, d := fake.NewPool().NewDisk(1), newOwner(0, "")
		o, unheard := open(t, folder), edit("its first try was lost")
		time.Sleep(time.Second)
		d.queues(t, o, edit("wrong person"))
		d.queues(t, o, deletion("victims"))
		if _, err := o.Discard(d.queues(t, o, note("removed")).ID); err != nil {
			t.Fatal(err)
		}
		for range 2 { // while the deletion waits, and when it has found nothing
			o = reopen(t, folder)
			for _, repeat := range []writing.Request{edit("wrong person"), note("removed")} {
				if entry := d.answers(t, o, repeat); entry.Result.Reason != writing.Superseded {
					t.Errorf("%q got %+v", repeat.Body, entry.Result)
				}
			}
			d.drains(t, o)
		}
		unheard.RepeatAfter = 2*time.Minute + time.Second
		d.answers(t, o, unheard)
		d.queues(t, o, edit("right person"))
		if entry := d.answers(t, o, deletion("victims")); !entry.Done() || len(o.List()) != 1 || d.version != 0 {
			t.Errorf("the deletion's repeat got %+v, and the outbox has %+v", entry, o.List())
		}
	})
}

func TestARepeatIsToldByItsNameAndBodyAlone(t *testing.T) {
	o, d, repeat := open(t, fake.NewPool().NewDisk(1)), newOwner(0, ""), edit("2 trapped")
	first := d.queues(t, o, edit("2 trapped"))
	repeat.Place, repeat.KeepPlace = item.PlaceAt(53.5, 9.9), true
	if again := d.queues(t, o, repeat); again.ID != first.ID {
		t.Errorf("it is queued as %d and as %d", first.ID, again.ID)
	}
}

func after(earlier string, write writing.Request) writing.Request {
	write.After = earlier
	return write
}

func TestAWriteFallsWithTheOneThatItWasMadeOver(t *testing.T) {
	created := edit("new")
	created.IfAbsent = true
	for name, c := range map[string]struct {
		was    string
		writes []writing.Request
		is     string
		stay   int
	}{
		"edits of a new item":         {"", []writing.Request{created, after("new", edit("b")), after("b", edit("c"))}, "c", 0},
		"edits of one that exists":    {"old", []writing.Request{created, after("new", edit("b")), after("b", edit("c"))}, "old", 3},
		"the deletion of a new item":  {"", []writing.Request{created, after("new", edit("b")), after("b", deletion("victims"))}, "", 0},
		"that of one that exists":     {"old", []writing.Request{created, after("new", edit("b")), after("b", deletion("victims"))}, "old", 3},
		"an edit that another passed": {"", []writing.Request{created, edit("newer"), after("new", edit("b"))}, "newer", 1},
		"a deletion that an edit did": {"", []writing.Request{created, edit("newer"), after("new", deletion("victims"))}, "newer", 1},
		"an edit of an unknown write": {"", []writing.Request{after("removed", edit("b"))}, "", 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			folder, d := fake.NewPool().NewDisk(1), newOwner(item.Version(len(c.was)), c.was)
			o := open(t, folder)
			for _, write := range c.writes {
				d.queues(t, o, write)
			}
			o = reopen(t, folder)
			if d.drains(t, o); d.body != c.is || o.Count() != (Count{Refused: c.stay}) || c.is == "" && d.version != 0 {
				t.Errorf("%s: the item says %q at version %d, and the outbox has %+v", name, d.body, d.version, o.Count())
			}
		})
	}
}

// failing is a folder whose card fails as a test says.
type failing struct {
	disk.FS
	reads, atLastSync, readOnly bool
}

func (f *failing) ReadFile(name string) ([]byte, error) {
	if f.reads {
		return nil, syscall.EIO
	}
	return f.FS.ReadFile(name)
}

func (f *failing) WriteFile(name string, data []byte) error {
	if f.readOnly {
		return syscall.EROFS
	}
	return f.FS.WriteFile(name, data)
}

func (f *failing) SyncDir() error {
	if f.readOnly = f.atLastSync; f.readOnly {
		return syscall.EIO
	}
	return f.FS.SyncDir()
}

func (f *failing) Remove(name string) error {
	if f.readOnly {
		return syscall.EROFS
	}
	return f.FS.Remove(name)
}

func openFailing(t *testing.T, folder *fake.Disk) (*Outbox, *failing) {
	card := &failing{FS: folder}
	o, err := Open(card)
	if err != nil {
		t.Fatal(err)
	}
	return o, card
}

func TestAWriteThatWasRefusedAsDamagedStaysRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, d := fake.NewPool().NewDisk(1), newOwner(0, "")
		o, card := openFailing(t, folder)
		id := d.queues(t, o, edit("nobody found")).ID
		card.reads = true
		d.drains(t, o)
		card.reads = false
		for range 2 {
			write, err := o.Read(id)
			if d.drains(t, o); err != nil || string(write.Body) != "nobody found" || d.version != 0 || o.Count() != (Count{Refused: 1}) {
				t.Errorf("it reads %q, %v; the item says %q, and the outbox has %+v", write.Body, err, d.body, o.Count())
			}
			o = reopen(t, folder)
		}
	})
}

func TestAWriteThatMayBeOnTheDiskIsNotCalledRefused(t *testing.T) {
	o, card := openFailing(t, fake.NewPool().NewDisk(1))
	card.atLastSync = true
	if _, _, err := o.Write(t.Context(), deletion("victims"), saver(nil)); !errors.Is(err, ErrUnsure) {
		t.Errorf("got %v", err)
	}
}

func TestAWriteThatWaitsForItsItemsHistoryHoldsUpNoOtherItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, later := open(t, fake.NewPool().NewDisk(1)), note("map")
		queue(t, o, "map", "plan")
		later.IdempotencyKey = "later"
		newOwner(0, "").queues(t, o, later)
		queue(t, o, "note")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		tries := map[string]int{}
		o.Drain(ctx, saver(func(_ context.Context, write writing.Request) (writing.Result, error) {
			if tries[write.IdempotencyKey]++; write.Name != "note" {
				return writing.Result{Outcome: writing.Unconfirmed, Reason: writing.InProgress, Apart: true}, nil
			}
			return writing.Result{Outcome: writing.Saved}, nil
		}))
		if tries["key of note"] != 1 || tries["later"] != 0 || min(tries["key of map"], tries["key of plan"]) < 10 {
			t.Errorf("tried %v", tries)
		}
	})
}

// forgetful is an owner whose lost disk may have saved any undated write.
type forgetful struct {
	*owner
	wasRepeat bool
}

func (d forgetful) Meet(write writing.Request) writing.Standing {
	standing := d.owner.Meet(write)
	standing.Forgettable = true
	return standing
}

func (d forgetful) Write(ctx context.Context, write writing.Request) (writing.Result, error) {
	if write.Delete && d.wasRepeat {
		return writing.Result{Outcome: writing.Saved, Version: d.version}, nil
	}
	return d.owner.Write(ctx, write)
}

func TestAnUndatedDeletionDropsNothingUntilItHasTurnedOutToBeNew(t *testing.T) {
	for wasRepeat, want := range map[bool]string{true: "2 trapped", false: ""} {
		synctest.Test(t, func(t *testing.T) {
			folder, d := fake.NewPool().NewDisk(1), forgetful{newOwner(3, ""), wasRepeat}
			o := open(t, folder)
			d.queues(t, o, edit("2 trapped"))
			if _, _, err := o.Write(t.Context(), deletion("victims"), d); err != nil {
				t.Fatal(err)
			}
			o = reopen(t, folder)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if o.Drain(ctx, d); d.body != want || (d.Signed("2 trapped").Version != 0) != wasRepeat || len(o.List()) > 0 {
				t.Errorf("a repeat %v: the item says %q, and the outbox has %+v", wasRepeat, d.body, o.List())
			}
		})
	}
}

// counted is an owner whose runs are numbered as custody's are.
type counted struct{ *owner }

func (d counted) Meet(write writing.Request) writing.Standing {
	standing := d.owner.Meet(write)
	standing.Stamp.Run = int64(d.guessed) + 1
	return standing
}

func TestStampsFromBeforeALostLogComeBeforeAllLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, d := fake.NewPool().NewDisk(1), counted{newOwner(0, "")}
		send := func(o *Outbox, write writing.Request) Entry {
			entry, left, err := o.Write(t.Context(), write, d)
			if left || err != nil {
				t.Fatalf("%q got %+v, %v", write.Body, entry.Result, err)
			}
			return entry
		}
		d.guessed = 1000
		o := open(t, folder)
		send(o, edit("wrong"))
		send(o, deletion("victims"))
		d.drains(t, o)
		send(o, edit("empty"))
		d.guessed = 5
		send(reopen(t, folder), edit("2 trapped"))
		d.guessed = 2000
		o = reopen(t, folder)
		send(o, edit("3 trapped"))
		if all := o.List(); !all[0].stamp.Before(all[1].stamp.Span) || !all[1].stamp.Before(all[2].stamp.Span) {
			t.Errorf("the outbox has %+v", all)
		}
	})
}

func TestAWriteThatWaitsForAListGivesWayToALaterFirstTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, d := open(t, fake.NewPool().NewDisk(1)), newOwner(0, "")
		d.queues(t, o, edit("bare"))
		d.queues(t, o, edit("first try"))
		o.queue[0].stamp.Sending = history.Undated
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		o.Drain(ctx, saver(func(ctx context.Context, write writing.Request) (writing.Result, error) {
			if write.Stamp.Sending == history.Undated {
				return writing.Result{Outcome: writing.Unconfirmed, Reason: writing.CatchingUp, Cause: writing.NoList, Apart: true}, nil
			}
			return d.Write(ctx, write)
		}))
		if d.body != "first try" || o.Count() != (Count{Refused: 1}) {
			t.Errorf("the item says %q, and the outbox has %+v", d.body, o.Count())
		}
	})
}

func TestRemovingAnUndatedDeletionPublishesNothingThatItDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, d := fake.NewPool().NewDisk(1), forgetful{owner: newOwner(0, "")}
		o := open(t, folder)
		d.queues(t, o, edit("wrong person"))
		entry, _, err := o.Write(t.Context(), deletion("victims"), d)
		if _, discardErr := o.Discard(entry.ID); errors.Join(err, discardErr) != nil {
			t.Fatal(err, discardErr)
		}
		o = reopen(t, folder)
		if d.drains(t, o); d.version != 0 || o.Count() != (Count{Refused: 1}) {
			t.Errorf("the item says %q, and the outbox has %+v", d.body, o.Count())
		}
	})
}

func TestAFolderThatIsAwayForAWhileRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, card := openFailing(t, fake.NewPool().NewDisk(1))
		queue(t, o, "a", "b", "c")
		card.reads, card.readOnly = true, true
		drain(t, o, always(writing.Saved))
		card.reads, card.readOnly = false, false
		if saved := drain(t, o, always(writing.Saved)); !slices.Equal(saved, []string{"a", "b", "c"}) {
			t.Errorf("saved %v, left %+v", saved, o.Count())
		}
	})
}

// meeting notes the keys that custody is told of.
type meeting struct {
	saver
	keys *[]string
}

func (d meeting) Meet(write writing.Request) writing.Standing {
	*d.keys = append(*d.keys, write.IdempotencyKey)
	return d.saver.Meet(write)
}

func TestAWriteThatFindsTheOutboxStalledIsStamped(t *testing.T) {
	o, d := open(t, fake.NewPool().NewDisk(1)), meeting{keys: new([]string)}
	o.lockedAt.Store(new(time.Now().Add(-stalledAfter)))
	_, _, queueErr := o.Write(t.Context(), edit("queued"), d)
	_, _, err := o.Admit(edit("direct"), d)
	if !errors.Is(queueErr, ErrStalled) || !errors.Is(err, ErrStalled) || !slices.Equal(*d.keys, []string{"queued", "direct"}) {
		t.Errorf("got %v and %v; custody has met %q", queueErr, err, *d.keys)
	}
}

func TestFirstTriesFromBeforeARestartWaitForTheirList(t *testing.T) {
	for _, texts := range [][]string{{"2 trapped"}, {"1 trapped", "2 trapped"}} {
		synctest.Test(t, func(t *testing.T) {
			o, d := open(t, fake.NewPool().NewDisk(1)), newOwner(0, "")
			for _, text := range texts {
				d.queues(t, o, edit(text))
			}
			listComes := time.Now().Add(25 * time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			o.Drain(ctx, saver(func(ctx context.Context, write writing.Request) (writing.Result, error) {
				if time.Now().Before(listComes) {
					return writing.Result{Outcome: writing.Unconfirmed, Reason: writing.CatchingUp, Cause: writing.NoList, Apart: true}, nil
				}
				return d.Write(ctx, write)
			}))
			if d.body != "2 trapped" || o.Count() != (Count{}) {
				t.Errorf("of %q the item says %q, and the outbox has %+v", texts, d.body, o.Count())
			}
		})
	}
}
