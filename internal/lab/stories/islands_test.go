package stories

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/testing/longtest"
)

// Three islands lie in a row, each 400 m square and 200 m from the next. Two
// devices, one in each gap, are all that will join them.
const (
	islandDevices = 200
	islandWidth   = 400
	islandSpacing = 600
	islanders     = 3 * islandDevices
	itemsEach     = 5
	apartFor      = 10 * time.Minute
)

func threeIslands(random *rand.Rand) *scenario.Scenario {
	sc := &scenario.Scenario{Settings: scenario.DefaultSettings("islands", 900)}
	const columns, rows = 20, islandDevices / 20
	for device := range islanders {
		island, n := device/islandDevices, device%islandDevices
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{
			X: float64(island*islandSpacing) + float64(n%columns)*islandWidth/(columns-1), Y: float64(n/columns) * islandWidth / rows,
		})...)
		for k := range itemsEach {
			size := 5000 * math.Pow(40, random.Float64())
			sc.Items = append(sc.Items, scenario.Item{Owner: device, Name: fmt.Sprint("notes/", k), Bytes: int(size), Exists: true})
		}
	}
	sc.Movement = append(sc.Movement, mobility.Still(hill, hill)...)
	var writes []scenario.Op
	for at := time.Minute; at < time.Minute+apartFor; at += time.Second / 20 {
		n := random.IntN(len(sc.Items))
		writes = append(writes, scenario.Op{At: at, Kind: scenario.Write, Client: sc.Items[n].Owner, Device: sc.Items[n].Owner, Item: n, Changed: 500})
	}
	sc.Source = scenario.OpList(writes...)
	return sc
}

func TestThreeIslandsRejoinOverOneThinBridge(t *testing.T) {
	t.Parallel()
	longtest.Only(t, "plays a large district")
	random := rand.New(rand.NewPCG(1, 1))
	s := begin(t, threeIslands(random))
	bridge := func(y float64) {
		for gap := range 2 {
			s.Place(islanders+gap, mobility.Point{X: float64(gap*islandSpacing) + (islandWidth+islandSpacing)/2, Y: y})
		}
	}

	// Before the split, each traveller's item is copied to a device on the next island.
	type traveller struct{ client, item, home, abroad int }
	var travellers []traveller
	for client := range 30 {
		home := random.IntN(islanders)
		abroad := (home/islandDevices+1)%3*islandDevices + random.IntN(islandDevices)
		travellers = append(travellers, traveller{1000 + client, home * itemsEach, home, abroad})
		sealed, age, _ := s.Node(home).Export(s.Clock(home), s.Owner(home*itemsEach), "notes/0")
		if _, err := s.Node(abroad).Import(s.Clock(abroad), sealed.Bytes, age); err != nil {
			t.Fatal(err)
		}
	}

	// For ten minutes the islands write 20 times a second, and each traveller edits its item at home.
	s.RunFor(time.Minute + apartFor - s.Now())
	var latest []*sim.Call
	for _, v := range travellers {
		latest = append(latest, s.Expect(s.Write(v.client, v.home, v.item, 500), record.Saved))
	}

	// They cross over ahead of the news. The old copies there are below their floors.
	var reads []*sim.Call
	for _, v := range travellers {
		reads = append(reads, s.Read(v.client, v.abroad, v.item))
	}
	for _, read := range reads {
		s.Expect(read, record.OnlyOlder)
	}

	// A minute after the bridge has formed, no device takes an old version for the current one.
	bridge(islandWidth / 2)
	joinedAt := s.Now()
	s.Within(time.Minute, "every device knows of the travellers' versions", func() bool {
		for device := range islanders {
			if slices.ContainsFunc(latest, func(write *sim.Call) bool { return s.knows(device, int(write.Item)) < write.Version }) {
				return false
			}
		}
		return true
	})
	t.Logf("the news of the last writes took %v to reach everyone", s.Now()-joinedAt)

	// Each traveller then gets the last write of its item, however far from home. Two may share an item.
	last := map[int]*sim.Call{}
	for n, v := range travellers {
		last[v.item] = latest[n]
	}
	t.Logf("%d travellers wrote %d items", len(travellers), len(last))
	s.RunFor(joinedAt + time.Minute - s.Now())
	for n, v := range travellers {
		read, want := s.Read(v.client, v.abroad, v.item), last[v.item]
		read.ReadRequest.Wait = 30 * time.Second
		if s.Await(read); read.Outcome != record.OK {
			t.Errorf("traveller %d's read ended %v", n, read.Outcome)
		} else if read.Version != want.Version || read.Digest != want.Digest {
			t.Errorf("traveller %d read version %d, and not the bytes saved as %d", n, read.Version, want.Version)
		}
	}
	s.End()
}

// knows returns the highest version of an item that a device has heard of.
func (s story) knows(device, item int) uint64 {
	query := core.Query{Owner: s.Owner(item), Prefix: s.Items[item].Name, WithDeleted: true, Limit: 1}
	for _, listed := range s.Node(device).List(s.Clock(device), query).Items {
		return uint64(listed.Version)
	}
	return 0
}
