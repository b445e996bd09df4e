package claims

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

func TestNoClaimSparesMoreAfterTravellingThanBefore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		sites, told := 1+random.IntN(12), make([]Claim, random.IntN(Room/leastBytes))
		for at := range told {
			about := make([]item.DeviceID, random.IntN(min(sites, 7)))
			for n := range about {
				about[n] = item.DeviceID(1 + random.IntN(sites))
			}
			told[at] = Claim{Lacking: All(), Spares: Of(about...).Not()}
		}
		w, heard := WriteSpares(told), make([]Claim, len(told))
		r := wire.NewReader(w)
		if ReadSpares(heard, &r); len(w) > SparesRoom || !r.OK() {
			t.Fatalf("%d claims take %d bytes, and can be read: %t", len(told), len(w), r.OK())
		}
		for at := range told {
			if !told[at].Spares.Covers(heard[at].Spares) || sites <= 2 && !told[at].Spares.Equal(heard[at].Spares) {
				t.Fatalf("among %d sites, a claim that spared %v now spares %v", sites, told[at].Spares, heard[at].Spares)
			}
		}
	}
}

func TestWordThatComesAfterASiteWasSparedPutsItInDoubt(t *testing.T) {
	const west, east, now = 1, 2, time.Minute
	table, all := Table{Beyond: func(item.DeviceID, time.Duration) Owners { return All() }}, func(*Claim) bool { return true }
	doubts := func(site item.DeviceID) bool {
		return slices.ContainsFunc(table.Open(now), func(c Claim) bool { return c.CastsDoubt() && c.Lacking.Has(7) && !c.Spares.Has(site) })
	}
	table.Raise(now, Claim{Subject: 9, First: now - DoubtAfter, AsOf: now, Lacking: Of(7), Below: item.MaxVersion, Renewed: now, Ripe: true})
	if table.Spare(now, Of(west).Not(), all); !doubts(west) || doubts(east) {
		t.Fatalf("the west is in doubt: %t, and the east: %t", doubts(west), doubts(east))
	}
	if table.Spare(now, Of(west, east).Not(), all); !doubts(east) {
		t.Fatal("the east is still spared")
	}
	if open := table.Open(now); !open[1].Spares.Has(west) {
		t.Error("the west, which can answer the claim, has an alarm too")
	}
}

func TestWordOfAStrayThatIsNewerThanAClaimDoesNotWidenIt(t *testing.T) {
	const west, east, now = 1, 2, time.Minute
	table, all := Table{Beyond: func(item.DeviceID, time.Duration) Owners { return All() }}, func(*Claim) bool { return true }
	table.Raise(now, Claim{Subject: 9, First: now - DoubtAfter, AsOf: now - DoubtAfter + span, Lacking: All(), Below: item.MaxVersion, Renewed: now, Ripe: true})
	table.Spare(now, Of(west).Not(), all)
	if table.Spare(now+time.Second, Of(west, east).Not(), all); len(table.Open(now)) != 1 {
		t.Errorf("the claims are %v", table.Open(now))
	}
}

func FuzzSpares(f *testing.F) {
	f.Add([]byte(WriteSpares([]Claim{{Lacking: All(), Spares: Of(1).Not()}})))
	f.Fuzz(func(t *testing.T, field []byte) {
		list, r := slices.Repeat([]Claim{{Lacking: All()}}, 70), wire.NewReader(field)
		if ReadSpares(list, &r); len(WriteSpares(list)) > SparesRoom {
			t.Error("they no longer fit")
		}
	})
}

// Another site can ripen it, where it follows a teller.
func TestAClaimSparesOtherSitesBeforeItIsRipe(t *testing.T) {
	const west, now = 1, time.Minute
	table := Table{Beyond: func(item.DeviceID, time.Duration) Owners { return All() }}
	table.Raise(now, Claim{Subject: 9, First: now - MakeAfter, AsOf: now, Lacking: All(), Below: item.MaxVersion, Renewed: now})
	if table.Spare(now, Of(west).Not(), func(*Claim) bool { return true }); table.Open(now)[0].Spares.IsEmpty() {
		t.Error("it spares none")
	}
}
