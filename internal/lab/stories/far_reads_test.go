package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
)

// The reader and the owner are each three hops from their van, and the base has no body. Along each row, others fill the air with maps.
func TestANoteOfAnotherSiteIsReadAcrossBusyAirAtBothEnds(t *testing.T) {
	t.Parallel()
	const count, maps = 10, 100
	sc := namedSites(simtest.Hop, notes(count, 600)...)
	var readers, firstMaps []int
	for number, site := range []string{"west", "east"} {
		for _, hops := range []float64{0.5, 2.5} {
			three := addCrew(sc, 3, siteAt(number).Add(mobility.Point{X: hops * simtest.Hop, Y: 30}))
			sc.SetSite(site, three[0], len(three))
			readers, firstMaps = append(readers, three[2]), append(firstMaps, addItems(sc, three[0], "maps/", maps, 100_000)[0])
		}
	}
	s := beginFed(t, sc)
	s.RunFor(10 * time.Second)
	var far, near []*sim.Call
	for n := range maps {
		for at, reader := range readers {
			near = append(near, s.Read(reader, reader, firstMaps[at]+n))
		}
		if n%3 == 0 { // a device that seldom misses would search in earnest
			s.Read(eastReader, eastReader, firstMaps[len(firstMaps)-1]+(n+maps/2)%maps)
		}
		if s.RunFor(time.Second / 4); n >= 2*count && n%8 == 0 {
			far = append(far, s.Read(eastReader, eastReader, len(far)))
		}
	}
	served := func(reads []*sim.Call) int {
		return len(slices.DeleteFunc(slices.Clone(reads), func(read *sim.Call) bool { return !s.Await(read).Served() }))
	}
	if served(near) == len(near) {
		t.Fatal("the air is not full, so this shows nothing")
	}
	if got := served(far); got < len(far)*7/10 {
		t.Errorf("%d of %d notes have come", got, len(far))
	}
	s.End()
}

func TestTheBasesAnswerComesWithABodySoThatNoHopHasToAsk(t *testing.T) {
	t.Parallel()
	sc := namedSites(simtest.Hop, 600)
	sc.Radio.Loss, sc.Radio.Fade = 0, 0
	s := beginFed(t, sc)
	s.RunFor(time.Minute) // or the version would be too young to need one
	s.Drop = func(frame medium.Delivery, _ int) bool {
		return s.carriesKind(frame, wire.Abroad) && !s.carriesKind(frame, wire.Piece)
	}
	s.Expect(s.Read(eastReader, eastReader, 0), record.OK)
	s.Drop = nil
	s.End()
}

// Most items are on devices that are off, so the base's blind wants take all places and come to nothing.
func TestABaseFetchesWhatAVanHasComeToHoldBeforeAnybodyAsks(t *testing.T) {
	t.Parallel()
	const lost = 600
	sc := namedSites(simtest.Together, notes(lost+1, 200)...)
	away := sc.Devices()
	addSite(sc, 5, 2, simtest.Together)
	sc.SetSite("west", away, 2)
	for n := range sc.Items {
		if n != lost/2 {
			sc.Items[n].Owner = away
		}
	}
	sc.Faults = append(sc.Faults, scenario.Fault{Kind: scenario.Kill, Device: away}, scenario.Fault{Kind: scenario.Kill, Device: away + 1})
	s := begin(t, sc)
	s.awaitLinks()
	s.Expect(s.ReadPatiently(westVan, lost/2), record.OK)
	s.RunFor(10 * time.Second)
	s.Play(westVan, scenario.Unlink)
	s.Expect(s.Read(eastReader, eastReader, lost/2), record.OK)
	s.Close()
}

func TestANoteThatAReadWaitsForPassesAMapOnALink(t *testing.T) {
	t.Parallel()
	sc := twoSites(simtest.Together, 200_000, 600)
	s := onDemand(t, sc)
	s.Expect(s.ReadPatiently(westVan, 0), record.OK)
	patient := s.Read(eastVan, eastVan, 0)
	patient.ReadRequest.Wait = time.Minute
	s.RunFor(time.Second)
	if note := s.Expect(s.Read(eastVan, eastVan, 1), record.OK); took(note) > 3*time.Second {
		t.Errorf("the note took %v", took(note))
	}
	s.Expect(patient, record.OK)
	s.End()
}
