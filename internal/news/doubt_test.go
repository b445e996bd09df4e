package news

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

// writeOn has the last device save a version every 200 ms, whose news soon outweighs any one that is missing.
func (a *air) writeOn(limit time.Duration, until func() bool) (happened bool) {
	for end := a.now + limit; a.now < end && !until(); a.runFor(10 * tick) {
		l := listing(100+int(a.now/tick)%400, 1000+int(a.now/tick))
		l.SavedAt = a.now
		a.announce(len(a.devices)-1, l)
	}
	return until()
}

func TestNewsThatIsStuckOnLossyAirPutsAllWhoLackItInDoubt(t *testing.T) {
	a := settled(t, 4, catalogOf(500), inChain)
	a.loss = 0.25
	a.runFor(time.Minute)
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return inChain(from, to, kind) || from == 0 && kind == wire.Notices
	}
	a.announce(0, listing(3, 600))
	behind := a.devices[1:]
	if !a.writeOn(time.Minute, func() bool { return !slices.ContainsFunc(behind, func(d *device) bool { return !d.InDoubt() }) }) {
		t.Fatal("after a minute, a device that lacks the news would still serve")
	}
	a.blocked = inChain
	a.within(time.Minute, "the doubt has gone with its cause", func() bool { return !slices.ContainsFunc(a.devices, (*device).InDoubt) })
}

func TestSteadyWritesOnLossyAirPutNobodyInDoubt(t *testing.T) {
	a := settled(t, 4, catalogOf(500), inChain)
	a.loss = 0.25
	if a.writeOn(5*time.Minute, func() bool { return slices.ContainsFunc(a.devices, (*device).InDoubt) }) {
		t.Errorf("a device was in doubt at %v", a.now)
	}
}

func TestADeviceThatCannotCompareStillTradesNewsOfItsBackups(t *testing.T) {
	outdated, unheard := listing(3, 3), listing(4, 300)
	a := newAir(t, 1, []store.Listing{outdated, listing(4, 4)}, []store.Listing{outdated, listing(4, 4)})
	a.runFor(10 * time.Second)
	a.blocked = func(_, _ int, kind wire.Kind) bool { return kind != wire.Beacon && kind != wire.Level }
	a.announce(0, listing(3, 600))
	a.announce(1, unheard)
	laggard := a.devices[1]
	for i, l := range []store.Listing{outdated, unheard} {
		s := owner.Seal(item.Commit{Name: l.Name, Type: l.Type, Place: l.Place, Version: l.Version}, make([]byte, l.Size))
		if err := laggard.Store.Put(store.Body{Index: store.Index(i), Version: l.Version, Role: store.Pinned}, s); err != nil {
			t.Fatal(err)
		}
	}
	a.runFor(2 * time.Second)
	a.blocked = func(_, _ int, kind wire.Kind) bool {
		return kind != wire.Beacon && kind != wire.Level && kind != wire.Notices
	}
	a.converge(30*time.Second, []store.Listing{listing(3, 600), unheard})
}
