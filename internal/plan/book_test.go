package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// rally is devices that all hear each other, in groups that a test sets.
type rally struct {
	books  []*Book
	groups []int // negative for a device that is away
	loss   float64
	rand   *rand.Rand
	now    time.Duration
	bytes  int
}

func newRally(seed uint64, loss float64, groups ...int) *rally {
	r := &rally{groups: groups, loss: loss, rand: rand.New(rand.NewPCG(seed, 0))}
	for device := range groups {
		r.books = append(r.books, New(fmt.Sprint(device), r.rand))
	}
	r.run(time.Second)
	return r
}

func (r *rally) run(lasts time.Duration) {
	for end := r.now + lasts; r.now < end; r.now += time.Second {
		for device := range r.books {
			r.step(device)
		}
	}
}

func (r *rally) step(device int) {
	var members []item.DeviceID
	for other, group := range r.groups {
		if other == device || group >= 0 && group == r.groups[device] {
			members = append(members, item.IDOf(fmt.Sprint(other)))
		}
	}
	r.books[device].Tick(r.now, members)
	out := wire.Outbox{Emit: func(messages []byte, _ wire.Kind) {
		for kind, payload := range wire.Messages(messages) {
			r.bytes += len(payload)
			for other, book := range r.books {
				if kind == wire.Plans && other != device && min(r.groups[device], r.groups[other]) >= 0 && r.rand.Float64() >= r.loss {
					book.Hear(r.now, item.IDOf(fmt.Sprint(device)), new(wire.NewReader(payload)))
				}
			}
		}
	}}
	if (int(r.now/time.Second)+device)%3 == 0 {
		out.Add(wire.Beacon, nil)
	}
	r.books[device].Send(r.now, &out)
	out.Flush()
}

func (r *rally) expect(t rapid.TB, when string, want ...int) {
	t.Helper()
	var followers []int
	for device, book := range r.books {
		if !book.Empty() {
			followers = append(followers, device)
		}
	}
	if !slices.Equal(followers, want) {
		t.Fatalf("%s, devices %v follow the plan, not %v", when, followers, want)
	}
}

var block = Selection{Prefix: "block7/", Owner: "base", Near: item.PlaceAt(53.54, -9.98), WithinM: 120.5}

func TestAPlanFollowsItsGroupThroughLossJoinsAndWithdrawal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRally(rapid.Uint64().Draw(t, "seed"), 0.3, 0, 0, 0, 0, -1, 1, 1, 1)
		p, _ := r.books[0].Give(r.now, GroupKeep, block, 0)
		r.run(5 * time.Minute)
		r.expect(t, "beside another group", 0, 1, 2, 3)

		r.groups[0], r.groups[4] = -1, 0
		r.run(5 * time.Minute)
		r.expect(t, "after a join in the author's absence", 0, 1, 2, 3, 4)
		if got := r.books[4].Plans()[0]; got != p {
			t.Fatalf("%+v arrived as %+v", p, got)
		}

		r.groups[3] = 1
		r.run(strayFor + 2*reportLasts)
		r.expect(t, "long after a member has changed group", 0, 1, 2, 4)

		r.books[2].Withdraw(p.ID)
		r.run(5 * time.Minute)
		r.expect(t, "after a withdrawal that the author missed", 0)
		for device, old := range r.books {
			r.books[device] = New(fmt.Sprint(device), r.rand)
			r.books[device].Restore(r.now, old.Save(r.now))
		}
		r.groups[0] = 0
		r.run(5 * time.Minute)
		r.expect(t, "after restarts and the author's return")
	})
}

func TestAForecastEndsEverywhereAndTheAirGoesQuiet(t *testing.T) {
	r := newRally(1, 0, 0, 0, -1)
	r.books[0].Give(r.now, Forecast, block, time.Minute)
	r.run(time.Second)
	r.expect(t, "at once", 0, 1)
	r.books[1].Give(r.now, Forecast, block, 10*time.Minute)
	r.run(5 * time.Minute)
	r.groups[2] = 0
	r.run(5*time.Minute - time.Second)
	if r.expect(t, "until its new end", 0, 1, 2); len(r.books[0].Plans()) != 1 {
		t.Errorf("renewing it left %+v", r.books[0].Plans())
	}
	r.run(2 * time.Second)
	r.expect(t, "after its end")
	r.books[0].Give(r.now, Keep, block, 0)
	r.bytes = 0
	if r.run(time.Minute); r.bytes > 0 {
		t.Errorf("with only a device's own keep, %d bytes were sent", r.bytes)
	}
}

func TestAForecastNeverFailsForRoom(t *testing.T) {
	r := newRally(1, 0, 0, 0)
	for n := range 2 * Forecast.Limit() {
		p, ok := r.books[0].Give(r.now, Forecast, Selection{Prefix: fmt.Sprint(n)}, time.Hour)
		if r.run(time.Second); !ok || !slices.Contains(r.books[1].Plans(), p) || !slices.Equal(r.books[0].Plans(), r.books[1].Plans()) {
			t.Fatalf("forecast %d: %v, and a member has %+v", n, ok, r.books[1].Plans())
		}
	}
}

func FuzzNoMessageSpoilsABook(f *testing.F) {
	message := wire.Writer{sayGave, 0, 0, 0, 1, sayPlan}
	(&Plan{Selection: block, ID: 1, Kind: Forecast, Author: "0", Until: time.Hour}).write(&message, 0)
	f.Add([]byte(message))
	f.Fuzz(func(t *testing.T, message []byte) {
		r := newRally(1, 0, 0, 0)
		r.books[1].Hear(r.now, item.IDOf("0"), new(wire.NewReader(message)))
		r.run(10 * time.Second)
		restored := New("1", r.rand)
		if restored.Restore(r.now, r.books[1].Save(r.now-time.Second)); len(restored.Plans()) > len(r.books[1].Plans()) {
			t.Errorf("%+v came back as %+v", r.books[1].Plans(), restored.Plans())
		}
	})
}
