package news

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

func TestAQuestionInACrowdCrossesInTheNextHush(t *testing.T) {
	const asker = 0
	a := newAir(t, 1)
	for range 100 {
		a.start(catalogOf(3))
	}
	a.runFor(20 * time.Second)
	// Senders that it cannot sense drown its questions at all other times, and nobody tells it unasked.
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return from == asker && (kind == wire.Level || isQuestion(kind) && a.now%a.HushEvery() > 4*tick)
	}
	edit := listing(0, 100)
	edit.SavedAt = a.now
	for _, d := range a.devices[asker+1:] {
		if _, _, err := d.learn(a.now, a.now, edit, store.Measured, 0); err != nil {
			t.Fatal(err)
		}
	}
	a.within(overdueAfter, "it has asked", func() bool { return a.bytes[wire.Ask] > 0 })
	a.within(a.HushEvery()+time.Second/2, "it has the edit", a.level)
}
