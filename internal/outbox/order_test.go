package outbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/history"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/writing"
)

// owner is a device with one item, which it signs as custody does.
type owner struct {
	saver
	version item.Version
	body    string // empty if the item does not exist
	signed  map[string]writing.Signing
	guessed store.Guess
	last    writing.Request
}

func newOwner(version item.Version, body string) *owner {
	return &owner{version: version, body: body, signed: map[string]writing.Signing{}}
}

func (d *owner) Guessed() store.Guess              { return d.guessed }
func (d *owner) Signed(key string) writing.Signing { return d.signed[key] }

func (d *owner) Meet(write writing.Request) writing.Standing {
	standing := d.saver.Meet(write)
	standing.Signed = d.signed[write.IdempotencyKey].Version != 0
	return standing
}

func (d *owner) Write(_ context.Context, write writing.Request) (writing.Result, error) {
	switch d.last = write; {
	case d.signed[write.IdempotencyKey].Version != 0:
	case write.Delete && d.version == 0 && !write.EvenIfUnknown:
		return writing.Result{Outcome: writing.NotFound}, nil
	case !write.Allows(d.body != "", d.version):
		return writing.Result{Outcome: writing.ConditionFailed}, nil
	default:
		d.signed[write.IdempotencyKey] = writing.Signing{Version: d.version + 1, Over: d.version, Created: d.body == ""}
		d.version, d.body = d.version+1, string(write.Body)
	}
	return writing.Result{Outcome: writing.Saved}, nil
}

func (d *owner) queues(t *testing.T, o *Outbox, write writing.Request) Entry {
	t.Helper()
	entry, left, err := o.Write(t.Context(), write, d)
	if left || err != nil {
		t.Fatalf("%+v: left %v, %v", write, left, err)
	}
	return entry
}

func (d *owner) drains(t *testing.T, o *Outbox) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	o.Drain(ctx, d)
}

func edit(body string) writing.Request {
	return writing.Request{Name: "victims", Body: []byte(body), IdempotencyKey: body}
}

func TestOnlyADeletionThatSucceedsDropsAWaitingEdit(t *testing.T) {
	for name, c := range map[string]struct {
		version  item.Version
		deletion writing.Request
		drops    bool
	}{
		"no condition":            {7, writing.Request{}, true},
		"the version under it":    {7, writing.Request{IfMatch: 7}, false},
		"the edit's key":          {7, writing.Request{After: "three people"}, true},
		"a wrong version":         {7, writing.Request{IfMatch: 5}, false},
		"any, of a new item":      {0, writing.Request{IfPresent: true}, true},
		"a version of a new item": {0, writing.Request{IfMatch: 5}, false},
		"only if absent":          {0, writing.Request{IfAbsent: true}, false},
		"a key used before":       {7, writing.Request{IdempotencyKey: "used"}, false},
	} {
		for _, restart := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				folder, d := fake.NewPool().NewDisk(1), newOwner(c.version, "two people"[:c.version])
				d.signed["used"] = writing.Signing{Version: 3}
				o := open(t, folder)
				d.queues(t, o, edit("three people"))
				c.deletion.Name, c.deletion.Delete = "victims", true
				if d.queues(t, o, c.deletion); restart {
					folder.Crash()
					o = open(t, folder)
				}
				d.drains(t, o)
				if published := d.Signed("three people").Version != 0; published == c.drops || (d.body == "") != c.drops || o.Count().Waiting > 0 {
					t.Errorf("%s, restart %v: the item says %q, and the outbox has %+v", name, restart, d.body, o.List())
				}
			})
		}
	}
}

func TestAWriteThatWasSignedMayBeSavedAndDoesNotBlockItsCorrection(t *testing.T) {
	for name, c := range map[string]struct {
		version    item.Version
		correction writing.Request
		saved      bool
	}{
		"of a new item":       {0, writing.Request{IfAbsent: true}, true},
		"of an edit":          {7, writing.Request{IfMatch: 7}, true},
		"of an older version": {7, writing.Request{IfMatch: 6}, false},
		"as if it were new":   {7, writing.Request{IfAbsent: true}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			folder, d := fake.NewPool().NewDisk(1), newOwner(c.version, "two people"[:c.version])
			o := open(t, folder)
			left, stayed := d.queues(t, o, edit("wrong")), d.queues(t, o, edit("unsent"))
			_, _ = d.Write(t.Context(), edit("wrong")) // its answer is lost
			folder.Crash()
			o = open(t, folder)
			for id, want := range map[uint64]bool{left.ID: true, stayed.ID: false} {
				if dropped, err := o.Discard(id); err != nil || dropped.ID != id || dropped.MayBeSaved(d) != want {
					t.Errorf("%s: dropped %+v, %v", name, dropped, err)
				}
			}
			folder.Crash()
			o = open(t, folder)
			c.correction.Name, c.correction.Body, c.correction.IdempotencyKey = "victims", []byte("right"), "right"
			d.queues(t, o, c.correction)
			if d.drains(t, o); (d.body == "right") != c.saved || (len(o.List()) == 0) != c.saved {
				t.Errorf("the correction %s: the item says %q, and the outbox has %+v", name, d.body, o.List())
			}
		})
	}
}

func urgentNote(name string) writing.Request {
	write := note(name)
	write.Type = item.MarkUrgent("text/plain")
	return write
}

func TestAnUrgentWriteCutsShortTheTryOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := open(t, fake.NewPool().NewDisk(1))
		go o.Drain(t.Context(), saver(func(ctx context.Context, write writing.Request) (writing.Result, error) {
			if write.Name == "photo" {
				<-ctx.Done()
				return writing.Result{}, ctx.Err()
			}
			return writing.Result{Outcome: writing.Saved}, nil
		}))
		queue(t, o, "photo")
		synctest.Wait()
		write, began := urgentNote("gas"), time.Now()
		write.Wait = time.Minute
		if _, left, err := o.Write(t.Context(), write, saver(nil)); !left || err != nil || time.Since(began) > 0 || !slices.Equal(names(o), []string{"photo"}) {
			t.Errorf("left %v after %v, %v, queued %v", left, time.Since(began), err, names(o))
		}
	})
}

func TestUrgentWritesGoFirstAndEachItemsInOrder(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			o, random := open(t, fake.NewPool().NewDisk(1)), rand.New(rand.NewPCG(seed, 0))
			var left []writing.Request
			for n := range 12 {
				write := note(fmt.Sprint(random.IntN(6)))
				if random.IntN(4) == 0 {
					write = urgentNote(write.Name)
				}
				write.IdempotencyKey = fmt.Sprint(n)
				newOwner(0, "").queues(t, o, write)
				left = append(left, write)
			}
			firstOf := func(name string) int {
				return slices.IndexFunc(left, func(w writing.Request) bool { return w.Name == name })
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			o.Drain(ctx, saver(func(_ context.Context, write writing.Request) (writing.Result, error) {
				at := firstOf(write.Name)
				var anyUrgent, urgentIsFree, leadsToUrgent bool
				for n, w := range left {
					if item.IsUrgent(w.Type) {
						anyUrgent, urgentIsFree, leadsToUrgent = true, urgentIsFree || firstOf(w.Name) == n, leadsToUrgent || w.Name == write.Name
					}
				}
				if left[at].IdempotencyKey != write.IdempotencyKey || urgentIsFree && !item.IsUrgent(write.Type) || anyUrgent != leadsToUrgent || !anyUrgent && at != 0 {
					t.Errorf("seed %d: tried %+v of %+v", seed, write, left)
				}
				left = slices.Delete(left, at, at+1)
				return writing.Result{Outcome: writing.Saved}, nil
			}))
			if len(left) > 0 {
				t.Errorf("seed %d: never tried %+v", seed, left)
			}
		})
	}
}

func TestAWaitThatNoClockCouldTellIsALowerBound(t *testing.T) {
	for guessed, want := range map[store.Guess]history.Trust{store.Measured: 0, store.GuessFor(time.Minute): history.WallClock, store.BlindGuess(1): history.SetBack} {
		synctest.Test(t, func(t *testing.T) {
			folder, d := fake.NewPool().NewDisk(1), newOwner(0, "")
			d.queues(t, open(t, folder), edit("trapped"))
			time.Sleep(time.Minute)
			d.guessed = guessed
			if d.drains(t, open(t, folder)); d.last.Trust != want || d.last.Waited != time.Minute {
				t.Errorf("guessed %v: tried %+v", guessed, d.last)
			}
		})
	}
}

func TestADatedDeletionDropsNoEditWhoseDateMayErrHigh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, d := open(t, fake.NewPool().NewDisk(1)), newOwner(3, "not searched")
		newer, older := edit("2 trapped"), deletion("victims")
		newer.RepeatAfter, older.RepeatAfter = 30*time.Second, 18*time.Second
		d.queues(t, o, newer)
		d.queues(t, o, older)
		if d.drains(t, o); d.signed[newer.IdempotencyKey].Version == 0 {
			t.Error("the edit was dropped unpublished")
		}
	})
}

func TestAWriteCanBeMadeOverADeletionThatFoundNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, d := open(t, fake.NewPool().NewDisk(1)), newOwner(0, "")
		d.queues(t, o, edit("wrong person"))
		next := edit("right person")
		next.After = d.queues(t, o, deletion("victims")).Write.IdempotencyKey
		d.queues(t, o, next)
		if d.drains(t, o); d.body != "right person" {
			t.Errorf("the item says %q, and the outbox has %+v", d.body, o.List())
		}
	})
}

func TestAnUrgentFollowUpTakesItsWaitingRecordAheadOfOtherItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, o := newOwner(0, ""), open(t, fake.NewPool().NewDisk(1))
		followUp, laterEdit := urgentNote("victims/@ada/gas"), edit("three people")
		d.queues(t, o, note("photo"))
		d.queues(t, o, edit("two people"))
		if _, _, err := o.WriteAbout(t.Context(), followUp, "victims", d); err != nil {
			t.Fatal(err)
		}
		d.queues(t, o, laterEdit)
		d.drains(t, o)
		for n, key := range []string{"two people", followUp.IdempotencyKey, note("photo").IdempotencyKey, laterEdit.IdempotencyKey} {
			if d.Signed(key).Version != item.Version(n+1) {
				t.Fatalf("they were signed as %v", d.signed)
			}
		}
	})
}
