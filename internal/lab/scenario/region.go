package scenario

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/model/item"
)

// A region is up to five sites, each a harbor of its own, and a base with no radio that their vans dial.
// The rates and sizes are estimates for a whole incident.
const (
	siteApartM = 5000
	// For each crew, and but for the items a second. The middle tenth of the run has peakFactor times the reads and edits.
	regionItems, regionReads, regionWrites = 1000, 16.0, 0.15
	peakFactor                             = 3
	// farShare of the reads go to what another site has just read.
	farShare = 0.05

	// One crew's vehicle in crewsPerVan has a terminal, which fails for 20 s to 3 minutes about every outageEvery.
	crewsPerVan, vanBitsPerS, vanRoundTrip = 8, 512_000, 650 * time.Millisecond
	outageEvery                            = 10 * time.Minute
	baseBudgetBytes                        = 100e9

	// A third of the way in, one crew in crewsPerRest switches off for a third of the run, and each site sends a courier to the next.
	crewsPerRest = 8
	courierSpeed = 15 // m/s
)

// siteShares are the sites' parts of the crews.
var siteShares = []float64{0.35, 0.25, 0.2, 0.12, 0.08}

// site is one of a region's. It numbers its devices and items from 0.
type site struct {
	Scenario
	firstDevice, firstItem int
}

func regionLoad(_ *Settings, l *load) {
	l.items, l.reads, l.size = int(l.crews)*regionItems, regionReads, regionSizes
	l.setWrites(regionWrites)
}

func regionSizes(rng *rand.Rand) (string, int) {
	if rng.Float64() < 0.85 {
		return "note", logUniform(rng, 100, 4000)
	}
	return mixedSizes(rng)
}

// crewsBySite gives each site two crews, which is the least for a district, and the rest by its share.
func crewsBySite(crews int) []int {
	counts := slices.Repeat([]int{2}, min(crews/2, len(siteShares)))
	for range crews - 2*len(counts) {
		shortest := 0
		for n := range counts {
			if float64(counts[n])/siteShares[n] < float64(counts[shortest])/siteShares[shortest] {
				shortest = n
			}
		}
		counts[shortest]++
	}
	return counts
}

func (s *Scenario) drawRegion(l load) error {
	var sites []*site
	rng := rand.New(rand.NewPCG(s.Seed, variantStream))
	for number, crews := range crewsBySite(int(l.crews)) {
		at, local := &site{Scenario{Settings: s.Settings}, s.Devices(), len(s.Items)}, l
		local.crews, local.items = float64(crews), l.items*crews/int(l.crews)
		local.reads, local.edits = peakFactor*l.reads, peakFactor*l.edits
		source, d := rand.NewPCG(s.Seed, generatorStream+uint64(number+1)<<32), newDistrict(crews)
		if err := at.populate(source, d.ground(rand.New(source), inRounds(rand.New(source), d, s.Seconds)), local); err != nil {
			return err
		}
		s.addSite(number, at)
		sites = append(sites, at)
	}
	base := s.Devices()
	s.Movement = append(s.Movement, mobility.Still(xy(0, -siteApartM))...)
	s.SetSite(item.AllSites, base, 1)
	s.SiteCatalogs = true
	s.Specials = []Special{{Device: base, CopyBudgetBytes: baseBudgetBytes, NoRadio: true}}
	resting := make([]bool, s.Devices())
	for number, at := range sites {
		for crew := range at.Devices() / CrewSize {
			if vehicle := at.firstDevice + crew*CrewSize; crew%crewsPerVan == 0 {
				s.addVan(rng, vehicle, base)
			} else if crew%crewsPerRest == crewsPerRest-1 {
				s.addRest(resting, vehicle)
			}
		}
		s.addCourier(at.firstDevice+CrewSize-1, sites[(number+1)%len(sites)].firstDevice)
	}
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	s.Source = s.regionOps(sites, resting)
	return nil
}

func (s *Scenario) addSite(number int, at *site) {
	s.SetSite(fmt.Sprint("site-", number), at.firstDevice, at.Devices())
	offset := xy(float64(number)*siteApartM, 0)
	for _, route := range at.Movement {
		for n := range route {
			route[n].Point = rounded(route[n].Add(offset), 1)
		}
		s.Movement = append(s.Movement, route)
	}
	for _, it := range at.Items {
		it.Owner, it.Name, it.At = it.Owner+at.firstDevice, fmt.Sprintf("site-%d/%s", number, it.Name), it.At.Add(offset)
		s.Items = append(s.Items, it)
	}
}

func (s *Scenario) addVan(rng *rand.Rand, vehicle, base int) {
	s.Links = append(s.Links, Link{A: vehicle, B: base, BitsPerS: vanBitsPerS, RoundTrip: vanRoundTrip})
	working := func() time.Duration { return time.Duration(1+rng.ExpFloat64()*outageEvery.Seconds()) * time.Second }
	for at := working(); at < s.Duration(); at += working() {
		s.Faults = append(s.Faults, Fault{At: at, Kind: Unlink, Device: vehicle})
		at += time.Duration(logUniform(rng, 20, 180)) * time.Second
		s.Faults = append(s.Faults, Fault{At: at, Kind: Relink, Device: vehicle})
	}
}

func (s *Scenario) rest() (from, to time.Duration) {
	third := time.Duration(s.Seconds/3) * time.Second
	return third, 2 * third
}

func (s *Scenario) addRest(resting []bool, vehicle int) {
	from, to := s.rest()
	for device := vehicle; device < vehicle+CrewSize; device++ {
		resting[device] = true
		s.Faults = append(s.Faults, Fault{At: from, Kind: Kill, Device: device}, Fault{At: to, Kind: Start, Device: device})
	}
}

// addCourier has a device drive to another site's van, and stay with that.
func (s *Scenario) addCourier(device, van int) {
	from, _ := s.rest()
	route, host := s.Movement[device], s.Movement[van]
	leave := min(int(from.Seconds())/stepS, len(route)-1)
	arrive := leave + int(math.Ceil(route[leave].Distance(host[leave].Point)/courierSpeed/stepS))
	route = slices.Clone(route[:leave+1])
	if arrive >= len(host) {
		route = append(route, waypoint(float64(arrive*stepS), host[len(host)-1].Point))
	}
	for _, stop := range host[min(arrive, len(host)):] {
		route = append(route, waypoint(stop.T, rounded(stop.Add(xy(5, 0)), 1)))
	}
	s.Movement[device] = route
}

// regionOps merges the sites' operations, which are drawn at the peak's rate, and thins them at other times.
func (s *Scenario) regionOps(sites []*site, resting []bool) OpSource {
	seed, items, length := s.Seed, s.Items, s.Duration()
	restFrom, restTo := s.rest()
	return func(yield func(Op) bool) error {
		rng, written := rand.New(rand.NewPCG(seed, variantStream+1<<32)), make([]bool, len(items))
		lastRead := slices.Repeat([]int{-1}, len(sites))
		for number, op := range mergeSites(sites) {
			creates := op.Kind == Write && !items[op.Item].Exists && !written[op.Item]
			if peak := (op.At - length/2).Abs() < length/20; !creates && !peak && rng.IntN(peakFactor) > 0 {
				continue
			}
			// Those who rest leave in good time, and find their devices ready when they come back.
			if resting[op.Device] && op.At > restFrom-10*time.Second && op.At < restTo+10*time.Second || !creates && !items[op.Item].Exists && !written[op.Item] {
				continue
			}
			if op.Kind == Write {
				written[op.Item] = true
			} else if other := (number + 1 + rng.IntN(max(len(sites)-1, 1))) % len(sites); rng.Float64() < farShare && lastRead[other] >= 0 {
				op.Item = lastRead[other]
			} else {
				lastRead[number] = op.Item
			}
			if !yield(op) {
				break
			}
		}
		return nil
	}
}

// mergeSites yields each site's number and operations, in time order and with the region's numbers.
func mergeSites(sites []*site) iter.Seq2[int, Op] {
	return func(yield func(int, Op) bool) {
		heads, pull := make([]Op, len(sites)), make([]func() (Op, bool), len(sites))
		advance := func(number int) {
			op, more := pull[number]()
			if heads[number] = op; !more {
				heads[number].At = math.MaxInt64
			}
		}
		for number, at := range sites {
			next, stop := iter.Pull(func(yield func(Op) bool) { _ = at.Source(yield) }) // a drawn source cannot fail
			defer stop()
			pull[number] = next
			advance(number)
		}
		for {
			op := slices.MinFunc(heads, func(a, b Op) int { return cmp.Compare(a.At, b.At) })
			number := slices.Index(heads, op)
			op.Client, op.Device, op.Item = op.Client+sites[number].firstDevice, op.Device+sites[number].firstDevice, op.Item+sites[number].firstItem
			if op.At == math.MaxInt64 || !yield(number, op) {
				return
			}
			advance(number)
		}
	}
}
