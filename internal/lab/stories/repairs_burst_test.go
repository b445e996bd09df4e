package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
)

// The maps need 14 s of the channel. The photos, which four members hand over at once, need more than a minute.
func TestARepairIsInTimeBesideABurstOfWrites(t *testing.T) {
	t.Parallel()
	const maps, writers, photoBytes = 15, 4, 200_000
	for _, after := range []time.Duration{0, 6 * time.Second} {
		t.Run(fmt.Sprint(after, " after the loss"), func(t *testing.T) {
			sc := crew(0)
			members := addCrew(sc, 10, camp)
			addMaps(sc, owner, maps)
			var photos []int
			for _, writer := range members[len(members)-writers:] {
				photos = append(photos, addItems(sc, writer, "photos/", 16, photoBytes)...)
			}
			for _, photo := range photos {
				sc.Items[photo].Exists = false
			}
			s := begin(t, sc)
			s.Play(slices.IndexFunc(members, func(device int) bool { return s.Status(device).Backups > maps/2 }), scenario.Kill, scenario.Wipe, scenario.Start)
			s.RunFor(after)
			for n, photo := range photos {
				s.Write(1000+n, sc.Items[photo].Owner, photo, photoBytes)
			}
			s.timed(time.Minute-after, "every map is on two devices again", func() bool {
				s.RunFor(time.Second)
				return s.onTwoDevices(maps)
			})
			s.EndTogether()
		})
	}
}
