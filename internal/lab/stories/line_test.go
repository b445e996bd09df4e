package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/simtest"
)

// Devices that stand still in a line are one group, though each hears only the next.
func TestNewItemsCrossAnIdleLineWithoutAPause(t *testing.T) {
	t.Parallel()
	const devices, items, bytes = 5, 8, 100_000
	for _, positionError := range []float64{5, -1} {
		t.Run(fmt.Sprint("position error ", positionError), func(t *testing.T) {
			sc := simtest.Row(devices, 100)
			sc.Seed, sc.Radio.PositionErrorM, sc.Radio.Fade = seed, positionError, 0
			maps := addItems(sc, owner, "maps/", items, bytes)
			for _, item := range maps {
				sc.Items[item].Exists = false
			}
			s := begin(t, sc)
			for device := range devices {
				s.keep(device, "")
			}
			s.RunFor(30 * time.Second)
			for _, item := range maps {
				write, began := s.Expect(s.Write(owner, owner, item, bytes), record.Saved), s.Now()
				s.Within(15*time.Second, "the whole line has the map", func() bool { return len(s.Holders(item, write.Version)) == devices })
				t.Log(s.Now() - began)
				s.RunFor(5 * time.Second)
			}
			s.End()
		})
	}
}
