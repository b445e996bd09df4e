package news

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// Bug 861. One state crosses, and its news comes by another way, after more changes than its digest reaches.
func TestASilentNeighboursOnlyStateIsExplainedOnceItsNewsHasCome(t *testing.T) {
	for _, comes := range []bool{true, false} {
		a := settled(t, 2, catalogOf(10), nil)
		reader, edit := a.devices[1], listing(3, 600)
		a.blocked, edit.SavedAt = func(_, _ int, kind wire.Kind) bool { return kind == wire.Notices }, a.now
		a.announce(0, edit)
		a.within(5*time.Second, "a state has crossed", func() bool { return len(reader.gaps.list) > 0 })
		a.blocked, a.noisy = func(_, _ int, kind wire.Kind) bool { return kind != wire.Beacon }, true
		if a.writeOn(10*time.Second, reader.InDoubt); comes {
			a.announce(1, edit)
		}
		if a.writeOn(48*time.Second, reader.InDoubt) == comes {
			t.Errorf("the news has come: %v, and the reader is in doubt: %v", comes, reader.InDoubt())
		}
	}
}

// The holder's only state has a version that the reader never gets. The third device hears both.
func TestAGapToASilentNeighbourClosesOnTheWordOfOneWhoIsLevelWithIt(t *testing.T) {
	for _, superseded := range []bool{true, false} {
		a := settled(t, 3, catalogOf(10), nil)
		holder, reader := a.devices[0], a.devices[1]
		unheard := func(_, to int, kind wire.Kind) bool { return to == 1 && kind != wire.Beacon && kind != wire.Level }
		a.blocked, a.noisy = unheard, true
		a.announce(0, listing(3, 600))
		a.within(5*time.Second, "a state has crossed", func() bool { return reader.gaps.byPeer[holder.self] != nil })
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return unheard(from, to, kind) || from == 0 && to == 1 && kind == wire.Level
		}
		if superseded {
			a.announce(1, listing(3, 601))
		}
		if a.runFor(30 * time.Second); reader.gaps.byPeer[holder.self] == nil != superseded {
			t.Errorf("the reader has a later version: %v, and its gap is open: %[1]v", superseded)
		}
	}
}

// alarmsAcrossAPoorLink has a reader hear bare frames of a close holder for 30 s, and then its states. Until then it hears the states of the holder's mate.
// No notice reaches the reader. It reports whether the device behind the reader is in doubt as the minute ends.
func alarmsAcrossAPoorLink(t *testing.T, seed uint64, editedAfter int, mateIsTold, mateFades bool) bool {
	const holder, reader, behind, mate, far = 0, 1, 2, 3, 4 // the last shows the reader how far frames carry
	a := newAir(t, seed, slices.Repeat([][]store.Listing{catalogOf(10)}, 5)...)
	metAt, statesAt, drowned := a.now+2*time.Minute, a.now+150*time.Second+2*tick, false
	a.blocked = func(from, to int, kind wire.Kind) bool {
		lost := a.now < metAt || drowned || kind == wire.Notices
		switch [2]int{min(from, to), max(from, to)} {
		case [2]int{reader, behind}, [2]int{reader, far}:
			return false
		case [2]int{holder, mate}:
			return kind == wire.Notices && !mateIsTold
		case [2]int{holder, reader}:
			return lost || a.now < statesAt && kind != wire.Beacon
		case [2]int{reader, mate}:
			return lost || a.now > statesAt && kind != wire.Beacon && mateFades
		}
		return true
	}
	for second := range 179 {
		if second == 120+editedAfter {
			a.announce(holder, listing(3, 600))
		}
		for n, d := range a.devices {
			d.Links.Fix(a.now, item.PlaceAt(50+[]float64{0, 0.001, 0.0011, 0.0001, 0.003}[n], 10))
		}
		a.devices[far].counter += 100
		drowned = true
		for range 10 {
			a.carry(holder, nil)
			a.carry(mate, nil)
		}
		drowned = false
		a.runFor(time.Second)
	}
	return a.devices[behind].InDoubt()
}

// Bug 861. Only the holder's earlier state tells fresh news from news as old as its first frame.
func TestFreshNewsOfALongSilentNeighbourRaisesNoAlarm(t *testing.T) {
	for seed := range uint64(10) {
		if alarmsAcrossAPoorLink(t, seed, 30, true, true) {
			t.Errorf("seed %d: fresh news has raised the alarm", seed)
		}
	}
}

func TestAnAlarmCountsFromAFirstFrame(t *testing.T) {
	for seed := range uint64(10) {
		for _, mateIsTold := range []bool{true, false} {
			if !alarmsAcrossAPoorLink(t, seed, 0, mateIsTold, mateIsTold) {
				t.Errorf("seed %d: news of a minute ago has raised no alarm; the mate has it: %v", seed, mateIsTold)
			}
		}
	}
}

// The reader cannot rely on the mate's clock, since the mate's alarm no longer reaches it.
func TestAnAlarmComesInTimeThoughAMateWithoutTheNewsFades(t *testing.T) {
	if !alarmsAcrossAPoorLink(t, 1, 0, false, true) {
		t.Error("news of a minute ago has raised no alarm")
	}
}
