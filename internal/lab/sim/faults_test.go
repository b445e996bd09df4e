package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/store"
)

func TestAStoppedOrPausedDeviceIsDown(t *testing.T) {
	s := settled(t, line(2))
	s.Play(0, scenario.Kill)
	expect(t, s, s.Read(0, 0, 0), record.Down)
	s.Play(0, scenario.Start, scenario.Pause)
	expect(t, s, s.Read(0, 0, 0), record.Down)
	waiting := s.Read(0, 0, 0)
	s.RunFor(time.Second)
	s.Play(0, scenario.Resume)
	expect(t, s, waiting, record.OK)
	finishClean(t, s)
}

func TestDiskFaultsReachTheBytes(t *testing.T) {
	s := settled(t, line(2))
	first := s.Holds(0, 0)
	s.Play(0, scenario.Kill, scenario.Snapshot, scenario.Wipe)
	if got := s.Holds(0, 0); len(first) != 1 || len(got) != 0 {
		t.Errorf("held %v, and %v after a wipe", first, got)
	}
	s.Play(0, scenario.Rollback)
	if got := s.Holds(0, 0); !slices.Equal(got, first) {
		t.Errorf("held %v, and %v after a rollback", first, got)
	}
	bodies, _ := store.BodyFiles(s.Disk(0))
	s.Spoil(0, bodies[0].Name, false)
	if got := s.Holds(0, 0); len(got) != 0 {
		t.Errorf("a damaged body counts as %v", got)
	}
	s.Play(1, scenario.Wipe)
	if s.Err() == nil {
		t.Error("a running device was wiped")
	}
}

func TestAFailingDiskSavesNothing(t *testing.T) {
	for _, kind := range []scenario.FaultKind{scenario.DiskFull, scenario.FailSync} {
		s := settled(t, line(2))
		s.Play(0, kind)
		if s.Await(s.Write(0, 0, 0, 100)).Outcome == record.Saved {
			t.Errorf("saved during %s", kind)
		}
		s.Play(0, scenario.DiskOK)
		s.RunFor(30 * time.Second)
		expect(t, s, s.Write(0, 0, 0, 100), record.Saved)
		finishClean(t, s)
	}
}

func TestThePowerFailsInsideAWrite(t *testing.T) {
	s := settled(t, line(2))
	s.Inject(scenario.Fault{Kind: scenario.Crash, Device: 0, Arg: 1})
	expect(t, s, s.Write(0, 0, 0, 100), record.Down)
	if s.Node(0) != nil {
		t.Fatal("the device still runs")
	}
	s.Play(0, scenario.Start)
	if err := s.Refusal(0); err != nil {
		t.Fatal(err)
	}
	expect(t, s, s.Read(0, 0, 0), record.OK)
	finishClean(t, s)
}

func TestASpareTakesAnotherDevicesName(t *testing.T) {
	s := settled(t, line(3))
	s.Play(0, scenario.Kill)
	s.Play(2, scenario.Kill)
	s.Inject(scenario.Fault{Kind: scenario.Become, Device: 2, Arg: 0})
	s.Inject(scenario.Fault{Kind: scenario.Skew, Device: 2, Skew: time.Hour})
	s.Play(2, scenario.Start)
	if got := s.Node(2).Status(s.Clock(2)).Device; got != scenario.DeviceName(0) {
		t.Errorf("the spare is called %s", got)
	}
	if got := s.Clock(2).Wall.Sub(district.Wall(s.Now())); got != time.Hour {
		t.Errorf("its clock is %v out", got)
	}
}

// heardPerFrame counts the frames that device 1 is given, for each that device 0 sends in a minute.
func heardPerFrame(t *testing.T, fault func(*Sim)) float64 {
	sc := line(2)
	sc.Radio.Loss = 0
	s := settled(t, sc)
	fault(s)
	var sent, heard float64
	s.OnSend = func(from int, _ core.Frame) {
		if from == 0 {
			sent++
		}
	}
	s.RunUntil(time.Minute, func() bool { heard += float64(len(s.devices[1].heard)); return false })
	return heard / sent
}

func TestAirFaultsChangeWhatADeviceHears(t *testing.T) {
	on := func(kind scenario.FaultKind, arg int64) func(*Sim) {
		return func(s *Sim) { s.Inject(scenario.Fault{Kind: kind, Device: 1, Arg: arg}) }
	}
	for name, c := range map[string]struct {
		fault func(*Sim)
		want  float64
	}{
		"deaf":      {on(scenario.Deaf, 0), 0},
		"mute":      {on(scenario.Mute, 0), 0},
		"duplicate": {on(scenario.Duplicate, 100), 2},
		"replay":    {on(scenario.Replay, 1000), 2},
		"delay":     {on(scenario.Delay, 500), 1},
		"mended":    {func(s *Sim) { on(scenario.Deaf, 0)(s); s.Play(1, scenario.AirOK) }, 1},
		"dropped":   {func(s *Sim) { s.Drop = func(_ medium.Delivery, to int) bool { return to == 1 } }, 0},
		"moved":     {func(s *Sim) { s.Place(1, mobility.Point{X: 999}) }, 0},
	} {
		if got := heardPerFrame(t, c.fault); !(got > c.want-0.3 && got < c.want+0.3) {
			t.Errorf("%s: heard each frame %.2f times, want %v", name, got, c.want)
		}
	}
}

func TestAForeignFrameReachesTheNode(t *testing.T) {
	s := settled(t, line(2))
	s.Overhear(0, make([]byte, 200))
	s.Step()
	s.Play(0, scenario.Kill)
	if got := s.Counters()["frames_foreign"]; got != 1 {
		t.Errorf("counted %d foreign frames", got)
	}
}

func TestADeafenedDeviceIsAnIslandOfItsOwn(t *testing.T) {
	s := settled(t, line(3))
	heardFrom := map[[2]int]bool{}
	s.Drop = func(frame medium.Delivery, to int) bool { heardFrom[[2]int{frame.From, to}] = true; return false }
	s.Play(2, scenario.Deafen)
	s.RunFor(10 * time.Second)
	if !heardFrom[[2]int{2, 1}] || heardFrom[[2]int{1, 2}] {
		t.Errorf("heard, by sender and receiver: %v", heardFrom)
	}
	s.Play(2, scenario.Undeafen)
	s.RunFor(10 * time.Second)
	r, err := s.Finish(false)
	if err != nil || r.Series.Islands[15] != 2 || r.Series.Islands[25] != 1 || !heardFrom[[2]int{1, 2}] {
		t.Errorf("%v; islands %v; heard %v", err, r.Series.Islands, heardFrom)
	}
}
