package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/testing/knownbug"
)

// Bug 1751. In a jam the owner had lost its disk, and got next to nothing back for minutes.
func TestCopiesArePinnedOnceAllHoldersHaveLostTheirDisks(t *testing.T) {
	t.Parallel()
	sc := unwritten(crew(8, 1200))
	s := begin(t, sc)
	s.writeAll(sc, note)
	s.awaitFourHolders(note)
	holders := s.pinnedOn(note)
	for device := range s.Devices() {
		if !slices.Contains(holders, device) {
			s.Get(device, note)
		}
	}
	s.RunFor(time.Minute)
	s.Drop = func(_ medium.Delivery, to int) bool { return to == owner }
	s.loseDisks(holders...)
	s.RunFor(2 * time.Minute)
	if judge := knownbug.Always(t, 1751, "^beside four copies"); len(s.pinnedOn(note)) < 2 {
		judge.Errorf("beside four copies, it is pinned on devices %v", s.pinnedOn(note))
	}
	s.Drop = nil
	s.Within(time.Minute, "its owner has it back, and a backup", func() bool { return len(s.pinnedOn(note)) >= 2 })
	s.EndTogether()
}
