package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// These stories are told under lru, which makes no thirds on idle air.

func (s story) warn(left time.Duration, devices ...int) {
	for _, device := range devices {
		s.Inject(scenario.Fault{Kind: scenario.LowBattery, Device: device, Arg: int64(left / time.Second)})
	}
}

func TestItemsOutlastHoldersWhoseBatteriesDieTogether(t *testing.T) {
	t.Parallel()
	const last = 4
	s := beginUnder(t, "lru", crew(5, 200_000, 60_000, 300))
	s.warn(10*time.Minute, colleague)
	s.RunFor(10 * time.Second)
	if s.warn(10*time.Minute, owner, backup); s.backupsOn(newcomer, last) > 0 {
		t.Fatal("the story needs items with two holders")
	}
	s.Within(time.Minute, "two devices with charge have each", func() bool { return s.backupsOn(newcomer, last) == 6 })
	if sent := s.airOver(5 * time.Minute)["data"]; sent > 0 || s.backupsOn(colleague) > 0 || s.backupsOn(newcomer, last) != 6 {
		t.Errorf("%d more bytes were sent, and a low device took %d", sent, s.backupsOn(colleague))
	}
	if status := s.Status(owner); !status.BatteryLow || status.OnlyHere.Items > 0 {
		t.Errorf("the owner has %+v only here, with battery %+v", status.OnlyHere, status.Battery)
	}
	for _, device := range []int{owner, backup, colleague} {
		s.Play(device, scenario.Kill)
	}
	if s.RunFor(time.Minute); s.Node(newcomer).Evict(1000) {
		t.Error("one of the last two holders gave way")
	}
	for n := range s.Items {
		s.Expect(s.Get(last, n), record.OK)
	}
	s.End()
}

func TestABackupHandsOverForAnOwnerThatIsAway(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(3, 60_000))
	s.stepAside(owner)
	s.walk(hill, owner)
	s.Node(backup).SetBattery(s.Clock(backup), core.Battery{Percent: 40, Left: 16 * time.Minute}) // so the story ends before a top-up is due
	if s.RunFor(55 * time.Second); s.backupsOn(colleague) > 0 {
		t.Fatal("it handed over too soon")
	}
	s.Within(40*time.Second, "the time has counted down", func() bool { return s.backupsOn(colleague) == 1 })
	s.End()
}

func TestALowDeviceTakesAWriteOnlyIfNoOtherCan(t *testing.T) {
	t.Parallel()
	s := beginUnder(t, "lru", crew(3, 5000))
	s.warn(10*time.Minute, backup)
	s.RunFor(30 * time.Second)
	saved := s.Expect(s.Write(owner, owner, note, 100), record.Saved)
	if s.holdingVersion([]int{colleague}, saved) != 1 || s.Status(owner).OnlyHere.Items > 0 {
		t.Error("the edit went to the low device")
	}
	s.walk(hill, colleague)
	s.RunFor(time.Minute)
	s.Expect(s.Write(owner, owner, note, 100), record.Saved)
	if only := s.Status(owner).OnlyHere; only.Items != 1 || only.Bytes < 5000 {
		t.Errorf("with only a low backup, %+v is at risk", only)
	}
	s.walk(camp, colleague)
	s.EndTogether()
}

func TestAShutdownWaitsOnlyForWhatItCanHandOver(t *testing.T) {
	t.Parallel()
	for devices, want := range map[int]int{2: 0, 4: 2} {
		s := beginUnder(t, "lru", crew(devices, 100_000, 5000))
		s.Node(owner).SwitchOffIn(s.Clock(owner), 5*time.Second)
		s.Within(2*time.Second+time.Duration(want)*time.Second, "it has handed over", s.Node(owner).HandedOver)
		s.Play(owner, scenario.Kill)
		if others := []int{colleague, newcomer}; s.backupsOn(others[:want]...) != want {
			t.Errorf("%d versions were handed over", s.backupsOn(others[:want]...))
		}
		s.End()
	}
}

// The first sees two holders that stay, and goes at once. The others must not wait for it, though it is the owner.
func TestACrewThatIsSwitchedOffLeavesItsItemsWithThoseWhoStay(t *testing.T) {
	t.Parallel()
	crewOff, staying := []int{owner, backup, colleague}, []int{3, 4}
	for _, gap := range []time.Duration{0, 300 * time.Millisecond, 3 * time.Second} {
		sc := crew(5, 60_000, 3000)
		for _, device := range staying {
			sc.Movement[device] = mobility.Still(hill)[0]
		}
		s := begin(t, sc)
		s.Within(2*time.Minute, "all three have each", func() bool { return s.backupsOn(backup, colleague) == 4 })
		s.walk(camp, staying...)
		for began, off := s.Now(), 0; off < len(crewOff); s.RunFor(300 * time.Millisecond) {
			for n, device := range crewOff {
				switch due := began + time.Duration(n)*gap; {
				case s.Node(device) == nil, s.Now() < due:
				case !s.Status(device).BatteryLow:
					s.Node(device).SwitchOffIn(s.Clock(device), 5*time.Second)
				case s.Node(device).HandedOver(), s.Now() > due+5*time.Second:
					s.Play(device, scenario.Kill)
					off++
				}
			}
		}
		s.Within(10*time.Second, "both who stay have each", func() bool { return s.backupsOn(staying...) == 4 })
		s.End()
	}
}
