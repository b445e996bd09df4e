package uplink_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// addRoomy starts a device whose budget holds every catalog here.
func (s *star) addRoomy(name string, catalogs ...[]store.Listing) *station {
	d := s.add(name, catalogs...)
	must(0, d.node.Close(s.clock()))
	d.node = must(core.Start(core.Config{Identity: d.id, Disk: d.disk, Seed: [32]byte{byte(len(s.stations))}, NoRadio: true, Unwatched: true, BudgetBytes: 1e10}, s.clock()))
	return d
}

// joinAll links the other devices to the first, and lets all get level.
func (s *star) joinAll() {
	for _, van := range s.stations[1:] {
		s.connect(van, s.stations[0])
	}
	s.run(12 * time.Second)
}

func (s *star) read(d *station, l store.Listing) {
	d.node.Read(s.clock(), s.random.Uint64(), core.ReadRequest{Owner: l.Owner, Name: l.Name, HasFloor: true, Wait: 5 * time.Second})
}

func (s *star) holds(d *station, l store.Listing) bool {
	_, _, held := d.node.Export(s.clock(), l.Owner, l.Name)
	return held
}

// hold gives a device the body of a listed version, which is no news.
func (s *star) hold(d *station, l store.Listing) {
	must(d.node.Import(s.clock(), s.identity(l.Owner).Seal(item.Commit{Name: l.Name, Version: l.Version, Type: l.Type}, make([]byte, l.Size)).Bytes, -l.SavedAt))
}

func (s *star) counter(d *station, name string) int {
	return int(d.node.Status(s.clock()).Counters[name])
}

func notes(list []store.Listing) []store.Listing {
	for n := range list {
		list[n].Size = 100
	}
	return list
}

func TestRequestsThatCannotBeMetAreNotTriedForEveryPacket(t *testing.T) { // bug 3105
	t.Parallel()
	s := newStar(t, 1)
	east := s.names("east", 100)
	base, van := s.add("base@all", east), s.add("van@north", east)
	s.joinAll()
	for _, l := range east {
		s.read(van, l)
	}
	s.run(4 * time.Second)
	if wanted := base.node.Status(s.clock()).Uplinks[0].WantedThere; wanted != len(east) {
		t.Fatalf("%d requests stand", wanted)
	}
	if tries := s.counter(base, "link_requests_tried"); tries > 3*len(east) {
		t.Errorf("the base has tried %d times to send %d items", tries, len(east))
	}
}

func TestOtherSitesAreSearchedForFewOfASitesItems(t *testing.T) { // bug 3105
	t.Parallel()
	s := newStar(t, 1)
	east := s.names("east", 100)
	base, reader, own, other := s.add("base@all", east), s.add("van@north", east), s.add("van@east", east), s.add("van@west", east)
	s.joinAll()
	for _, l := range east {
		s.read(reader, l)
	}
	s.run(4500 * time.Millisecond)
	wantedAt := func(van *station) int { return van.node.Status(s.clock()).Uplinks[0].WantedThere }
	if wantedAt(own) != len(east) || wantedAt(other) == 0 || wantedAt(other) > len(east)/4 {
		t.Errorf("their own site is asked for %d items, and another for %d", wantedAt(own), wantedAt(other))
	}
	// A courier's copy is still found, behind all that have missed.
	s.hold(other, east[len(east)-1])
	for began := s.now; !s.holds(base, east[len(east)-1]) && !s.holds(reader, east[len(east)-1]); s.run(5 * time.Second) {
		if s.read(reader, east[len(east)-1]); s.now > began+20*time.Second {
			t.Fatal("the only copy is not found at another site")
		}
	}
}

func TestASiteThatBringsNothingHoldsUpNoOthersFill(t *testing.T) { // bug 3105
	t.Parallel()
	s := newStar(t, 1)
	east, west := s.names("east", 2000), notes(s.names("west", 200))
	base := s.addRoomy("base@all", east, west)
	s.add("van@east", east)
	van := s.add("van@west", west)
	for _, l := range west {
		s.hold(van, l)
	}
	s.joinAll()
	s.run(10 * time.Second)
	if fetched := s.counter(base, "link_bodies"); fetched < len(west) {
		t.Errorf("the base has fetched %d of %d", fetched, len(west))
	}
}

func TestAnOverworkedBaseTakesNewsAndReadsBeforeItsFill(t *testing.T) { // bug 3104
	t.Parallel()
	s := newStar(t, 1)
	west := notes(s.names("west", 20))
	base, van := s.addRoomy("base@all", west), s.add("van@west", west)
	s.joinAll()
	s.run(time.Minute)
	overworked := func(seconds int) {
		for range seconds {
			base.node.Overworked(s.clock(), 2*time.Second)
			s.run(time.Second)
		}
	}
	fresh := make([]store.Listing, 10)
	for n := range fresh {
		fresh[n] = store.Listing{Owner: west[0].Owner, Name: fmt.Sprint("fresh/", n), Type: "text/plain"}
		s.write(&fresh[n], van)
	}
	overworked(5)
	if s.read(base, fresh[0]); s.counter(base, "link_bodies") > 0 {
		t.Error("it has fetched what nobody waits for")
	}
	if overworked(3); !s.holds(base, fresh[0]) {
		t.Error("a read of a new item has not been met")
	}
	if s.run(5 * time.Second); !s.holds(base, fresh[len(fresh)-1]) || !s.holds(base, fresh[1]) {
		t.Error("the fill has not gone on")
	}
}
