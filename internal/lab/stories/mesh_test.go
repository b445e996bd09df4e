package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
)

func TestARowOnAMeshConvergesAfterASplitAndALostDisk(t *testing.T) {
	t.Parallel()
	const devices, far = 20, 19
	sc := simtest.Row(devices, simtest.Hop/2, 50_000)
	sc.Radio.UnicastBitsPerS = 50_000_000
	s := story{simtest.Begin(t, sc)}
	s.RunFor(15 * time.Second)
	s.Expect(s.ReadPatiently(far, 0), record.OK)
	var cells []int
	for device := range devices {
		cells = append(cells, len(s.Status(device).Group))
	}
	if slices.Sort(cells); cells[devices-1] > 8 || cells[devices/4] <= 4 {
		t.Errorf("the devices are in cells of %v, where a radio reaches three others", cells)
	}

	for device := devices / 2; device < devices; device++ {
		s.Place(device, mobility.Point{X: float64(device) * simtest.Hop / 2, Y: 5000})
	}
	s.RunFor(20 * time.Second)
	saved := s.Save(owner, 0)
	s.Play(owner, scenario.Kill, scenario.Wipe, scenario.Start)
	for device := devices / 2; device < devices; device++ {
		s.Place(device, mobility.Point{X: float64(device) * simtest.Hop / 2})
	}
	s.RunFor(time.Minute)
	if got := s.Expect(s.ReadPatiently(far, 0), record.OK); got.Version != saved.Version {
		t.Errorf("the far end reads version %d, not %d", got.Version, saved.Version)
	}
	s.Within(time.Minute, "the owner has its item back", func() bool { return slices.Contains(s.Holds(owner, 0), saved.Version) })
	s.End()
}

func TestAReadOnAMeshIsNotToldNoHolderBesideOneThatIsNoNeighbour(t *testing.T) {
	t.Parallel()
	sc := crew(0)
	sc.Radio.UnicastBitsPerS = 50_000_000
	sc.CopyBudgetBytes = 3_000_000 // so that idle air spreads little
	near, afar := addCrew(sc, 32, camp), addCrew(sc, 2, hill)
	var maps []int
	for _, device := range near {
		maps = append(maps, addItems(sc, device, "maps/", 20, 78_000)...)
	}
	lost := addItems(sc, afar[0], "lost/", 10, 1000)
	s := begin(t, sc)
	s.RunFor(30 * time.Second)
	var reads []*sim.Call
	for n := range 60 {
		reads = append(reads, s.Read(n, near[n%3], maps[n*67%len(maps)]))
		s.RunFor(time.Second / 10)
	}
	for _, read := range reads {
		if s.Expect(read, record.OK, record.ChannelBusy, record.NoHolder).Outcome == record.NoHolder && took(read) < read.ReadRequest.Wait/2 {
			t.Fatalf("a read got no-holder after %v, though all the holders stand beside it", took(read))
		}
	}
	s.RunFor(30 * time.Second)
	s.Expect(s.Read(0, near[0], lost[0]), record.NoHolder)
	s.End()
}

// Floods get through a jam, though late, since every device repeats them. What has one way to go is lost.
func TestADeviceThatAJamKeepsFromAMeshStopsServing(t *testing.T) {
	t.Parallel()
	const reader, hintBytes = 2, 60
	sc := crew(3)
	sc.Radio.UnicastBitsPerS = 50_000_000
	note := addItems(sc, owner, "notes/", 1, 1000)[0]
	s := begin(t, sc)
	s.RunFor(15 * time.Second)
	s.Expect(s.ReadPatiently(reader, note), record.OK)
	s.Place(reader, hill)
	s.RunFor(20 * time.Second)
	saved := s.Save(owner, note)

	s.Drop = func(packet medium.Delivery, to int) bool {
		return (to == reader || packet.From == reader) && (len(packet.Bytes) > hintBytes || !discovery.IsEnvelope(packet.Bytes))
	}
	s.Inject(scenario.Fault{Device: reader, Kind: scenario.Delay, Arg: 3000})
	s.Place(reader, camp)
	s.RunFor(time.Minute)
	s.Expect(s.Read(reader, reader, note), record.CatchingUp)

	s.Drop = nil
	s.Play(reader, scenario.AirOK)
	s.RunFor(time.Minute)
	if got := s.Expect(s.ReadPatiently(reader, note), record.OK); got.Version != saved.Version {
		t.Errorf("it reads version %d, not %d", got.Version, saved.Version)
	}
	s.End()
}
