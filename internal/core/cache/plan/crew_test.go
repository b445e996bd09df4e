package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// Devices are named in any way while any are away. In the end each must be with those whom the last word on it names.
func TestEachDeviceEndsInTheLatestCrewThatNamesIt(t *testing.T) {
	const devices = 6
	rapid.Check(t, func(t *rapid.T) {
		r := newRally(t, rapid.Uint64().Draw(t, "seed"), 0.2, devices)
		latest := make([]int, devices)
		for word := range rapid.IntRange(1, 6).Draw(t, "namings") {
			named := rapid.SliceOfNDistinct(rapid.IntRange(0, devices-1), 1, devices, rapid.ID).Draw(t, "crew")
			r.name(named...)
			for _, device := range named {
				latest[device] = word + 1
			}
			for device := range r.away {
				r.away[device] = device != named[0] && rapid.Bool().Draw(t, "away")
			}
			r.run(rapid.SampledFrom([]time.Duration{2 * time.Second, time.Minute}).Draw(t, "gap"))
			r.restartAll()
			clear(r.away)
			r.run(settle)
		}
		want := make([]string, devices)
		for device := range want {
			for other := range want {
				if latest[device] > 0 && latest[other] == latest[device] {
					want[device] += fmt.Sprint(other)
				}
			}
		}
		r.expectCrews("in the end", want...)
	})
}

func TestAnEarlierNamingThatComesLateChangesNothing(t *testing.T) {
	r := newRally(t, 1, 0, 3)
	r.away[0] = true
	r.name(0, 1)
	r.run(time.Minute)
	r.name(2, 1)
	r.run(time.Minute)
	r.restartAll()
	r.away[0] = false
	r.run(time.Minute)
	r.expectCrews("after the first word has come", "0", "12", "12")
}

func TestTwoThatNameTheirCrewAtOnceAgree(t *testing.T) {
	for seed := range uint64(20) {
		r := newRally(t, seed, 0, 3)
		r.name(0, 1, 2)
		r.name(1, 0, 2)
		r.run(time.Minute)
		r.expectCrews("after both words", "012", "012", "012")
	}
}

func TestACrewsEndAndItsNamingReachThoseWhoMissedThem(t *testing.T) {
	r := newRally(t, 1, 0, 3)
	r.name(0, 1, 2)
	r.books[0].Give(r.now, CrewKeep, block, 0)
	r.run(time.Second)
	r.books[2].Restore(r.now, Saved{})
	r.run(time.Minute)
	r.expect("after a disk was lost", 0, 1, 2)
	r.away[2] = true
	r.books[1].EndCrew(r.now)
	r.run(time.Minute)
	r.restartAll()
	r.away[2] = false
	r.run(time.Minute)
	r.expect("after the end")
	r.expectCrews("after the end", "", "", "")
}

func TestAListThatCannotBeTheCrewIsRefused(t *testing.T) {
	many, long := []string{"0"}, []string{"0"}
	for n := range MaxCrew {
		many, long = append(many, fmt.Sprint("d", n)), append(long, fmt.Sprintf("%063d", n%20))
	}
	book := newRally(t, 1, 0, 1).books[0]
	for _, names := range [][]string{nil, {"1", "2"}, {"0", ""}, {"0", "a/b"}, {"0", strings.Repeat("x", 64)}, many, long} {
		if err := book.NameCrew(0, names); !errors.Is(err, ErrBadCrew) || book.Changed() {
			t.Errorf("%q: %v", names, err)
		}
	}
}

func TestARollCallCountsOnlyWhatMembersHoldNow(t *testing.T) {
	const items, base = 3000, 3
	r := newRally(t, 1, 0, 4)
	for device := range r.catalogs {
		for n := range items {
			key := item.KeyOf("base", fmt.Sprint(n))
			r.catalogs[device] = append(r.catalogs[device], Entry{key, 1, n%3 == device || device == base})
		}
	}
	own := slices.Clone(r.catalogs[0])
	slices.Reverse(r.catalogs[1])
	count := func() (held int) {
		for end := r.now + CallPatience; !r.books[0].Call(r.now, block) && r.now < end; {
			r.run(rallyStep)
		}
		_, inCrew := r.books[0].Count(r.now, block, own)
		return len(slices.DeleteFunc(inCrew, func(held bool) bool { return !held }))
	}
	expect := func(when string, least, most int) {
		t.Helper()
		r.run(answerLasts)
		if held := count(); held < least || held > most {
			t.Errorf("%s, the crew has %d", when, held)
		}
	}
	expect("before it is named", items/3, items/3)
	r.name(0, 1, 2)
	expect("with all three", items, items)
	r.catalogs[2][2].Held = false
	expect("after an eviction", items-1, items-1)
	r.catalogs[2][2].Held, own[2].Version = true, 2
	expect("with an outdated copy", items-partItems, items-1)
	own[2].Version, r.away[2] = 1, true
	expect("with a silent member", 2*items/3, 2*items/3)
	r.name(1, base)
	expect("after one has changed crew", items/3, items/3)
}

func TestTheCrewsPortionsAddUpAndFit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const members, largest = 4, 200_000
		r := newRally(t, 1, 0, members)
		r.name(0, 1, 2, 3)
		rooms := rapid.SliceOfN(rapid.Int64Range(0, 3_000_000), members, members).Draw(t, "rooms")
		var loads []Load
		for n, bytes := range rapid.SliceOfN(rapid.Int64Range(1, largest), 1, 80).Draw(t, "sizes") {
			loads = append(loads, Load{Key: item.KeyOf("base", fmt.Sprint(n)), Bytes: bytes})
		}
		check := func(present int) (portions [][]bool) {
			var free []int64
			for device, book := range r.books[:present] {
				portions, free = append(portions, book.Portion(r.now, rooms[device], loads)), append(free, rooms[device])
				for at, mine := range portions[device] {
					if mine {
						free[device] -= loads[at].Bytes
					}
				}
			}
			for at, l := range loads {
				carriers := len(slices.DeleteFunc(slices.Clone(portions), func(p []bool) bool { return !p[at] }))
				if slices.Min(free) < 0 || carriers > 1 || carriers == 0 && slices.Max(free) >= l.Bytes+roomUnit {
					t.Fatalf("load %d has %d carriers, who have %v left", at, carriers, free)
				}
			}
			return portions
		}
		for device, book := range r.books {
			book.Portion(r.now, rooms[device], loads)
		}
		r.run(20 * time.Second)
		before := check(members)
		r.away[members-1] = true
		for device, portion := range check(members - 1) {
			for at, mine := range portion {
				if before[device][at] && !mine {
					t.Fatalf("device %d gave up load %d when another left", device, at)
				}
			}
		}
	})
}

func TestEveryMemberKnowsWhileOneIsWaiting(t *testing.T) {
	r := newRally(t, 1, 0, 3)
	r.name(0, 1)
	r.run(time.Minute)
	awaited := func() string {
		return fmt.Sprint(r.books[0].Awaited(r.now), r.books[1].Awaited(r.now), r.books[2].Awaited(r.now))
	}
	r.books[0].Call(r.now, block)
	if r.run(time.Second); awaited() != "true true false" {
		t.Errorf("after a call: %s", awaited())
	}
	if r.run(reportLasts); awaited() != "false false false" {
		t.Errorf("long after it: %s", awaited())
	}
}

// On quiet air nothing steps a device before the time that Send returns.
func TestALostRollCallIsRepeatedOnTheBooksOwnTime(t *testing.T) {
	r := newRally(t, 1, 0, 2)
	r.name(0, 1)
	r.run(time.Minute)
	book, sent := r.books[0], 0
	send := func(at time.Duration) time.Duration {
		out := wire.Outbox{Emit: func([]byte, wire.Kind) { sent++ }}
		defer out.Flush()
		return book.Send(at, &out)
	}
	book.Call(r.now, block)
	due := send(r.now)
	if sent != 1 || due != r.now+callEvery {
		t.Fatalf("%d calls went, and the next is due in %v", sent, due-r.now)
	}
	if due = send(due); sent != 2 || due != wire.Never {
		t.Errorf("%d calls went, and though nobody waits, the next is due in %v", sent, due-r.now)
	}
}
