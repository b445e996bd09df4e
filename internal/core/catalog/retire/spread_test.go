package retire

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/disk/fake"
	"example.com/cairn/internal/storage/store"
)

type device struct {
	*Book
	sent [][]byte
}

func (d *device) Adopted(_, _ bool)                    {}
func (d *device) HasAir() bool                         { return true }
func (d *device) Send(_ item.DeviceID, message []byte) { d.sent = append(d.sent, message) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var office = must(identity.NewIncident("test", rand.NewChaCha8([32]byte{})))

func newDevice(name string, seed uint64) *device {
	id, d := must(office.Enroll(name, rand.NewChaCha8([32]byte{1}))), &device{}
	folder := must(store.Open(fake.NewPool().NewDisk(seed), id, time.Unix(1_800_000_000, 0), seed))
	d.Book = New(Config{Identity: id, Store: folder, Rand: rand.New(rand.NewPCG(seed, 0)), Host: d})
	return d
}

func orderFor(owners item.DeviceID) []byte {
	o := new(retirement.Order).Next(1)
	for owner := range owners {
		o.Extend(owner, retirement.Limit{UpTo: 1 << 50})
	}
	return office.SignOrder(must(o.Encode()))
}

func (d *device) hear(now time.Duration, from item.DeviceID, message []byte) (forged bool) {
	r := wire.NewReader(message)
	return d.Hear(now, Source{ID: from}, &r)
}

func TestALargeOrderCrossesLossyAirBesideALiar(t *testing.T) {
	for seed := range uint64(10) {
		all, random := []*device{newDevice("ada", seed), newDevice("bo", seed+100), newDevice("cy", seed+200)}, rand.New(rand.NewPCG(seed, 1))
		if err := all[0].Take(0, orderFor(5000)); err != nil {
			t.Fatal(err)
		}
		lie := head(opHave, retirement.ID{Serial: 9}, 100)
		for now := time.Duration(0); all[1].Order().Serial+all[2].Order().Serial < 2; now += partEvery {
			if now > 30*time.Second {
				t.Fatalf("seed %d: it has not come", seed)
			}
			for _, from := range all {
				if from.Step(now); now%(3*time.Second) == 0 && from.Word() != nil {
					from.Send(0, from.Word())
				} else if now%(3*time.Second) == time.Second {
					from.hear(now, 99, lie)
				}
				for _, message := range from.sent {
					for _, to := range all {
						if to != from && random.IntN(10) >= 2 {
							to.hear(now, from.Identity.DeviceID, message)
						}
					}
				}
				from.sent = nil
			}
		}
	}
}

func FuzzHear(f *testing.F) {
	signed := orderFor(3)
	id := retirement.ID{Serial: 2}
	f.Add([]byte(head(opHave, id, 5000)), []byte(append(head(opPart, id, len(signed)), append([]byte{0}, signed...)...)))
	f.Add([]byte(append(head(opWant, retirement.ID{Serial: 1, Plan: 1}, len(signed)), 1, 2, 3, 4, 1, 255)), []byte{opPart})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		d := newDevice("ada", 1)
		if err := d.Take(0, signed); err != nil {
			t.Fatal(err)
		}
		for at, message := range [][]byte{first, second, first} {
			d.hear(time.Duration(at)*time.Second, 7, message)
			d.Step(time.Duration(at) * time.Second)
		}
		if got := d.Order().ID; got != (retirement.ID{Serial: 1, Plan: 1}) {
			t.Fatalf("it has taken order %v", got)
		}
	})
}
