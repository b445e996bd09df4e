package exchange_test

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
)

const owner, backup = 0, 1

// onDemand starts devices that fetch nothing ahead, so that all the traffic is the test's.
func onDemand(t *testing.T, sc *scenario.Scenario) simtest.Script {
	s := simtest.Start(t, sc, sim.Options{Policy: "lru"})
	s.RunFor(20 * time.Second)
	return s
}

func TestAHolderIsFoundSeveralHopsAway(t *testing.T) {
	for hops := 1; hops <= 6; hops++ {
		s, reader := onDemand(t, simtest.Row(2+hops, simtest.Hop, 10_000)), backup+hops
		s.Expect(s.ReadPatiently(reader, 0), record.OK)
		s.End()
	}
}

func TestAReadCrossesADozenHopsWhateverIsLost(t *testing.T) {
	for name, columns := range map[string]int{"a chain": 1, "a band": 4} {
		for seed := range uint64(10) {
			const length = 14
			sc := simtest.Row(length, simtest.Hop, 20_000)
			for n := length; n < length*columns; n++ { // most links across the band are poor, and fade
				sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: float64(n%length*simtest.Hop + n/length%2*simtest.Hop/2), Y: float64(n/length) * 110})...)
			}
			sc.Seed = seed
			s := simtest.Begin(t, sc)
			s.RunFor(20 * time.Second)
			began := s.Now()
			if s.Expect(s.ReadPatiently(length-1, 0), record.OK); s.Now()-began > 20*time.Second {
				t.Errorf("along %s, on seed %d, the read took %v", name, seed, s.Now()-began)
			}
			s.End()
		}
	}
}

func TestTheNearestHolderSends(t *testing.T) {
	s := onDemand(t, simtest.Row(6, simtest.Hop, 50_000))
	s.Expect(s.ReadPatiently(4, 0), record.OK)
	s.RunFor(10 * time.Second)
	s.OnSend = func(from int, frame core.Frame) {
		if frame.Purpose == "data" && from < 3 {
			t.Errorf("device %d sends what the reader's neighbour holds", from)
		}
	}
	s.Get(5, 0)
	s.End()
}

func TestAnotherWayIsFoundWhenARelayLeaves(t *testing.T) {
	const relay, reader, spare = 2, 3, 4
	sc := simtest.Row(4, simtest.Hop, 200_000)
	sc.Movement = append(sc.Movement, mobility.Still(simtest.Away)...)
	s := onDemand(t, sc)
	read, pieces := s.ReadPatiently(reader, 0), 0
	s.OnSend = func(from int, frame core.Frame) {
		if from == relay && frame.Purpose == "data" {
			pieces++
		}
	}
	s.Within(15*time.Second, "the relay has begun to send", func() bool { return pieces > 0 })
	s.Place(relay, simtest.Away)
	s.Place(spare, mobility.Point{X: relay * simtest.Hop})
	s.Expect(read, record.OK)
	s.End()
}

func TestAskingForWhatNobodyHasCostsLittleAndEnds(t *testing.T) {
	// A plain device gives up with the read. Otherwise lru wishes for the item for a minute more.
	for plain, wish := range map[bool]time.Duration{true: 0, false: time.Minute} {
		sc := simtest.Row(20, simtest.Hop/3, 10_000)
		sc.Faults = []scenario.Fault{{Kind: scenario.Mute, Device: owner}, {Kind: scenario.Mute, Device: backup}}
		s, requests := simtest.Start(t, sc, sim.Options{Policy: "lru", Plain: plain}), 0
		s.RunFor(20 * time.Second)
		s.OnSend = func(_ int, frame core.Frame) {
			if frame.Purpose == "request" {
				requests++
			}
		}
		s.Expect(s.Read(10, 10, 0), record.NoHolder)
		if s.RunFor(wish + 30*time.Second); requests == 0 || requests > 5*s.Devices() {
			t.Errorf("with a wish of %v, one hopeless read took %d frames among %d devices", wish, requests, s.Devices())
		}
		requests = 0
		if s.RunFor(2 * time.Minute); requests > 0 {
			t.Errorf("with a wish of %v, %d more frames followed, long after the read had ended", wish, requests)
		}
		s.End()
	}
}

func TestACrewThatKeepsMissingDoesNotFillTheAirWithWants(t *testing.T) {
	const seconds, readsASecond = 30, 40
	sc := simtest.Row(18, 2, slices.Repeat([]int{100}, seconds*readsASecond)...)
	sc.Faults = []scenario.Fault{{Kind: scenario.Mute, Device: owner}, {Kind: scenario.Mute, Device: backup}}
	s, requests := onDemand(t, sc), 0
	s.OnSend = func(_ int, frame core.Frame) {
		if frame.Purpose == "request" {
			requests++
		}
	}
	for n := range s.Items {
		s.Read(2+n%16, 2+n%16, n)
		s.RunFor(time.Second / readsASecond)
	}
	if requests > 2*len(s.Items) {
		t.Errorf("%d hopeless reads took %d frames", len(s.Items), requests)
	}
	s.End()
}

func TestWhatAMemberReadsIsOnTheOthersBeforeTheyPart(t *testing.T) {
	const keen, quiet = 2, 3
	sc := simtest.Row(4, simtest.Together, slices.Repeat([]int{20_000}, 5)...)
	sc.Faults = []scenario.Fault{{Kind: scenario.Mute, Device: quiet}} // so that it overhears none of them
	s := simtest.Begin(t, sc)
	for round := range 30 {
		for n := range s.Items {
			s.Get(keen, n)
		}
		if s.RunFor(3 * time.Second); round == 0 {
			s.Play(quiet, scenario.Unmute)
		}
	}
	s.Place(quiet, simtest.Away)
	for n := range s.Items {
		s.Get(quiet, n)
	}
	s.End()
}

func TestMorePursuitsThanFitTakeTurnsAndLeaveRoomForReads(t *testing.T) {
	const lost, found, colleague = 1100, 1100 + 20, 3
	sc := simtest.Row(5, simtest.Together, slices.Repeat([]int{100}, found)...)
	sc.Items = append(sc.Items, scenario.Item{Owner: colleague, Name: "map", Bytes: 100_000, Exists: true})
	s := onDemand(t, sc)
	for n := lost; n < found; n++ {
		s.Get(colleague, n)
	}
	s.Place(backup, simtest.Away)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(30 * time.Second)
	s.Get(owner, found)
	s.Within(2*time.Minute, "the owner has what its neighbours hold", func() bool {
		return s.Status(owner).Copies == found-lost+1
	})
}

func TestAHopelessWishIsToldSeldomOnIdleAir(t *testing.T) {
	const reader = 2
	sc := simtest.Row(4, simtest.Together, 10_000)
	sc.Faults = []scenario.Fault{{Kind: scenario.Mute, Device: owner}, {Kind: scenario.Mute, Device: backup}}
	s := simtest.Begin(t, sc)
	s.Expect(s.Read(reader, reader, 0), record.NoHolder)
	s.RunFor(3 * time.Minute)
	before := s.Counters()["wants_told"]
	s.RunFor(10 * time.Minute)
	if told := s.Counters()["wants_told"] - before; before == 0 || told > 10 {
		t.Errorf("it was told %d times at first, and %d in ten more minutes", before, told)
	}
	s.End()
}

// The link loses four frames in five, so no time is promised for the notice.
func TestAnEditThatIsMuchReadFollowsItsNoticeOverAPoorLink(t *testing.T) {
	const reader, edge = 2, 141
	for seed := range uint64(10) {
		sc := simtest.Row(4, simtest.Together, 100_000)
		sc.Seed, sc.Radio.Fade = seed, 0
		s := simtest.Begin(t, sc)
		s.Get(reader, 0)
		s.Place(backup, mobility.Point{X: -simtest.Together})
		s.Place(reader, mobility.Point{X: edge})
		s.Place(reader+1, mobility.Point{X: edge + simtest.Together})
		readUntil := func(seconds int, done func() bool) bool {
			for ; seconds > 0 && !done(); seconds-- {
				s.Read(reader, reader, 0)
				s.RunFor(time.Second)
			}
			return done()
		}
		readUntil(90, func() bool { return false })
		saved := s.Save(owner, 0).Version
		listed := func() core.Listed { return s.Node(reader).List(s.Clock(reader), core.Query{Limit: 1}).Items[0] }
		if !readUntil(600, func() bool { return uint64(listed().Version) == saved }) {
			t.Fatalf("on seed %d, the notice never came", seed)
		}
		if !readUntil(20, func() bool { return uint64(listed().Held) == saved }) {
			t.Errorf("on seed %d, the edit had not come 20 s after its notice", seed)
		}
		s.End()
	}
}
