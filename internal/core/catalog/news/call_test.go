package news

import (
	"math"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/wire"
)

// approach has a holder with an edit meet a reader, and returns the reader and its mate. The link is poor for 50 s, and then sound for 8.
// It loses every beacon and notice, so the reader hears only one state unasked. A holder that is deaf hears nothing at all.
func approach(t *testing.T, seed uint64, deaf bool) (stale []*device) {
	return approachAfter(t, seed, deaf, 50*time.Second, 8*time.Second)
}

func approachAfter(t *testing.T, seed uint64, deaf bool, poorFor, soundFor time.Duration) (stale []*device) {
	catalog := catalogOf(10)
	a := newAir(t, seed, catalog, catalog, catalog)
	a.blocked = func(from, to int, _ wire.Kind) bool { return from == 0 || to == 0 }
	a.runFor(40 * time.Second)
	a.announce(0, listing(3, 600))
	a.runFor(30 * time.Second)
	holder, stale, met, crosses := a.devices[0], a.devices[1:], a.now, true
	a.blocked = func(from, to int, kind wire.Kind) bool {
		beacon := slices.ContainsFunc(a.devices[from].queue, func(packed []byte) bool {
			for kind := range wire.Messages(packed) {
				if kind == wire.Beacon {
					return true
				}
			}
			return false
		})
		lost := beacon || !crosses || to == 0 && deaf || kind != wire.Beacon && kind != wire.Level
		return inChain(from, to, kind) || (from == 0 || to == 0) && lost
	}
	for a.now < met+poorFor+soundFor {
		if a.now == met+time.Second {
			holder.SendLevel(a.now)
			holder.Out.Flush()
		}
		chance := 0.28
		if a.now%a.HushEvery() <= 4*tick {
			chance = 0.6
		}
		crosses = a.now == met+time.Second || a.now > met+poorFor || a.rand.Float64() < chance
		for _, d := range a.devices[:2] {
			d.queue = append(d.queue, nil) // a frame of other traffic
		}
		a.step()
	}
	return stale
}

func TestALinkThatWasPoorAtBothEndsTurnsGoodWithoutAnAlarm(t *testing.T) {
	for seed := range uint64(20) {
		if slices.ContainsFunc(approach(t, seed, false), (*device).InDoubt) {
			t.Errorf("seed %d: in doubt after 8 s in one island", seed)
		}
	}
}

func TestUnansweredCallsOverAPoorLinkExcuseNoGap(t *testing.T) {
	for seed := range uint64(20) {
		if !approach(t, seed, true)[0].InDoubt() {
			t.Errorf("seed %d: the holder may have been drowned all along, and an outdated copy would be served", seed)
		}
	}
}

// Bug 3564. Its one state is long past explaining, so the claim would be of all owners, and ripe before anybody could answer it.
func TestAGapThatFirstCountsAfterAMinuteLeavesItsNeighboursTimeToAnswer(t *testing.T) {
	for seed := range uint64(10) {
		if stale := approachAfter(t, seed, true, 70*time.Second, 8*time.Second); !stale[0].InDoubt() || stale[1].InDoubt() {
			t.Errorf("seed %d: the reader is in doubt: %t, and its mate: %t", seed, stale[0].InDoubt(), stale[1].InDoubt())
		}
		if !approachAfter(t, seed, true, 70*time.Second, 8*time.Second+answerFor)[1].InDoubt() {
			t.Errorf("seed %d: nobody has answered, and the mate is in no doubt", seed)
		}
	}
}

// Bug 1450. Both ends are drowned: after their first beacons, a frame crosses only in a hush, and there half of the time. No notice does.
func TestDoubtOutlastsTheLostCallsOfACloseNeighbourThatIsHardlyHeard(t *testing.T) {
	const seeds, p = 200, 0.5
	failed := 0
	for seed := range uint64(seeds) {
		a := newAir(t, seed, catalogOf(10), catalogOf(10), catalogOf(10))
		met := wire.Never
		a.introduces = true
		a.blocked = func(from, to int, kind wire.Kind) bool {
			switch {
			case from+to != 1:
				return from+to == 2
			case kind != wire.Beacon: // which stands for the whole frame
				return kind != wire.Level
			}
			return a.now < met || a.now > met+3*time.Second && (a.now%a.HushEvery() > 4*tick || a.rand.Float64() > p)
		}
		a.standInARow(120)
		a.announce(0, listing(3, 600))
		a.standInARow(30)
		met = a.now
		a.standInARow(59)
		failed += b2i(!a.devices[1].InDoubt())
	}
	expected := seeds * math.Pow(1-p*p, 20)
	if t.Logf("%d failed; the bound is %.1f", failed, expected); float64(failed) > expected+3*math.Sqrt(expected) {
		t.Fail()
	}
}
