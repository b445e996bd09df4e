package lan

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
)

var (
	handheld = Member{ID: 1, BudgetBytes: 50e6}
	laptop   = Member{ID: 2, BudgetBytes: 50e6, NoRadio: true}
	van      = Member{ID: 3, BudgetBytes: 2e9}
	office   = Member{ID: 4, BudgetBytes: 200e9, NoRadio: true}
	standby  = Member{ID: 5, BudgetBytes: 200e9, NoRadio: true}
)

func expectChoice(t *testing.T, f *Finder, now time.Duration, want Base) {
	t.Helper()
	if got, found := f.Choice(now); got != want || found != (want != Base{}) {
		t.Errorf("at %v device %d chooses %+v (%v), want %+v", now, f.Self.ID, got, found, want)
	}
}

func TestAllButTheRoomiestBaseLinkToIt(t *testing.T) {
	all := []Member{handheld, laptop, van, standby, office}
	for _, self := range all {
		f, want := &Finder{Self: self}, Base{Member: office}
		for _, m := range all {
			if m.IsBase() == (m == handheld) {
				t.Fatalf("IsBase is wrong of %+v", m)
			} else if m.IsBase() && m != self {
				f.Hear(0, Base{Member: m})
			}
		}
		if self == office {
			want = Base{}
		}
		expectChoice(t, f, 0, want)
	}
}

func TestABaseIsPassedOverWhileItRestsOrIsSilent(t *testing.T) {
	f, best, next := &Finder{Self: handheld}, Base{Member: office}, Base{Member: van}
	f.Hear(0, best)
	f.Hear(0, next)
	f.Rest(best, time.Second)
	f.Hear(AnnounceEvery, best)
	expectChoice(t, f, AnnounceEvery, next)
	expectChoice(t, f, time.Second, best)
	f.Hear(silentAfter, next)
	expectChoice(t, f, silentAfter+time.Second, next)
	if expectChoice(t, f, time.Minute, Base{}); f.Hears(time.Minute) {
		t.Error("a base is still heard")
	}
}

func TestABasesNewRunIsChosenAtOnce(t *testing.T) {
	f := &Finder{Self: handheld}
	f.Hear(0, Base{Member: office, Run: 9})
	f.Hear(time.Second, Base{Member: office, Run: 2})
	expectChoice(t, f, time.Second, Base{Member: office, Run: 2})
}

func TestTheTableKeepsTheBestOfAnyNumber(t *testing.T) {
	f := &Finder{Self: handheld}
	for id := range item.DeviceID(1000) {
		if f.Hear(0, Base{Member: Member{ID: 10 + id, BudgetBytes: 1e9 + int64(id)}}); id == 500 {
			f.Hear(0, Base{Member: office})
		}
	}
	if expectChoice(t, f, 0, Base{Member: office}); len(f.bases) > maxBases {
		t.Errorf("it has %d", len(f.bases))
	}
}

func TestEachBaseWithALongerListGetsATurn(t *testing.T) { // bug 3120
	f, chosen := &Finder{Self: handheld}, map[Member]bool{}
	announce := func(now time.Duration) {
		for m, keys := range map[Member]int{office: 0, standby: 99, van: 1} { // the standby lies
			f.Hear(now, Base{Member: m})
			f.HearState(now, Base{Member: m}, State{RevokedKeys: keys})
		}
	}
	announce(0)
	expectChoice(t, f, 0, Base{Member: office})
	for now := passOnWithin; now < time.Minute; now += AnnounceEvery {
		announce(now)
		choice, _ := f.Choice(now)
		chosen[choice.Member] = true
	}
	if !chosen[van] || chosen[office] {
		t.Errorf("it has chosen %v", chosen)
	}
	f.RevokedKeys = 99
	expectChoice(t, f, time.Minute, Base{Member: office})
}

func TestAllChooseTheSameOfTwins(t *testing.T) { // bug 3123
	for _, runs := range [][]uint32{{1, 2}, {2, 1}} {
		f := &Finder{Self: handheld}
		for n := range 4 {
			f.Hear(time.Duration(n)*AnnounceEvery/2, Base{Member: office, Run: runs[n%2]})
		}
		expectChoice(t, f, time.Second, Base{Member: office, Run: 1})
	}
}

func TestABaseWhoseLinkWorksNeedsNoAnnouncements(t *testing.T) { // bug 3130
	f, best, next := &Finder{Self: handheld}, Base{Member: office}, Base{Member: van}
	f.Hear(0, best)
	for now := time.Duration(0); now <= time.Minute; now += 4 * time.Second {
		f.Hear(now, next)
		expectChoice(t, f, now, best)
		f.HearLink(now, best)
	}
	later := time.Minute + linkSilentAfter + AnnounceEvery
	f.Hear(later, next)
	expectChoice(t, f, later, next)
}

func TestFurtherLinksMakeUpForTheBestBase(t *testing.T) { // bugs 3130, 3253
	for _, c := range []struct {
		own    State
		states [3]State
		want   string
	}{
		{State{}, [3]State{{}, {AllSites: true}, {Full: true}}, "[1]"},
		{State{}, [3]State{{Full: true}, {}, {}}, "[1 2]"},
		{State{}, [3]State{{Full: true}, {Full: true}, {}}, "[1 3]"},
		{State{AllSites: true}, [3]State{{}, {AllSites: true}, {AllSites: true}}, "[1 2 3]"},
		{State{AllSites: true}, [3]State{{AllSites: true}, {}, {}}, "[1]"},
	} {
		f := Finder{State: c.own}
		for at, state := range c.states {
			b := Base{Member: Member{ID: item.DeviceID(1 + at), BudgetBytes: BaseBudgetBytes}}
			f.Hear(0, b)
			f.HearState(0, b, state)
		}
		var got []int
		for _, b := range f.Choices(0) {
			got = append(got, int(b.ID))
		}
		if fmt.Sprint(got) != c.want {
			t.Errorf("with %+v and %+v it links to %v, want %s", c.own, c.states, got, c.want)
		}
	}
}
