package stories

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/longtest"
)

// Bug 1750. It also logs how many writes are saved, since the plain fix costs a quarter of those.
func TestWritesInAJamGetThirds(t *testing.T) {
	t.Parallel()
	longtest.Only(t, "it plays 128 devices")
	const devices, columns, notesEach, mapsEach, loadSeconds, perSecond = 128, 16, 40, 6, 30, 25
	sc, notes := crew(0), [][]int{}
	for device := range devices {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: float64(device % columns * 15), Y: float64(device / columns * 15)})...)
		notes = append(notes, addItems(sc, device, "notes/", notesEach, 600))
		addItems(sc, device, "maps/", mapsEach, 60_000)
	}
	s, random := begin(t, sc), rand.New(rand.NewPCG(seed, 42))
	s.RunFor(30 * time.Second)
	struck, edited := random.Perm(devices), map[*sim.Call]int{}
	for second := range loadSeconds {
		if second%2 == 0 {
			s.Play(struck[3*second], scenario.Kill, scenario.Wipe, scenario.Start)
		}
		s.Play(struck[3*second+1], scenario.Kill, scenario.Start)
		for range perSecond {
			device := random.IntN(devices)
			item := notes[device][random.IntN(notesEach)]
			edited[s.Edit(device, item)] = item
			s.RunFor(time.Second / perSecond)
		}
	}
	s.RunFor(12 * time.Second)
	pins, saved, withThirds := s.countPins(), 0, 0
	for edit, item := range edited {
		if edit.Outcome == record.Saved {
			if saved++; pins[itemVersion{item, edit.Version}] > 2 {
				withThirds++
			}
		}
	}
	t.Logf("%d of %d writes were saved, and %d of those have a third", saved, len(edited), withThirds)
	if withThirds <= saved/2 {
		t.Errorf("a third has pinned only %d of them", withThirds)
	}
}

type itemVersion struct {
	item    int
	version uint64
}

// countPins reads each disk once, which pinnedOn would do for every item.
func (s story) countPins() map[itemVersion]int {
	pins := map[itemVersion]int{}
	for device := range s.Devices() {
		files, _ := store.BodyFiles(s.Disk(device))
		for _, file := range files {
			if n, isItem := s.ItemOf(file.Key); isItem && file.Role == store.Pinned {
				pins[itemVersion{n, uint64(file.Version)}]++
			}
		}
	}
	return pins
}
