package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/testing/longtest"
	"example.com/cairn/internal/testing/noise"
)

// Bug 3023. Each chunk packs to a frame or two, so its request costs as much as its bytes.
func TestLargeBodiesThatPackWellAreRepairedInTimeOnLossyAir(t *testing.T) {
	t.Parallel()
	longtest.Slow(t)
	const rows, filled, empty = 500, 600, 30_000
	sc := crew(2)
	sc.Radio.Loss = 0.25
	grids := addItems(sc, owner, "grids/", 8, 100)
	s := beginUnder(t, "lru", unwritten(sc))
	cells := noise.Bytes(len(grids) * rows * filled)
	for _, grid := range grids {
		var body []byte
		for range rows {
			body, cells = append(append(body, cells[:filled]...), make([]byte, empty)...), cells[filled:]
		}
		write, err := s.WriteLarge(owner, owner, grid, body, time.Minute, 5*time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		s.Expect(write, record.Saved)
	}
	packed := int(s.Status(backup).UsedBytes)
	s.Play(backup, scenario.Kill, scenario.Wipe, scenario.Start)
	s.Within(time.Minute, "the owner knows of the loss", func() bool { return s.singles(owner) > 0 })
	began := s.Now()
	s.Within(holding.RepairWithin+2*airtimeOf(packed), "all are repaired", func() bool { return s.Status(backup).Backups == len(grids) })
	t.Logf("%d bytes took %v", packed, s.Now()-began)
	s.End()
}
