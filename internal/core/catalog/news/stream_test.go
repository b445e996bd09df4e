package news

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// shift returns a catalog of 6,000 items, and that of hours later, in which most have been edited and 14,000 added.
func shift() (old, current []store.Listing) {
	old, current = catalogOf(6000), catalogOf(6000)
	for n := 1000; n < 20_000; n++ {
		if l := listing(n, 10_000+n*7%19_000); n%500 == 0 {
			current = append(current, deletionOf(l))
		} else {
			l.SavedAt = -time.Duration(n) * time.Second
			current = append(current, l)
		}
	}
	return old, current
}

// comeBack starts so many devices with a catalog.
func (a *air) comeBack(devices int, catalog []store.Listing) (crew []*device) {
	for range devices {
		crew = append(crew, a.start(catalog))
	}
	return crew
}

func TestOneStreamFillsAWholeCrew(t *testing.T) {
	old, current := shift()
	for name, catalog := range map[string][]store.Listing{"old": old, "empty": nil} {
		t.Run(name, func(t *testing.T) {
			spent := func(devices int) int {
				a := settled(t, 2, current, nil)
				a.loss = 0.1
				crew := a.comeBack(devices, catalog)
				a.converge(20*time.Second, current)
				i, _ := crew[0].Store.Find(item.KeyOf(owner.Device, "notes/7001"))
				if off := crew[0].Store.Entry(i).SavedAt + 7001*time.Second; off.Abs() > 200*time.Millisecond {
					t.Errorf("an age is off by %v", off)
				}
				if a.bytes[wire.Notices]+a.questionBytes() > a.bytes[wire.Pages]/2 {
					t.Errorf("%d devices did not keep quiet: %v", devices, a.bytes)
				}
				return a.bytes[wire.Notices] + a.questionBytes() + a.bytes[wire.Pages]
			}
			if one, crew := spent(1), spent(10); crew > 2*one {
				t.Errorf("one device took %d bytes, and ten took %d", one, crew)
			}
		})
	}
}

func TestAStreamRunsDownARow(t *testing.T) {
	old, current := shift()
	a := settled(t, 1, current, inChain)
	a.loss = 0.1
	a.comeBack(4, old)
	a.converge(40*time.Second, current)
}

func TestAnotherSenderTakesOverAStream(t *testing.T) {
	_, current := shift()
	a := settled(t, 2, current, nil)
	joiner := a.comeBack(1, nil)[0]
	a.within(5*time.Second, "two blocks have come", func() bool { return joiner.learned >= 2*blockNotices })
	gone := slices.IndexFunc(a.devices, func(d *device) bool { return d.self == joiner.pages.fill.asked })
	a.blocked = func(from, to int, _ wire.Kind) bool { return from == gone || to == gone }
	clear(a.bytes)
	if a.converge(15*time.Second, current); a.bytes[wire.Notices] > a.bytes[wire.Pages] {
		t.Errorf("the rest did not come as a stream: %v", a.bytes)
	}
}

// The release before skips the kind, and a noisy place may lose every piece.
func TestFiltersBringABacklogThatNoStreamDoes(t *testing.T) {
	old, current := shift()
	for _, lost := range [][]byte{{opOffer}, {opPiece}} {
		a := settled(t, 1, current, nil)
		a.lostOps = lost
		a.comeBack(1, old)
		a.converge(time.Minute, current)
	}
}

func TestCuttingStretchesLeavesJustTheRest(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		at := func(version int) bound { return bound{version: item.Version(version)} }
		left, cut := stretches{{at(0), at(30)}}, map[int]bool{}
		for range rapid.IntRange(0, 6).Draw(rt, "cuts") {
			low := rapid.IntRange(0, 32).Draw(rt, "low")
			high := rapid.IntRange(low, 32).Draw(rt, "high")
			for left = left.without(stretch{at(low), at(high)}); low < high; low++ {
				cut[low] = true
			}
		}
		for v := range 32 {
			has := slices.ContainsFunc(left, func(s stretch) bool { return s.low.compare(at(v)) <= 0 && at(v).compare(s.high) < 0 })
			if has != (v < 30 && !cut[v]) {
				rt.Fatalf("%v is wrong about %d", left, v)
			}
		}
		if !slices.IsSortedFunc(left, func(a, b stretch) int { return b.low.compare(a.low) }) {
			rt.Fatalf("%v is out of order", left)
		}
	})
}

func FuzzReadBlock(f *testing.F) {
	d := newAir(f, 1, append(catalogOf(200), deletionOf(listing(4, 300)))).devices[0]
	whole, _ := d.writeBlock(0, stretch{bottom, aboveAll}, d.order.between(bottom, aboveAll))
	f.Add([]byte(whole))
	f.Add([]byte(whole[:len(whole)/2]))
	f.Fuzz(func(t *testing.T, bytes []byte) {
		r := wire.NewReader(bytes)
		b := readBlock(&r, 0)
		if slices.Equal(bytes, whole) && (!r.OK() || len(b.notices) != 200) {
			t.Errorf("a whole block gave %d notices", len(b.notices))
		}
		if r.OK() && slices.ContainsFunc(b.notices, func(v notice) bool { return v.Version == 0 || !v.form.hasName() }) {
			t.Error("a notice has no version or no name")
		}
	})
}

// Whatever either end hears in the middle of a proof, the backlog still comes.
func FuzzHearPages(f *testing.F) {
	old, current := catalogOf(400), catalogOf(400+streamFrom+1)
	a := newAir(f, 1, current, old)
	seen := map[byte]bool{}
	for range 200 {
		a.step()
		for _, packed := range slices.Concat(a.devices[0].queue, a.devices[1].queue) {
			for kind, payload := range wire.Messages(packed) {
				if kind == wire.Pages && !seen[payload[0]] {
					seen[payload[0]] = true
					f.Add(payload)
				}
			}
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		a := newAir(t, 1, current, old)
		a.within(5*time.Second, "the fill has begun", a.devices[1].fills)
		for at, d := range a.devices {
			d.hear(a.now, a.devices[1-at].self, wire.Pages, payload[:min(len(payload), wire.MaxMessageBytes)])
		}
		a.converge(time.Minute, current)
	})
}
