package exchange_test

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// The write gives up after 5 s. Its want outranks all others, and is passed on by everybody.
func TestAWantEndsInTimeThoughEachHopDelaysIt(t *testing.T) {
	sc := simtest.Row(40, simtest.Hop/5, 10_000)
	s, requests := onDemand(t, sc), 0
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Play(backup, scenario.Mute)
	s.Play(owner, scenario.Start)
	s.RunFor(10 * time.Second)
	for d := range s.Devices() {
		s.Inject(scenario.Fault{Kind: scenario.Delay, Device: d, Arg: 4000})
	}
	s.Edit(owner, 0)
	s.RunFor(15 * time.Second)
	s.OnSend = func(_ int, frame core.Frame) {
		if frame.Purpose == "request" {
			requests++
		}
	}
	if s.RunFor(30 * time.Second); requests > 8*s.Devices() {
		t.Errorf("%d devices sent %d more requests", s.Devices(), requests)
	}
}
