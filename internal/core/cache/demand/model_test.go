package demand

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/model/item"
)

const sites, itemsPerSite = 20, 100

var origin = item.PlaceAt(48, 11)

// street has sites 200 m apart, eastwards. Item i is at site i/itemsPerSite.
type street struct {
	*Model
	now time.Duration
	rng *rand.Rand
}

func newStreet(named, placed bool) *street {
	s := &street{Model: New(), rng: rand.New(rand.NewPCG(1, 1))}
	for i := range sites * itemsPerSite {
		name, place := fmt.Sprint(i), item.Place{}
		if named {
			name = fmt.Sprintf("site-%d/%d", i/itemsPerSite, i)
		}
		if placed {
			place = origin.Moved(200*float64(i/itemsPerSite), 0)
		}
		s.Add(i, name, place)
	}
	return s
}

// read observes reads of a site's first 50 items, the earlier ones more often.
func (s *street) read(who Who, site, count int) {
	for range count {
		s.Observe(site*itemsPerSite+s.rng.IntN(1+s.rng.IntN(50)), who)
	}
}

func (s *street) run(seconds int, each func()) {
	for range seconds {
		each()
		s.now += time.Second
		s.Tick(s.now)
	}
}

func (s *street) siteRate(site int) (sum float32) {
	for i := range itemsPerSite {
		sum += s.Rate(site*itemsPerSite + i)
	}
	return sum
}

func TestRatesAddUpToWhatTheDeviceReads(t *testing.T) {
	s := newStreet(true, true)
	s.SetMembers(11)
	s.run(4000, func() { // long enough for every count's unit to be rescaled or large
		s.read(Own, 3, 2)
		s.read(Member, 3, 20)
		s.read(Stranger, 7, 100)
	})
	var own, pooled, long float32
	for i := range sites * itemsPerSite {
		own, pooled, long = own+s.ownRate(i), pooled+s.pooledRate(i), long+s.LongRate(i)
	}
	for name, ratio := range map[string]float32{"Rate": s.siteRate(3) / 2, "LongRate": long / 2, "ownRate": own / 2, "pooledRate": pooled / 22} {
		if math.Abs(float64(ratio)-1) > 0.1 {
			t.Errorf("%s adds up to %.2f of the truth", name, ratio)
		}
	}
	if strangers := s.siteRate(7); strangers > 0.1 {
		t.Errorf("%.2f reads a second are expected of what only strangers read", strangers)
	}
}

func TestUnreadItemBorrowsFromItsFolderOrPlace(t *testing.T) {
	for _, named := range []bool{true, false} {
		s := newStreet(named, !named)
		s.run(30, func() { s.read(Own, 3, 2) })
		if here, elsewhere := s.Rate(3*itemsPerSite+99), s.Rate(9*itemsPerSite+99); here < 10*elsewhere {
			t.Errorf("named %t: unread item here %g, elsewhere %g", named, here, elsewhere)
		}
	}
}

func TestMoveToAnotherSiteUsesWhatStrangersReadThere(t *testing.T) {
	s := newStreet(true, false)
	s.run(600, func() {
		s.read(Own, 3, 2)
		s.read(Stranger, 7, 20)
	})
	s.run(90, func() { s.read(Own, 7, 2) })
	if s.siteRate(7) < 2*s.siteRate(3) || s.Rate(7*itemsPerSite+20) < 3*s.Rate(7*itemsPerSite+45) {
		t.Errorf("new site %g, old site %g", s.siteRate(7), s.siteRate(3))
	}
}

func TestSuddenInterestInOneItem(t *testing.T) {
	const sudden = 3*itemsPerSite + 99
	s := newStreet(true, true)
	usual := func() {
		s.read(Own, 3, 2)
		s.read(Member, 3, 30)
	}
	s.run(1200, usual)
	s.run(40, func() {
		usual()
		s.Observe(sudden, Own)
		for range 15 {
			s.Observe(sudden, Member)
		}
	})
	if s.Rate(sudden) < s.Rate(3*itemsPerSite) {
		t.Errorf("rate %g, below the earlier favourite's %g", s.Rate(sudden), s.Rate(3*itemsPerSite))
	}
}

func TestAQuietFolderKeepsItsRateThroughChance(t *testing.T) {
	s := newStreet(true, false)
	low, high := float32(math.Inf(1)), float32(0)
	s.run(1200, func() {
		s.read(Own, 3+int(s.now/time.Minute)%2, 5) // so that the latest reads predict best
		s.read(Member, 3+int(s.now/time.Minute)%2, 50)
		if s.rng.IntN(4) == 0 {
			s.read(Member, 9, 1)
		}
		if s.now > 10*time.Minute {
			low, high = min(low, s.siteRate(9)), max(high, s.siteRate(9))
		}
	})
	if high > 2*low {
		t.Errorf("a steady rate was put between %g and %g", low, high)
	}
}

func TestWalkerExpectsTheSiteAhead(t *testing.T) {
	s := newStreet(false, true)
	s.run(1000, func() {
		metres := s.now.Seconds()
		s.Fix(s.now, origin.Moved(metres+5*s.rng.NormFloat64(), 5*s.rng.NormFloat64()))
		s.read(Own, int(metres+100)/200, 2)
	})
	if ahead, behind, far := s.siteRate(6), s.siteRate(3), s.siteRate(15); ahead < 3*behind || ahead < 3*far {
		t.Errorf("ahead %g, behind %g, far ahead %g", ahead, behind, far)
	}
}

func TestClustersAreBounded(t *testing.T) {
	m := New()
	for i := range 3 * maxClusters {
		m.Add(i, fmt.Sprintf("%d/x", i), origin.Moved(500*float64(i%100), 500*float64(i/100)))
		m.Observe(i, Own)
	}
	m.Tick(0)
	m.Tick(time.Minute)
	if len(m.views[byName].clusters) != maxClusters || len(m.views[byPlace].clusters) != maxClusters || m.Rate(3*maxClusters-1) <= 0 {
		t.Error("items beyond the last cluster must share one, and still have a rate")
	}
}

func TestRatesAreAlwaysFinite(t *testing.T) {
	place := rapid.Custom(func(t *rapid.T) item.Place {
		return rapid.SampledFrom([]item.Place{
			{}, origin, origin.Moved(90, 0), item.PlaceAt(rapid.Float64Range(-90, 90).Draw(t, "lat"), rapid.Float64Range(-180, 180).Draw(t, "lon")),
		}).Draw(t, "kind")
	})
	rapid.Check(t, func(t *rapid.T) {
		m := New()
		var now time.Duration
		for i := range rapid.IntRange(1, 40).Draw(t, "items") {
			m.Add(i, rapid.StringOfN(rapid.RuneFrom([]rune("ab/")), 0, 5, -1).Draw(t, "name"), place.Draw(t, "place"))
			m.Observe(rapid.IntRange(0, i).Draw(t, "read"), Who(rapid.IntRange(0, 2).Draw(t, "who")))
			now += rapid.SampledFrom([]time.Duration{0, 1, time.Second, 5 * time.Second, 1000 * time.Hour}).Draw(t, "wait")
			m.Fix(now, place.Draw(t, "fix"))
			m.Tick(now)
			for j := range i + 1 {
				for _, rate := range []float32{m.Rate(j), m.LongRate(j), m.ownRate(j), m.pooledRate(j)} {
					if !(rate >= 0 && rate < 1e6) {
						t.Fatalf("item %d has rate %g", j, rate)
					}
				}
			}
		}
	})
}

func busyModel(b *testing.B) (*Model, *rand.Rand, int) {
	s, err := scenario.Load("harbor")
	if err != nil {
		b.Fatal(err)
	}
	m := New()
	for i, it := range s.Items {
		m.Add(i, it.Name, it.Place())
	}
	return m, rand.New(rand.NewPCG(1, 1)), len(s.Items)
}

// BenchmarkSecond is one second's work: 300 reads heard, 5 of them this device's.
func BenchmarkSecond(b *testing.B) {
	m, rng, items := busyModel(b)
	for now := time.Duration(0); b.Loop(); now += time.Second {
		for i := range 300 {
			m.Observe(rng.IntN(items), Who(min(i/5, 1+i/75, 2)))
		}
		m.Tick(now)
	}
}

func BenchmarkRate(b *testing.B) {
	m, _, items := busyModel(b)
	for i := 0; b.Loop(); i++ {
		m.Rate(i % items)
	}
}

func TestLivelinessFallsOnlyOnceTheGroupHasStoppedReading(t *testing.T) {
	s := newStreet(true, true)
	s.run(600, func() {
		if s.read(Member, 3, s.rng.IntN(20)); s.Liveliness() != 1 {
			t.Fatalf("at %v of steady reading it is %.2f", s.now, s.Liveliness())
		}
	})
	if s.run(90, func() { s.read(Stranger, 7, 10) }); s.Liveliness() > 0.05 || s.Liveliness() == 0 {
		t.Errorf("after 90 s without a read it is %.3f", s.Liveliness())
	}
	if s.run(20, func() { s.read(Member, 3, 10) }); s.Liveliness() != 1 {
		t.Errorf("20 s after reading began again it is %.2f", s.Liveliness())
	}
}
