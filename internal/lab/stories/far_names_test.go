package stories

import (
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
)

// The east knows none of the west's names, and reads ten a second. Each that the base tells it is flooded there.
func TestNamesOfAnotherSiteTakeOnlyAShareOfBusyAir(t *testing.T) {
	t.Parallel()
	const count, maps = 300, 150
	sc := namedSites(simtest.Together, notes(count+1, 200)...)
	sc.SiteCatalogs = true
	two := addCrew(sc, 2, siteAt(1).Add(mobility.Point{Y: 30}))
	sc.SetSite("east", two[0], len(two))
	firstMap := addItems(sc, two[0], "maps/", maps, 100_000)[0]
	s := beginFed(t, sc)
	var far []*sim.Call
	var patient *sim.Call
	for n := -count / 3; n < count; n++ {
		if k := n + count/3; k%3 == 0 {
			s.Read(eastMate, eastMate, firstMap+k/3)
		}
		if s.RunFor(time.Second / 10); n >= 0 {
			far = append(far, s.Read(eastReader, eastReader, n))
		}
		if n == count/2 {
			patient = s.Read(eastReader, eastReader, count)
			patient.ReadRequest.Wait = time.Minute
		}
	}
	s.Expect(patient, record.OK)
	var refused []int
	told := 0
	for n, read := range far {
		if s.Await(read); s.listedAt(eastVan, n) > 0 {
			told++
		} else if refused = append(refused, n); read.Outcome != record.ChannelBusy {
			t.Fatalf("a name that was not looked up ended as %v", read.Outcome)
		}
	}
	if t.Logf("%d names were told", told); told < count/10 || told > count/2 {
		t.Fatalf("%d of %d names were told to the site", told, count)
	}
	s.RunFor(time.Minute) // the air is idle again
	again := refused[:min(len(refused), count/3)]
	for _, n := range again {
		s.Read(eastReader, eastReader, n)
		s.RunFor(time.Second / 10)
	}
	s.RunFor(5 * time.Second)
	for _, n := range again {
		if s.listedAt(eastVan, n) == 0 {
			t.Fatalf("name %d was not looked up on idle air", n)
		}
	}
	s.End()
}
