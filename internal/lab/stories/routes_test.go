package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

func medianOf(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}

// Each hop has 0.96 s of air, so relays that waited for the whole body would need 7.7 s.
func TestRelaysPassPiecesOnAsTheyCome(t *testing.T) {
	t.Parallel()
	const reader, maps = 9, 5
	sc := simtest.Row(reader+1, simtest.Hop, slices.Repeat([]int{200_000}, maps)...)
	sc.Seed, sc.Radio.Fade = seed, 0
	s := beginUnder(t, "lru", sc)
	var took []time.Duration
	for n := range maps {
		s.RunFor(5 * time.Second)
		began := s.Now()
		s.Expect(s.ReadPatiently(reader, n), record.OK)
		took = append(took, s.Now()-began)
	}
	if t.Log(took); medianOf(took) > 5*time.Second {
		t.Error("eight hops take too long")
	}
	s.End()
}

func TestAFarReadOutlivesItsRoute(t *testing.T) {
	t.Parallel()
	const reader, relay, standIn = 7, 4, 8
	for _, lost := range []int{relay, standIn} { // one of the two is on the route
		sc := simtest.Row(reader+1, simtest.Hop, 200_000)
		sc.Seed, sc.Movement = seed, append(sc.Movement, mobility.Still(mobility.Point{X: relay * simtest.Hop, Y: 10})...)
		s := beginUnder(t, "lru", sc)
		read := s.ReadPatiently(reader, theMap)
		if s.RunFor(2 * time.Second); read.Done {
			t.Fatal("the story needs a read under way")
		}
		s.Play(lost, scenario.Kill)
		s.Expect(read, record.OK)
		s.End()
	}
}

func TestANewItemSpreadsAtOnceOnIdleAir(t *testing.T) {
	t.Parallel()
	const photos, bytes = 5, 100_000
	for _, row := range []struct {
		devices  int
		spacingM float64
		within   time.Duration
	}{{10, simtest.Together, time.Second}, {5, simtest.Hop, 3200 * time.Millisecond}} {
		sc := simtest.Row(row.devices, row.spacingM)
		sc.Seed, sc.Radio.Fade = seed, 0
		for n := range photos {
			sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: fmt.Sprint("photos/", n), Bytes: bytes})
		}
		s := begin(t, sc)
		var took []time.Duration
		for n := range photos {
			s.RunFor(7 * time.Second)
			began, saved := s.Now(), s.Expect(s.Write(owner, owner, n, bytes), record.Saved)
			s.Within(time.Minute, "all hold it", func() bool { return len(s.Holders(n, saved.Version)) == row.devices })
			took = append(took, s.Now()-began)
		}
		if t.Logf("it reached %d devices in %v", row.devices, took); medianOf(took) > row.within {
			t.Errorf("the median is over %v", row.within)
		}
		s.End()
	}
}
