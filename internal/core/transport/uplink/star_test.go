package uplink_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

// star is a base and its vans, none of which has a radio or room for many bodies. A connection takes oneWay in each direction.
type star struct {
	testing.TB
	incident *identity.Incident
	keys     *rand.ChaCha8
	random   *rand.Rand
	pool     *fake.Pool
	ids      map[string]*identity.Identity
	stations []*station
	paths    []*path
	now      time.Duration
	opened   core.UplinkID

	bitsPerSecond int
	cost          cost
	change        func(packet []byte) []byte // nil to leave them as they are, and then no link may be closed
}

const (
	oneWay   = 325 * time.Millisecond
	starTick = 25 * time.Millisecond
)

// station is one of a star's devices.
type station struct {
	id   *identity.Identity
	disk *fake.Disk
	node *core.Node
}

// path is an open connection. Its first end has dialled.
type path struct {
	id     core.UplinkID
	ends   [2]*station
	coming [2][]parcel
}

type parcel struct {
	at    time.Duration
	bytes []byte
}

// cost is what has gone on making catalogs level.
type cost struct {
	bytes  int           // in both directions
	lastAt time.Duration // when the last of them arrived
	busy   time.Duration // the time that the base has computed, on anything
}

func newStar(t testing.TB, seed uint64) *star {
	keys := rand.NewChaCha8([32]byte{})
	return &star{
		TB: t, keys: keys, random: rand.New(rand.NewPCG(seed, 0)), pool: fake.NewPool(), incident: must(identity.NewIncident("flood", keys)),
		ids: map[string]*identity.Identity{}, bitsPerSecond: 512_000,
	}
}

func (s *star) clock() core.Clock {
	return core.Clock{Running: s.now, Wall: time.Unix(1_800_000_000, 0).Add(s.now)}
}

func (s *star) identity(name string) *identity.Identity {
	if s.ids[name] == nil {
		s.ids[name] = must(s.incident.Enroll(name, s.keys))
	}
	return s.ids[name]
}

func (s *star) versionOf(age time.Duration) item.Version {
	return item.Version(s.clock().Wall.Add(-age).Unix())<<item.VersionRandomBits | item.Version(s.random.IntN(1<<item.VersionRandomBits))
}

// names returns a site's catalog, written over the three days up to an hour ago.
func (s *star) names(site string, count int) (list []store.Listing) {
	for n := range count {
		age := time.Hour + time.Duration(s.random.Int64N(int64(71*time.Hour)))
		list = append(list, store.Listing{
			Owner: fmt.Sprintf("crew-%d@%s", n%(1+count/64), site), Name: fmt.Sprintf("block-%03d/note-%06d", n%200, n),
			Type: "text/plain", Version: s.versionOf(age), Size: 20_000, SavedAt: -age,
		})
	}
	return list
}

// edited returns a catalog in which so many items have been written again within the last three minutes.
func (s *star) edited(list []store.Listing, count int) []store.Listing {
	list = slices.Clone(list)
	for _, n := range s.random.Perm(len(list))[:count] {
		age := time.Duration(s.random.Int64N(int64(3 * time.Minute)))
		list[n].Version, list[n].SavedAt = s.versionOf(age), -age
	}
	return list
}

// add starts a new device. The first is the base.
func (s *star) add(name string, catalogs ...[]store.Listing) *station {
	d := &station{id: s.identity(name)}
	s.stations = append(s.stations, d)
	s.seed(d, catalogs...)
	return d
}

// seed starts a device that has no connection on a new disk.
func (s *star) seed(d *station, catalogs ...[]store.Listing) {
	d.disk = s.pool.NewDisk(0)
	seeded := must(must(store.NewTemplate(slices.Concat(catalogs...))).Open(d.disk, d.id, s.clock().Wall, s.random.Uint64()))
	must(0, seeded.Close())
	s.start(d)
}

func (s *star) start(d *station) {
	var seed [32]byte
	must(s.keys.Read(seed[:]))
	d.node = must(core.Start(core.Config{Identity: d.id, Disk: d.disk, Seed: seed, NoRadio: true, Unwatched: true, BudgetBytes: 1 << 20}, s.clock()))
}

func (s *star) restart(d *station) {
	s.cut(d)
	must(0, d.node.Close(s.clock()))
	s.start(d)
}

// write gives devices a new version of an item.
func (s *star) write(l *store.Listing, to ...*station) {
	l.Version = max(s.versionOf(0), l.Version+1)
	sealed := s.identity(l.Owner).Seal(item.Commit{Name: l.Name, Version: l.Version, Type: l.Type}, []byte("edited"))
	for _, d := range to {
		must(d.node.Import(s.clock(), sealed.Bytes, 0))
	}
}

func (s *star) connect(dialler, other *station) {
	s.opened++
	p := &path{id: s.opened, ends: [2]*station{dialler, other}}
	s.paths = append(s.paths, p)
	for side, d := range p.ends {
		d.node.Connect(s.clock(), core.Connection{ID: p.id, Peer: p.ends[1-side].id.Peer(), Dialled: side == 0, BitsPerSecond: s.bitsPerSecond})
	}
}

// cut ends all of a device's connections, and loses what was on them.
func (s *star) cut(d *station) {
	s.paths = slices.DeleteFunc(s.paths, func(p *path) bool {
		if !slices.Contains(p.ends[:], d) {
			return false
		}
		for _, end := range p.ends {
			end.node.Disconnect(s.clock(), p.id)
		}
		return true
	})
}

func (s *star) run(span time.Duration) {
	for end := s.now + span; s.now < end; s.now += starTick {
		for n, d := range s.stations {
			began := time.Now()
			packets := s.step(d)
			if n == 0 {
				s.cost.busy += time.Since(began)
			}
			for _, packet := range packets {
				s.send(d, packet)
			}
		}
	}
}

func (s *star) step(d *station) []core.Packet {
	for _, p := range s.paths {
		if side := slices.Index(p.ends[:], d); side >= 0 {
			for q := &p.coming[side]; len(*q) > 0 && (*q)[0].at <= s.now; *q = (*q)[1:] {
				d.node.Receive(s.clock(), p.id, (*q)[0].bytes)
			}
		}
	}
	return d.node.Step(s.clock()).Packets
}

func (s *star) send(from *station, packet core.Packet) {
	if s.change != nil && packet.End != nil {
		s.cut(from)
	} else if s.change != nil {
		packet.Bytes = s.change(packet.Bytes)
	} else if packet.End != nil {
		s.Fatalf("%s has closed a link: %s", from.id.Device, packet.End.Reason)
	}
	for _, p := range s.paths {
		if p.id == packet.To {
			to := 1 - slices.Index(p.ends[:], from)
			p.coming[to] = append(p.coming[to], parcel{s.now + oneWay, packet.Bytes})
			if bytes := levellingBytes(packet.Bytes); bytes > 0 && slices.Contains(p.ends[:], s.stations[0]) {
				s.cost.bytes, s.cost.lastAt = s.cost.bytes+bytes, s.now+oneWay
			}
		}
	}
}

// levellingBytes returns how much of a packet is notices, a comparison or offers.
func levellingBytes(packet []byte) (bytes int) {
	r := wire.NewReader(packet)
	if r.Age(time.Millisecond); r.Uint(1<<32) > 0 {
		r.Age(time.Millisecond)
	}
	for r.More() {
		before := r.Len()
		if kind := r.Message(core.MaxPacketBytes).Kind; kind >= 4 && kind <= 9 || kind >= 80 && kind <= 83 {
			bytes += before - r.Len()
		}
	}
	return bytes
}

// settle runs until nothing more is done to get level, and returns what that has cost, with the time counted from now.
func (s *star) settle() cost {
	began := s.now
	s.cost = cost{lastAt: began}
	for s.now < s.cost.lastAt+5*time.Second {
		if s.run(time.Second); s.now > began+time.Hour {
			s.Fatal("the links never come to rest")
		}
	}
	return cost{s.cost.bytes, s.cost.lastAt - began, s.cost.busy}
}

// mustList stops a device, and checks that its disk has these versions or later ones.
func (s *star) mustList(d *station, catalogs ...[]store.Listing) {
	s.Helper()
	s.cut(d)
	must(0, d.node.Close(s.clock()))
	s.stations = slices.DeleteFunc(s.stations, func(other *station) bool { return other == d })
	catalog := must(store.Open(d.disk, d.id, s.clock().Wall, 1))
	for _, l := range slices.Concat(catalogs...) {
		if i, known := catalog.Find(item.KeyOf(l.Owner, l.Name)); !known || catalog.Entry(i).Version < l.Version {
			s.Fatalf("%s lacks version %d of %s/%s", d.id.Device, l.Version, l.Owner, l.Name)
		}
	}
}
