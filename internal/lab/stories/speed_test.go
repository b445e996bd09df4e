package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// These measure virtual time on an idle channel, so they give the same figures on any machine. -v prints them.

// measure takes a time on each of so many seeds of the radio. Their median must meet the target.
func measure(t *testing.T, target time.Duration, seeds uint64, take func(seed uint64) time.Duration) {
	t.Helper()
	var times []time.Duration
	for seed := range seeds {
		times = append(times, take(seed+1))
	}
	t.Logf("by seed: %v", times)
	slices.Sort(times)
	median := times[len(times)/2]
	if t.Logf("best %v, median %v, worst %v of %d seeds", times[0], median, slices.Max(times), seeds); median > target {
		t.Errorf("the target is %v", target)
	}
}

// timeToRead returns how long 200 KB take to cross so many links of 80 m.
func timeToRead(t *testing.T, seed uint64, hops int) time.Duration {
	sc := crew(2, 200_000)
	sc.Seed = seed
	for hop := range hops {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: -80 * float64(hop+1)})...)
	}
	s := beginUnder(t, "lru", sc)
	defer s.End()
	s.stepAside(backup)
	s.Play(backup, scenario.Kill)
	s.RunFor(time.Minute)
	if holders := s.Holders(theMap, s.Holds(owner, theMap)[0]); len(holders) > 2 {
		t.Fatalf("devices %v have the map before it is read", holders)
	}
	read := s.Read(0, s.Devices()-1, theMap)
	read.ReadRequest.Wait = 30 * time.Second
	s.Expect(read, record.OK)
	return time.Duration(read.End-read.Start) * time.Millisecond
}

func TestTimeFor200KBFromANeighbour(t *testing.T) {
	t.Parallel()
	measure(t, 1200*time.Millisecond, 21, func(seed uint64) time.Duration { return timeToRead(t, seed, 1) })
}

func TestTimeFor200KBFromThreeHopsAway(t *testing.T) {
	t.Parallel()
	measure(t, 3500*time.Millisecond, 21, func(seed uint64) time.Duration { return timeToRead(t, seed, 3) })
}

func TestTimeForAnEmptyDeviceToGetHarborsCatalog(t *testing.T) {
	t.Parallel()
	const veteran, empty = 0, 1
	harbor, err := scenario.Load("harbor")
	if err != nil {
		t.Fatal(err)
	}
	measure(t, 15*time.Second, 5, func(seed uint64) time.Duration {
		sc := crew(2)
		sc.Seed, sc.Movement = seed, mobility.Still(camp, mobility.Point{X: 80})
		s := begin(t, sc)
		s.Play(empty, scenario.Kill, scenario.Wipe)
		s.enterInCatalog(veteran, harbor.Items)
		s.Play(empty, scenario.Start)
		startedAt := s.Now()
		s.Within(time.Minute, "the catalog has arrived", func() bool { return s.Status(empty).Items == len(harbor.Items) })
		return s.Now() - startedAt
	})
}

// enterInCatalog restarts a device with more names in its catalog, of versions that were saved over the last hour.
func (s story) enterInCatalog(device int, items []scenario.Item) {
	s.Play(device, scenario.Kill)
	wall := district.Wall(s.Now())
	catalog, err := store.Open(s.Disk(device), s.Identities[device], wall, 0)
	if err != nil {
		s.T.Fatal(err)
	}
	for n, it := range items {
		age := time.Duration(s.Draw("age", n, 0)%3600) * time.Second
		version := uint64(wall.Add(-age).Unix())<<item.VersionRandomBits | s.Draw("version", n, 0)%(1<<item.VersionRandomBits)
		_, err := catalog.Learn(store.Listing{
			Owner: scenario.DeviceName(s.Devices() + it.Owner), Name: it.Name, Type: district.ContentType, Place: it.Place(),
			Version: item.Version(version), Size: it.Bytes, SavedAt: catalog.Epoch() - age,
		})
		if err != nil {
			s.T.Fatal(err)
		}
	}
	if err := catalog.Close(); err != nil {
		s.T.Fatal(err)
	}
	s.Play(device, scenario.Start)
	s.RunFor(time.Minute)
}
