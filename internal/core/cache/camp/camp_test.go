package camp

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/cache/demand"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var owner = must(must(identity.NewIncident("test", rand.NewChaCha8([32]byte{}))).Enroll("owner", rand.NewChaCha8([32]byte{1})))

const items, baseID = 20, 99

func newCatalog() *store.Store {
	catalog := must(store.Open(fake.NewPool().NewDisk(1), owner, time.Unix(1e9, 0), 1))
	for n := range items {
		must(catalog.Learn(store.Listing{Owner: owner.Device, Name: fmt.Sprint(n), Version: 1, Size: 100}))
	}
	return catalog
}

// site is a base and its guests, whose messages arrive at once.
type site struct {
	now    time.Duration
	base   *Camp
	guests []*Camp
}

func (s *site) start(self item.DeviceID, catalog *store.Store) *Camp {
	model := demand.New()
	for i := range catalog.Len() {
		model.Add(i, catalog.Name(store.Index(i)), item.Place{})
	}
	return New(Config{Self: self, Store: catalog, Demand: model, Mates: func() []item.DeviceID { return nil }, Tell: func(to item.DeviceID, message []byte) {
		if to == baseID {
			s.base.HearGuest(s.now, self, message)
		} else if int(to) <= len(s.guests) {
			s.guests[to-1].HearBase(message)
		}
	}}, s.now)
}

func newSite(guests int) *site {
	s := &site{}
	s.base = s.start(baseID, newCatalog())
	for n := range guests {
		s.guests = append(s.guests, s.start(item.DeviceID(n+1), newCatalog()))
	}
	return s
}

func (s *site) run(span time.Duration, link uint64) {
	for end := s.now + span; s.now < end; s.now += time.Second {
		for _, g := range s.guests {
			g.Tick(s.now, State{Base: baseID, Link: link})
			g.Demand.Tick(s.now)
		}
		s.base.Tick(s.now, State{})
	}
}

func read(c *Camp, i, times int) {
	for range times {
		c.Demand.Observe(i, demand.Own)
	}
}

func TestOneDevicesFloodCountsForLessThanWhatAllRead(t *testing.T) {
	s := newSite(8)
	for _, g := range s.guests {
		read(g, 0, 5)
	}
	read(s.guests[0], 1, 100_000)
	for link := range uint64(20) { // each new connection reports again
		s.run(5*time.Second, link+1)
	}
	if m := s.guests[7].Demand; m.Lent(0) <= m.Lent(1) || m.Lent(1) == 0 || s.base.base.pool.reports != 8 {
		t.Errorf("it is lent %v and %v reads, after %d reports", m.Lent(0), m.Lent(1), s.base.base.pool.reports)
	}
}

func TestCountsNeitherGrowNorFadeOverNightsAtCamp(t *testing.T) {
	s := newSite(2)
	read(s.guests[0], 0, 100)
	read(s.guests[1], 0, 100)
	for night := range uint64(5) {
		s.run(8*time.Hour, night+1)
		for at, g := range s.guests {
			s.guests[at] = s.start(g.Self, g.Store)
		}
	}
	if m := s.guests[0].Demand; math.Abs(float64(m.Heard(0))-100) > 10 || math.Abs(float64(m.Lent(0))/poolWeight-100) > 10 {
		t.Errorf("it has heard %v reads, and is lent %v", m.Heard(0), m.Lent(0))
	}
}

func TestACrewIsThoseWhoWereMembersMostOfTheTime(t *testing.T) {
	c := companions{with: map[item.DeviceID]float32{}}
	for _, step := range []struct {
		seconds       int
		members, crew []item.DeviceID
	}{
		{30, []item.DeviceID{1, 2, 3}, nil},
		{900, []item.DeviceID{1, 2, 3}, []item.DeviceID{1, 2, 3}},
		{150, []item.DeviceID{1, 2, 4}, []item.DeviceID{1, 2, 3}},
		{150, []item.DeviceID{1, 2, 4}, []item.DeviceID{1, 2, 4}},
	} {
		for range step.seconds {
			c.follow(step.members)
		}
		var w wire.Writer
		c.write(&w)
		if c = readCompanions(new(wire.NewReader(w))); !slices.Equal(c.crew(), step.crew) {
			t.Errorf("after %d s with %v the crew is %v", step.seconds, step.members, c.crew())
		}
	}
}

func TestHuddlesAreTheCrewsThatStandApart(t *testing.T) {
	random, origin := rand.New(rand.NewPCG(1, 2)), item.PlaceAt(53, 10)
	for range 50 {
		var stands []stand
		var crews []int
		for crew := range 12 {
			for range 3 + random.IntN(maxHuddle-2) {
				stands = append(stands, stand{place: origin.Moved(float64(crew%4*130)+40*random.Float64(), float64(crew/4*130)+40*random.Float64())})
				crews = append(crews, crew)
			}
		}
		found := huddles(stands)
		for a := range stands {
			for b := range a {
				if (found[a] == found[b]) != (crews[a] == crews[b]) {
					t.Fatalf("crews %d and %d, huddles %d and %d", crews[a], crews[b], found[a], found[b])
				}
			}
		}
	}
}

func TestANewcomerToARackChangesAtMostOneHuddle(t *testing.T) {
	s := newSite(3*maxHuddle + 1)
	newcomer := s.guests[0]
	all := s.guests
	s.guests = slices.Clone(all)
	s.guests[0] = s.start(0xffff, newCatalog()) // which the base cannot answer
	s.guests[0].Tell = func(item.DeviceID, []byte) {}
	s.run(2*settleFor, 1)
	var before [][]item.DeviceID
	for _, g := range all[1:] {
		before = append(before, g.crew)
	}
	s.guests[0] = newcomer
	s.run(2*settleFor, 1)
	for at, g := range all[1:] {
		if len(g.crew) != maxHuddle || !slices.Equal(g.crew, before[at]) {
			t.Fatalf("the crew %v has become %v", before[at], g.crew)
		}
	}
}

func TestATallyKeepsTheMostReadAndFitsANote(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var p pool
	for range 3 {
		var report tally
		for n := range uint32(maxCounts) {
			report = append(report, count{n<<17 | random.Uint32N(1<<17), 200})
		}
		report[0] = count{0, 255}
		p.add(report)
	}
	var w wire.Writer
	p.write(&w)
	if back := readPool(new(wire.NewReader(w))); len(w) > store.MaxNoteValueBytes || len(back.tally) != maxCounts || back.tally[0] != (count{0, 255}) {
		t.Errorf("%d bytes give %d counts", len(w), len(back.tally))
	}
}

// FuzzHints gives the same bytes to a base, to a guest and to each note.
func FuzzHints(f *testing.F) {
	counted := wire.Writer{opPool}
	tallyOf(newCatalog(), func(i int) float32 { return float32(i * i * i * i) }).write(&counted)
	f.Add([]byte(counted))
	f.Add(append([]byte{opReads}, counted[1:]...))
	f.Add([]byte(counted[1:]))
	f.Add(standMessage(item.Place{Lat: math.MinInt32, Lon: math.MaxInt32, Known: true}, true, false))
	f.Add([]byte{opCrew, 2, 1, 0, 0, 0, 1, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		s, catalog := newSite(2), newCatalog()
		for _, note := range []string{heardNote, lentNote, poolNote, companionsNote, guessedNote} {
			_ = catalog.SetNote(note, data)
		}
		s.guests[0] = s.start(1, catalog)
		s.run(5*time.Second, 1)
		s.base.HearGuest(s.now, 2, data)
		s.guests[0].HearBase(data)
		s.run(25*time.Second, 1)
		for _, g := range s.guests {
			for i := range items {
				if rate := g.Demand.LongRate(i); !(rate > 0 && rate <= 1) {
					t.Fatalf("item %d is read %v times a second", i, rate)
				}
			}
			if len(g.crew) > 65 || !slices.Contains(g.crew, g.Self) || !slices.IsSorted(g.crew) {
				t.Fatalf("the crew is %v", g.crew)
			}
		}
	})
}
