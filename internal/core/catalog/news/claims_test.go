package news

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// claimedInARow has the last two of a row of four hold a claim on the first, whose quote no digest explains. It returns on how many that stands later.
func claimedInARow(t *testing.T, change func(*air, *claims.Claim, *quote)) (standing int) {
	a := settled(t, 4, catalogOf(10), inChain)
	first := a.devices[0]
	c := claims.Claim{Subject: first.self, First: a.now - 45*time.Second, AsOf: a.now, Renewed: a.now, Ripe: true, Lacking: claims.All(), Below: item.MaxVersion}
	q := quote{peer: first.self, theirs: told(first, 20), heardAt: a.now}
	q.theirs.digest[0]++
	change(a, &c, &q)
	for _, d := range a.devices[2:] { // from a teller that has gone, and so cannot take it back
		d.hearClaims(a.now, claims.Teller{ID: owner.DeviceID, At: a.now, Alike: true}, warnings{[]claims.Claim{c}, []quote{q}})
	}
	a.runFor(12 * time.Second)
	for _, d := range a.devices[2:] {
		standing += b2i(d.InDoubt())
	}
	return standing
}

func TestAClaimEndsWhereALaterStateOfItsSubjectIsIncluded(t *testing.T) {
	if standing := claimedInARow(t, func(*air, *claims.Claim, *quote) {}); standing > 0 {
		t.Errorf("it still stands on %d devices", standing)
	}
}

func TestAnAnswerEndsNoClaimThatMayHideNews(t *testing.T) {
	for name, change := range map[string]func(*air, *claims.Claim, *quote){
		"its teller's news does not cross": func(a *air, _ *claims.Claim, _ *quote) {
			a.blocked = func(from, to int, kind wire.Kind) bool {
				return inChain(from, to, kind) || to == 2 && kind == wire.Notices
			}
			a.announce(0, listing(0, 1000))
			a.runFor(time.Second)
		},
		"the quote has more mass": func(_ *air, _ *claims.Claim, q *quote) { q.theirs.mass++ },
		"the claim is later": func(a *air, c *claims.Claim, q *quote) {
			a.blocked = func(from, to int, kind wire.Kind) bool { return inChain(from, to, kind) || from == 0 }
			a.runFor(time.Second)
			c.AsOf, q.heardAt = a.now, a.now
		},
		"the quote names a version that is lacking": func(a *air, _ *claims.Claim, q *quote) {
			q.witness = lateVersion{witness{key: 1, version: thisMorning}, a.now, a.now}
		},
	} {
		if standing := claimedInARow(t, change); standing < 2 {
			t.Errorf("%s: it stands on only %d devices", name, standing)
		}
	}
}

// stuckInARow has an edit stay on the first of a row of four.
func stuckInARow(t *testing.T, listings []store.Listing) *air {
	a := settled(t, 4, listings, inChain)
	a.blocked = func(from, to int, kind wire.Kind) bool { return inChain(from, to, kind) || kind == wire.Notices }
	a.announce(0, listing(3, 600))
	return a
}

func TestOnlyTheOwnerOfStuckNewsIsDoubted(t *testing.T) {
	listings := catalogOf(200)
	for n := 4; n < len(listings); n++ {
		listings[n].Owner = listings[n].Name[len("notes/"):] // so that each lot has several
	}
	a := stuckInARow(t, listings)
	for range 120 {
		a.runFor(time.Second)
		if at := slices.IndexFunc(a.devices, func(d *device) bool { return !claims.Of(owner.DeviceID).Covers(d.doubted) }); at >= 0 {
			t.Fatalf("at %v device %d doubts %v", a.now, at, a.devices[at].doubted)
		}
	}
	if !a.devices[3].Doubts(owner.DeviceID) {
		t.Error("the last would serve the old version")
	}
}

// A release that knows no claims drops them, and passes on what else a state says.
func TestDoubtCrossesAHopOnWhichTheClaimsAreLost(t *testing.T) {
	a := stuckInARow(t, catalogOf(10))
	a.devices[2].dropsFields = true
	for a.runFor(50 * time.Second); a.now < 4*time.Minute; a.runFor(time.Second) {
		if !a.devices[3].Doubts(owner.DeviceID) {
			t.Fatalf("at %v the last would serve the old version", a.now)
		}
	}
	a.blocked = inChain
	a.within(time.Minute, "the doubt has ended", func() bool { return !slices.ContainsFunc(a.devices, (*device).InDoubt) })
}
