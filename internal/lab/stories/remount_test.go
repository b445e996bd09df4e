package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/storage/store"
)

func TestKeptCopiesThatARemountHasLostAreMissedAndFetchedAgain(t *testing.T) {
	t.Parallel()
	const keeper, notes = colleague, 10
	s := begin(t, crew(3, slices.Repeat([]int{3000}, notes)...))
	lacks := s.keep(keeper, "hazards/")
	s.Within(time.Minute, "all are held", func() bool { return lacks() == 0 })
	s.walk(simtest.Away, keeper)
	bodies, _ := store.BodyFiles(s.Disk(keeper))
	for n, body := range bodies {
		s.Spoil(keeper, body.Name, n%2 == 0)
	}
	s.Disk(keeper).Remount()
	s.Within(5*time.Second, "all are missed", func() bool { return lacks() == notes })
	s.walk(camp, keeper)
	s.Within(time.Minute, "all are held again", func() bool { return lacks() == 0 })
}
