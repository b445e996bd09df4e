package link

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
)

func TestAJumpOfThePositionIsNotTakenForSpeed(t *testing.T) { // bug 1408
	cellar := item.PlaceAt(53.5, 9.9)
	for name, way := range map[string]func(second int) float64{
		"a jump":       func(second int) float64 { return 2000 * float64(min(second/10, 1)) },
		"a helicopter": func(second int) float64 { return 80 * float64(second) },
	} {
		var table Table
		for second := range 26 {
			table.Fix(time.Duration(second)*time.Second, cellar.Moved(way(second), 0))
			if speed := table.track.velocity.length(); speed > 1.2*(way(26)-way(25))+stillSpeed {
				t.Fatalf("%s: %.0f m/s after %d s", name, speed, second)
			}
		}
		if east, _ := table.track.place.From(cellar); east < way(25)-20 || table.track.velocity.east < 0.9*(way(26)-way(25))-stillSpeed {
			t.Errorf("%s: it ends at %.0f m and %.0f m/s", name, east, table.track.velocity.east)
		}
	}
}
