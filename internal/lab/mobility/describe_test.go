package mobility

import (
	"io"
	"slices"
	"testing"
	"time"
)

func TestDescribe(t *testing.T) {
	// Two walk east side by side at 2 m/s, and pass a third who stands until its radio goes off.
	trace := &Trace{Seconds: 100, Switches: []Switch{{90, 2, false}}, Movement: Movement{
		{{0, Point{0, 0}}, {100, Point{200, 0}}},
		{{0, Point{0, 1}}, {100, Point{200, 1}}},
		{{0, Point{101, 0}}},
	}}
	d, err := trace.Describe(t.Context(), 20, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	if want := (Durations{Count: 3, Mean: 46.667, P10: 20, Median: 20, P90: 100}); d.Links != want {
		t.Errorf("links %+v, want %+v", d.Links, want)
	}
	// Of 140 linked samples, 100 are in step and 40 pass at 2 m/s.
	if d.RelativeSpeed != 0.571 || d.SpatialDependence != 0.714 {
		t.Errorf("relative speed %g, spatial dependence %g", d.RelativeSpeed, d.SpatialDependence)
	}
	if got := slices.Compact(d.Islands); !slices.Equal(got, []int{2, 1, 2, 1}) {
		t.Errorf("islands %v", got)
	}
}

func TestCursorAgreesWithAtInAnyOrder(t *testing.T) {
	cursor := walk.Cursor()
	for _, ms := range []time.Duration{0, 20, 9990, 10_000, 25_000, 99_000, 5000} {
		for device, got := range cursor.Positions(ms * time.Millisecond) {
			if want := walk.At(device, ms*time.Millisecond); got != want {
				t.Errorf("device %d at %d ms: %v, want %v", device, ms, got, want)
			}
		}
	}
}
