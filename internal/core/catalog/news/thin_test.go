package news

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// No notice reaches the second or the fourth of a row, or goes back from the fifth. That one has old news which the others lack, so their alarm might be about just that.
func TestAnAlarmNamesItsCauseToADeviceWithOtherNews(t *testing.T) {
	for seed := range uint64(30) {
		a := newAir(t, seed, slices.Repeat([][]store.Listing{catalogOf(10)}, 6)...)
		a.loss, a.blocked = 0.05, inChain
		a.runFor(20 * time.Second)
		a.blocked = func(from, to int, kind wire.Kind) bool {
			return inChain(from, to, kind) || (to == 1 || to == 3) && kind == wire.Notices
		}
		a.announce(0, listing(3, 600))
		a.runFor(35 * time.Second)
		a.announce(5, listing(4, 600))
		for a.runFor(24 * time.Second); a.now < 3*time.Minute; a.runFor(time.Second) {
			if !a.devices[5].Doubts(owner.DeviceID) {
				t.Fatalf("seed %d: at %v the last would serve", seed, a.now)
			}
		}
		a.blocked = inChain
		a.within(time.Minute, "the doubt has ended", func() bool { return !slices.ContainsFunc(a.devices, (*device).InDoubt) })
	}
}

func TestAnAlarmFromAnUnprovenNeighbourCallsForItsProof(t *testing.T) {
	a := settled(t, 3, catalogOf(10), inChain)
	last := a.devices[2]
	last.Proven = func(item.DeviceID) bool { return false }
	a.blocked = func(from, to int, kind wire.Kind) bool { return inChain(from, to, kind) || kind == wire.Notices }
	if a.runFor(10 * time.Second); last.WantsProof() {
		t.Error("it wants proof of a neighbour that says nothing")
	}
	a.announce(0, listing(3, 600))
	a.within(50*time.Second, "it wants proof", last.WantsProof)
}

func TestANoticeCrossesARowAtOnceThoughHalfOfAllFramesAreLost(t *testing.T) {
	const edits = 50
	a := newAir(t, 1, slices.Repeat([][]store.Listing{catalogOf(10)}, 9)...)
	a.loss, a.blocked = 0.5, inChain
	a.runFor(time.Minute)
	var took []time.Duration
	for second := range edits {
		began := a.now
		a.announce(0, listing(3, 100+second))
		a.within(3*time.Minute, "all have it", a.level)
		took = append(took, a.now-began)
		a.runFor(5 * time.Second)
	}
	if slices.Sort(took); took[edits/2] > 3*time.Second {
		t.Errorf("over eight hops, the median edit took %v", took[edits/2])
	}
}

func TestNewsWaitsForNobodyInARow(t *testing.T) {
	a := settled(t, 9, catalogOf(10), inChain)
	a.announce(0, listing(3, 100))
	a.within(9*tick, "it has crossed eight hops", a.level)
}

// lossyRowWithStuckNews starts three devices in a row. The first gets old news after a time, and no notice of it crosses.
func lossyRowWithStuckNews(t *testing.T, seed uint64, after time.Duration) *air {
	a := newAir(t, seed, slices.Repeat([][]store.Listing{catalogOf(10)}, 3)...)
	a.loss = 0.5
	a.blocked = func(from, to int, kind wire.Kind) bool { return inChain(from, to, kind) || kind == wire.Notices }
	a.runFor(after)
	a.announce(0, listing(3, 600))
	return a
}

func TestAGapInALossyRelaysFirstMinuteCountsFromItsStart(t *testing.T) {
	for seed := range uint64(20) {
		a := lossyRowWithStuckNews(t, seed, 25*time.Second)
		a.within(30*time.Second, "the last is in doubt", a.devices[2].InDoubt)
	}
}

func TestALossyRelayThatIsLateDoesNotWaitForItsBeacons(t *testing.T) {
	a, told := lossyRowWithStuckNews(t, 1, 2*time.Minute), 0
	a.within(30*time.Second, "it is late", a.devices[1].late)
	for range 9 * time.Second / tick {
		a.step()
		for _, packed := range a.devices[1].queue {
			for kind := range wire.Messages(packed) {
				told += b2i(kind == wire.Level)
			}
		}
	}
	if told < 15 {
		t.Errorf("it told its state %d times in 9 s", told)
	}
}

func TestLateNewsStaysLateAcrossAGoodLinkThatWasOnceCalledPoor(t *testing.T) {
	a := settled(t, 5, catalogOf(10), inChain)
	a.runFor(2 * time.Minute)
	began, relay := a.now, a.devices[2]
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return inChain(from, to, kind) || kind == wire.Notices && (a.now < began+time.Duration(20+7*to)*time.Second || to == 3)
	}
	a.announce(0, listing(3, 600))
	a.within(time.Minute, "the last is in doubt", func() bool {
		if a.now > began+26*time.Second && relay.learned == 0 {
			relay.Links.Link(a.devices[1].self).NoteRegard(began+26*time.Second, false)
		}
		return a.devices[4].InDoubt()
	})
}
