package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// expectAge checks that each device dates an item's version from the moment of its saving.
func (s story) expectAge(item int, savedAt time.Duration, devices ...int) {
	s.T.Helper()
	for _, device := range devices {
		got, want := s.Get(device, item).ReadResult.Age, s.Now()-savedAt
		if (got - want).Abs() > 2*time.Second+want/100 {
			s.T.Errorf("device %d gives an age of %v, after %v", device, got, want)
		}
	}
}

func TestClocksAreHoursWrong(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	s.setClock(owner, 9*time.Hour)
	s.setClock(backup, -6*time.Hour)
	s.setClock(colleague, 3*time.Hour)
	write, savedAt := s.Save(owner, note), s.Now()
	s.RunFor(2 * time.Minute)
	s.expectToRead(write, owner, backup, colleague)
	s.expectAge(note, savedAt, owner, backup, colleague)
	s.EndTogether()
}

func TestTheOwnersClockJumpsBack(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	previous := s.Save(owner, note)
	for day, restart := range []bool{false, true} {
		s.setClock(owner, -24*time.Hour*time.Duration(day+1))
		if restart {
			s.Play(owner, scenario.Kill, scenario.Start)
		}
		handedOverAt := s.Now() // after a start, saving can take longer than an age may be out
		write := s.Save(owner, note)
		if write.Version <= previous.Version {
			t.Fatalf("version %d follows %d", write.Version, previous.Version)
		}
		s.RunFor(30 * time.Second)
		s.expectToRead(write, owner, backup, colleague)
		s.expectAge(note, handedOverAt, owner, backup, colleague)
		previous = write
	}
	s.EndTogether()
}

func TestADeviceIsPausedForMinutes(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 5000))
	s.Get(backup, note)
	s.Play(backup, scenario.Pause)

	// The owner finds another backup. Its client later asks the device that slept through that.
	write, savedAt := s.Save(owner, note), s.Now()
	s.RunFor(5 * time.Minute)
	s.Play(backup, scenario.Resume)
	if got := s.Expect(s.Read(owner, backup, note), record.OK); got.Version != write.Version {
		t.Errorf("read version %d after saving %d", got.Version, write.Version)
	}
	s.expectAge(note, savedAt, backup)
	s.EndTogether()
}

func TestADeviceRestartsEveryFewSecondsAndFloodsNobody(t *testing.T) {
	t.Parallel()
	const devices, watch = 16, 3 * time.Minute
	sc := crew(devices)
	for n := range 20 * devices {
		sc.Items = append(sc.Items, crew(1, 20_000).Items[0])
		sc.Items[n].Owner, sc.Items[n].Name = n%devices, sc.Items[n].Name+string(rune('a'+n/devices))
	}
	s := begin(t, sc)
	s.RunFor(5 * time.Minute) // for the crew to finish fetching ahead
	var sent, data int
	s.OnSend = func(_ int, frame core.Frame) {
		if sent += len(frame.Bytes); frame.Purpose == "data" {
			data += len(frame.Bytes)
		}
	}
	before := s.Counters()
	for end := s.Now() + watch; s.Now() < end; s.RunFor(3 * time.Second) {
		s.Play(backup, scenario.Kill, scenario.Start)
	}

	// No body moves or is asked for, and all that is said takes a small part of the channel.
	share := float64(8*sent) / watch.Seconds() / float64(sc.Radio.BitsPerS)
	if t.Logf("frames filled %.2f%% of the channel", 100*share); data > 0 || share > 0.01 {
		t.Errorf("%d bytes were sent, %d of them of bodies", sent, data)
	}
	for _, counter := range []string{"pulls", "backups_taken"} {
		if more := s.Counters()[counter] - before[counter]; more > 0 {
			t.Errorf("the restarts caused %d %s", more, counter)
		}
	}
	s.expectToRead(s.Save(owner, note), backup)
	s.EndTogether()
}
