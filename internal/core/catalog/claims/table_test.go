package claims

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

const (
	ada, bo item.DeviceID = 1, 2 // owners
	holder  item.DeviceID = 100
	start                 = time.Hour
)

// device has a table, and is told what others have beyond it.
type device struct {
	Table
	id     item.DeviceID
	beyond map[item.DeviceID]Owners // any other is not known
	gaps   []Gap
}

// row is a row of devices, each of which hears the next once a second.
type row struct {
	now     time.Duration
	devices []*device
}

// newRow has each include its neighbours' catalogs. The first lacks an edit of Ada's that the holder has.
func newRow(length int) *row {
	r := &row{now: start}
	for at := range length {
		d := &device{id: item.DeviceID(10 + at)}
		d.beyond = map[item.DeviceID]Owners{d.id - 1: {}, d.id: {}, d.id + 1: {}}
		d.Table = Table{Rand: rand.New(rand.NewPCG(1, uint64(at))), Beyond: func(of item.DeviceID, _ time.Duration) Owners {
			if owners, known := d.beyond[of]; known {
				return owners
			}
			return All()
		}}
		r.devices = append(r.devices, d)
	}
	r.devices[0].beyond[holder], r.devices[0].gaps = Of(ada), []Gap{{Peer: holder, From: start}}
	return r
}

func carry(now time.Duration, list []Claim) []Claim {
	var w wire.Writer
	for _, c := range list {
		c.Write(now, &w)
	}
	r := wire.NewReader(w)
	return Read(now, &r)
}

func (r *row) run(span time.Duration) {
	for end := r.now + span; r.now < end; {
		r.now += time.Second
		for at, d := range r.devices {
			d.Review(r.now)
			for _, g := range d.gaps {
				g.HeardAt = r.now
				if d.Press(r.now, g) {
					d.Renew(r.now, g.Peer, 6*time.Second)
				}
			}
			told := carry(r.now, d.Tell(r.now, 500))
			for _, to := range r.devices[max(at-1, 0):min(at+2, len(r.devices))] {
				for _, c := range told {
					if to != d {
						to.Hear(r.now, Teller{ID: d.id, At: r.now, Alike: true, Hears: true}, c)
					}
				}
			}
		}
	}
}

func (d *device) doubted(now time.Duration) (doubted Owners) {
	for _, c := range d.Open(now) {
		if c.Ripe {
			doubted = doubted.Or(c.Lacking)
		}
	}
	return doubted
}

// expect holds for each second of a span.
func (r *row) expect(t *testing.T, span time.Duration, want ...Owners) {
	t.Helper()
	for end := r.now + span; r.now < end; r.run(time.Second) {
		for at, d := range r.devices {
			if got := d.doubted(r.now); !got.Equal(want[at]) {
				t.Fatalf("after %v device %d doubts %v, not %v", r.now-start, at, got, want[at])
			}
		}
	}
}

var none Owners

func TestStuckNewsPutsOnlyItsOwnerInDoubtAndKeepsFewClaims(t *testing.T) {
	r := newRow(3)
	r.expect(t, DoubtAfter, none, none, none)
	r.expect(t, 5*time.Minute, Of(ada), Of(ada), Of(ada))
	if open := r.devices[2].Open(r.now); len(open) > 4 {
		t.Errorf("one gap has %d claims", len(open))
	}
}

func TestNewsThatReachesTheSubjectLaterIsDoubtedInTime(t *testing.T) {
	r := newRow(2)
	r.run(time.Minute)
	came, first := r.now, r.devices[0]
	first.Beyond = func(of item.DeviceID, at time.Duration) Owners {
		if of == holder && at > came {
			return Of(ada, bo)
		}
		return first.beyond[of]
	}
	r.expect(t, DoubtAfter-span, Of(ada), Of(ada))
	r.run(span + time.Second)
	r.expect(t, time.Minute, Of(ada, bo), Of(ada, bo))
}

func TestAnAnswerHoldsForAllWhoHaveItsTellersNews(t *testing.T) {
	r := newRow(4)
	r.devices[3].beyond[holder] = none // it hears the holder too
	r.devices[1].beyond[r.devices[2].id] = Of(ada)
	r.run(DoubtAfter)
	r.expect(t, time.Minute, Of(ada), Of(ada), none, none)
}

func TestDoubtFollowsTheNewsFromHopToHop(t *testing.T) {
	r := newRow(3)
	r.run(30 * time.Second)
	first, second := r.devices[0], r.devices[1]
	first.beyond[holder], first.gaps = none, nil
	second.beyond[first.id], second.gaps = All(), []Gap{{Peer: first.id, From: r.now}}
	r.run(DoubtAfter - 30*time.Second)
	r.expect(t, 20*time.Second, none, Of(ada), Of(ada))
}

func TestAClaimEndsWhenItsSubjectHasLeftButNotWhileAnotherHearsIt(t *testing.T) {
	r := newRow(3)
	r.run(time.Minute)
	last := r.devices[2]
	r.devices[0].gaps, last.gaps, last.beyond[holder] = nil, []Gap{{Peer: holder, From: r.now}}, Of(ada)
	r.expect(t, 2*time.Minute, Of(ada), Of(ada), Of(ada))
	last.gaps = nil
	r.run(9 * time.Second)
	r.expect(t, 2*time.Minute, none, none, none)
}

func TestAClaimThatNobodyRenewsLapsesAndIsForgotten(t *testing.T) {
	for age, want := range map[time.Duration]Owners{30 * time.Second: none, time.Minute: Of(ada)} {
		r := newRow(3)
		r.run(age)
		r.devices = r.devices[1:]
		r.expect(t, Lasts-RenewEvery, want, want)
		r.run(RenewEvery)
		r.expect(t, time.Minute, none, none)
		if kept := len(r.devices[0].entries); kept > 0 {
			t.Errorf("%d are still kept", kept)
		}
	}
}

func TestARipeClaimOfATellerWithOtherNewsLeavesTimeForAnAnswer(t *testing.T) {
	d := newRow(1).devices[0]
	c := Claim{Subject: bo, First: start - time.Minute, AsOf: start, Renewed: start, Lacking: All(), Ripe: true}
	for now := start; now < start+2*grace; now += time.Second {
		if d.Hear(now, Teller{At: now}, c); d.doubted(now).IsEmpty() != (now < start+grace) {
			t.Fatalf("after %v it doubts %v", now-start, d.doubted(now))
		}
	}
}

func TestNoDoubtIsLostForWantOfRoom(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for _, subjects := range []int{1, 5, 25, 60, 2 * maxClaims} {
		d, all := newRow(1).devices[0], Owners{}
		for subject := range subjects {
			c := Claim{Subject: item.DeviceID(1000 + subject), AsOf: start, Renewed: start, Ripe: true, Below: item.MaxVersion}
			for range 1 + rng.IntN(70) {
				c.Lacking = c.Lacking.Or(Of(item.DeviceID(rng.Uint32())))
			}
			d.Hear(start, Teller{At: start, Alike: true}, c)
			all = all.Or(c.Lacking)
		}
		var w wire.Writer
		var told Owners
		for _, c := range d.TellSince(start, start, 500) {
			c.Write(start, &w)
			told = told.Or(c.Lacking)
		}
		if !d.doubted(start).Covers(all) || !told.Covers(all) || len(w) > 500 || len(d.entries) > maxClaims+1 {
			t.Errorf("of %d subjects, it keeps %d claims, and tells %v in %d bytes", subjects, len(d.entries), told, len(w))
		}
	}
}

func TestAJamKeepsTheClaimsOnOneSubject(t *testing.T) {
	r := newRow(5)
	for at, d := range r.devices {
		d.Jammed, d.gaps = true, []Gap{{Peer: holder + 9 - item.DeviceID(at), From: start}}
		delete(d.beyond, holder)
	}
	r.run(DoubtAfter + RenewEvery)
	r.expect(t, time.Minute, All(), All(), All(), All(), All())
	open := r.devices[0].Open(r.now)
	if slices.ContainsFunc(open, func(c Claim) bool { return c.Subject != open[0].Subject }) {
		t.Errorf("these stand: %v", open)
	}
}

func TestALaterBoundNarrowsThoseBefore(t *testing.T) {
	var bs Bounds
	bs.Add(start, Of(ada, holder))
	bs.Add(start+time.Second, Of(ada, bo))
	if !bs.At(start).Equal(Of(ada)) || !bs.At(start+1).Equal(Of(ada, bo)) || !bs.At(start+time.Minute).IsAll() {
		t.Errorf("the bounds are %v", bs)
	}
}

func FuzzRead(f *testing.F) {
	var w wire.Writer
	(&Claim{Subject: ada, Lacking: InLots(5).Or(Of(bo)), Ripe: true, Below: 7}).Write(0, &w)
	f.Add([]byte(w))
	f.Fuzz(func(t *testing.T, message []byte) {
		r, d := wire.NewReader(message), newRow(1).devices[0]
		list := Read(start, &r)
		same := func(a, b Claim) bool {
			return a.Lacking.Equal(b.Lacking) && a.Subject == b.Subject && a.ID == b.ID && a.Below == b.Below && a.Ripe == b.Ripe &&
				a.First == b.First && a.AsOf == b.AsOf && a.Renewed == b.Renewed
		}
		if again := carry(start, list); !slices.EqualFunc(list, again, same) {
			t.Fatalf("%v comes back as %v", list, again)
		}
		for _, c := range list {
			d.Hear(start, Teller{At: start}, c)
		}
		if d.Review(start + 2*maxAge); len(d.entries) > 0 {
			t.Fatalf("%v never lapses", list)
		}
	})
}

func TestTwoBriefMeetingsWithARadioThatHearsNoCallRipenNoClaim(t *testing.T) {
	below := func(time.Duration) item.Version { return 1000 }
	for unheard, ripens := range map[time.Duration]bool{Lasts - 2*time.Second: true, Lasts + 8*time.Second: false} {
		r := newRow(2)
		first, second := r.devices[0], r.devices[1]
		lastHeard := start + DoubtAfter + time.Second - unheard
		first.gaps, r.now = nil, start+MakeAfter+time.Second
		first.Press(r.now, Gap{Peer: holder, From: start, HeardAt: lastHeard, Below: below})
		if r.now < lastHeard+RenewEvery { // as news does while it hears the subject
			first.RenewOneWay(r.now, holder, below)
		}
		r.run(lastHeard + unheard - r.now)
		second.RenewOneWay(r.now, holder, below)
		if ripe := slices.ContainsFunc(second.Open(r.now), func(c Claim) bool { return c.Ripe }); ripe != ripens {
			t.Errorf("after %v in which nobody heard it, ripe is %v", unheard, ripe)
		}
	}
}

// Bug 2090.
func TestAClaimOnASubjectThatHasLeftDoesNotRipenWhenThatComesBack(t *testing.T) {
	r := newRow(3)
	first, last := r.devices[0], r.devices[2]
	first.gaps = nil
	for r.run(MakeAfter); r.now < start+MakeAfter+span; r.run(time.Second) {
		first.Press(r.now, Gap{Peer: holder, From: start, HeardAt: start}) // it is silent, so nothing is renewed
	}
	if len(last.Open(r.now)) == 0 {
		t.Fatal("no claim has spread")
	}
	r.run(start + DoubtAfter - r.now)
	last.gaps, last.beyond[holder] = []Gap{{Peer: holder, From: r.now}}, Of(ada)
	r.expect(t, DoubtAfter, none, none, none)
	r.run(2 * time.Second)
	r.expect(t, time.Minute, Of(ada), Of(ada), Of(ada))
}

// Bug 2091.
func TestThoseWhoHaveAnsweredAClaimAreNotAskedAgainWhereItsNewsIsStuckNext(t *testing.T) {
	r := newRow(4)
	r.run(time.Minute)
	first, stuck, next := r.devices[0], r.devices[2], r.devices[3]
	first.beyond[holder], first.gaps = none, nil
	next.beyond[stuck.id], next.gaps = All(), []Gap{{Peer: stuck.id, From: r.now}}
	stuck.beyond[stuck.id] = All() // nobody can tell whether it includes that state
	r.devices[1].beyond[stuck.id] = All()
	r.run(time.Second)
	r.expect(t, DoubtAfter-2*time.Second, none, none, none, Of(ada))
}

func TestWhoLosesOnlyATellerEndsNoClaimThatAnotherRenews(t *testing.T) { // bug 3380
	const teller item.DeviceID = 200
	follower := newRow(2).devices[1]
	c := Claim{Subject: holder, First: start - DoubtAfter, AsOf: start, Lacking: Of(ada), Below: item.MaxVersion, Renewed: start, Ripe: true}
	follower.Hear(start, Teller{ID: follower.id - 1, At: start, Alike: true}, c)
	c.Lacking = none
	follower.Hear(start, Teller{ID: teller, At: start}, c)
	follower.Renew(start+RenewEvery, teller, time.Second)
	nextRenewal := start + 2*RenewEvery + time.Second
	if follower.Review(nextRenewal); !follower.doubted(nextRenewal).Has(ada) {
		t.Error("it has ended before another could renew it")
	}
}
