package exchange_test

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/simtest"
)

// Two crews stand just in reach of each other, and the second fills its free room with the first one's notes.
func TestNotesThatComeFromAnotherGroupAreNotEachAnnouncedInAFrame(t *testing.T) {
	const crew, count = 8, 1500
	sc := simtest.Row(crew, 4, slices.Repeat([]int{600}, count)...)
	for n := range crew {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: 4 * float64(n), Y: 110})...)
	}
	s, requests := simtest.Begin(t, sc), 0
	s.OnSend = func(_ int, frame core.Frame) {
		if frame.Purpose == "request" {
			requests++
		}
	}
	s.Within(time.Minute, "most notes have come", func() bool { return s.Now()%time.Second == 0 && s.Status(2*crew-1).Copies > count*3/4 })
	if requests > count/8 {
		t.Errorf("asking for %d notes took %d frames", count, requests)
	}
	s.End()
}
