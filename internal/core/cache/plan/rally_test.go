package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const rallyStep = 100 * time.Millisecond

// rally is devices that all hear each other, unless they are away. Their names are their numbers.
type rally struct {
	rapid.TB
	books    []*Book
	catalogs [][]Entry // whatever is selected
	away     []bool
	loss     float64
	rand     *rand.Rand
	now      time.Duration
	bytes    int
}

func newRally(t rapid.TB, seed uint64, loss float64, devices int) *rally {
	r := &rally{TB: t, away: make([]bool, devices), catalogs: make([][]Entry, devices), loss: loss, rand: rand.New(rand.NewPCG(seed, 0))}
	for device := range devices {
		r.books = append(r.books, New(Config{
			Device: fmt.Sprint(device), Rand: r.rand, Catalog: func(Selection) []Entry { return r.catalogs[device] },
			Hears: func(id item.DeviceID) bool {
				return r.hears(device, slices.IndexFunc(r.books, func(b *Book) bool { return item.IDOf(b.Device) == id }))
			},
		}))
	}
	return r
}

func (r *rally) hears(a, b int) bool { return b >= 0 && a != b && !r.away[a] && !r.away[b] }

func (r *rally) run(lasts time.Duration) {
	for end := r.now + lasts; r.now < end; r.now += rallyStep {
		for device := range r.books {
			r.step(device)
		}
	}
}

func (r *rally) step(device int) {
	out := wire.Outbox{Emit: func(messages []byte, _ wire.Kind) {
		for kind, payload := range wire.Messages(messages) {
			if r.bytes += len(payload); len(payload) > wire.MaxMessageBytes {
				r.Fatalf("a message of %d bytes", len(payload))
			}
			for other, book := range r.books {
				if kind == wire.Plans && r.hears(other, device) && r.rand.Float64() >= r.loss {
					book.Hear(r.now, item.IDOf(fmt.Sprint(device)), new(wire.NewReader(payload)))
				}
			}
		}
	}}
	if r.now%time.Second == 0 {
		r.books[device].Tick(r.now)
	}
	if (int(r.now/rallyStep)+7*device)%30 == 0 {
		out.Add(wire.Beacon, nil)
	}
	r.books[device].Send(r.now, &out)
	out.Flush()
}

// name has the first device say that they all go together.
func (r *rally) name(devices ...int) {
	r.Helper()
	if err := r.books[devices[0]].NameCrew(r.now, strings.Fields(strings.Trim(fmt.Sprint(devices), "[]"))); err != nil {
		r.Fatal(err)
	}
}

func (r *rally) restartAll() {
	for _, book := range r.books {
		book.Restore(r.now, book.Save(r.now))
	}
}

// expect fails unless exactly these devices follow a plan.
func (r *rally) expect(when string, want ...int) {
	r.Helper()
	var followers []int
	for device, book := range r.books {
		if !book.Empty() {
			followers = append(followers, device)
		}
	}
	if !slices.Equal(followers, want) {
		r.Fatalf("%s, devices %v follow a plan, not %v", when, followers, want)
	}
}

// expectCrews takes each device's crew, as digits.
func (r *rally) expectCrews(when string, want ...string) {
	r.Helper()
	crews := make([]string, len(r.books))
	for device, book := range r.books {
		members, _ := book.Crew(r.now)
		for _, m := range members {
			crews[device] += m.Name
		}
	}
	if !slices.Equal(crews, want) {
		r.Fatalf("%s, the crews are %q, not %q", when, crews, want)
	}
}
