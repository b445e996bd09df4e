package news

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

func TestAStateFromLongAgoIsIncludedUnlessItHasOtherNews(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		a := newAir(t, 1, catalogOf(50), catalogOf(50))
		ours, theirs := a.devices[0], a.devices[1]
		arrivals := slices.Concat(
			slices.Repeat([]bool{true}, rapid.IntRange(0, 200).Draw(rt, "before")),
			rapid.SliceOfN(rapid.Bool(), 0, 80).Draw(rt, "in flight"),
			make([]bool, rapid.IntRange(100, 300).Draw(rt, "since")),
		)
		for n, arrives := range arrivals {
			a.now += tick
			l := listing(1+n%150, 1000+n)
			l.SavedAt = a.now
			if a.announce(0, l); arrives {
				a.announce(1, l)
			}
		}
		if state := told(theirs, 20); ours.includes(&state) || !ours.includesPast(&state) {
			rt.Fatal("it should be beyond the digest's reach, and yet be found")
		}
		a.announce(1, listing(0, 1))
		if state := told(theirs, 20); ours.includesPast(&state) {
			rt.Fatal("a version that only the neighbour has went unnoticed")
		}
	})
}

// followLate has one device save five versions a second, which reach the other 15 s late, but for one that never does.
// It returns how long after the first save the other came to doubt.
func followLate(t *testing.T, lost int) time.Duration {
	const every, lag = 200 * time.Millisecond, 75
	a := settled(t, 2, catalogOf(10), nil)
	a.blocked = func(_, _ int, kind wire.Kind) bool { return kind == wire.Notices }
	var saved []store.Listing
	for n := range 600 {
		l := listing(n, 1000+n)
		l.SavedAt = a.now
		saved = append(saved, l)
		if a.announce(0, l); n >= lag && n-lag != lost {
			a.announce(1, saved[n-lag])
		}
		if a.runFor(every); a.devices[1].InDoubt() {
			return a.now - saved[0].SavedAt
		}
	}
	return wire.Never
}

func TestADeviceThatIsAlwaysALittleBehindIsNotInDoubt(t *testing.T) {
	if after := followLate(t, -1); after != wire.Never {
		t.Errorf("it was in doubt after %v", after)
	}
}

func TestADeviceThatKeepsUpButForOneVersionDoubtsInTime(t *testing.T) {
	const lost, savedAfter = 250, 50 * time.Second
	if after := followLate(t, lost) - savedAfter; after < doubtAfter/2 || after > doubtAfter+2*time.Second {
		t.Errorf("it was in doubt %v after that version was saved", after)
	}
}
