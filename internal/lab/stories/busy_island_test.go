package stories

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
)

// Eight crews stand 98 m apart and read all the time, so that the links between them lose much.
func TestAWipedOwnerWritesInALargeIslandOnBusyAir(t *testing.T) {
	t.Parallel()
	longtest.Only(t, "plays a large district")
	const devices, items = 60, 1000
	random := rand.New(rand.NewPCG(seed, 0))
	sc := crew(2, 100)
	sc.CopyBudgetBytes = 10_000_000
	for d := 2; d < devices; d++ {
		at := mobility.Point{X: float64(98*(d/8%4) + random.IntN(20) - 10), Y: float64(98*(d/32) + random.IntN(20) - 10)}
		sc.Movement = append(sc.Movement, mobility.Still(hill.Add(at))...)
	}
	for n := range items {
		bytes := 5000 * math.Pow(40, math.Pow(random.Float64(), 2))
		sc.Items = append(sc.Items, scenario.Item{Owner: 2 + n%(devices-2), Name: fmt.Sprint("doc", n), Bytes: int(bytes), Exists: true})
	}
	var reads []scenario.Op
	for at := time.Duration(0); at < 5*time.Minute; at += 10 * time.Millisecond {
		d := 2 + random.IntN(devices-2)
		reads = append(reads, scenario.Op{At: at, Kind: scenario.Read, Client: d, Device: d, Item: 1 + int(items*math.Pow(random.Float64(), 3))})
	}
	sc.Source = scenario.OpList(reads...)
	s := begin(t, sc)
	s.Save(owner, note)
	s.Save(owner, note)
	s.walk(hill, owner)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(20 * time.Second)
	write := s.Await(s.Edit(owner, note))
	s.Within(2*time.Minute+10*time.Second, "the write is saved", func() bool {
		write = s.Await(s.Repeat(write))
		return write.Outcome == record.Saved
	})
}
