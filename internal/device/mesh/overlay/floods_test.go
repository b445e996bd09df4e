package overlay

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
)

// mustJoinAndCalm demands that neighbours join all in time, and that the questions then end.
func (b *bridge) mustJoinAndCalm(t *testing.T, seed uint64, within time.Duration) {
	t.Helper()
	took, asked := b.settle(within+5*time.Second), b.questions
	if b.run(5 * time.Second); took > within || b.questions > asked {
		t.Errorf("with seed %d the graph was not joined for %v, and %d questions came after the first %d", seed, took, b.questions-asked, asked)
	}
}

func TestEightCrewsThatStartTogetherDoNotJamAMeshThatFloods(t *testing.T) {
	for seed := range *seeds / 5 {
		newNetwork(seed, 48).overBridge(6).mustJoinAndCalm(t, seed, joinWithin)
	}
}

// Each kernel floods a few packets of its own as its interface comes up, and those take five seconds of air.
func TestDevicesThatStartInAJamLetItEnd(t *testing.T) {
	for seed := range *seeds / 5 {
		b := newNetwork(seed, 48).overBridge(6)
		for i := range 4 * len(b.devices) {
			b.put(i%len(b.devices), medium.Everyone, 50, func(int) {})
		}
		jammed := func() bool { return slices.ContainsFunc(b.devices, func(d *device) bool { return d.State().Jammed }) }
		if b.run(10 * time.Second); !jammed() {
			t.Errorf("with seed %d nobody notices", seed)
		}
		if b.mustJoinAndCalm(t, seed, 30*time.Second); jammed() {
			t.Errorf("with seed %d a device still tells of a jam", seed)
		}
	}
}

func TestEightCrewsThatMeetAreJoinedOnAMeshThatFloods(t *testing.T) {
	for seed := range *seeds / 5 {
		b := newNetwork(seed, 48).overBridge(6)
		b.nameCrews(6)
		b.space(6, 5000)
		for i, d := range b.devices {
			d.island = i / 6
		}
		b.run(joinWithin)
		b.space(6, nextCrewMetres)
		b.merge()
		b.mustJoinAndCalm(t, seed, joinWithin)
	}
}

func TestFewOfACampThatStartsTogetherAnnounceThemselves(t *testing.T) {
	n := newNetwork(1, 120)
	if n.run(5 * time.Second); n.multicasts > 12 || !n.joined() {
		t.Errorf("%d multicasts; joined: %v", n.multicasts, n.joined())
	}
}

// A firewall that lets nothing in makes such a device.
func TestTheLowestDevicesHoldNobodyUpIfTheyHearNothing(t *testing.T) {
	for seed := range *seeds {
		n := newNetwork(seed, 5+int(seed%8))
		byID := slices.SortedFunc(slices.Values(n.devices), func(a, b *device) int { return cmp.Compare(a.self.id, b.self.id) })
		deaf := byID[:1+seed%3]
		for i, d := range deaf {
			d.island = 1 + i
		}
		n.reaches = func(_, to *device) bool { return !slices.Contains(deaf, to) }
		n.mustJoin(t, "the start")
		if n.run(time.Minute); slices.ContainsFunc(n.devices, func(d *device) bool { return d.State().Apart }) {
			t.Error("a device takes itself to be apart")
		}
		if t.Failed() {
			t.Fatalf("with seed %d", seed)
		}
	}
}
