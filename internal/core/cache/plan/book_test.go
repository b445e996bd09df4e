package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// settle outlasts any run of losses that the tests are likely to draw.
const settle = 3 * time.Minute

var block = Selection{Prefix: "block7/", Owner: "base", Near: item.PlaceAt(53.54, -9.98), WithinM: 120.5}

func TestAPlanFollowsItsCrewThroughLossJoinsAndWithdrawal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRally(t, rapid.Uint64().Draw(t, "seed"), 0.3, 8)
		r.away[4] = true
		r.name(0, 1, 2, 3, 4)
		r.name(5, 6, 7)
		p, _ := r.books[0].Give(r.now, CrewKeep, block, 0)
		r.run(settle)
		r.expect("beside another crew", 0, 1, 2, 3)

		r.away[0], r.away[4] = true, false
		r.run(settle)
		r.expect("after a join in the author's absence", 0, 1, 2, 3, 4)
		if got := r.books[4].Plans()[0]; got != p {
			t.Fatalf("%+v arrived as %+v", p, got)
		}

		r.name(3, 5, 6, 7)
		r.run(settle)
		r.expect("after a member has changed crew", 0, 1, 2, 4)

		r.books[2].Withdraw(r.now, p.ID)
		r.run(settle)
		r.expect("after a withdrawal that the author missed", 0)
		r.restartAll()
		r.away[0] = false
		r.run(settle)
		r.expect("after restarts and the author's return")
		r.expectCrews("in the end", "0124", "0124", "0124", "3567", "0124", "3567", "3567", "3567")
	})
}

func TestOneCrewsStopLeavesAnothersPlan(t *testing.T) {
	r := newRally(t, 1, 0, 7)
	r.books[0].Give(r.now, Forecast, block, time.Hour)
	r.run(time.Minute)
	r.expect("with no crew", 0)
	r.name(1, 0, 2, 3)
	r.name(4, 5)
	r.books[4].Give(r.now, Forecast, block, time.Hour)
	r.run(10 * time.Second)
	r.expect("in two crews", 0, 1, 2, 3, 4, 5)
	r.name(2, 3)
	r.run(10 * time.Second)
	r.expect("after a crew has split", 0, 1, 2, 3, 4, 5)
	r.books[3].Withdraw(r.now, r.books[3].Plans()[0].ID)
	r.run(time.Minute)
	r.expect("after one half has stopped it", 0, 1, 4, 5)
	r.name(0, 1, 2)
	r.run(time.Minute)
	r.expect("after one that stopped it has gone back", 0, 1, 2, 4, 5)
}

func TestMembersThatGaveTooManyKeepsApartEndWithTheSame(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRally(t, rapid.Uint64().Draw(t, "seed"), 0.2, 3)
		r.name(0, 1, 2)
		r.run(settle)
		for device, book := range r.books {
			r.away[device] = true
			for n := range CrewKeep.Limit() + 1 { // the first is in the same words on all
				if _, ok := book.Give(r.now, CrewKeep, Selection{Prefix: fmt.Sprintf("%0200d", n*(100+device))}, 0); ok != (n < CrewKeep.Limit()) {
					t.Fatalf("keep %d: %v", n, ok)
				}
			}
		}
		r.run(time.Second)
		clear(r.away)
		for _, want := range []int{3*CrewKeep.Limit() - 2, 3*CrewKeep.Limit() - 3} {
			r.run(settle)
			r.restartAll()
			for _, book := range r.books {
				if plans := book.Plans(); len(plans) != want || !slices.Equal(plans, r.books[0].Plans()) {
					t.Fatalf("device %s follows %d keeps, not the same %d", book.Device, len(plans), want)
				}
			}
			r.books[1].Withdraw(r.now, r.books[1].Plans()[0].ID)
		}
	})
}

func TestAForecastEndsEverywhereAndTheAirGoesQuiet(t *testing.T) {
	r := newRally(t, 1, 0, 3)
	r.away[2] = true
	r.name(0, 1, 2)
	r.books[0].Give(r.now, Forecast, block, time.Minute)
	r.run(time.Second)
	r.expect("at once", 0, 1)
	r.books[1].Give(r.now, Forecast, block, 10*time.Minute)
	r.run(5 * time.Minute)
	r.away[2] = false
	r.run(5*time.Minute - time.Second)
	if r.expect("until its new end", 0, 1, 2); len(r.books[0].plans) != 1 {
		t.Errorf("renewing it left %+v", r.books[0].plans)
	}
	r.run(2 * time.Second)
	r.expect("after its end")
	r.bytes = 0
	if r.run(time.Minute); r.bytes > 3*2*60 {
		t.Errorf("an idle crew of three sent %d bytes in a minute", r.bytes)
	}
	r.books[0].EndCrew(r.now)
	r.books[0].Give(r.now, Keep, block, 0)
	r.books[0].Give(r.now, CrewKeep, block, 0)
	r.run(time.Second)
	r.bytes = 0
	if r.run(time.Minute); r.bytes > 0 {
		t.Errorf("with no crew, %d bytes were sent", r.bytes)
	}
}

func TestAForecastNeverFailsForRoom(t *testing.T) {
	r := newRally(t, 1, 0, 2)
	r.name(0, 1)
	for n := range 2 * Forecast.Limit() {
		p, ok := r.books[0].Give(r.now, Forecast, Selection{Prefix: fmt.Sprint(n)}, time.Hour)
		if r.run(time.Second); !ok || !slices.Contains(r.books[1].Plans(), p) || !slices.Equal(r.books[0].Plans(), r.books[1].Plans()) {
			t.Fatalf("forecast %d: %v, and a member has %+v", n, ok, r.books[1].Plans())
		}
	}
}

func FuzzNoMessageSpoilsABook(f *testing.F) {
	message := wire.Writer{sayFollow, 0, 0, 0, 1, sayRoll, 3, sayHolds, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 255, sayPlan}
	(&Plan{Selection: block, ID: 1, Kind: Forecast, Author: "0", Until: time.Hour}).write(&message, 0)
	f.Add([]byte(message))
	message = wire.Writer{sayLeft, 0, 0, 0, 1, sayNaming}
	(&naming{id: 1, count: 9, names: []string{"2", "1"}}).write(&message, 0)
	f.Add([]byte(message))
	f.Fuzz(func(t *testing.T, entries []byte) {
		r := newRally(t, 1, 0, 2)
		r.name(0, 1)
		r.run(time.Second)
		book := r.books[1]
		book.Call(r.now, Selection{})
		var message wire.Writer
		message.Fixed(uint64(book.crew), 4)
		message.Raw(append(make([]byte, 5), entries...))
		book.Hear(r.now, item.IDOf("0"), new(wire.NewReader(message)))
		book.Count(r.now, Selection{}, []Entry{{Key: 1}})
		r.run(10 * time.Second)
		restored := New(book.Config)
		if restored.Restore(r.now, book.Save(r.now-time.Second)); len(restored.Plans()) > len(book.Plans()) || restored.crew != book.crew {
			t.Errorf("%+v came back as %+v", book, restored)
		}
	})
}
