package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

// line returns devices 60 m apart, with one item on the first. Its backup is on the second.
func line(devices int) *scenario.Scenario {
	var points []mobility.Point
	for i := range devices {
		points = append(points, mobility.Point{X: 60 * float64(i)})
	}
	return &scenario.Scenario{
		Settings: scenario.DefaultSettings("line", 60),
		Movement: mobility.Still(points...),
		Items:    []scenario.Item{{Name: "note", Bytes: 3000, Exists: true}},
	}
}

// crowd returns a scenario with random reads and writes among devices in a square.
func crowd(devices, seconds int) *scenario.Scenario {
	random := rand.New(rand.NewPCG(1, 1))
	sc := &scenario.Scenario{Settings: scenario.DefaultSettings("crowd", seconds)}
	for i := range devices {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: 200 * random.Float64(), Y: 200 * random.Float64()})...)
		sc.Items = append(sc.Items, scenario.Item{Owner: i, Name: fmt.Sprint("note-", i), Bytes: 4000, Exists: true})
	}
	var ops []scenario.Op
	for at := time.Duration(0); at < sc.Duration(); at += 37 * time.Millisecond {
		op := scenario.Op{At: at, Client: random.IntN(devices), Device: random.IntN(devices), Item: random.IntN(devices)}
		if random.IntN(20) == 0 {
			op.Kind, op.Device, op.Changed = scenario.Write, op.Item, 200
		}
		ops = append(ops, op)
	}
	sc.Source = scenario.OpList(ops...)
	return sc
}

// settled returns a Sim whose devices have had time to meet.
func settled(t *testing.T, sc *scenario.Scenario) *Sim {
	t.Helper()
	s, err := New(sc, Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	s.RunFor(10 * time.Second)
	return s
}

func expect(t *testing.T, s *Sim, c *Call, want record.Outcome) *Call {
	t.Helper()
	if s.Await(c).Outcome != want {
		t.Fatalf("%v on device %d at %v: %v, want %v (%v)", c.Kind, c.Device, s.Now(), c.Outcome, want, s.Err())
	}
	return c
}

func finishClean(t *testing.T, s *Sim) {
	t.Helper()
	r, err := s.Finish(false)
	if err != nil {
		t.Fatal(err)
	}
	if r.Failed() {
		t.Fatal(r.Summary())
	}
}

func TestAWriteIsReadBackSomeHopsAway(t *testing.T) {
	s := settled(t, line(5))
	write := expect(t, s, s.Write(0, 0, 0, 100), record.Saved)
	read := expect(t, s, s.Read(0, 4, 0), record.OK)
	if read.Min != write.Version || read.Version != write.Version || read.Digest != write.Digest {
		t.Errorf("wrote %+v, read %+v", write.Op, read.Op)
	}
	if !slices.Contains(s.Holds(0, 0), write.Version) {
		t.Errorf("the owner's disk holds %v", s.Holds(0, 0))
	}
	expect(t, s, s.Write(0, 1, 0, 100), record.NotSaved)
	if again := expect(t, s, s.Repeat(write), record.Saved); again.Version != write.Version {
		t.Errorf("a repeat made version %d, after %d", again.Version, write.Version)
	}
	expect(t, s, s.Delete(0, 0, 0), record.Saved)
	expect(t, s, s.Read(0, 0, 0), record.Deleted)
	finishClean(t, s)
}

func TestHistoryIsTheSameOnAnyNumberOfCores(t *testing.T) {
	sc := crowd(48, 12)
	sc.Faults = []scenario.Fault{
		{At: 2 * time.Second, Kind: scenario.Delay, Device: 1, Arg: 300},
		{At: 4 * time.Second, Kind: scenario.Crash, Device: 2, Arg: 3},
		{At: 8 * time.Second, Kind: scenario.Start, Device: 2},
	}
	var first []byte
	for _, workers := range []int{1, 3} {
		dir := t.TempDir()
		result, err := Run(t.Context(), sc, Options{Dir: dir, Workers: workers}, func(time.Duration, Tally) {})
		if err != nil {
			t.Fatal(err)
		}
		if result.Reads == 0 || result.Miss == 1 {
			t.Fatal(result.Summary())
		}
		var files []byte
		for _, name := range []string{"history.csv.gz", "holdings.csv.gz", "airtime.csv.gz", "bodies.csv.gz", record.CountersFile} {
			content, err := os.ReadFile(filepath.Join(dir, name))
			if err != nil {
				t.Fatal(err)
			}
			files = append(files, content...)
		}
		if first == nil {
			first = files
		} else if !bytes.Equal(files, first) {
			t.Errorf("%d workers gave other records than one", workers)
		}
	}
}

func TestACancelledRunLeavesNoResultOfAnEarlierOne(t *testing.T) {
	options := Options{Dir: t.TempDir()}
	if _, err := Run(t.Context(), line(2), options, func(time.Duration, Tally) {}); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := Run(ctx, line(2), options, func(time.Duration, Tally) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	for _, name := range []string{record.ReportFile, record.PageFile, record.CountersFile} {
		if _, err := os.Stat(filepath.Join(options.Dir, name)); err == nil {
			t.Errorf("%s is still there", name)
		}
	}
}

func TestWorkersDoEveryJobOnceARound(t *testing.T) {
	var counts [37]int
	var total atomic.Int64
	w := startWorkers(4, len(counts), func(i int) { counts[i]++; total.Add(1) })
	defer w.stop()
	for round := 1; round <= 2000; round++ {
		w.run()
		if total.Load() != int64(round*len(counts)) || slices.Min(counts[:]) != round {
			t.Fatalf("after round %d: %v", round, counts)
		}
	}
}

// BenchmarkTinyDistrict is one run of the size that a seeded search plays by the thousand.
func BenchmarkTinyDistrict(b *testing.B) {
	sc := crowd(6, 120)
	for b.Loop() {
		if _, err := Run(b.Context(), sc, Options{}, func(time.Duration, Tally) {}); err != nil {
			b.Fatal(err)
		}
	}
}

func TestARunThatCannotFitIsRefused(t *testing.T) {
	if err := PrepareHeap(1 << 60); err == nil {
		t.Error("an exabyte was accepted")
	}
}

func TestForecastsAndUrgentMarksReachTheNodes(t *testing.T) {
	sc := line(2)
	sc.Items[0].Urgent = true
	sc.Forecasts = []scenario.Forecast{{At: time.Second, Lasts: time.Minute, Device: 1, WithinM: 50}}
	s := settled(t, sc)
	expect(t, s, s.Write(0, 0, 0, 10), record.Saved)
	if read := expect(t, s, s.Read(0, 0, 0), record.OK); !item.IsUrgent(read.ReadResult.Sealed.Type) || s.Counters()["forecasts_given"] != 1 {
		t.Errorf("type %q, counters %v", read.ReadResult.Sealed.Type, s.Counters())
	}
}
