package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
)

// The maps start on two holders, as after an upgrade. Reads never leave the air idle.
// Then a writer out of earshot takes half of the channel from the repair.
func TestAHeavyDiskGetsThirdsBeforeItIsLost(t *testing.T) { // bug 160
	t.Parallel()
	longtest.Slow(t)
	const devices, maps, reader, reads = 6, 40, 5, 300
	sc := crew(devices)
	addMaps(sc, owner, maps)
	var read []int
	for _, device := range addCrew(sc, 16, beside(camp, devices)) {
		read = append(read, addItems(sc, device, "plans/", reads/16+1, 100_000)...)
	}
	writer := addCrew(sc, 2, mobility.Point{Y: 200})[0]
	photos := addItems(sc, writer, "photos/", 4, 120_000)
	s := beginUnder(t, "lru", sc)
	for n := range reads {
		s.Read(reader, reader, read[n])
		s.RunFor(400 * time.Millisecond)
	}
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	for second := range 60 {
		s.Write(writer, writer, photos[second%len(photos)], 120_000)
		s.RunFor(time.Second)
	}
	if !s.onTwoDevices(maps) {
		t.Errorf("after a minute, %d maps have one holder", s.singles(owner))
	}
	s.EndTogether()
}
