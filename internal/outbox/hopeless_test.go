package outbox

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/disk/fake"
	"example.com/cairn/internal/writing"
)

var loneDevice = saver(func(context.Context, writing.Request) (writing.Result, error) {
	return writing.Result{Outcome: writing.NotSaved, Reason: writing.Alone}, nil
})

// stuckBehindAnotherItem returns an outbox in which no write of "victims" gets a turn.
func stuckBehindAnotherItem(t *testing.T, writes ...writing.Request) *Outbox {
	o := open(t, fake.NewPool().NewDisk(1))
	go o.Drain(t.Context(), loneDevice)
	queue(t, o, "other")
	for _, write := range writes {
		if _, left, err := o.Write(t.Context(), write, loneDevice); left || err != nil {
			t.Fatalf("%s has left the outbox: %v", write.IdempotencyKey, err)
		}
	}
	synctest.Wait()
	return o
}

func refusedKeys(o *Outbox) (keys []string) {
	for _, e := range o.List() {
		if e.Refused() {
			keys = append(keys, e.Write.IdempotencyKey)
		}
	}
	return keys
}

func TestADeletionBehindAnotherIsRefusedWithoutItsTurnIfItHasNotSeenAnEdit(t *testing.T) {
	for over, refused := range map[string]bool{"anew": true, "three people": false} {
		synctest.Test(t, func(t *testing.T) {
			first, second := after("wrong house", deletion("victims")), after(over, deletion("victims"))
			second.IdempotencyKey, second.Wait = "second deletion", time.Minute
			o := stuckBehindAnotherItem(t, edit("wrong house"), first, after(first.IdempotencyKey, edit("anew")), after("anew", edit("three people")))
			if got, _, err := o.Write(t.Context(), second, loneDevice); err != nil || got.Refused() != refused {
				t.Errorf("over %q it gets %+v, %v", over, got.Result, err)
			}
		})
	}
}

func TestWhatWasMadeOverADiscardedWriteIsRefusedWithoutItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := stuckBehindAnotherItem(t, edit("house 12"), after("house 12", edit("house 21")), after("house 21", edit("house 21, cellar")), edit("by itself"))
		followUp := note("victims/@ada/evacuated")
		if _, _, err := o.WriteAbout(t.Context(), followUp, "victims", loneDevice); err != nil {
			t.Fatal(err)
		}
		discard := func(key string, refused ...string) {
			t.Helper()
			list := o.List()
			if _, err := o.Discard(list[slices.IndexFunc(list, func(e Entry) bool { return e.Write.IdempotencyKey == key })].ID); err != nil {
				t.Fatal(err)
			}
			if synctest.Wait(); !slices.Equal(refusedKeys(o), refused) {
				t.Errorf("without %q, %q are refused", key, refusedKeys(o))
			}
		}
		discard("house 12", "house 21", "house 21, cellar")
		discard("by itself", "house 21", "house 21, cellar", followUp.IdempotencyKey)
		late := after("house 21, cellar", edit("three people"))
		late.Wait = time.Minute
		if got, _, err := o.Write(t.Context(), late, loneDevice); err != nil || got.Result.Outcome != writing.ConditionFailed {
			t.Errorf("a further edit gets %+v, %v", got.Result, err)
		}
	})
}

func TestWhatWasMadeOverADiscardedRepeatWaitsForItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		repeat := edit("house 12")
		repeat.RepeatAfter = time.Minute // a lost disk may have saved it
		o := stuckBehindAnotherItem(t, repeat, after("house 12", edit("house 21")))
		if _, err := o.Discard(o.List()[1].ID); err != nil {
			t.Fatal(err)
		}
		if synctest.Wait(); len(refusedKeys(o)) > 0 {
			t.Errorf("%q are refused", refusedKeys(o))
		}
	})
}
