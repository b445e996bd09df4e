package inventory

import (
	"fmt"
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

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var self = must(must(identity.NewIncident("flood", rand.NewChaCha8([32]byte{1}))).Enroll("self", rand.NewChaCha8([32]byte{2})))

type device struct {
	*Table
	id     item.DeviceID
	frames [][]byte
}

// newDevice returns a device that has learned of so many items, in an order of its own.
func newDevice(id item.DeviceID, items int) *device {
	d, random := &device{id: id}, rand.New(rand.NewPCG(uint64(id), 0))
	d.Table = New(Config{
		Store: must(store.Open(fake.NewPool().NewDisk(1), self, time.Unix(1_900_000_000, 0), 1)), Links: link.New(id, random),
		Out:    &wire.Outbox{Emit: func(messages []byte, _ wire.Kind) { d.frames = append(d.frames, slices.Clone(messages)) }},
		Member: func(item.DeviceID) bool { return false }, Disk: func(item.DeviceID) uint32 { return 1 },
	})
	for _, n := range random.Perm(items) {
		d.learn(n)
	}
	return d
}

func (d *device) learn(n int) {
	must(d.Store.Learn(store.Listing{Owner: "owner", Name: fmt.Sprint(n), Version: 1}))
	d.Update(d.index(n))
}

func (d *device) index(n int) store.Index {
	i, _ := d.Store.Find(item.KeyOf("owner", fmt.Sprint(n)))
	return i
}

func (d *device) hold(numbers ...int) *device {
	for _, n := range numbers {
		d.held.set(d.index(n), true)
	}
	return d
}

func (d *device) deliver(to *device) {
	d.Out.Flush()
	for _, frame := range d.frames {
		to.Links.Heard(0, d.id, 1)
		for kind, payload := range wire.Messages(frame) {
			if r := wire.NewReader(payload); kind == wire.Inventory {
				to.HearPages(d.id, &r)
			} else {
				to.HearChanges(d.id, &r)
			}
		}
	}
	d.frames = nil
}

// tell sends enough beacons for every page.
func (d *device) tell(to *device, floor float32) {
	for range 4 * pages {
		d.SendPages(floor)
	}
	d.deliver(to)
}

func TestANeighbourLearnsExactlyWhatIsHeld(t *testing.T) {
	const items = 5000
	a, b, random := newDevice(1, items), newDevice(2, items), rand.New(rand.NewPCG(1, 0))
	for _, share := range []float64{1, 0.5, 0.1, 0.002, 0} {
		for n := range items {
			a.held.set(a.index(n), random.Float64() < share)
		}
		a.tell(b, 0)
		for n := range items {
			if b.Of(a.id).holds.has(b.index(n)) != a.held.has(a.index(n)) {
				t.Fatalf("with a share of %v held, item %d is wrong", share, n)
			}
		}
	}
}

func TestOnlyThePageOnWhichCatalogsDifferIsPassedOver(t *testing.T) {
	const items = 1000
	a, b := newDevice(1, items+1), newDevice(2, items)
	for n := 0; n < items; n += 2 {
		a.hold(n)
	}
	a.tell(b, 0)
	page := func(n int) int { return pageOf(a.Store.Entry(a.index(n)).Key) }
	for n := range items {
		if b.Of(a.id).holds.has(b.index(n)) != (n%2 == 0 && page(n) != page(items)) {
			t.Fatalf("item %d is wrong", n)
		}
	}
}

func TestALossIsToldAtOnceAndAgainInTheBeacon(t *testing.T) {
	for _, firstLost := range []bool{false, true} {
		a, b := newDevice(1, 100).hold(7), newDevice(2, 100)
		a.tell(b, 0)
		a.Update(a.index(7)) // the store has no such body
		if a.SendChanges(); firstLost {
			a.Out.Flush()
			a.frames, a.credit = nil, -10*beaconBytes // so that no page follows
			a.SendPages(0)
		}
		if a.deliver(b); b.Of(a.id).holds.has(b.index(7)) {
			t.Errorf("with the first word lost (%v), the item is still listed", firstLost)
		}
	}
}

func TestAllThatComesBetweenTwoBeaconsIsToldWithoutThePages(t *testing.T) {
	const items, gained = 1000, 200 // as many notes as a channel's share carries in that time
	a, b := newDevice(1, items), newDevice(2, items)
	a.tell(b, 0)
	for n := range gained {
		if a.hold(n).change(a.index(n)); n%20 == 19 {
			a.SendChanges()
		}
	}
	a.deliver(b)
	for n := range items {
		if b.Of(a.id).holds.has(b.index(n)) != (n < gained) {
			t.Fatalf("item %d is wrong", n)
		}
	}
}

func TestNeighboursAreLimitedAndForgotten(t *testing.T) {
	d := newDevice(1, 10)
	for id := range item.DeviceID(2 * maxNeighbours) {
		r := wire.NewReader([]byte{0, 0, 0})
		d.HearPages(2+id, &r)
	}
	if len(d.neighbours) != maxNeighbours {
		t.Errorf("%d inventories are kept", len(d.neighbours))
	}
	if d.Tick(); len(d.neighbours) > 0 {
		t.Errorf("%d inventories outlive their links", len(d.neighbours))
	}
}

func TestInventoriesStayWithinTheirBytesAsTheCatalogGrows(t *testing.T) {
	const items = 100_000
	d := newDevice(1, 1)
	for id := range item.DeviceID(maxNeighbours) {
		newDevice(id+2, 1).tell(d, 0)
	}
	for n := range items {
		d.learn(n)
	}
	for _, n := range d.neighbours {
		n.holds.set(items-1, true)
		for counter := range uint64(20) {
			d.Links.Heard(0, n.id, counter+2)
		}
	}
	d.Tick()
	bytes := 0
	for _, n := range d.neighbours {
		bytes += 8 * len(n.holds)
	}
	if bytes > maxBytes || bytes < maxBytes/2 {
		t.Errorf("%d inventories take %d bytes", len(d.neighbours), bytes)
	}
}

func TestSilenceCountsOnlyForItemsThatEveryMemberHasToldOf(t *testing.T) {
	const few, many = 1000, 140_000
	a, b := newDevice(1, few), newDevice(2, few)
	b.Member = func(item.DeviceID) bool { return true }
	expect := func(when string, n int, covered bool) {
		t.Helper()
		if b.Tick(); b.Covers(b.index(n)) != covered {
			t.Errorf("%s, item %d is covered: %v", when, n, !covered)
		}
	}
	a.tell(b, 0)
	expect("after all pages", 0, true)
	b.learn(few)
	expect("before its page", few, false)
	a.learn(few)
	a.tell(b, 0)
	expect("after its page", few, true)

	for n := range many {
		a.learn(n)
		b.learn(n)
		a.hold(n)
	}
	a.tell(b, 0)
	expect("on a page that is too large to send", 0, false)
}

func TestWhatANeighbourHeldGoesWithItsDisk(t *testing.T) {
	a, b := newDevice(1, 100).hold(7), newDevice(2, 100)
	a.tell(b, 0)
	b.Disk = func(item.DeviceID) uint32 { return 2 }
	if newDevice(1, 0).tell(b, 0); b.Of(a.id).Holds(b.index(7)) {
		t.Error("a wiped device without a catalog is still taken to hold the item")
	}
}
