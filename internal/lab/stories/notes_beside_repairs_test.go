package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
)

// Large writes yield to endangered repairs. A note does not, whatever its owner has just sent.
func TestANoteAfterAPhotoDoesNotWaitForRepairs(t *testing.T) {
	t.Parallel()
	const maps, photoBytes = 45, 200_000
	sc := crew(0)
	members := addCrew(sc, 10, camp)
	addMaps(sc, owner, maps)
	writer := members[len(members)-1]
	photo, hazard := addItems(sc, writer, "photos/", 1, photoBytes)[0], addItems(sc, writer, "hazards/", 1, 600)[0]
	sc.Items[photo].Exists = false
	s := begin(t, sc)
	s.Play(slices.IndexFunc(members, func(device int) bool { return s.Status(device).Backups > maps/2 }), scenario.Kill, scenario.Wipe, scenario.Start)
	s.RunFor(10 * time.Second)
	s.Expect(s.Write(writer, writer, photo, photoBytes), record.Saved)
	s.Save(writer, hazard)
	if s.onTwoDevices(maps) {
		t.Fatal("the repairs had already ended")
	}
	s.EndTogether()
}
