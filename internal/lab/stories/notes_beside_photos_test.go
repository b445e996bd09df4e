package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/sim"
)

func TestNotesAreSavedWhileLargerWritesFillTheAir(t *testing.T) {
	t.Parallel()
	const writers, notes, noteBytes = 16, 20, 200
	for _, bytes := range []int{20_000, 200_000} {
		t.Run(fmt.Sprint(bytes, " bytes"), func(t *testing.T) {
			sc := crew(0)
			addCrew(sc, writers+1, camp)
			var photos, hazards []int
			for device := range writers {
				photos = append(photos, addItems(sc, device, "photos/", 1, bytes)...)
			}
			for n := range notes { // half of them are written by a device that is saving photos itself
				hazards = append(hazards, addItems(sc, writers-n%2, fmt.Sprint("hazards/", n), 1, noteBytes)...)
				sc.Items[hazards[n]].Exists, sc.Items[hazards[n]].Urgent = false, n%4 < 2
			}
			s := begin(t, sc)
			var written []*sim.Call
			for _, hazard := range hazards {
				for device, photo := range photos {
					s.Write(device, device, photo, bytes)
				}
				s.RunFor(time.Second / 2)
				device := sc.Items[hazard].Owner
				written = append(written, s.Write(device, device, hazard, noteBytes))
			}
			for _, write := range written {
				s.Expect(write, record.Saved)
			}
		})
	}
}
