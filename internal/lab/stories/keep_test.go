package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/longtest"
)

func (s story) keep(device int, prefix string) (lacks func() int) {
	s.T.Helper()
	if _, err := s.Node(device).Keep(s.Clock(device), core.Selection{Prefix: prefix}); err != nil {
		s.T.Fatal(err)
	}
	return func() int {
		kept := s.Node(device).Plans(s.Clock(device))[0]
		return kept.All.Items - kept.Held.Items
	}
}

// The notes are 0.9 MB and lie up to three hops away, which is about 12 s of the air.
func TestANoteFromEveryDeviceOfADenseSquareIsSoonKept(t *testing.T) {
	t.Parallel()
	longtest.Only(t, "plays a large district")
	const side, spacingM, keeper = 20, 17, 7*20 + 5
	sc := &scenario.Scenario{Settings: scenario.DefaultSettings("story", 3600)}
	for device := range side * side {
		sc.Movement = append(sc.Movement, mobility.Still(mobility.Point{X: float64(device % side * spacingM), Y: float64(device / side * spacingM)})...)
		sc.Items = append(sc.Items, scenario.Item{Owner: device, Name: fmt.Sprint("notes/", device), Bytes: 100 + device*997%3900, Exists: true})
	}
	s := story{simtest.Start(t, sc, sim.Options{})}
	s.RunFor(40 * time.Second)
	lacks := s.keep(keeper, "notes/")
	s.Within(35*time.Second, "all are held", func() bool { return lacks() == 0 })
	s.End()
}

func TestKeptCopiesThatTurnOutDamagedAreSoonFetchedAgain(t *testing.T) {
	t.Parallel()
	const keeper, notes = 3, 300
	s := begin(t, simtest.Row(4, simtest.Hop, slices.Repeat([]int{1000}, notes)...))
	lacks := s.keep(keeper, "hazards/")
	s.Within(time.Minute, "all are held", func() bool { return lacks() == 0 })
	s.RunFor(time.Minute)
	bodies, _ := store.BodyFiles(s.Disk(keeper))
	for _, body := range bodies {
		s.Spoil(keeper, body.Name, false)
	}
	for _, item := range s.Scenario.Items {
		s.Node(keeper).Export(s.Clock(keeper), s.Identities[owner].Device, item.Name) // which finds the damage
	}
	if lacks() != notes {
		t.Fatalf("%d are known to be lost", lacks())
	}
	s.Within(time.Minute, "all are held again", func() bool { return lacks() == 0 })
	s.End()
}
