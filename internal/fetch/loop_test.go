package fetch

import (
	"testing"
	"time"

	"example.com/cairn/internal/wire"
)

func TestAnAnswerThatMayStemFromThisDeviceIsAnEcho(t *testing.T) {
	const seen, now = 10 * time.Second, 12 * time.Second
	said := told{at: wire.LongAgo}
	said.add(now, way{3 * hopCost, seen})
	said.add(now, way{5 * hopCost, seen}) // its way has got worse, but neighbours may have heard only the first
	for name, c := range map[string]struct {
		at   time.Duration
		way  way
		echo bool
	}{
		"a hop dearer":      {now, way{4 * hopCost, seen}, true},
		"older still":       {now, way{4 * hopCost, seen - time.Second}, true},
		"no dearer":         {now, way{3 * hopCost, seen}, false},
		"seen since":        {now, way{9 * hopCost, now}, false},
		"when that expired": {now + sourceLife, way{4 * hopCost, seen}, false},
	} {
		if got := said.echoedBy(c.at, c.way); got != c.echo {
			t.Errorf("%s: echo is %v", name, got)
		}
	}
}
