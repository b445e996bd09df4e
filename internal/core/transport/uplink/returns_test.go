package uplink_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// region is a base that lists three sites, with the vans of the first.
type region struct {
	*star
	home, east, west []store.Listing
	base             *station
	vans             []*station
	scale            int // of region's catalogs and rates, in percent
}

func newRegion(t testing.TB, seed uint64, scale int) *region {
	s := newStar(t, seed)
	return &region{star: s, scale: scale, home: s.names("north", 1100*scale), east: s.names("east", 1100*scale), west: s.names("west", 930*scale)}
}

func (r *region) addBase() { r.base = r.add("base@all", r.home, r.east, r.west) }

func (r *region) addVans(count int, catalogs ...[]store.Listing) {
	for range count {
		r.vans = append(r.vans, r.add(fmt.Sprintf("van-%d@north", len(r.vans)), catalogs...))
	}
}

func (r *region) meet() cost {
	for _, van := range r.vans {
		r.connect(van, r.base)
	}
	return r.settle()
}

// linked begins with vans that are level with the base.
func (r *region) linked(vans int) {
	r.addBase()
	r.addVans(vans, r.home)
	r.meet()
	r.run(10 * time.Second)
}

// outage cuts the vans off, while their site writes at its peak rate and tells these devices.
func (r *region) outage(seconds int, told ...*station) {
	r.cut(r.base)
	for range seconds {
		for range max(r.scale/2, 1) {
			r.write(&r.home[r.random.IntN(len(r.home))], told...)
		}
		r.run(time.Second)
	}
}

// returns are the ways in which links come back. Each plays up to the moment at which they do.
var returns = []struct {
	name string
	play func(r *region)
}{
	{"equal", func(r *region) { r.addBase(); r.addVans(1, r.home) }},
	{"equal-with-all-names", func(r *region) { r.addBase(); r.addVans(1, r.home, r.east, r.west) }},
	{"equal-39-vans", func(r *region) { r.addBase(); r.addVans(39, r.home) }},
	{"out-20s-only-van", func(r *region) { r.linked(1); r.outage(20, r.vans...) }},
	{"out-180s-only-van", func(r *region) { r.linked(1); r.outage(180, r.vans...) }},
	{"out-20s-another-van-told", func(r *region) { r.linked(1); r.outage(20, r.stations...) }},
	{"out-180s-another-van-told", func(r *region) { r.linked(1); r.outage(180, r.stations...) }},
	{"out-180s-8-vans", func(r *region) { r.linked(8); r.outage(180, r.vans...) }},
	{"van-restarts", func(r *region) { r.linked(1); r.restart(r.vans[0]) }},
	{"base-restarts", func(r *region) { r.linked(1); r.restart(r.base) }},
	{"both-restart", func(r *region) { r.linked(1); r.restart(r.base); r.restart(r.vans[0]) }},
	{"van-off-20s", func(r *region) { r.linked(1); r.outage(20, r.base); r.restart(r.vans[0]) }},
	{"van-off-180s", func(r *region) { r.linked(1); r.outage(180, r.base); r.restart(r.vans[0]) }},
	{"van-off-180s-told-by-others", func(r *region) { r.linked(1); r.outage(180, r.stations...); r.restart(r.vans[0]) }},
	{"both-restart-after-180s", func(r *region) { r.linked(1); r.outage(180, r.base); r.restart(r.base); r.restart(r.vans[0]) }},
	{"base-off-180s-8-vans", func(r *region) { r.linked(8); r.outage(180, r.vans...); r.restart(r.base) }},
	{"van-on-old-disk", func(r *region) {
		day := r.versionOf(12 * time.Hour)
		r.addBase()
		r.addVans(1, slices.DeleteFunc(slices.Clone(r.home), func(l store.Listing) bool { return l.Version > day }))
	}},
	{"van-on-empty-disk", func(r *region) { r.addBase(); r.addVans(1) }},
	{"far-names-few", func(r *region) { r.withFarNames(1, r.east[:50*r.scale], 10) }},
	{"far-names-site-no-news", func(r *region) { r.withFarNames(1, r.east, 0) }},
	{"far-names-site-few-edits", func(r *region) { r.withFarNames(1, r.east, 1) }},
	{"far-names-site", func(r *region) { r.withFarNames(1, r.east, 10) }},
	{"far-names-site-stale", func(r *region) { r.withFarNames(1, r.east, 80) }},
	{"far-names-site-8-vans", func(r *region) { r.withFarNames(8, r.east, 10) }},
	{"far-names-all", func(r *region) { r.withFarNames(1, slices.Concat(r.east, r.west), 10) }},
	{"courier-while-out", func(r *region) {
		r.linked(1)
		r.cut(r.base)
		courier := r.add("courier@east", r.east)
		r.connect(courier, r.vans[0])
		r.run(time.Duration(10+r.scale) * time.Second)
		r.cut(courier)
	}},
}

// withFarNames has vans list far items, and the base a later version of so many in a hundred of the east site's.
func (r *region) withFarNames(vans int, far []store.Listing, percent int) {
	r.east = r.edited(r.east, len(r.east)*percent/100)
	r.addBase()
	r.addVans(vans, r.home, far)
}

func (r *region) mustBeLevel() {
	r.Helper()
	r.mustList(r.base, r.home, r.east, r.west)
	for _, van := range r.vans {
		r.mustList(van, r.home)
	}
}

// BenchmarkReturn gives the table of journal/returning-links.md. Run it with -benchtime 1x.
func BenchmarkReturn(b *testing.B) {
	for _, scale := range []int{3, 100} {
		for _, way := range returns {
			b.Run(fmt.Sprintf("%d%%/%s", scale, way.name), func(b *testing.B) {
				r := newRegion(b, 1, scale)
				way.play(r)
				c := r.meet()
				r.mustBeLevel()
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(c.bytes)/1000, "KB")
				b.ReportMetric(c.lastAt.Seconds(), "s")
				b.ReportMetric(float64(c.busy.Milliseconds()), "base-ms")
			})
		}
	}
}

// Bugs 3101 and 3102.
func TestAReturningLinkCostsLittleMoreThanItHasMissed(t *testing.T) {
	t.Parallel()
	// A site has 11,000 names, and writes 5 times a second. A notice takes 20 bytes, or 45 with its name, and an offer 6.
	mostBytes := map[string]int{
		"both-restart": 400, "out-180s-only-van": 900 * 21, "far-names-few": 500 * 8, "far-names-site-stale": 11_000 * 8, "courier-while-out": 11_000 * 10,
		"far-names-site-no-news": 400, "van-off-180s": 900 * 30, "both-restart-after-180s": 900 * 30, "base-off-180s-8-vans": 8 * 900 * 32,
	}
	for _, way := range returns {
		if most, ok := mostBytes[way.name]; ok {
			r := newRegion(t, 1, 10)
			way.play(r)
			if c := r.meet(); c.bytes > most || c.lastAt > 6*time.Second {
				t.Errorf("%s took %d bytes and %v, want at most %d and 6s", way.name, c.bytes, c.lastAt, most)
			}
			r.mustBeLevel()
		}
	}
}

func TestAnEndThatReturnsOnAnOldOrEmptyDiskGetsEverything(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		r := newRegion(t, seed, 1)
		image := slices.Clone(r.home[:len(r.home)*int(seed/2%4)/3])
		r.home = r.edited(r.home, r.random.IntN(300))
		r.linked(2)
		returning, told := r.base, r.vans
		if seed%2 == 0 {
			returning, told = r.vans[0], []*station{r.base, r.vans[1]}
		}
		r.outage(r.random.IntN(400), told...)
		r.seed(returning, image)
		for _, van := range r.vans {
			r.connect(van, r.base)
		}
		for range seed / 8 * 100 {
			r.write(&r.home[r.random.IntN(len(r.home))], r.stations[r.random.IntN(3)])
			r.run(2 * starTick)
		}
		r.settle()
		for _, d := range slices.Clone(r.stations) {
			r.mustList(d, r.home)
		}
	}
}

// Each of a van's far names may be unknown at the base, or earlier or later there, even within one second.
func TestTheBaseLearnsEveryLaterVersionAmongFarNames(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		r := newRegion(t, seed, 1+int(seed%3))
		var atVan []store.Listing
		rare := []int{2, 30, 1000}[seed/3%3]
		r.east = slices.DeleteFunc(r.edited(r.east, len(r.east)/(1+r.random.IntN(50))), func(l store.Listing) bool {
			switch r.random.IntN(5 * rare) {
			case 0:
				atVan = append(atVan, l)
				return true
			case 1:
				l.Version++
			case 2:
				l.Version = r.versionOf(0) + 1<<21
			case 3, 4:
				l.Version -= item.Version(r.random.IntN(1 << (10 + r.random.IntN(20))))
			}
			if seed%2 == 0 || r.random.IntN(3) == 0 {
				atVan = append(atVan, l)
			}
			return false
		})
		home := r.edited(r.home, r.random.IntN(len(r.home)/rare))
		r.home = r.edited(r.home, r.random.IntN(len(r.home)/rare))
		r.addBase()
		r.addVans(1, home, atVan)
		r.bitsPerSecond = 64_000
		for range seed % 4 * 3 {
			r.connect(r.vans[0], r.base)
			r.run(time.Duration(r.random.IntN(4000)) * time.Millisecond)
			r.cut(r.base)
		}
		r.meet()
		r.mustList(r.base, r.home, home, r.east, atVan)
		r.mustList(r.vans[0], r.home, home)
	}
}

// The base must not take a link for level while it has only been offered what it lacks.
func TestWhatIsOfferedIsStillOwed(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1, 10)
	r.addBase()
	r.addVans(1, r.home, r.edited(r.east, len(r.east)/2))
	r.bitsPerSecond = 32_000
	r.connect(r.vans[0], r.base)
	r.run(10 * time.Second)
	for status := r.vans[0].node.Status(r.clock()); status.Counters["link_notices"] < uint64(len(r.east)/2); status = r.vans[0].node.Status(r.clock()) {
		if owed, lacked := status.Uplinks[0].NewsToSend, len(r.east)/2-int(status.Counters["link_notices"]); owed < lacked || r.now > 10*time.Minute {
			t.Fatalf("after %v the van owes %d notices, and the base lacks at least %d", r.now, owed, lacked)
		}
		r.run(100 * time.Millisecond)
	}
}

// FuzzReturn is FuzzPackets for a conversation that has a census, ranges that are left, and offers.
func FuzzReturn(f *testing.F) {
	for number := range 20 {
		f.Add(uint8(number), uint16(7*number), []byte{0xff, byte(number)})
	}
	f.Fuzz(func(t *testing.T, number uint8, at uint16, with []byte) {
		s := newStar(t, 1)
		home, east := s.names("north", 100), s.names("east", 100)
		base, van := s.add("base@all", s.edited(home, 10), s.edited(east, 60)), s.add("van@north", s.edited(home, 10), east)
		s.change = changeOne(number, at, with)
		s.connect(van, base)
		s.run(6 * time.Second)
	})
}

// Bug 3101. Each end has a long backlog, all of which another van has delivered.
func TestAResumedLinkComparesNothing(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1, 10)
	r.bitsPerSecond = 32_000
	r.linked(1)
	r.outage(400, r.stations...)
	c := r.meet()
	if comparisons := r.base.node.Status(r.clock()).Counters["link_comparisons"]; comparisons != 1 || c.bytes > 2*2000*10 {
		t.Errorf("the link has compared %d times, and its return took %d bytes for 2,000 edits each way", comparisons, c.bytes)
	}
}
