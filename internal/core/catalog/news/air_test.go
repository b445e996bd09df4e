package news

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

const (
	tick        = 20 * time.Millisecond
	beaconTicks = 150
	// thisMorning is a version from an owner whose clock is right.
	thisMorning item.Version = 1_900_000_000 << item.VersionRandomBits
)

var (
	incident = must(identity.NewIncident("flood", rand.NewChaCha8([32]byte{1})))
	owner    = enroll("owner")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func enroll(name string) *identity.Identity {
	return must(incident.Enroll(name, rand.NewChaCha8([32]byte{2})))
}

// listing describes the owner's item number n, saved so many seconds into the morning.
func listing(n, second int) store.Listing {
	return store.Listing{
		Owner: owner.Device, Name: fmt.Sprint("notes/", n), Type: "text/plain", Place: item.PlaceAt(50, float64(n%100)),
		Version: thisMorning + item.Version(second)<<item.VersionRandomBits + item.Version(n%1000), Size: 100 + second%1000,
	}
}

func deletionOf(l store.Listing) store.Listing {
	return store.ListingOf(owner.Seal(item.Commit{Name: l.Name, Version: l.Version, Deleted: true}, nil), l.SavedAt)
}

// catalogOf returns so many items, saved a second apart.
func catalogOf(items int) (listings []store.Listing) {
	for n := range items {
		listings = append(listings, listing(n, n))
	}
	return listings
}

// device is the news with only what it needs around it: a catalog, links and beacons.
type device struct {
	*News
	counter     uint64
	queue       [][]byte
	learned     int
	items       items
	beaconAt    time.Duration
	dropsFields bool
}

// air carries frames between devices a tick later, with loss but no contention.
type air struct {
	t          testing.TB
	now        time.Duration
	rand       *rand.Rand
	devices    []*device
	loss, jam  float64
	period     time.Duration
	noisy      bool                                    // bulk is heard in the quiet windows
	introduces bool                                    // a beacon rides with each call, as on a whole device
	frames     int                                     // allowed in each step
	blocked    func(from, to int, kind wire.Kind) bool // blocking beacons cuts the link
	bytes      map[wire.Kind]int                       // sent
	opBytes    [256]int                                // the same, of kind Pages
	lostOps    []byte
}

func newAir(t testing.TB, seed uint64, catalogs ...[]store.Listing) *air {
	a := &air{t: t, frames: 3, period: 500 * time.Millisecond, rand: rand.New(rand.NewPCG(seed, 0)), bytes: map[wire.Kind]int{}}
	a.blocked = func(int, int, wire.Kind) bool { return false }
	for _, listings := range catalogs {
		a.start(listings)
	}
	return a
}

func (a *air) start(listings []store.Listing) *device {
	return a.startAs(enroll(fmt.Sprint("device-", len(a.devices))), listings)
}

func (a *air) startAs(id *identity.Identity, listings []store.Listing) *device {
	d := &device{}
	catalog := must(store.Open(fake.NewPool().NewDisk(1), id, time.Unix(0, 0), 1))
	for _, l := range listings {
		must(catalog.Learn(l))
	}
	d.News = New(Config{
		Store: catalog, Identity: id, Links: link.New(id.DeviceID, a.rand), Air: a, Rand: a.rand,
		Out:           &wire.Outbox{Emit: func(packed []byte, _ wire.Kind) { d.queue = append(d.queue, slices.Clone(packed)) }},
		BitsPerSecond: 2_000_000, Proven: func(item.DeviceID) bool { return true },
		Learned: func(_, _ time.Duration, _ store.Index) { d.learned++ },
		Items:   &d.items,
	}, a.now)
	a.devices = append(a.devices, d)
	return d
}

func (a *air) HushEvery() time.Duration  { return 4 * a.period }
func (a *air) Hushed(time.Duration) bool { return !a.noisy }

func (a *air) Jam(time.Duration) float64                              { return a.jam }
func (a *air) MaySayAt(now time.Duration, _ wire.Topic) time.Duration { return now }
func (a *air) Said(time.Duration, wire.Topic, int, int)               {}

func (a *air) NextHush(after time.Duration) time.Duration {
	return after.Truncate(a.HushEvery()) + a.HushEvery() + wire.Between(a.rand, 0, a.period/20)
}

// inChain lets each device reach only the one before and the one after it.
func inChain(from, to int, _ wire.Kind) bool { return from != to+1 && from != to-1 }

func apart(int, int, wire.Kind) bool { return true }

func (a *air) step() {
	a.now += tick
	for from, d := range a.devices {
		for _, packed := range d.queue {
			a.carry(from, packed)
		}
		d.queue = nil
	}
	for i, d := range a.devices {
		if a.now%time.Second == 0 {
			d.Links.Tick(a.now)
			d.Tick(a.now)
		}
		if (int(a.now/tick)+37*i)%beaconTicks == 0 {
			d.addBeacon(a.now)
			d.SendBeacon(a.now)
		}
		if d.Step(a.now, a.frames, true); a.introduces && d.Out.Open() && d.Straining(a.now) {
			d.addBeacon(a.now)
		}
		d.Out.Flush()
	}
}

func (d *device) addBeacon(now time.Duration) {
	var w wire.Writer
	d.Links.AppendBeacon(now, &w, beaconTicks*tick)
	d.Out.Add(wire.Beacon, w)
}

func (a *air) carry(from int, packed []byte) {
	sender := a.devices[from]
	sender.counter++
	for kind, payload := range wire.Messages(packed) {
		if a.bytes[kind] += len(payload); kind == wire.Pages {
			a.opBytes[payload[0]] += len(payload)
		}
	}
	for to, d := range a.devices {
		if to == from || a.rand.Float64() < a.loss || a.blocked(from, to, wire.Beacon) {
			continue
		}
		d.Links.Heard(a.now, sender.self, sender.counter)
		for m := range wire.AllMessages(packed) {
			if !a.blocked(from, to, m.Kind) && (m.Kind != wire.Pages || !slices.Contains(a.lostOps, m.Payload[0])) {
				d.hearMessage(a.now, sender.self, m)
			}
		}
	}
}

func (d *device) hear(now time.Duration, from item.DeviceID, kind wire.Kind, payload []byte) {
	d.hearMessage(now, from, wire.Message{Kind: kind, Payload: payload})
}

func (d *device) hearMessage(now time.Duration, from item.DeviceID, m wire.Message) {
	if d.dropsFields {
		m.Fields = ""
	}
	switch r := wire.NewReader(m.Payload); m.Kind {
	case wire.Beacon:
		d.Links.ReadBeacon(now, from, &r)
	case wire.Level:
		d.HearLevel(now, from, &r, m.Fields)
	case wire.Notices:
		d.HearNotices(now, now, from, &r)
	case wire.Pages:
		d.HearPages(now, now, from, &r, m.Fields)
	default:
		d.Hear(now, from, m, &r)
	}
}

func (a *air) runFor(d time.Duration) {
	for end := a.now + d; a.now < end; {
		a.step()
	}
}

// within fails unless something comes true in time.
func (a *air) within(limit time.Duration, what string, happened func() bool) {
	a.t.Helper()
	for end := a.now + limit; !happened(); a.step() {
		if a.now >= end {
			a.t.Fatalf("after %v, it is still not true that %s", limit, what)
		}
	}
}

func (a *air) announce(device int, l store.Listing) {
	if err := a.devices[device].Announce(a.now, l); err != nil {
		a.t.Fatal(err)
	}
}

// converge waits until the digests agree, and then holds each whole catalog against the newest of the listings.
func (a *air) converge(limit time.Duration, listings []store.Listing) {
	a.t.Helper()
	want := newest(listings)
	a.within(limit, "the catalogs are the same", a.level)
	for i, d := range a.devices {
		if got := newest(d.listings()); !maps.Equal(got, want) {
			a.t.Fatalf("device %d ended with other versions, of %d items where %d were saved", i, len(got), len(want))
		}
	}
}

func (a *air) level() bool {
	return !slices.ContainsFunc(a.devices, func(d *device) bool { return !d.order.sums(a.devices[0].order) })
}

// sums reports whether two catalogs have the same digest, mass and sketches.
func (o *order) sums(other *order) bool {
	return o.digest == other.digest && o.mass == other.mass && o.sketches == other.sketches
}

// questionBytes is what comparisons have taken, without their notices.
func (a *air) questionBytes() int {
	return a.bytes[wire.Ask] + a.bytes[wire.Sketch] + a.bytes[wire.Want] + a.bytes[wire.Filter] + a.bytes[wire.Answered]
}

func (d *device) listings() (all []store.Listing) {
	for i := range store.Index(d.Store.Len()) {
		e := d.Store.Entry(i)
		proof, _, _ := item.ParseHead(d.Store.Proof(i))
		all = append(all, store.Listing{
			Owner: d.Store.Owner(i), Name: d.Store.Name(i), Type: d.Store.Type(i), Place: d.Store.Place(i),
			Version: e.Version, Size: int(e.Size), SavedAt: e.SavedAt, Proof: proof,
		})
	}
	return all
}

type outcome struct {
	version item.Version
	size    int
	deleted bool
	kind    string
	place   item.Place
}

func newest(listings []store.Listing) map[string]outcome {
	byName := map[string]outcome{}
	for _, l := range listings {
		if l.Version > byName[l.Name].version {
			byName[l.Name] = outcome{l.Version, l.Size, l.Proof != nil, l.Type, l.Place}
		}
	}
	return byName
}
