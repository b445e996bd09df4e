package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

func stall(s simtest.Script, device int) {
	s.Inject(scenario.Fault{Kind: scenario.SlowDisk, Device: device, Arg: time.Hour.Milliseconds()})
}

func TestAStalledDiskServesWhatItHasNotedAndNothingNewer(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(3, simtest.Together, 5000, 5000))
	s.Get(reader, 0)
	s.Get(reader, 1)
	stall(s, reader)
	s.Save(owner, 0)
	s.RunFor(15 * time.Second)

	if c := s.Get(reader, 1); c.End-c.Start > 40 {
		t.Errorf("a held item took %d ms", c.End-c.Start)
	}
	if got, _ := ask(s, reader, func(*core.ReadRequest) {}); got.Sealed != nil || !strings.Contains(got.Detail, "stalled") {
		t.Errorf("a version that a crash would forget gave %+v", got)
	}
	if risks := s.Status(reader).Risks; !slices.ContainsFunc(risks, func(risk string) bool { return strings.Contains(risk, "stalled") }) {
		t.Errorf("the risks are %q", risks)
	}

	waiting := s.ReadPatiently(reader, 0)
	s.RunFor(time.Second)
	s.Play(reader, scenario.DiskOK)
	s.Expect(waiting, record.OK)
	s.End()
}

func TestOnSlowDisksAPowerLossTakesNothingBack(t *testing.T) {
	for after := 200 * time.Millisecond; after <= 2400*time.Millisecond; after += 200 * time.Millisecond {
		sc := simtest.Row(3, simtest.Together, 5000)
		sc.SyncMs = 100
		s := simtest.Begin(t, sc)
		s.Get(reader, 0)
		s.Edit(owner, 0)
		for end := s.Now() + after; s.Now() < end; s.Step() {
			for device := range 3 {
				s.Read(device, device, 0)
			}
		}
		for device := range 3 {
			s.Play(device, scenario.Kill, scenario.Start)
		}
		s.RunFor(10 * time.Second)
		for device := range 3 {
			s.Get(device, 0)
		}
		s.End()
	}
}

func TestABodyThatComesTooLateForItsSyncIsNotBlamedOnTheDisk(t *testing.T) {
	read := func(wait time.Duration) (core.ReadResult, time.Duration) {
		sc := simtest.Row(3, simtest.Together, 50_000)
		sc.SyncMs = 100
		s := simtest.Begin(t, sc)
		old := s.Get(reader, 0).ReadResult.Sealed
		s.Write(owner, owner, 0, 50_000)
		return ask(s, reader, func(r *core.ReadRequest) { r.Min, r.Wait = old.Version+1, wait })
	}
	got, took := read(time.Minute)
	if got.Sealed == nil {
		t.Fatalf("with time enough: %+v", got)
	}
	if got, _ := read(took - 40*time.Millisecond); got.Reason != core.ChannelBusy {
		t.Errorf("with 40 ms too few: %+v", got)
	}
}
