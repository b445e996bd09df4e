package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/writing"
)

// saver is a device whose clocks are true.
type saver func(context.Context, writing.Request) (writing.Result, error)

func (saver) Wall() time.Time     { return time.Now() }
func (saver) Time() time.Duration { return time.Since(time.Unix(0, 0)) }

func (saver) Evict(int) bool                { return false }
func (saver) Guessed() store.Guess          { return 0 }
func (saver) Signed(string) writing.Signing { return writing.Signing{} }

// met makes each stamp later than the last.
var met atomic.Int64

// Meet is that of a disk that knows no write.
func (s saver) Meet(write writing.Request) writing.Standing {
	at := s.Time() - write.RepeatAfter
	stamp := history.Stamp{Span: history.Span{Run: 1, From: at + time.Duration(met.Add(1))}}
	if stamp.To = stamp.From; write.RepeatAfter > 0 {
		stamp.Sending, stamp.Slack = history.Dated, write.RepeatAfter
	}
	if write.Guessed {
		stamp.From, stamp.To = history.Unknown, s.Time()+time.Duration(met.Load())
	}
	return writing.Standing{Stamp: stamp, Timing: history.Timing{At: at, Trust: history.Measured}}
}

func (s saver) Write(ctx context.Context, write writing.Request) (writing.Result, error) {
	return s(ctx, write)
}

func open(t *testing.T, folder *fake.Disk) *Outbox {
	t.Helper()
	o, err := Open(folder)
	if err != nil {
		t.Fatal(err)
	}
	return o
}

func note(name string) writing.Request {
	return writing.Request{Name: name, Body: []byte("about\n" + name), IdempotencyKey: "key of " + name}
}

func queue(t *testing.T, o *Outbox, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, left, err := o.Write(t.Context(), note(name), saver(nil)); left || err != nil {
			t.Fatalf("%s: left %v, %v", name, left, err)
		}
	}
}

func names(o *Outbox) (names []string) {
	for _, entry := range o.List() {
		names = append(names, entry.Write.Name)
	}
	return names
}

// drain runs Drain for a minute, and returns the names that it saved.
func drain(t *testing.T, o *Outbox, outcome func(writing.Request) writing.Outcome) (saved []string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	o.Drain(ctx, saver(func(_ context.Context, write writing.Request) (writing.Result, error) {
		if want := note(write.Name); string(write.Body) != string(want.Body) || write.IdempotencyKey != want.IdempotencyKey {
			t.Errorf("tried %+v", write)
		}
		result := writing.Result{Outcome: outcome(write)}
		if result.Outcome == writing.Saved {
			saved = append(saved, write.Name)
		}
		return result, nil
	}))
	return saved
}

func always(outcome writing.Outcome) func(writing.Request) writing.Outcome {
	return func(writing.Request) writing.Outcome { return outcome }
}

func TestWritesAreSavedInOrderWhenANeighbourAppears(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := fake.NewPool().NewDisk(1)
		queue(t, open(t, folder), "c", "a", "b")
		folder.Crash()
		o := open(t, folder)
		tries := []writing.Outcome{writing.NotSaved, writing.Saved, writing.Unconfirmed, writing.Busy, writing.Saved, writing.Saved}
		saved := drain(t, o, func(writing.Request) (outcome writing.Outcome) {
			outcome, tries = tries[0], tries[1:]
			return outcome
		})
		folder.Crash()
		if left := names(open(t, folder)); !slices.Equal(saved, []string{"c", "a", "b"}) || left != nil {
			t.Errorf("saved %v, left %v", saved, left)
		}
	})
}

func TestRefusedAndDamagedWritesStayButBlockNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := fake.NewPool().NewDisk(1)
		o := open(t, folder)
		queue(t, o, "refused", "damaged", "good")
		folder.Damage(fileName(o.List()[1].ID, waiting))
		saved := drain(t, o, func(write writing.Request) writing.Outcome {
			return map[string]writing.Outcome{"refused": writing.ConditionFailed, "good": writing.Saved}[write.Name]
		})
		folder.Crash()
		o = open(t, folder)
		saved = append(saved, drain(t, o, always(writing.Saved))...)
		if !slices.Equal(saved, []string{"good"}) || o.Count() != (Count{Refused: 2}) {
			t.Errorf("saved %v, left %+v", saved, o.List())
		}
		if write, err := o.Read(o.List()[0].ID); err != nil || string(write.Body) != "about\nrefused" {
			t.Errorf("the refused write reads %q, %v", write.Body, err)
		}
	})
}

func TestAWaitingClientHearsTheOutcome(t *testing.T) {
	for outcome, leaves := range map[writing.Outcome]bool{writing.Saved: true, writing.ConditionFailed: true, writing.NotSaved: false} {
		synctest.Test(t, func(t *testing.T) {
			o := open(t, fake.NewPool().NewDisk(1))
			go drain(t, o, always(outcome))
			write := note("a")
			write.Wait = time.Hour
			entry, left, err := o.Write(t.Context(), write, saver(nil))
			if err != nil || entry.Result.Outcome != outcome || left != leaves || (names(o) == nil) != leaves {
				t.Errorf("outcome %v: %+v, left %v, %v", outcome, entry, left, err)
			}
		})
	}
}

func TestEveryTryCarriesTheStampThatItsWriteGotWhenItWasQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := fake.NewPool().NewDisk(1)
		o, repeat := open(t, folder), note("a")
		queue(t, o, "a")
		repeat.IdempotencyKey, repeat.RepeatAfter = "repeat", time.Minute
		newOwner(0, "").queues(t, o, repeat)
		queue(t, o, "b")
		var want, got []history.Stamp
		for _, entry := range o.List() {
			want = append(want, entry.stamp)
		}
		time.Sleep(time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		open(t, folder).Drain(ctx, saver(func(_ context.Context, write writing.Request) (writing.Result, error) {
			got = append(got, write.Stamp)
			return writing.Result{Outcome: writing.Saved}, nil
		}))
		if !slices.Equal(got, want) || !got[1].Before(got[0].Span) || got[1].Sending != history.Dated {
			t.Errorf("tried %+v, want %+v", got, want)
		}
	})
}

func TestARepeatedKeyQueuesOnce(t *testing.T) {
	o := open(t, fake.NewPool().NewDisk(1))
	queue(t, o, "a", "a")
	other := note("a")
	other.Body = nil
	if entry, left, err := o.Write(t.Context(), other, saver(nil)); !left || entry.Result.Outcome != writing.KeyReused || len(o.List()) != 1 {
		t.Errorf("%v, queued %v", err, names(o))
	}
}

func TestAFullOutboxOrDiskRefusesAndKeepsTheRest(t *testing.T) {
	folder := fake.NewPool().NewDisk(1)
	o := open(t, folder)
	for _, fault := range []func(bool){folder.SetFull, folder.FailSyncs} {
		fault(true)
		if _, _, err := o.Write(t.Context(), note("lost"), saver(nil)); err == nil {
			t.Error("a failing disk queued a write")
		}
		fault(false)
	}
	for i := range MaxWrites {
		queue(t, o, fmt.Sprint(i))
	}
	if _, _, err := o.Write(t.Context(), note("over"), saver(nil)); !errors.Is(err, ErrFull) {
		t.Errorf("one too many: %v", err)
	}
	if left := names(open(t, folder)); len(left) != MaxWrites || left[0] != "0" {
		t.Errorf("%d writes, from %q", len(left), left[0])
	}
}

func TestPowerLossKeepsEveryAcceptedWriteWhole(t *testing.T) {
	for seed := range 200 {
		folder := fake.NewPool().NewDisk(uint64(seed))
		o := open(t, folder)
		folder.CrashAfter(seed % 13)
		var accepted []string
		func() {
			defer func() {
				if cause := recover(); cause != nil && cause != (fake.PowerLoss{}) {
					panic(cause)
				}
			}()
			for _, name := range []string{"a", "b", "c"} {
				queue(t, o, name)
				accepted = append(accepted, name)
			}
		}()
		folder.Crash()
		o = open(t, folder)
		if left := names(o); len(left) < len(accepted) || !slices.Equal(left[:len(accepted)], accepted) || o.Count().Refused > 0 {
			t.Fatalf("seed %d: accepted %v, found %+v", seed, accepted, o.List())
		}
	}
}

// setClock is a device whose wall clock has been set meanwhile.
type setClock struct{ saver }

func (setClock) Wall() time.Time { return time.Now().AddDate(50, 0, 0) }

func TestAWriteKeepsItsAgeAcrossARestartAndAJumpOfTheWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := fake.NewPool().NewDisk(1)
		o := open(t, folder)
		queue(t, o, "before")
		// A file of an earlier release has only the wall clock's time.
		old := Entry{ID: 1, Write: note("old"), handover: handover{handedOver: moment{wall: setClock{}.Wall().Add(-time.Hour)}}}
		if err := o.createFile(&queued{Entry: old, state: waiting}, old.Write.Body); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Minute)
		o = open(t, folder)
		queue(t, o, "after")
		time.Sleep(time.Minute)
		var waited []time.Duration
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		o.Drain(ctx, setClock{func(_ context.Context, write writing.Request) (writing.Result, error) {
			waited = append(waited, write.Waited)
			return writing.Result{Outcome: writing.Saved}, nil
		}})
		if !slices.Equal(waited, []time.Duration{66 * time.Minute, 6 * time.Minute, time.Minute}) {
			t.Errorf("they waited %v", waited)
		}
	})
}

func deletion(name string) writing.Request {
	return writing.Request{Name: name, Delete: true, IdempotencyKey: "deletion of " + name}
}

func TestAWriteThatIsDeletedOrRemovedWhileItWaitsIsNeverSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, neighbour := open(t, fake.NewPool().NewDisk(1)), make(chan struct{})
		var saved []string
		go o.Drain(t.Context(), saver(func(ctx context.Context, write writing.Request) (writing.Result, error) {
			select {
			case <-ctx.Done():
				return writing.Result{}, ctx.Err()
			case <-neighbour:
			}
			if write.Delete {
				return writing.Result{Outcome: writing.NotFound}, nil
			}
			saved = append(saved, write.Name)
			return writing.Result{Outcome: writing.Saved}, nil
		}))
		queue(t, o, "deleted", "removed", "stays")
		synctest.Wait()
		_, _, err := o.Write(t.Context(), deletion("deleted"), saver(nil))
		synctest.Wait()
		_, discardErr := o.Discard(o.List()[0].ID)
		if err := errors.Join(err, discardErr); err != nil {
			t.Fatal(err)
		}
		close(neighbour)
		if synctest.Wait(); !slices.Equal(saved, []string{"stays"}) || names(o) != nil {
			t.Errorf("saved %v, left %v", saved, names(o))
		}
	})
}

func TestPowerLossNeverLeavesADeletedWriteToBeSavedFirst(t *testing.T) {
	for seed := range 60 {
		folder := fake.NewPool().NewDisk(uint64(seed))
		o := open(t, folder)
		queue(t, o, "a")
		folder.CrashAfter(seed % 8)
		func() {
			defer func() { _ = recover() }()
			_, _, _ = o.Write(t.Context(), deletion("a"), saver(nil))
		}()
		folder.Crash()
		var tried []bool
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			open(t, folder).Drain(ctx, saver(func(_ context.Context, write writing.Request) (writing.Result, error) {
				tried = append(tried, write.Delete)
				return writing.Result{Outcome: writing.Saved}, nil
			}))
		})
		if len(tried) != 1 {
			t.Fatalf("seed %d: tried deletions %v", seed, tried)
		}
	}
}

func TestARepeatedDeletionLeavesALaterWrite(t *testing.T) {
	o, repeat := open(t, fake.NewPool().NewDisk(1)), deletion("a")
	queue(t, o, "a")
	repeat.RepeatAfter = time.Hour
	if _, _, err := o.Write(t.Context(), repeat, saver(nil)); err != nil || len(o.List()) != 2 {
		t.Errorf("%v, queued %+v", err, o.List())
	}
}
