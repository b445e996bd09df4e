package outbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/history"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

func TestWritesAreSavedInOrderWhenANeighbourAppears(t *testing.T) {
	d := newOwner(t)
	d.queues(note("c"), note("a"), note("b"))
	d.restart()
	d.ends(texts{"c", "a", "b"})
	if d.restart(); len(d.List()) > 0 {
		t.Errorf("the outbox has %+v", d.List())
	}
}

func TestAWaitingClientHearsTheOutcome(t *testing.T) {
	for outcome, write := range map[writing.Outcome]writing.Request{writing.Saved: edit("new"), writing.ConditionFailed: ifAbsent(edit("new")), 0: edit("new")} {
		synctest.Test(t, func(t *testing.T) {
			d, answered := newOwner(t), false
			d.saved("old")
			d.linked, write.Wait = outcome != 0, time.Hour
			go func() {
				entry, left, err := d.Write(t.Context(), write)
				if answered = true; err != nil || entry.Result.Outcome != outcome || left != (outcome != 0) || (len(d.List()) == 0) != left {
					t.Errorf("outcome %v: %+v, left %v, %v", outcome, entry, left, err)
				}
			}()
			for range 300 {
				synctest.Wait()
				d.run(time.Millisecond)
				d.Settle() // its lock orders that step before the client's next look
				time.Sleep(lookEvery)
			}
			if synctest.Wait(); !answered {
				t.Errorf("outcome %v: it still waits", outcome)
			}
		})
	}
}

func TestARepeatIsToldByItsKeyNameAndBody(t *testing.T) {
	d, repeat, other := newOwner(t), edit("2 trapped"), edit("2 trapped")
	repeat.Place, repeat.KeepPlace, other.Body = item.PlaceAt(53.5, 9.9), true, nil
	if first, again := d.queues(edit("2 trapped")), d.queues(repeat); again.ID != first.ID {
		t.Errorf("it is queued as %d and as %d", first.ID, again.ID)
	}
	if got := d.answers(other); got.Outcome != writing.KeyReused {
		t.Errorf("another body gets %+v", got)
	}
	d.ends(texts{"2 trapped"})
}

func TestTheFilesKeepTheOrderIfTheLogIsLost(t *testing.T) {
	d := newOwner(t)
	d.queues(edit("empty"), edit("1 trapped"))
	d.data.Wipe()
	d.restart()
	d.queues(edit("2 trapped"))
	d.restart()
	d.queues(edit("3 trapped"))
	d.ends(texts{"empty", "1 trapped", "2 trapped", "3 trapped"})
}

func TestAWriteThatOutlivesTheLogAgesFromTheStartAtLeast(t *testing.T) {
	d := newOwner(t)
	d.now += time.Hour
	d.queues(edit("2 trapped"))
	d.data.Wipe()
	d.restart()
	d.queues(edit("2 trapped"))
	d.ends(texts{"2 trapped"})
	d.run(time.Minute)
	if got := d.node.List(d.clock(), core.Query{}).Items[0]; got.Age < time.Minute || !got.AgeGuessed && !got.AgeAtLeast {
		t.Errorf("after a minute it is listed as %+v", got)
	}
}

func TestUrgentWritesGoFirstAndEachItemsInOrder(t *testing.T) {
	seeds := uint64(30)
	if longtest.Wanted() {
		seeds = 200
	}
	for seed := range seeds {
		d, random := newOwner(t), rand.New(rand.NewPCG(seed, 0))
		var left []writing.Request
		for n := range 12 {
			write := of(fmt.Sprint(random.IntN(6)), edit(fmt.Sprint(n)))
			if random.IntN(4) == 0 {
				write = urgent(write)
			}
			left = append(left, write)
		}
		d.queues(left...)
		d.meet()
		for _, text := range d.published {
			at := slices.IndexFunc(left, func(w writing.Request) bool { return w.IdempotencyKey == text })
			firstOf := func(name string) int {
				return slices.IndexFunc(left, func(w writing.Request) bool { return w.Name == name })
			}
			var anyUrgent, urgentIsFree, leadsToUrgent bool
			for n, w := range left {
				if item.IsUrgent(w.Type) {
					anyUrgent, urgentIsFree, leadsToUrgent = true, urgentIsFree || firstOf(w.Name) == n, leadsToUrgent || w.Name == left[at].Name
				}
			}
			if firstOf(left[at].Name) != at || urgentIsFree && !item.IsUrgent(left[at].Type) || anyUrgent != leadsToUrgent || !anyUrgent && at != 0 {
				t.Fatalf("seed %d: %s is out of turn in %q", seed, text, d.published)
			}
			left = slices.Delete(left, at, at+1)
		}
		if len(left) > 0 {
			t.Errorf("seed %d: never saved %+v", seed, left)
		}
	}
}

func TestAnUrgentWritePassesAPhotoThatIsOnItsWay(t *testing.T) {
	d, photo := newOwner(t), note("photo")
	photo.Body = noise.Bytes(item.MaxBodyBytes)
	rand.NewChaCha8([32]byte{}).Read(photo.Body)
	d.queues(photo)
	for d.linked = true; !d.node.Waiting("photo").MayBeSaved; {
		d.run(time.Millisecond)
	}
	d.queues(urgent(note("gas")))
	if d.meet(); len(d.published) != 2 || d.published[0] != "gas" {
		t.Errorf("%.9q were published", d.published)
	}
}

func TestAWriteKeepsItsAgeAndSaysWhatThatRestsOn(t *testing.T) {
	for name, c := range map[string]struct {
		between func(*owner)
		trust   history.Trust
	}{
		"the wall clock is set": {func(d *owner) { d.skew = 50 * 365 * 24 * time.Hour }, history.Measured},
		"a restart":             {(*owner).restart, history.WallClock},
		"a clock that is reset": {func(d *owner) { d.node.Close(d.clock()); d.skew = -24 * time.Hour; d.restart() }, history.SetBack},
	} {
		d := newOwner(t)
		d.queues(edit("trapped"))
		d.run(time.Minute)
		c.between(d)
		if waited, trust := d.List()[0].Waited(host{d}); trust != c.trust || (waited-time.Minute).Abs() > 2*time.Second {
			t.Errorf("%s: it has waited %v, with trust %d", name, waited, trust)
		}
		met := d.now
		d.meet()
		l := d.neighbour.List(d.clock(), core.Query{}).Items[0]
		if (l.Age-time.Minute-(d.now-met)).Abs() > 2*time.Second || l.AgeAtLeast != (c.trust == history.SetBack) || !l.AgeAtLeast && l.AgeGuessed != (c.trust == history.WallClock) {
			t.Errorf("%s: it is saved as %+v", name, l)
		}
	}
}

func TestAWriteThatWasFirstMetBeforeAStartIsNotCalledMeasured(t *testing.T) {
	d := newOwner(t)
	d.writes(edit("cellar"))
	d.restart()
	if _, trust := d.queues(edit("cellar")).Waited(host{d}); trust != history.WallClock {
		t.Errorf("its trust is %d", trust)
	}
}

func TestAWriteThatFindsNoRoomHoldsUpNoOtherItem(t *testing.T) {
	d, photo := newOwner(t), note("photo")
	d.neighbour = d.start(bo, fake.NewPool().NewDisk(1), 100_000)
	photo.Body = noise.Bytes(200_000)
	d.queues(photo, of("photo", edit("later")), note("note"))
	d.linked = true
	if d.run(time.Minute); !slices.Equal(d.keys(false), texts{"photo", "later"}) || d.says("note") == "" {
		t.Errorf("%q wait", d.keys(false))
	}
}
