package stories

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/testing/longtest"
)

// Nobody reads the boards any more, so at its usual worth their refresh is under the price that the reads of notes set.
func TestALateRefreshOutbidsBusyAir(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc := crew(0)
	sc.CopyBudgetBytes = 4_000_000
	members, reader := addCrew(sc, 16, camp), addCrew(sc, 1, camp)[0]
	sizes := []int{3000, 6000, 12_000, 24_000}
	var boards, notes []int
	for n, size := range sizes {
		boards = append(boards, addItems(sc, members[n], "board/", 1, size)...)
	}
	for _, device := range members {
		notes = append(notes, addItems(sc, device, "notes/", 20, 30_000)...)
	}
	s, random := begin(t, sc), rand.New(rand.NewPCG(seed, 1))
	readFor := func(span time.Duration) {
		for end := s.Now() + span; s.Now() < end; s.RunFor(500 * time.Millisecond) {
			for _, device := range members {
				s.Read(device, device, notes[random.IntN(len(notes))])
			}
		}
	}
	for _, board := range slices.Repeat(boards, 5) {
		s.Get(reader, board)
	}
	s.walk(hill, reader)
	for n, board := range boards {
		s.Expect(s.Write(members[n], members[n], board, sizes[n]), record.Saved)
	}
	readFor(20 * time.Second)
	s.Place(reader, camp)
	readFor(25 * time.Second)
	for n, board := range boards {
		if !slices.Equal(s.Holds(reader, board), s.Holds(members[n], board)) {
			t.Errorf("the board of %d bytes is still outdated", sizes[n])
		}
	}
}
