package news

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// ofOwner is listing for one of many owners, who each have an item.
func ofOwner(number, second int) store.Listing {
	l := listing(number, second)
	l.Owner = fmt.Sprint("owner-", number)
	return l
}

// With 5,000 owners a lot's heads take two frames.
func TestHeadsNameJustTheOwnersWhoseNewsIsStuck(t *testing.T) {
	for _, loss := range []float64{0, 0.1} {
		var catalog []store.Listing
		for number := range 5000 {
			catalog = append(catalog, ofOwner(number, 1))
		}
		a := settled(t, 2, catalog, nil)
		holder, reader := a.devices[0], a.devices[1]
		a.loss, a.blocked = loss, func(from, _ int, kind wire.Kind) bool { return from == 0 && kind == wire.Notices }
		edited, added := ofOwner(7, 600), ofOwner(5001, 600)
		a.announce(0, edited)
		a.announce(0, added)
		since := a.now + time.Second
		if beyond := reader.Beyond(holder.self, since); !beyond.IsAll() {
			t.Errorf("before any word, the holder has no more than %v", beyond)
		}
		a.writeOn(55*time.Second, func() bool { return false })
		want := claims.Of(item.IDOf(edited.Owner), item.IDOf(added.Owner))
		if beyond := reader.Beyond(holder.self, since); !beyond.Equal(want) {
			list, ok := beyond.List()
			t.Errorf("with a loss of %v, the holder has news of %d owners (listed: %v)", loss, len(list), ok)
		}
		if !reader.Beyond(holder.self, a.now+tick).IsAll() {
			t.Error("heads count for a later time than their own")
		}
		a.announce(1, edited)
		if beyond := reader.Beyond(holder.self, since); loss == 0 && !beyond.Equal(claims.Of(item.IDOf(added.Owner))) {
			t.Error("an owner is still named once its news has come")
		}
	}
}
