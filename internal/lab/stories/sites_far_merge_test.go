package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/lab/medium"
	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/testing/longtest"
)

// Far names are as old as any, so they lie all over the catalog's order. Filters of all of that are lost here, as a large site's never get to its end.
func TestCrewsThatComeBackCatchUpOnFarNamesWithoutFilteringTheirWholeCatalog(t *testing.T) { // bug 3563
	longtest.Slow(t)
	t.Parallel()
	const ownNames, farNames, crews, crewSize = 5000, 1500, 3, 6
	sc := namedSites(simtest.Together, notes(farNames, 20)...)
	absent := sc.Devices()
	addSite(sc, 5, 2, 1)
	away := upTo(sc.Devices(), sc.Devices()+crews*crewSize)
	addSite(sc, 3, len(away), 1)
	sc.SetSite("east", absent, 2+len(away))
	for n := range ownNames {
		sc.Items = append(sc.Items, scenario.Item{Owner: absent, Name: fmt.Sprint("roster-", n), Bytes: 1, Exists: true})
	}
	sc.Faults = append(sc.Faults, scenario.Fault{Kind: scenario.Kill, Device: absent}, scenario.Fault{Kind: scenario.Kill, Device: absent + 1})
	sc.SiteCatalogs, sc.Radio.Loss = true, 0.1
	s := beginFed(t, sc)
	lacks := func(device int) bool { return s.Status(device).Items < ownNames+farNames }
	s.Within(time.Minute, "the van's crew has the far names", func() bool {
		s.askSites(eastVan, core.Query{Owner: s.NameOf(owner)})
		return !slices.ContainsFunc(upTo(eastReader, theBase), lacks)
	})
	for at, device := range away {
		s.Place(device, siteAt(1).Add(mobility.Point{X: float64(100*(1+at/crewSize) + at%crewSize)}))
	}
	s.Drop = func(frame medium.Delivery, _ int) bool { return s.carriesKind(frame, wire.Filter) }
	s.Within(time.Minute, "they all have the far names", func() bool { return !slices.ContainsFunc(away, lacks) })
}
