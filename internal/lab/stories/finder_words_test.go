package stories

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

// The finder needs no other program for this.
func TestAFindersDiscardOfAnothersVersionEndsWithTheRevocationAtBothSites(t *testing.T) { // bug 1283
	t.Parallel()
	const lost = eastMate
	sc := twoSites(simtest.Together, 500)
	sc.Items[note].Exists = false
	b := onDemand(t, sc).withBase()
	b.Play(westVan, scenario.Unlink)
	b.displace(note, 1)
	b.Play(westVan, scenario.Relink)
	b.RunFor(time.Minute)
	version := b.listing(lost, note).Displaced
	if found, err := b.Node(lost).DiscardDisplaced(b.Owner(note), b.Items[note].Name, version); !found || err != nil {
		t.Fatalf("discarding gave %v, %v", found, err)
	}
	b.Within(time.Minute, "the owner's readers are not told", func() bool { return b.listing(owner, note).Displaced == 0 })
	b.revoke(lost, backup)
	b.RunFor(time.Minute)
	b.expectReadersToBeTold(uint64(version), owner, backup, westVan, eastVan)
}

// A partner that is away has a third, which has the bodies already.
func TestCheckingReceiptsAfterARevocationSendsNoBodyAgain(t *testing.T) { // bug 1282
	t.Parallel()
	const lost, items = 4, 100
	for name, away := range map[string]bool{"in reach": false, "away": true} {
		t.Run(name, func(t *testing.T) {
			sc := simtest.Row(5, simtest.Together, notes(items, 5000)...)
			sc.Seed = seed
			b := onDemand(t, sc).withBase()
			if b.walk(hill, lost); away {
				b.walk(harbour, backup)
			}
			b.RunFor(time.Minute)
			before := b.sentByAll()
			b.revoke(lost, colleague)
			b.RunFor(time.Minute)
			for number := range items {
				if holders := b.Holders(number, b.knows(owner, number)); away && !slices.Contains(holders, colleague) && !slices.Contains(holders, newcomer) {
					t.Fatalf("item %d is only on devices %v", number, holders)
				}
			}
			if b.sentByAll() > before {
				t.Errorf("%d bytes of bodies were sent", b.sentByAll()-before)
			}
		})
	}
}
