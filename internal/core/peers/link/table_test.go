package link

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"pgregory.net/rapid"
)

const testInterval = 4 * time.Second

// field is a few devices on a line. Device i has ID i+1.
type field struct {
	tables   []*Table
	counters []uint64
	now      time.Duration
	rng      *rand.Rand

	origin  item.Place                                // unknown for no fix
	east    func(device int, seconds float64) float64 // metres
	deliver func(metres float64) float64
}

func newField(devices int, east func(int, float64) float64) *field {
	f := &field{
		counters: make([]uint64, devices), rng: rand.New(rand.NewPCG(1, 1)), origin: item.PlaceAt(48, 11), east: east,
		deliver: func(metres float64) float64 { return clamp((150-metres)/45, 0, 1) },
	}
	for i := range devices {
		f.tables = append(f.tables, New(item.DeviceID(i+1), f.rng))
	}
	return f
}

func standing(metres ...float64) *field {
	return newField(len(metres), func(i int, _ float64) float64 { return metres[i] })
}

func (f *field) run(span time.Duration) {
	for end := f.now + span; f.now < end; {
		f.now += time.Second
		for i, t := range f.tables {
			if f.origin.Known {
				t.Fix(f.now, f.origin.Moved(f.east(i, f.now.Seconds()), 0))
			}
		}
		for i := range f.tables {
			if (f.now+time.Duration(i)*time.Second)%testInterval == 0 {
				f.beacon(i)
			}
		}
		for _, t := range f.tables {
			t.Tick(f.now)
		}
	}
}

func (f *field) beacon(from int) {
	var w wire.Writer
	f.tables[from].AppendBeacon(f.now, &w, testInterval)
	f.counters[from]++
	for i, t := range f.tables {
		if i != from && f.rng.Float64() < f.deliver(math.Abs(f.east(i, f.now.Seconds())-f.east(from, f.now.Seconds()))) {
			r := wire.NewReader(w)
			t.Heard(f.now, item.DeviceID(from+1), f.counters[from])
			t.ReadBeacon(f.now, item.DeviceID(from+1), &r)
		}
	}
}

func TestQualityFollowsDeliveryWithAndWithoutFix(t *testing.T) {
	for _, origin := range []item.Place{item.PlaceAt(48, 11), {}} {
		f := standing(0, 40, 123)
		f.origin = origin
		f.run(2 * time.Minute)
		var near, far float64
		for range 100 {
			f.run(5 * time.Second)
			near += f.tables[0].Quality(2) / 100
			far += f.tables[0].Quality(3) / 100
		}
		if near < 0.92 || math.Abs(far-0.6) > 0.15 {
			t.Errorf("fix %t: links that deliver 1 and 0.6 are rated %.2f and %.2f", origin.Known, near, far)
		}
	}
}

func TestCurveLearnsAnyRadio(t *testing.T) {
	for _, reach := range []float64{40, 900} {
		f := newField(30, func(i int, _ float64) float64 { return float64(i) * reach / 14 })
		f.deliver = func(metres float64) float64 { return clamp(0.5+3*(1-metres/reach), 0, 1) }
		f.run(3 * time.Minute)
		if got := f.tables[15].curve.reach; math.Abs(got/reach-1) > 0.2 {
			t.Errorf("delivery halves at %.0f m, but the curve says %.0f m", reach, got)
		}
	}
}

func TestLinkFadesAsNeighbourDrivesOff(t *testing.T) {
	f := newField(3, func(i int, seconds float64) float64 {
		return []float64{0, 30, 20 + 8*max(seconds-300, 0)}[i]
	})
	table := f.tables[0]
	f.run(313 * time.Second)
	if stays, leaves := table.Lasts(2, time.Minute), table.Lasts(3, time.Minute); stays < 0.9 || leaves > 0.5 {
		t.Errorf("chance of lasting: %.2f for the one who stays, %.2f for the one who leaves", stays, leaves)
	}
	f.run(6 * time.Second)
	if q := table.Quality(3); q > 0.3 || table.Good().Count() != 1 {
		t.Errorf("3 s out of range: quality %.2f, %d good links", q, table.Good().Count())
	}
	f.run(downAfter)
	if table.Link(3) != nil || table.Quality(3) != 0 || len(table.Neighbours()) != 1 {
		t.Error("a silent device is still a neighbour")
	}
}

func TestCoMovement(t *testing.T) {
	f := newField(3, func(i int, seconds float64) float64 {
		return []float64{2 * seconds, 30 + 2*seconds, 100 - 2*seconds}[i]
	})
	f.origin = item.PlaceAt(-17, 179.9995) // they cross the date line
	f.run(48 * time.Second)
	beside, oncoming := f.tables[0].Link(2), f.tables[0].Link(3)
	if math.Abs(beside.Distance-30) > 3 || beside.SpatialDependence < 0.8 || beside.RelativeSpeed > 0.5 {
		t.Errorf("travelling together: %+v", beside)
	}
	if math.Abs(oncoming.Distance-92) > 5 || oncoming.SpatialDependence > -0.8 || math.Abs(oncoming.RelativeSpeed-4) > 0.7 {
		t.Errorf("passing: %+v", oncoming)
	}
}

func TestCoveredNamesThoseThatTheSenderReaches(t *testing.T) {
	f := standing(0, -80, 80, 90)
	f.run(time.Minute)
	table := f.tables[0]
	if good, left := table.Good(), table.Good().Without(table.Covered(3)); good.Count() != 3 || left != table.Covered(2) || left.Count() != 1 {
		t.Errorf("good %x; after a frame from the east %x is left, want %x", good, left, table.Covered(2))
	}
	if !table.Linked(3, 4) || table.Linked(3, 2) || !table.Linked(1, 2) || !table.Covered(99).Empty() || table.Arrivals() != 3 {
		t.Error("wrong view of who hears whom")
	}
}

func TestRepeatsAndRestartsAreNotLoss(t *testing.T) {
	table := New(1, rand.New(rand.NewPCG(1, 1)))
	counter := uint64(0)
	for second := range time.Duration(60) {
		if counter++; second%10 == 0 {
			counter = rand.New(rand.NewPCG(counter, 0)).Uint64()
		}
		table.Heard(second*time.Second, 2, counter)
		table.Heard(second*time.Second, 2, counter)
		table.Heard(second*time.Second, 2, counter-5)
		table.Tick(second * time.Second)
	}
	if q := table.Link(2).Quality(); q < 0.95 {
		t.Errorf("quality %.2f though no frame was lost", q)
	}
}

func TestTableIsBoundedAndMakesRoom(t *testing.T) {
	table := New(1, rand.New(rand.NewPCG(1, 1)))
	for round := range 3 {
		start := time.Duration(round) * time.Minute
		for second := range 60 {
			now := start + time.Duration(second)*time.Second
			for i := 0; second < 10 && i < 2*MaxLinks; i++ {
				table.Heard(now, item.DeviceID(10+round*10_000+i), uint64(second))
			}
			table.Tick(now)
			if second == 9 && (len(table.Neighbours()) != MaxLinks || table.byID.Len() != MaxLinks || table.Good().Count() != maxGood) {
				t.Fatalf("round %d: %d neighbours, %d known, %d good", round, len(table.Neighbours()), table.byID.Len(), table.Good().Count())
			}
		}
	}
	table.Tick(time.Hour)
	if table.byID.Len() != 0 || !table.Good().Empty() {
		t.Errorf("%d devices are never forgotten", table.byID.Len())
	}
}

func TestAnyInputKeepsMeasuresInRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := New(1, rand.New(rand.NewPCG(1, 1)))
		var now time.Duration
		for range rapid.IntRange(1, 60).Draw(t, "steps") {
			now += rapid.SampledFrom([]time.Duration{0, 1, time.Second, 9 * time.Second, time.Hour}).Draw(t, "wait")
			table.Fix(now, item.PlaceAt(rapid.Float64Range(-90, 90).Draw(t, "lat"), rapid.Float64Range(-180, 180).Draw(t, "lon")))
			from := item.DeviceID(rapid.IntRange(1, 4).Draw(t, "from"))
			table.Heard(now, from, rapid.Uint64().Draw(t, "counter"))
			r := wire.NewReader(rapid.SliceOfN(rapid.Byte(), 0, 20).Draw(t, "beacon"))
			table.ReadBeacon(now, from, &r)
			table.Tick(now)
			for _, l := range table.Neighbours() {
				for _, share := range []float64{l.Quality(), l.Near, l.Bond, l.UpShare, math.Abs(l.SpatialDependence), table.Lasts(l.ID, time.Minute)} {
					if !(share >= 0 && share <= 1.0001) || math.IsNaN(l.Distance) || l.ID == 1 {
						t.Fatalf("out of range: %+v", l)
					}
				}
			}
		}
	})
}

func crowd() *field {
	f := newField(48, func(i int, _ float64) float64 { return 2 * float64(i) })
	f.run(time.Minute)
	return f
}

func BenchmarkHeard(b *testing.B) {
	f := crowd()
	for i := 0; b.Loop(); i++ {
		f.tables[0].Heard(f.now, item.DeviceID(2+i%47), uint64(100+i))
	}
}

func BenchmarkReadBeaconAndCovered(b *testing.B) {
	f := crowd()
	var w wire.Writer
	f.tables[1].announced = announced{beacons: repeatFilterEvery}
	f.tables[1].AppendBeacon(f.now, &w, testInterval)
	for b.Loop() {
		r := wire.NewReader(w)
		f.tables[0].ReadBeacon(f.now, 2, &r)
		f.tables[0].Covered(2)
	}
}

func BenchmarkSecondWith47Neighbours(b *testing.B) {
	f := crowd()
	for i := uint64(100); b.Loop(); i++ {
		f.now += time.Second
		for id := range item.DeviceID(47) {
			f.tables[0].Heard(f.now, id+2, i)
		}
		f.tables[0].Tick(f.now)
	}
}
