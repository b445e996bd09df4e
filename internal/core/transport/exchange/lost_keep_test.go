package exchange_test

import (
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// Bug 3670. The keeper's first list is lost, and then a newcomer changes its neighbourhood.
func TestAKeepThatACrowdHasNotHeardIsSoonToldAgain(t *testing.T) {
	const devices, keeper, newcomer = 76, 40, 76
	sc := simtest.Row(devices, 0.5, 20_000)
	sc.Movement = append(sc.Movement, mobility.Still(simtest.Away)...)
	s, asked := onDemand(t, sc), false
	s.OnSend = func(from int, frame core.Frame) { asked = asked || from == keeper && frame.Purpose == "request" }
	s.Play(keeper, scenario.Mute)
	s.Place(newcomer, mobility.Point{Y: 5})
	if _, err := s.Node(keeper).Keep(s.Clock(keeper), core.Selection{}); err != nil {
		t.Fatal(err)
	}
	s.Within(5*time.Second, "the keeper has asked", func() bool { return asked })
	s.RunFor(200 * time.Millisecond)
	if s.Play(keeper, scenario.Unmute); len(s.Holds(keeper, 0)) > 0 {
		t.Fatal("the first list was heard")
	}
	s.Within(8*time.Second, "the kept item has come", func() bool { return len(s.Holds(keeper, 0)) > 0 })
	s.End()
}
