package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
)

// Bug 585: where frames had to wait, moves left the air to copies, and the device could receive nothing for half an hour.
func TestADeviceOverItsBudgetShedsBackupsOnBusyAir(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	sc, err := scenario.Overrides{Seed: &seed, Crews: new(4), Seconds: new(120)}.Load("storms")
	if err != nil {
		t.Fatal(err)
	}
	sc.Movement[backup] = mobility.Still(sc.Movement.At(owner, 0).Add(mobility.Point{X: 0.01}))[0]
	addItems(sc, owner, "plans/", 115, 100_000)
	addItems(sc, colleague, "photos/", 1, 20_000)
	s := begin(t, sc)
	if s.Status(backup).UsedBytes <= sc.CopyBudgetBytes {
		t.Fatal("the story needs a device that starts over its budget")
	}
	s.Within(100*time.Second, "it has shed enough to read", func() bool { return s.Await(s.Read(backup, backup, len(sc.Items)-1)).Outcome == record.OK })
	t.Logf("it reads after %v", s.Now())
	s.End()
}
