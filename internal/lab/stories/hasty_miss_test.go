package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/longtest"
)

// Two crews meet, and fill the air by reading each other's maps. They hear all of each other but the beacons with inventories.
func TestAReadOnBusyAirIsNotToldNoHolderBesideOneWhoseInventoryIsLost(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := crew(0)
	hosts, guests := addCrew(sc, 4, camp), addCrew(sc, 4, hill)
	devices := slices.Concat(hosts, guests)
	var maps []int
	for _, device := range devices {
		maps = append(maps, addItems(sc, device, "maps/", 60, 78_000)...)
	}
	s := begin(t, sc)
	s.RunFor(50 * time.Second)
	s.Drop = func(frame medium.Delivery, to int) bool {
		return slices.Contains(guests, frame.From) != slices.Contains(guests, to) && s.carriesKind(frame, wire.Inventory)
	}
	for n, device := range guests {
		s.Place(device, camp.Add(mobility.Point{X: 80, Y: 5 * float64(n)}))
	}

	const stride = 67 // a prime, so that no map is read twice
	var judged []*sim.Call
	for n, met := 0, s.Now(); s.Now() < met+80*time.Second; n++ {
		if read := s.Read(n, devices[n%len(devices)], maps[n*stride%len(maps)]); s.Now() > met+time.Minute {
			judged = append(judged, read)
		}
		s.RunFor(time.Second / 5)
	}
	hasty := 0
	for _, read := range judged {
		if s.Expect(read, record.OK, record.ChannelBusy, record.NoHolder).Outcome == record.NoHolder && took(read) < read.ReadRequest.Wait/2 {
			hasty++
		}
	}
	if hasty > 0 {
		t.Errorf("beside a holder of a minute's standing, %d of %d reads got an early no-holder", hasty, len(judged))
	}
	s.Drop = nil
	s.End()
}
