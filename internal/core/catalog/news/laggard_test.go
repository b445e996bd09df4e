package news

import (
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

func TestNewsThatOnlyALaggardHasIsFetchedBeforeItHasCaughtUp(t *testing.T) {
	for seed := range uint64(30) {
		edit := listing(3, 5000)
		a := newAir(t, seed, catalogOf(3000), catalogOf(3000), catalogOf(10), catalogOf(10))
		a.blocked = func(from, to int, _ wire.Kind) bool { return from/2 != to/2 }
		a.runFor(10 * time.Second)
		a.announce(2, edit)
		a.runFor(30 * time.Second)
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return inChain(from, to, kind) || from == 1 && to == 2 && kind == wire.Notices
		}
		a.within(time.Minute, "the fuller catalog has the edit", func() bool { return a.devices[0].order.version(3) == edit.Version })
	}
}

func TestAMissedChangeOfTypeIsNoticedThoughShortChecksWouldAgree(t *testing.T) {
	first := listing(3, 3)
	shortCheck := func(kind string) uint16 {
		var w wire.Writer
		w.String(kind)
		writePlace(&w, &item.Place{}, first.Place)
		return uint16(crc32.ChecksumIEEE(w))
	}
	edit := listing(3, 600)
	for n := 0; n == 0 || shortCheck(edit.Type) != shortCheck(first.Type); n++ {
		edit.Type = fmt.Sprint("text/x-", n)
	}
	a := newAir(t, 1, []store.Listing{edit}, []store.Listing{edit}, []store.Listing{first})
	a.blocked = func(from, to int, _ wire.Kind) bool { return from == 2 || to == 2 }
	a.runFor(10 * time.Second)
	edit.Version += 1 << item.VersionRandomBits // whose notice leaves the type out
	a.announce(0, edit)
	a.runFor(10 * time.Second)
	a.blocked = inChain
	a.converge(time.Minute, []store.Listing{edit})
}
